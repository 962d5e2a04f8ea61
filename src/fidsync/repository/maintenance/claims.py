"""The identity, renewal and cancellation of claims on runs."""

import functools
from collections.abc import Set
from typing import NamedTuple

from msgspec.structs import replace

from fidsync.repository.format.manifest import Compaction, Manifest, get_plan_prefix
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store, compute_checksum
from fidsync.repository.store.counter import increment_counter, read_counter


class ClaimKey(NamedTuple):
    """Identifies a claim. Those that share a `compaction_id` have disjoint `input_keys`."""

    compaction_id: int
    input_keys: frozenset[str]


def list_claims(manifest: Manifest) -> dict[ClaimKey, Compaction]:
    return {ClaimKey(item.compaction_id, item.input_keys): item for item in manifest.compactions}


def cancel_claims(manifest: Manifest, claim_keys: Set[ClaimKey]) -> Manifest:
    claims = [claim for key, claim in list_claims(manifest).items() if key not in claim_keys]
    return replace(manifest, compactions=claims)


def read_open_bases(repository: Repository, manifest: Manifest) -> list[Manifest]:
    """Return the base of each open writer, in one round of requests.

    A closed writer's base is deleted, and one of many merges would end during reads in turn.
    """
    reads = (functools.partial(repository.chain.read_manifest, item) for item in manifest.open_ids)
    return repository.store.call_concurrently(*reads)


def renew_claim(repository: Repository, claim_key: ClaimKey) -> bool:
    """Return whether the claim is open. A commit here would conflict with publications."""
    if is_open := claim_key in list_claims(repository.chain.read_newest()):
        increment_counter(repository.store, _get_heartbeat_key(claim_key))
    return is_open


def read_heartbeat(store: Store, claim_key: ClaimKey) -> int:
    """Return a value that changes for as long as the compaction is running."""
    return read_counter(store, _get_heartbeat_key(claim_key))


def _get_heartbeat_key(claim_key: ClaimKey) -> str:
    name = compute_checksum(min(claim_key.input_keys, default="").encode())
    return f"{get_plan_prefix(claim_key.compaction_id)}{name}.heartbeat"
