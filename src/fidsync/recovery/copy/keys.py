"""Gives a copy the key rotations of its original, without undoing one of its own."""

import contextlib
import posixpath
from typing import NamedTuple

from fidsync.errors import ConfigurationError
from fidsync.files import TEMPORARY_SUFFIX
from fidsync.repository.store.base import MediaError, ObjectMissingError, Store
from fidsync.repository.store.keyring import SLOT_BYTES
from fidsync.repository.store.redundancy import get_copy_key

_PREFIX = "encryption/"


class KeyListing(NamedTuple):
    object_keys: set[str]
    valid_slots: set[str]
    revoked_slots: set[str]

    def list_slot_objects(self) -> list[tuple[str, str]]:
        """Return the keys of both copies of each valid slot, whether or not they exist."""
        keys = (f"{_PREFIX}slots/{slot}" for slot in sorted(self.valid_slots))
        return [(key, get_copy_key(key)) for key in keys]


def list_key_objects(store: Store) -> KeyListing:
    keys = {*store.list_keys(_PREFIX), *store.list_keys(get_copy_key(_PREFIX))}
    keys = {key for key in keys if not key.endswith(TEMPORARY_SUFFIX)}
    names = [posixpath.splitext(posixpath.basename(key)) for key in keys if "/slots/" in key]
    revoked_slots = {slot for slot, suffix in names if suffix}
    return KeyListing(keys, {slot for slot, _ in names} - revoked_slots, revoked_slots)


def may_replace_keys(
    source: KeyListing, destination: KeyListing, copied_slots: list[set[str]]
) -> bool:
    """Return False if only the destination has rotated its keys.

    Raise an error if both have, or if `source` lacks a rotation that was copied from it.
    `copied_slots` has the valid slots of the last finished update, and of each interrupted one.
    """
    if source.valid_slots == destination.valid_slots:
        return True
    copied_slots = copied_slots or [  # Earlier releases did not record them.
        (destination.valid_slots & (source.valid_slots | source.revoked_slots))
        | (destination.revoked_slots & source.valid_slots)
    ]
    added_slots = destination.valid_slots.difference(source.valid_slots, *copied_slots)
    if not (added_slots or destination.revoked_slots.intersection(*copied_slots)):
        # A revocation leaves a marker, so only a rollback or a loss removes a slot without one.
        lost_slots = destination.valid_slots - source.valid_slots - source.revoked_slots
        if lost_slots or source.valid_slots & destination.revoked_slots:
            raise ConfigurationError(
                "the repository lacks a key file or a revocation that was copied from it, as after "
                "a rollback; make the key files of both locations equal with `fidsync key add` and "
                "`fidsync key revoke-others`"
            )
        return True
    if source.valid_slots != copied_slots[-1]:
        raise ConfigurationError(
            "the key files of both the repository and the destination have changed since the last "
            "copy; make them equal with `fidsync key add` and `fidsync key revoke-others`"
        )
    return False


def list_slot_writes(source: Store, destination: Store, keys: tuple[str, str]) -> dict[str, bytes]:
    """Return the writes, in order, after which one of the `keys` at `destination` is intact.

    A slot never changes, but only its key file can check it. So if the locations disagree,
    `destination` gets one version from each, and a reader with that file repairs the other.
    """
    stored, source_versions = _read_versions(destination, keys), _read_versions(source, keys)
    versions = list(stored.values())
    if set(versions).isdisjoint(source_versions.values()):
        versions = [*versions[:1], *source_versions.values()]
    expected = zip(keys, versions * 2, strict=False)
    return {key: data for key, data in expected if stored.get(key) != data}


def _read_versions(store: Store, keys: tuple[str, str]) -> dict[str, bytes]:
    versions = {}
    for key in keys:
        with contextlib.suppress(ObjectMissingError, MediaError):
            if len(data := store.get(key)) == SLOT_BYTES and any(data):
                versions[key] = data
    return versions
