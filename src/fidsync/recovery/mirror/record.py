"""What a mirror records in the repository, so that receivers can report it while it is dead.

A mirror exists for as long as its hold. That hold moves when an update begins, so only the record
says which point is complete. It is no heartbeat: it is written only when it changes.
"""

import contextlib
import functools
import re

import msgspec
from msgspec.structs import replace

from fidsync.encoding import decode_json, encode_json
from fidsync.errors import FidsyncError
from fidsync.recovery.destination.index import DestinationState
from fidsync.recovery.progress import ReportWarning
from fidsync.repository.format.manifest import Manifest
from fidsync.repository.repository import Repository
from fidsync.repository.store.base import Store, compute_checksum
from fidsync.repository.store.rotation import read_rotated, write_rotated
from fidsync.rpc.versions import PROTOCOL_VERSIONS

_LABEL_PATTERN = re.compile(r"mirror:.*:[0-9a-f]{6}")
_MAX_MANIFEST_AGE_SECONDS = 60.0


class MirrorRecord(msgspec.Struct, frozen=True):
    protocol_version: int = 0  # The newest of the release that has last run the mirror.
    point_id: int | None = None  # That the tree equals, or equaled before the current update.
    first_cut_time_ns: int = 0  # As in `SubtreeVersion`.


def read_records(store: Store, manifest: Manifest) -> dict[str, MirrorRecord]:
    """Return the record of each mirror, by the label of its hold."""
    labels = sorted(filter(_LABEL_PATTERN.fullmatch, manifest.holds))
    reads = [functools.partial(_read_record, store, label) for label in labels]
    return dict(zip(labels, store.call_concurrently(*reads), strict=True)) if labels else {}


class RecordWriter:
    def __init__(self, repository: Repository, warn: ReportWarning) -> None:
        self._repository = repository
        self._warn = warn
        self._stored: MirrorRecord | None = None

    def record_state(self, state: DestinationState, equals_base: bool) -> None:
        """After a failure, the next call tries again."""
        store, label, base = self._repository.store, state.hold_label, state.base
        if label not in self._repository.chain.read_recent(_MAX_MANIFEST_AGE_SECONDS).holds:
            return  # It may lack the permission to write.
        self._stored = self._stored or _read_record(store, label)
        record = MirrorRecord(PROTOCOL_VERSIONS[-1])
        if base and equals_base:
            record = replace(
                record, point_id=base.point_id, first_cut_time_ns=base.first_cut_time_ns
            )
        elif base and state.target:
            record = replace(self._stored, protocol_version=record.protocol_version)
        if record == self._stored:
            return
        try:
            # Each point causes about one write, so the key changes with the point ID.
            write_index = base.point_id if base else 0
            write_rotated(store, _get_record_name(label), write_index, encode_json(record))
            self._stored = record
        except FidsyncError as error:
            with contextlib.suppress(FidsyncError):  # The mirror reports an outage by itself.
                self._repository.chain.read_newest()
                self._warn(f"`fidsync status` has an outdated state of this mirror: {error}")


def _read_record(store: Store, label: str) -> MirrorRecord:
    """A record that is missing or unreadable proves no point and no version."""
    name = _get_record_name(label)
    with contextlib.suppress(FidsyncError):
        return decode_json(read_rotated(store, name), MirrorRecord, f"object {name}")
    return MirrorRecord()


def _get_record_name(label: str) -> str:
    return f"mirrors/{compute_checksum(label.encode())}"
