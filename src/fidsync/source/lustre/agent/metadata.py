"""Operations on a metadata server: change log users and open files."""

import hashlib
import re
import secrets
import threading
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from pyroaring import BitMap64

from fidsync.changelog.fid import parse_fid
from fidsync.errors import CorruptDataError
from fidsync.source.lustre import messages
from fidsync.source.lustre.agent.llapi import is_reserved_fid
from fidsync.source.lustre.agent.node import (
    CommandError,
    Node,
    find_parameter,
    find_parameters,
    read_parameter,
    run_tool,
)
from fidsync.source.lustre.agent.state import StateService
from fidsync.source.lustre.messages import ChangelogState, ChangelogUser, NotMountedError

# An MDT records the union of its own mask and those of its users. OPEN is unnecessary because
# the OSTs report every changed file.
REQUIRED_MASK = frozenset(
    {"CREAT", "MKDIR", "HLINK", "SLINK", "MKNOD", "UNLNK", "RMDIR", "RENME", "RNMTO", "MIGRT"}
    | {"CLOSE", "LYOUT", "TRUNC", "SATTR", "XATTR", "HSM", "MTIME", "CTIME", "FLRW", "RESYNC"}
)

_INDEX_PATTERN = re.compile(r"current.index: (\d+)")
_REPAIR_PATTERN = re.compile(r"^(?:status|latest_start_time|success_count): (.*)", re.MULTILINE)
_USER_PATTERN = re.compile(r"cl(\d+)(?:-(\S+))?\s+(\d+) \(\d+\)(?: mask=(\S*))?\s*")

# The first executes the writes, truncations and `fallocate` of Data-on-MDT. The second executes the
# `fallocate` of clients before 2.17.
_WRITE_SERVICES = "mds/MDS/mdt_io", "mds/MDS/mdt"
_WRITE_COUNTER_PATTERN = re.compile(
    r"^(start_time|ost_write|ost_punch|ost_fallocate) +(\S+)", re.MULTILINE
)
_WRITE_REQUEST_SUFFIXES = " opc 4", " opc 10", " opc 22"  # The same three, in `req_history`.
# About 8,000 requests. The kernel searches the history from its start for each 4 KiB, under a
# spinlock that arriving requests need. A backlog or `req_buffer_history_max` lengthens it.
_MAX_HISTORY_LENGTH = 1 << 20


def parse_changelog_users(text: str) -> tuple[int, dict[str, ChangelogUser]]:
    """Return the current index and the named users in the parameter `mdd.*.changelog_users`."""
    if not (index_match := _INDEX_PATTERN.match(text)):
        raise CorruptDataError(f"changelog_users has no current index: {text!r}")
    users = {}
    for line in text.splitlines()[2:]:
        if not (match := _USER_PATTERN.fullmatch(line)):
            raise CorruptDataError(f"changelog_users has a malformed line: {line!r}")
        user_id, name, position, mask = match.groups()
        if name:
            types = frozenset(mask.split(",")) if mask else None
            users[name] = ChangelogUser(int(user_id), int(position), types)
    return int(index_match[1]), users


def parse_open_files(text: str) -> BitMap64:
    return BitMap64(fid for fid in map(parse_fid, text.split()) if not is_reserved_fid(fid))


def read_changelog_users(device_name: str) -> tuple[int, dict[str, ChangelogUser]]:
    return parse_changelog_users(read_parameter(f"mdd/{device_name}/changelog_users"))


