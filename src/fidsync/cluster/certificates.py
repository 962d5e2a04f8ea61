"""A private certificate authority (CA) and one certificate per site."""

import secrets
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from fidsync.config import TlsConfig
from fidsync.files import write_file_atomically
from fidsync.rpc.protocol import get_common_name

SITES = ("primary", "backup")
DEFAULT_VALIDITY = timedelta(days=5 * 365)

_MAX_CLOCK_SKEW = timedelta(days=1)


def get_tls_config(directory: Path, site: str) -> TlsConfig:
    return TlsConfig(
        ca_file=str(directory / "ca.crt"),
        certificate_file=str(directory / f"{site}.crt"),
        key_file=str(directory / f"{site}.key"),
    )


def create_certificates(directory: Path, validity: timedelta = DEFAULT_VALIDITY) -> None:
    """Write the files that `get_tls_config` names.

    The CA's key is discarded, so no third certificate can ever be issued.
    """
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    ca_key = ec.generate_private_key(ec.SECP256R1())
    # The name is unique so that `ca_file` can contain an old and a new CA during a rotation.
    ca_name = x509.Name.from_rfc4514_string(f"CN=fidsync CA {secrets.token_hex(4)}")
    now = datetime.now(UTC)

    def issue_certificate(subject: x509.Name, key: ec.EllipticCurvePrivateKey) -> bytes:
        return (
            x509.CertificateBuilder()
            .issuer_name(ca_name)
            .subject_name(subject)
            .public_key(key.public_key())
            .serial_number(x509.random_serial_number())
            .not_valid_before(now - _MAX_CLOCK_SKEW)
            .not_valid_after(now + validity)
            .add_extension(x509.BasicConstraints(ca=key is ca_key, path_length=None), critical=True)
            .sign(ca_key, hashes.SHA256())
            .public_bytes(Encoding.PEM)
        )

    for site in SITES:
        tls = get_tls_config(directory, site)
        key = ec.generate_private_key(ec.SECP256R1())
        subject = x509.Name.from_rfc4514_string(f"CN={get_common_name(site)}")
        key_data = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        write_file_atomically(Path(tls.key_file), key_data)
        write_file_atomically(Path(tls.certificate_file), issue_certificate(subject, key))
    write_file_atomically(Path(tls.ca_file), issue_certificate(ca_name, ca_key))
