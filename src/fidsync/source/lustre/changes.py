"""Finds the inodes that changed on the targets since an earlier snapshot, without any record."""

import logging
from collections.abc import Collection

import msgspec
from pyroaring import BitMap64

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.source.interface import StateStore
from fidsync.source.lustre import messages
from fidsync.source.lustre.routing import Router
from fidsync.source.register import CasRegister

logger = logging.getLogger(__name__)


class _Cursor(msgspec.Struct, frozen=True):
    snapshot_name: str
    storage_targets: list[str]  # The OSTs that have a bookmark of the snapshot.
    omitted_targets: dict[str, str] = {}  # The last snapshot of each OST that was down.
    metadata_targets: list[str] = []  # Empty in a cursor of release 0.1.
    generation: int = 0  # Exceeds that of every cursor that was published before.

    def get_base_name(self, target: str) -> str | None:
        """Return the snapshot up to which the changes of an OST are listed, if there is any."""
        if target in self.storage_targets:
            return self.snapshot_name
        return self.omitted_targets.get(target)


class ChangeTracker:
    """A cursor stands for one ZFS bookmark on each target."""

    def __init__(self, router: Router, consumer: str, state_store: StateStore) -> None:
        self._router = router
        self._consumer = consumer
        # The newest published cursor. It tells released bookmarks from those lost in a rollback.
        self._retained = CasRegister(state_store, f"{consumer}/bookmarks/", _Cursor)

    def create_cursor(
        self,
        snapshot_name: str,
        previous_cursor: bytes | None,
        targets: Collection[str],
        omitted_targets: Collection[str],
    ) -> bytes:
        self._router.call_targets(
            targets, lambda target: messages.CreateBookmark(target, self._consumer, snapshot_name)
        )
        storage_targets = [target for target in targets if target.startswith("OST")]
        previous = _decode_cursor(previous_cursor) if previous_cursor else _Cursor("", [])
        base_names = {
            target: name for target in omitted_targets if (name := previous.get_base_name(target))
        }
        generation = self._select_newest(previous).generation + 1
        metadata_targets = self._router.metadata_targets
        return encode_msgpack(
            _Cursor(snapshot_name, storage_targets, base_names, metadata_targets, generation)
        )

    def release_cursors(self, retained_cursor: bytes) -> None:
        """Release the cursors that precede `retained_cursor`."""
        cursor = _decode_cursor(retained_cursor)
        while True:
            version, recorded = self._retained.read_version()
            is_recorded = recorded and recorded.generation >= cursor.generation
            if is_recorded or self._retained.swap_value(version, cursor):
                break
        # A target that is down releases its bookmarks with a later cursor.
        self._router.call_reachable_targets(
            self._router.list_targets(),
            lambda target: messages.DestroyBookmarks(target, self._consumer, cursor.snapshot_name),
        )

    def list_rolled_back_targets(self, start_cursor: bytes, targets: Collection[str]) -> list[str]:
        """Return those that lack the bookmark of the newest published cursor.

        That is not `start_cursor` if the repository has been replaced with an older copy.
        """
        start = self._select_newest(_decode_cursor(start_cursor))
        metadata_targets = set(start.metadata_targets or [messages.ROOT_TARGET]).intersection(
            targets
        )
        base_names = dict.fromkeys(metadata_targets, start.snapshot_name)
        base_names |= {target: name for target in targets if (name := start.get_base_name(target))}
        replies = self._router.call_targets(
            base_names, lambda target: messages.ListBookmarks(target, self._consumer)
        )
        pairs = zip(base_names, replies, strict=True)
        return sorted(target for target, names in pairs if base_names[target] not in names)

    def list_written_files(
        self, start_cursor: bytes, end_cursor: bytes, *omitted_targets: str
    ) -> BitMap64 | None:
        start, end = _decode_cursor(start_cursor), _decode_cursor(end_cursor)
        targets = (target for target in end.storage_targets if target not in omitted_targets)
        base_names = {target: start.get_base_name(target) for target in targets}
        base_names |= self._get_metadata_bases(start, omitted_targets)  # For Data-on-MDT.
        return self._list_changes(messages.ListWrittenFiles, base_names, end.snapshot_name)

    def list_metadata_changes(
        self, start_cursor: bytes, snapshot_name: str, *omitted_targets: str
    ) -> BitMap64 | None:
        base_names = self._get_metadata_bases(_decode_cursor(start_cursor), omitted_targets)
        return self._list_changes(messages.ListChangedInodes, base_names, snapshot_name)

    def _select_newest(self, cursor: _Cursor) -> _Cursor:
        _, recorded = self._retained.read_version()
        return recorded if recorded and recorded.generation > cursor.generation else cursor

    def _get_metadata_bases(
        self, start: _Cursor, omitted_targets: Collection[str]
    ) -> dict[str, str | None]:
        targets = [name for name in self._router.metadata_targets if name not in omitted_targets]
        known_targets = start.metadata_targets or targets
        return {t: start.snapshot_name if t in known_targets else None for t in targets}

    def _list_changes(
        self,
        request_type: type[messages.ListChangedInodes | messages.ListWrittenFiles],
        base_names: dict[str, str | None],
        name: str,
    ) -> BitMap64 | None:
        replies = self._router.call_targets(
            base_names,
            lambda target: request_type(target, self._consumer, base_names[target], name),
        )
        fids = BitMap64()
        for target, target_fids in zip(base_names, replies, strict=True):
            if target_fids is None:
                logger.error("changes on a target are unknown", extra={"target": target})
                return None
            fids |= target_fids
        return fids


def _decode_cursor(cursor: bytes) -> _Cursor:
    return decode_msgpack(cursor, _Cursor, "change cursor")