class MetadataService:
    def __init__(self, node: Node, state: StateService) -> None:
        self._node = node
        self._state = state
        self._kernel_boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        self._locks: defaultdict[tuple[str, str], threading.Lock] = defaultdict(threading.Lock)
        self._committed_states: dict[tuple[str, str], ChangelogState] = {}

    def register_consumer(self, request: messages.RegisterConsumer) -> None:
        target, consumer = request.target, request.consumer
        with self._locks[target, consumer]:
            state = self._read_state(target, consumer)
            if state.user is None:
                key = f"{_get_registration_prefix(consumer)}{state.registration_count}"
                self._state.create_value(messages.CreateState(target, key, b""))
                mask = ",".join(sorted(REQUIRED_MASK))
                try:
                    self._change_users(target, "changelog_register", "-u", consumer, "-m", mask)
                finally:
                    if self._read_state(target, consumer).user is None:
                        self._state.delete_value(messages.DeleteState(target, key))

    def deregister_consumer(self, request: messages.DeregisterConsumer) -> None:
        target, consumer = request.target, request.consumer
        with self._locks[target, consumer]:
            if user := self._read_state(target, consumer).user:
                try:
                    self._change_users(target, "changelog_deregister", f"cl{user.user_id}")
                except CommandError:
                    # lctl can report ENOENT although it has removed the user.
                    if self._read_state(target, consumer).user:
                        raise

    def get_changelog_state(self, request: messages.GetChangelogState) -> ChangelogState:
        key = request.target, request.consumer
        with self._locks[key]:
            state = self._read_state(*key)
        # The current index includes uncommitted records. A crash would discard them and give
        # their indexes to other operations.
        committed = self._committed_states.get(key)
        if (
            committed is None
            or committed.boot_id != state.boot_id
            or committed.registration_count != state.registration_count
            or committed.current_index < min(request.end_index, state.current_index)
        ):
            self._commit_transactions(request.target)
            self._committed_states[key] = state
        return state

    def peek_changelog_state(self, request: messages.PeekChangelogState) -> ChangelogState:
        return self._read_state(request.target, request.consumer)

    def get_repair_state(self, request: messages.GetRepairState) -> str:
        prefix = f"mdd/{self._node.get_device_name(request.target)}/lfsck_"
        text = "\n".join(read_parameter(prefix + name) for name in ("namespace", "layout"))
        values = " ".join(_REPAIR_PATTERN.findall(text))
        return secrets.token_hex() if "scanning" in values else values

    def get_write_state(self, request: messages.GetWriteState) -> str:
        """A reset of the counters changes their `start_time`. In doubt, the result is random."""
        device_name = self._node.get_device_name(request.target)
        # A service counts a replay before it is executed.
        status = read_parameter(f"mdt/{device_name}/recovery_status")
        if re.match("status: (COMPLETE|INACTIVE)", status):
            states = list(map(_read_service_state, _WRITE_SERVICES))
            if all(states):
                return f"{self._read_boot_id(device_name)} {states}"
        return secrets.token_hex()

    def list_open_files(self, request: messages.ListOpenFiles) -> BitMap64:
        exports = f"mdt/{self._node.get_device_name(request.target)}/exports"
        fids = BitMap64()
        for path in find_parameters(f"{exports}/*/open_files"):
            with suppress(FileNotFoundError):  # The client has disconnected.
                fids |= parse_open_files(path.read_text())
        find_parameter(exports)  # An unmounted MDT must not look like one without clients.
        return fids

    def _read_state(self, target: str, consumer: str) -> ChangelogState:
        device_name = self._node.get_device_name(target)
        current_index, users = read_changelog_users(device_name)
        boot_id = self._read_boot_id(device_name)
        prefix = _get_registration_prefix(consumer)
        registrations = self._state.list_keys(messages.ListStateKeys(target, prefix))
        return ChangelogState(current_index, users.get(consumer), len(registrations), boot_id)

    def _read_boot_id(self, device_name: str) -> str:
        # `instance` is the mount count that the MDT stores. It can repeat after a disk rollback.
        return f"{read_parameter(f'mdt/{device_name}/instance')}-{self._kernel_boot_id}"

    def _change_users(self, target: str, *arguments: str) -> None:
        run_tool("lctl", "--device", self._node.get_device_name(target), *arguments)
        self._commit_transactions(target)

    def _commit_transactions(self, target: str) -> None:
        find_parameter(f"osd-zfs/{self._node.get_device_name(target)}/force_sync").write_text("1")


def _read_service_state(service: str) -> str | None:
    """Identify the finished writes. Return None if one is unfinished, or if that is unknown.

    A request is counted after its transaction, and leaves the history after it is counted. So the
    history must be read first.
    """
    try:
        with find_parameter(f"{service}/req_history").open() as file:
            history = file.read(_MAX_HISTORY_LENGTH)
        counters = dict(_WRITE_COUNTER_PATTERN.findall(read_parameter(f"{service}/stats")))
    except (NotMountedError, OSError):  # The read gives ENOENT if its last request is culled.
        return None
    if len(history) == _MAX_HISTORY_LENGTH:
        return None
    writes = [line for line in history.splitlines() if line.endswith(_WRITE_REQUEST_SUFFIXES)]
    if "start_time" not in counters or not all(":Complete:" in line for line in writes):
        return None
    sequence_numbers = " ".join(line.partition(":")[0] for line in writes)
    return f"{counters} {hashlib.sha256(sequence_numbers.encode()).hexdigest()[:16]}"


def _get_registration_prefix(consumer: str) -> str:
    return f"_registrations/{consumer}/"  # No valid request key starts with an underscore.
