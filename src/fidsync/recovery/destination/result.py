"""What a task of an update returns."""

import dataclasses
import errno
from collections.abc import Iterable

from fidsync.recovery.destination.index import InodeStatus, Problem, ProblemKind
from fidsync.recovery.points.tree import Link

NOT_A_DIRECTORY_REASON = "blocked by a name that is no directory in the destination"

# These concern one entry. Others, such as ENOSPC and EIO, stop the update so that it can resume.
_ENTRY_ERRORS = {
    *(errno.EFBIG, errno.EOVERFLOW, errno.ENAMETOOLONG, errno.EILSEQ, errno.EINVAL),
    *(errno.EMLINK, errno.EXDEV, errno.ENOTSUP, errno.ENOSYS, errno.EPERM, errno.EACCES),
    *(errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP),  # Another program interfered.
}


@dataclasses.dataclass
class TaskResult:
    problems: list[Problem] = dataclasses.field(default_factory=list)
    signatures: dict[int, InodeStatus | None] = dataclasses.field(default_factory=dict)  # By FID.

    def add_lost_links(self, links: Iterable[Link], reason: str) -> None:
        self.problems += [Problem(ProblemKind.LOST, *link, reason) for link in links]


def describe_rejection(error: OSError) -> str:
    """Raise `error` unless it means that the destination rejects one entry."""
    if error.errno not in _ENTRY_ERRORS:
        raise error
    return f"rejected by the destination ({error.strerror})"
