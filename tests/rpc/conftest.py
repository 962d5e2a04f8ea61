import pytest

from fidsync.cluster.certificates import create_certificates, get_tls_config


@pytest.fixture(scope="module")
def tls(tmp_path_factory):
    directory = tmp_path_factory.mktemp("rpc") / "certificates"
    create_certificates(directory)
    return get_tls_config(directory, "primary")
