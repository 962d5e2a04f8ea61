"""The stored form of a manifest: JSON, with a checksum, a format version and required features."""

import msgspec
from msgspec.structs import replace

from fidsync.encoding import decode_json, encode_json
from fidsync.errors import CorruptDataError
from fidsync.repository.format.catalog import PATCHES_FEATURE
from fidsync.repository.format.fid_sets import FidSetReader, FidSetWriter, LostFids
from fidsync.repository.format.finalization import VERSIONS_BY_FEATURE
from fidsync.repository.format.manifest import (
    FORMAT_VERSION,
    Manifest,
    UnsupportedFormatError,
    parse_sequence,
)
from fidsync.repository.store.base import (
    Store,
    compute_checksum,
    require_plaintext,
    verify_checksum,
)
from fidsync.repository.store.redundancy import COPY_PREFIX

SUPPORTED_FEATURES = frozenset([PATCHES_FEATURE, *VERSIONS_BY_FEATURE])


class _Envelope(msgspec.Struct, forbid_unknown_fields=True):
    checksum: str
    manifest: msgspec.Raw


class _Header(msgspec.Struct):
    format_version: int
    sequence: int
    required_features: frozenset[str] = frozenset()


def encode_manifest(store: Store, manifest: Manifest) -> tuple[Manifest, bytes]:
    """Store the new FID sets of `manifest`. Return it with their references, and its bytes."""
    writer = FidSetWriter(store, manifest.sequence, manifest.fid_sets)
    body = writer.encode_json(manifest)
    if writer.fid_sets != manifest.fid_sets:
        manifest = replace(manifest, fid_sets=frozenset(writer.fid_sets))
        body = writer.encode_json(manifest)
    return manifest, encode_json(_Envelope(compute_checksum(body), msgspec.Raw(body)))


def store_fid_sets(store: Store, manifest: Manifest) -> Manifest:
    """Do the writes of `encode_manifest` early, for the result of an update in a commit."""
    writer = FidSetWriter(store, manifest.sequence + 1, manifest.fid_sets)
    writer.encode_json(manifest)
    return replace(manifest, fid_sets=manifest.fid_sets | writer.fid_sets)


def verify_envelope(key: str, data: bytes) -> bytes:
    """Return the body of the manifest object `key`, which can be either copy."""
    require_plaintext(data)
    description = f"object {key}"
    envelope = decode_json(data, _Envelope, description)
    body = bytes(envelope.manifest)
    verify_checksum(key, body, envelope.checksum)
    header = decode_json(body, _Header, description)
    if header.format_version > FORMAT_VERSION:
        raise UnsupportedFormatError(
            f"{description} has format version {header.format_version}, but this release reads "
            f"only up to version {FORMAT_VERSION}; upgrade fidsync"
        )
    if features := sorted(header.required_features - SUPPORTED_FEATURES):
        raise UnsupportedFormatError(
            f"{description} requires features that this release lacks: {features}; upgrade fidsync"
        )
    if header.sequence != parse_sequence(key.removeprefix(COPY_PREFIX)):
        raise CorruptDataError(f"{description} has sequence number {header.sequence}")
    return body


def decode_manifest(reader: FidSetReader, key: str, data: bytes) -> Manifest:
    decoded = reader.decode_json(verify_envelope(key, data), Manifest, f"object {key}")
    manifest = decoded.value
    if manifest.format_version == 1:
        return replace(manifest, last_point=manifest.newest_point, has_parent_index=False)
    if decoded.lost_keys:
        damage = [
            replace(item, fids=None) if isinstance(item.fids, LostFids) else item
            for item in manifest.damage
        ]
        return replace(manifest, damage=damage, lost_keys=frozenset(decoded.lost_keys))
    return manifest
