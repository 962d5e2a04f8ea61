"""Raises the number of concurrent calls between a snapshot's client and each of its MDTs.

Lustre's defaults are 8 calls, of which 7 may be opens or closes. The live mounts are not changed.
"""

import logging
import re
from pathlib import Path

from fidsync.source.lustre.agent.node import find_parameters

logger = logging.getLogger(__name__)

_MAX_CALL_COUNT = 128
_MODULE_LIMIT_PATH = Path("/sys/module/mdt/parameters/max_mod_rpcs_per_client")
_DEFAULT_MODULE_LIMIT = "8"


def raise_server_limit(device_name: str) -> None:
    """Call before a client connects. An MDT has this parameter since Lustre 2.16."""
    # If the deprecated module parameter is set, Lustre would change it too, and so the live MDTs.
    for path in find_parameters(f"mdt/{device_name}/max_mod_rpcs_in_flight"):
        if _MODULE_LIMIT_PATH.read_text().strip() == _DEFAULT_MODULE_LIMIT:
            _raise_limit(path, _MAX_CALL_COUNT)


def raise_client_limits(file_system: str) -> None:
    for path in find_parameters(f"mdc/{file_system}-*-mdc-*/max_rpcs_in_flight"):
        _raise_limit(path, _MAX_CALL_COUNT)
        # Opens and closes are limited by the server. Before it has replied, Lustre adjusts later.
        text = "".join(p.read_text() for p in find_parameters(f"mdc/{path.parent.name}/import"))
        server_limits = map(int, re.findall(r"max_mod_rpcs: ([1-9]\d*)", text))
        limit = min([_MAX_CALL_COUNT - 1, *server_limits])
        _raise_limit(path.with_name("max_mod_rpcs_in_flight"), limit)


def _raise_limit(path: Path, limit: int) -> None:
    try:
        if int(path.read_text()) < limit:
            path.write_text(str(limit))
    except OSError as error:  # The snapshot is still readable.
        logger.warning("cannot raise a call limit", extra={"path": str(path), "error": str(error)})
