"""Refuses MinIO servers on which create-if-absent can overwrite an object.

MinIO ignores the condition if its read of the object has no quorum
(https://github.com/minio/minio/issues/21603), so no test of a healthy cluster reveals the defect.
"""

import os
import urllib.error
import urllib.request

from fidsync.errors import ConfigurationError

FIXED_SERVER_VARIABLE = "FIDSYNC_MINIO_HAS_QUORUM_FIX"

_ENDPOINT_VARIABLES = ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
_TIMEOUT_SECONDS = 30.0


def refuse_erasure_coded_server() -> None:
    """Raises `OSError` if the configured endpoint does not answer."""
    endpoint = next(filter(None, map(os.environ.get, _ENDPOINT_VARIABLES)), None)
    if endpoint is None or os.environ.get(FIXED_SERVER_VARIABLE) == "1":
        return
    health_url = f"{endpoint.rstrip('/')}/minio/health/cluster"
    try:
        response = urllib.request.urlopen(health_url, timeout=_TIMEOUT_SECONDS)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        write_quorum = response.headers.get("X-Minio-Write-Quorum")
        if write_quorum is None and response.status >= 500:  # MinIO may be starting.
            raise OSError(f"{health_url} returned status {response.status}")
    if write_quorum not in (None, "1"):
        raise ConfigurationError(
            f"{endpoint} is a MinIO server with erasure coding, which can overwrite a commit "
            "while it lacks a read quorum; use another server, or set "
            f"{FIXED_SERVER_VARIABLE}=1 if its build contains MinIO's pull request 21653"
        )
