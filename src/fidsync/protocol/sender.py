"""The requests that commands and peers send to a sender."""

import msgspec

from fidsync.errors import FidsyncError
from fidsync.repository.events import Actor
from fidsync.rpc.membership import Heartbeat
from fidsync.rpc.protocol import CrossSiteRequest, Request
from fidsync.telemetry import Load


class NotCoordinatorError(FidsyncError):
    """The request must be sent to the sender that holds the lease."""


class PausedError(FidsyncError):
    """An operator has paused replication."""


class CatchUpProgress(msgspec.Struct, frozen=True):
    record_count: int
    finished_fraction: float  # An estimate, which weighs each step by its usual duration.
    seconds_left: float | None  # None until the logs are read, and while no task finishes.


class SenderStatus(msgspec.Struct, frozen=True):
    is_coordinator: bool
    errors: list[str]
    sent_bytes: int  # Since the sender started.
    activity: str | None  # The coordinator's current step.
    load: Load
    catch_up: CatchUpProgress | None = None


class GetSenderStatus(CrossSiteRequest[SenderStatus]):
    pass


class GetHeartbeat(Request[Heartbeat]):
    """The coordinator asks each sender, so that the result covers the path between the two."""


class ListDownServers(Request[list[str]]):
    """Return the storage servers that this sender cannot reach. Fail if it lacks anything else."""

    suspect_names: list[str]  # Those that the caller cannot reach.


class ApplyControls(Request[None]):
    """Reload the controls. If they pause replication, return once the running cycle has ended."""


class SyncReply(msgspec.Struct, frozen=True):
    point_id: int
    snapshot_name: str


class Sync(CrossSiteRequest[SyncReply | None]):
    """Wait for a recovery point whose cut begins after the first request with this ID.

    The reply is None after about a second; the caller then repeats the request.
    """

    request_id: str
    keep_snapshot: bool  # For as long as the caller keeps repeating the request.
    accepts_partial: bool = False


class WaitForPaths(CrossSiteRequest[int | None]):
    """Return a point from `min_point_id` on in which `paths` are exact, or None after a while."""

    paths: list[bytes]
    min_point_id: int


class CancelSync(CrossSiteRequest[None]):
    request_id: str


class HoldPoint(CrossSiteRequest[bool | None]):
    """Exempt a point from retention. False if it was pruned; None if the backup is failing."""

    label: str
    point_id: int
    actor: Actor | None = None
