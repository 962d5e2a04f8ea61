"""Lets the backup site call one writer without the primary site's key.

The backup site's key alone must not modify the source, because every receiver has it. So each
request also needs the token with which an administrator of the primary site started the writer.
"""

import hmac
import os

from msgspec import Raw

from fidsync.encoding import decode_msgpack, encode_msgpack
from fidsync.errors import ConfigurationError
from fidsync.rpc.client import Client
from fidsync.rpc.protocol import CrossSiteRequest, ReplyT, Request, get_reply_type
from fidsync.rpc.router import Handlers, RequestRouter

TOKEN_VARIABLE = "FIDSYNC_WRITER_TOKEN"

_MIN_TOKEN_BYTES = 32


class DelegatedRequest(CrossSiteRequest[Raw]):
    token: bytes
    body: bytearray


def read_token() -> bytes | None:
    token = os.environb.get(TOKEN_VARIABLE.encode())
    if token is not None and len(token) < _MIN_TOKEN_BYTES:
        raise ConfigurationError(
            f"{TOKEN_VARIABLE} has {len(token)} bytes, but needs at least {_MIN_TOKEN_BYTES}; "
            "use the output of `openssl rand -hex 16`"
        )
    return token


def add_delegation(handlers: Handlers, token: bytes | None) -> Handlers:
    """Return `handlers`, and one that runs them for any caller that has `token`."""
    router = RequestRouter(handlers)

    def call_handler(request: DelegatedRequest) -> object:
        if token is None or not hmac.compare_digest(request.token, token):
            raise ConfigurationError(
                f"the writer was not started with this value of {TOKEN_VARIABLE}"
            )
        return router.call_handler(request.body, is_from_primary=True)

    return {**handlers, DelegatedRequest: call_handler}


class DelegatingClient:
    def __init__(self, client: Client, token: bytes) -> None:
        self._client = client
        self._token = token

    def call(self, request: Request[ReplyT]) -> ReplyT:
        body = bytearray(encode_msgpack(request))
        data = self._client.call(DelegatedRequest(self._token, body))
        reply_type, description = get_reply_type(type(request)), "reply from the writer"
        reply: ReplyT = decode_msgpack(memoryview(data), reply_type, description)
        return reply
