"""The finalized protocol version. It is a required feature, so that older releases refuse it."""

from msgspec.structs import replace

from fidsync.repository.format.manifest import Manifest
from fidsync.rpc.versions import PROTOCOL_VERSIONS

_FIRST_VERSION = 7  # That of release 0.4, which needs no finalization.

VERSIONS_BY_FEATURE = {
    f"protocol-{version}": version
    for version in range(_FIRST_VERSION + 1, PROTOCOL_VERSIONS[-1] + 1)
}


def get_finalized_version(manifest: Manifest) -> int:
    """Return the highest protocol version whose messages and formats may be used."""
    versions = (VERSIONS_BY_FEATURE.get(name, 0) for name in manifest.required_features)
    return max([_FIRST_VERSION, *versions])


def finalize_newest_version(manifest: Manifest) -> Manifest:
    features = dict.fromkeys([*manifest.required_features, *VERSIONS_BY_FEATURE])
    return replace(manifest, required_features=list(features))
