from fidsync.cli.key_access import open_keyring
from fidsync.cli.options import ConfigOption
from fidsync.cli.output import print_line


def run_command(config_path: ConfigOption) -> None:
    """Make the configured key file the only one that opens the repository."""
    print_line(f"Revoked key files: {open_keyring(config_path).remove_other_key_files()}")
    print_line(
        "The master key is unchanged. If a revoked key file was compromised, replicate to a new "
        "repository: with an old copy of its slot, it also decrypts future objects."
    )
