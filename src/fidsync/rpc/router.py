"""Decodes a request, checks that its sender may make it, and calls its handler."""

import functools
import operator
from collections.abc import Callable, Mapping
from typing import Any

from fidsync.encoding import decode_msgpack
from fidsync.errors import ConfigurationError
from fidsync.rpc.protocol import BackupSiteRequest, CrossSiteRequest, Ping, get_common_name

Handlers = Mapping[type, Callable[[Any], object]]


def is_primary_site(certificate: Any) -> bool:
    """`certificate` is the verified result of `getpeercert`."""
    return (("commonName", get_common_name("primary")),) in certificate["subject"]


class RequestRouter:
    def __init__(self, handlers: Handlers) -> None:
        self._handlers: Handlers = {Ping: lambda _request: None, **handlers}
        self._request_type: Any = functools.reduce(operator.or_, self._handlers)

    def call_handler(self, body: bytearray, is_from_primary: bool) -> object:
        request = decode_msgpack(body, self._request_type, "request")
        site = "backup" if isinstance(request, BackupSiteRequest) else "primary"
        if is_from_primary != (site == "primary") and not isinstance(request, CrossSiteRequest):
            raise ConfigurationError(
                f"request {type(request).__name__} requires the certificate named "
                f"{get_common_name(site)!r}; use a host that has {site}_tls.key_file"
            )
        return self._handlers[type(request)](request)
