"""The sites' certificates."""

from datetime import datetime
from pathlib import Path

from cryptography import x509

from fidsync.config import TlsConfig
from fidsync.errors import ConfigurationError


def read_expiry_time(tls: TlsConfig) -> datetime:
    """Return the time at which the site's certificate chain stops being valid."""
    chain, authorities = map(_read_certificates, (tls.certificate_file, tls.ca_file))
    chain += [authority for authority in authorities if authority.subject == chain[-1].issuer]
    return min(certificate.not_valid_after_utc for certificate in chain)


def _read_certificates(path: str) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(Path(path).read_bytes())
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot read the certificates in {path}: {error}") from error
