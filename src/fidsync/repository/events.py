"""The log of the commands that change what the repository protects. No manifest refers to it.

A command stores one immutable record before it acts and one afterwards, so that a crash can hide
its outcome, but not the attempt.
"""

import enum
import functools
import os
import pwd
import re
import secrets
import socket
import time
from collections.abc import Callable, Iterator
from typing import Annotated, Self

import msgspec
from msgspec.structs import replace

from fidsync.encoding import decode_json, encode_json
from fidsync.errors import FidsyncError
from fidsync.repository.store.base import Store, StoreError, compute_checksum, verify_checksum
from fidsync.repository.store.redundancy import (
    COPY_PREFIX,
    LOSS_ERRORS,
    put_redundant,
    read_redundant,
)
from fidsync.text import escape_text

EVENT_PREFIX = "events/"

_MAX_NAME_LENGTH = 256
_MAX_DETAIL_LENGTH = 1000
_BATCH_COUNT = 256
# The stage is 0 before the action and 1 after it.
_KEY_PATTERN = re.compile(EVENT_PREFIX + r"(?P<id>[0-9]{19}-[0-9a-f]{16})\.(?P<stage>[01])\.json")

_Name = Annotated[str, msgspec.Meta(max_length=_MAX_NAME_LENGTH)]


class Action(enum.StrEnum):
    HOLD = enum.auto()
    RELEASE = enum.auto()
    PRUNE = enum.auto()
    PROMOTE = enum.auto()
    FAILBACK = enum.auto()


class Actor(msgspec.Struct, frozen=True):
    """As the command's own process reports it. Nothing authenticates that."""

    user: _Name
    host: _Name
    sudo_user: _Name | None = None


class Event(msgspec.Struct, frozen=True, kw_only=True):
    time_ns: int  # Of the start, on the wall clock of the host that stored the event.
    action: str  # An `Action`. A later release can have others.
    actor: Actor
    outcome: str = "unknown"  # "done" or "failed", unless the command is running or was killed.
    label: str | None = None
    point_ids: list[int] = []
    detail: str | None = None  # After a failure, its error.


class _Record(msgspec.Struct, frozen=True):
    checksum: str
    event: msgspec.Raw


def identify_actor() -> Actor:
    try:
        user = pwd.getpwuid(os.getuid()).pw_name
    except KeyError:
        user = f"UID {os.getuid()}"
    names = user, socket.gethostname(), os.environ.get("SUDO_USER", "")
    user, host, sudo_user = (escape_text(name)[:_MAX_NAME_LENGTH] for name in names)
    return Actor(user, host, sudo_user or None)


class EventRecorder:
    """A context manager around one action. Assign `point_ids` if the action determines them.

    A record that cannot be stored is only a warning: a full repository needs `release` and `prune`.
    """

    def __init__(
        self,
        store: Store,
        action: Action,
        warn: Callable[[str], object],
        *,
        actor: Actor | None = None,
        label: str | None = None,
        point_ids: list[int] | None = None,
        detail: str | None = None,
    ) -> None:
        self.point_ids = point_ids or []
        self._store = store
        self._warn = warn
        self._event = Event(
            time_ns=time.time_ns(),
            action=action,
            actor=actor or identify_actor(),
            label=label and escape_text(label)[:_MAX_NAME_LENGTH],
            detail=detail,
        )
        self._id = f"{self._event.time_ns:019d}-{secrets.token_hex(8)}"

    def __enter__(self) -> Self:
        self._store_record(0, self._event)
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        if error is None:
            self._store_record(1, replace(self._event, outcome="done"))
        elif isinstance(error, FidsyncError):
            # The storage can have failed after the commit.
            outcome = "unknown" if isinstance(error, StoreError) else "failed"
            detail = escape_text(str(error))[:_MAX_DETAIL_LENGTH]
            self._store_record(1, replace(self._event, outcome=outcome, detail=detail))

    def _store_record(self, stage: int, event: Event) -> None:
        data = encode_json(replace(event, point_ids=self.point_ids))
        record = encode_json(_Record(compute_checksum(data), msgspec.Raw(data)))
        try:
            put_redundant(self._store, f"{EVENT_PREFIX}{self._id}.{stage}.json", record)
        except StoreError as error:
            self._warn(f"`fidsync events` may lack this {event.action}: {error}")


def list_event_keys(store: Store, start_time_ns: int = 0) -> set[str]:
    """Return the keys of both copies of the records from `start_time_ns` on."""
    start_key = f"{EVENT_PREFIX}{max(start_time_ns, 0):019d}"
    listings = store.call_concurrently(
        *(
            functools.partial(store.list_keys, prefix + EVENT_PREFIX, prefix + start_key)
            for prefix in ("", COPY_PREFIX)
        )
    )
    keys = (key for listing in listings for key in listing)
    return {key for key in keys if _KEY_PATTERN.fullmatch(key.removeprefix(COPY_PREFIX))}


def scan_events(store: Store, start_time_ns: int = 0) -> Iterator[Event | FidsyncError]:
    """Yield the events in order, and an error for each whose records are all damaged."""
    keys_by_id: dict[str, list[str]] = {}
    for key in sorted({k.removeprefix(COPY_PREFIX) for k in list_event_keys(store, start_time_ns)}):
        keys_by_id.setdefault(key.partition(".")[0], []).insert(0, key)

    def read_event(keys: list[str]) -> Event | FidsyncError:
        errors = []
        for key in keys:
            try:
                return _decode_event(key, read_record(store, key))
            except LOSS_ERRORS as error:
                errors.append(error)
        return errors[0]

    calls = [functools.partial(read_event, keys) for keys in keys_by_id.values()]
    for start in range(0, len(calls), _BATCH_COUNT):
        yield from store.call_concurrently(*calls[start : start + _BATCH_COUNT])


def read_record(store: Store, key: str) -> bytes:
    """Return the first intact copy."""

    def read_copy(copy_key: str) -> bytes:
        _decode_event(copy_key, data := store.get(copy_key))
        return data

    return read_redundant(store, key, read_copy)


def _decode_event(key: str, data: bytes) -> Event:
    record = decode_json(data, _Record, f"object {key}")
    verify_checksum(key, bytes(record.event), record.checksum)
    return decode_json(bytes(record.event), Event, f"object {key}")
