"""Errors of the source interface, importable without the columnar libraries."""

from pyroaring import BitMap64

from fidsync.changelog.fid import format_fid
from fidsync.errors import FidsyncError, UnreachableError


class BarrierError(FidsyncError):
    """The barrier could not be established, or did not hold."""


class BarrierConflictError(BarrierError):
    """Another process has requested a barrier at the same time. A later request can succeed."""


class BatchTooLargeError(FidsyncError):
    """The reply for several FIDs would be too large. A request for fewer succeeds."""


class ConsumerMissingError(FidsyncError):
    """The change log consumer is not registered."""


class SnapshotMissingError(FidsyncError):
    """The snapshot does not exist on a server."""


class UnknownServerError(UnreachableError):
    """The configured servers are not those of the source. Another sender may be up to date."""


class UnreadableFileError(FidsyncError):
    """A file exists but cannot be read. The message contains its FID."""


def create_oversize_error(fids: BitMap64, error: FidsyncError) -> FidsyncError:
    """Describe a reply for `fids` that exceeded the frame limit."""
    if len(fids) > 1:
        return BatchTooLargeError(f"cannot read {len(fids)} inodes: {error}")
    return UnreadableFileError(f"cannot read {format_fid(fids.min())}: {error}")


def create_rollback_error(server: str) -> FidsyncError:
    return FidsyncError(
        f"{server} was rolled back to before the last published cut; to replicate it as it is, "
        "run `fidsync promote` and `fidsync failback --no-copy`"
    )
