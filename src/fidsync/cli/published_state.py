"""Compares a repository with what the senders have recorded about it in the source."""

from fidsync.cli.output import print_warning
from fidsync.cli.source_access import open_source_state
from fidsync.config import Config
from fidsync.control.progress import describe_rollback, get_progress
from fidsync.errors import FidsyncError
from fidsync.protocol.receiver import summarize_manifest
from fidsync.repository.repository import Repository


def check_published_state(config: Config, repository: Repository) -> None:
    """Raise `FidsyncError` if `repository` lacks a commit that the senders have seen.

    The repository alone cannot show that its newest manifests were deleted.
    """
    try:
        with open_source_state(config) as (_, state):
            publication, controls = state.read_publication(), state.read_controls()
    except FidsyncError as error:
        print_warning(f"the senders' last publication was not compared: {error}")
        return
    progress = get_progress(summarize_manifest(repository.chain.read_newest()))
    if message := describe_rollback(progress, publication, controls):
        raise FidsyncError(message)
