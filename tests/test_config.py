import pytest

from fidsync.config import MonitoringConfig, PathsConfig, find_node, load_config
from fidsync.deployment.template import render_config
from fidsync.errors import ConfigurationError

TEXT = render_config("simulator", "repository")


def load_text(directory, text, encoding="utf-8"):
    path = directory / "fidsync.toml"
    path.write_bytes(text.encode(encoding))
    return load_config(path)


def test_crlf_and_a_byte_order_mark_change_nothing(tmp_path):
    assert load_text(tmp_path, TEXT.replace("\n", "\r\n"), "utf-8-sig") == load_text(tmp_path, TEXT)


def test_durations_accept_units(tmp_path):
    text = TEXT.replace("# keep_all_seconds = 3600", 'keep_all_seconds = "365d"')
    assert load_text(tmp_path, text).retention.keep_all_seconds == 365 * 86400


def test_relative_paths_start_at_the_configuration_file(tmp_path):
    config = load_text(tmp_path, TEXT)
    assert config.repository == f"{tmp_path}/repository"
    assert config.backup_tls.key_file == f"{tmp_path}/tls/backup.key"
    assert config.source.storage_servers[0].data_directory == f"{tmp_path}/data/oss0"


@pytest.mark.parametrize("location", ["s3://bucket/prefix", '/백업/$source "a\\b"\n[x]'])
def test_absolute_locations_are_unchanged(tmp_path, location):
    assert load_text(tmp_path, render_config("lustre", location)).repository == location


@pytest.mark.parametrize(
    ("old", "new", "expected_message"),
    [
        ("# backlog_cap_records", "backlog_cap_record", r"`backlog_cap_record`.*replication"),
        ("[retention]", "[retension]", "unknown field `retension`"),
        ("# keep_all_seconds = 3600", "keep_all_seconds = -1", ">= 0.*keep_all_seconds"),
        ("# keep_all_seconds = 3600", "keep_all_seconds = nan", "keep_all_seconds"),
        ("# keep_all_seconds = 3600", "keep_all_seconds = inf", "keep_all_seconds"),
        ("# keep_all_seconds = 3600", 'keep_all_seconds = "1x"', "keep_all_seconds: .*1x"),
        ('"sender1"', '"sender0"', "2 nodes have the name 'sender0'"),
        ('"sender1"', '"../sender1"', r"1 to 63 ASCII letters.*senders\[1\].name"),
        ('type = "simulator"', 'type = "LUSTRE"', '\'LUSTRE\'; expected "lustre" or "simulator"'),
        ('# webhook_url = "https:', 'webhook_url = "ftp:', "starts with http:// or https://"),
        (":7401", ":7400", "2 nodes have the address"),
        ("127.0.0.1:9400", "9400", "'9400' is not of the form HOST:PORT"),
        ("127.0.0.1:9400", "127.0.0..1:9400", r"'127.0.0..1:9400' has an invalid host"),
        ("127.0.0.1:9400", "a" * 64 + ":9400", "has an invalid host"),
        (":9400", ":" + "9" * 5000, "is not of the form HOST:PORT"),
        ("tls/ca.crt", r"tls\u0000", "ca_file .* contains a NUL"),
        ("# exclude = []", r'exclude = ["\u0000"]', "exclude .* contains a NUL"),
        ('repository = "repository"', "", "missing required field `repository`"),
        ('repository = "repository"', 'repository = ""', "a path is empty"),
        ("[retention]", "[retention", r"at line \d+"),
    ],
)
def test_errors_name_the_cause(tmp_path, old, new, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        load_text(tmp_path, TEXT.replace(old, new))


def test_an_unknown_node_name_lists_the_configured_ones(tmp_path):
    with pytest.raises(ConfigurationError, match=r"'receiver0'.*sender0, sender1"):
        find_node(load_text(tmp_path, TEXT).senders, "receiver0")


def test_webhook_url_with_credentials_is_refused():
    assert MonitoringConfig(webhook_url="https://hooks.example.org/to/@operators").webhook_url
    with pytest.raises(ConfigurationError, match="webhook_url") as raised:
        MonitoringConfig(webhook_url="https://user:secret@hooks.example.org/")
    assert "secret" not in str(raised.value)


@pytest.mark.parametrize("key", ["exclude", "priority"])
def test_error_for_a_refused_pattern_names_its_key(key):
    with pytest.raises(ConfigurationError, match=f"paths.{key}: pattern"):
        PathsConfig(**{key: ["***"]})


@pytest.mark.parametrize(
    ("tables", "expected_message"),
    [
        (['name = "a"\npath = "/a"', 'name = "a"\npath = "/b"'], "2 datasets have the name 'a'"),
        (['name = "a"\npath = "a"'], "'a' must be absolute"),
        (['name = "a"\npath = "/a/../b"'], "without `..`"),
        (['name = "a\\nb"\npath = "/a"'], "unprintable"),
        (['name = "a"\npath = "/a"\nmax_age_seconds = 0'], r"datasets\[0\].max_age_seconds"),
        ([f'name = "{index}"\npath = "/a"' for index in range(1001)], "length <= 1000"),
    ],
)
def test_invalid_dataset_is_refused(tmp_path, tables, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        load_text(tmp_path, TEXT + "".join(f"[[datasets]]\n{table}\n" for table in tables))
