"""Access to the source for the commands that control replication."""

import contextlib
import os
from collections.abc import Iterator

from fidsync.changelog.fid import InvalidFidError, parse_fid
from fidsync.config import Config
from fidsync.control.state import SourceState
from fidsync.errors import ConfigurationError
from fidsync.source.factory import open_source
from fidsync.source.interface import Source


@contextlib.contextmanager
def open_source_state(config: Config) -> Iterator[tuple[Source, SourceState]]:
    with contextlib.closing(open_source(config)) as source:
        yield source, SourceState(source, config.replication.consumer)


def resolve_target(source: Source, target: str) -> int:
    """Return the FID that `target` names, as a FID or as an absolute path in the source."""
    if target.startswith(("0x", "[0x")):
        try:
            return parse_fid(target)
        except InvalidFidError as error:
            raise ConfigurationError(str(error)) from None
    if not target.startswith("/"):
        raise ConfigurationError(f"{target!r} is neither a FID nor an absolute path in the source")
    if (fid := source.resolve_path(os.fsencode(target))) is None:
        raise ConfigurationError(f"path {target!r} does not exist in the source")
    return fid


def is_directory(source: Source, path: bytes, fid: int) -> bool:
    return source.resolve_path(path.rstrip(b"/") + b"/.") == fid
