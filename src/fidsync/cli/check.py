from collections import defaultdict
from collections.abc import Iterator
from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import ExitCode, print_json, print_table
from fidsync.config import Config, export_key_file, parse_config, read_settings
from fidsync.deployment.checks import Finding, Site, check_deployment, has_error
from fidsync.errors import ConfigurationError
from fidsync.hosts import fold_messages


def run_command(
    config_path: ConfigOption,
    site: Annotated[
        Site | None, typer.Option(help="Test only what this site needs.", show_default="both")
    ] = None,
    should_time_cut: Annotated[
        bool,
        typer.Option(
            "--time-cut",
            help="Also take one cut, which briefly freezes the source, and predict the point age.",
        ),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Test the configuration, certificates, nodes, source and repository, and say what to correct.

    The exit code is 3 if a test finds an error. Warnings do not change it.
    """
    if should_time_cut and site == "backup":
        raise ConfigurationError("--time-cut needs the primary site; omit --site backup")
    config = parse_config(read_settings(config_path), config_path)  # Substitutes no key.
    export_key_file(config)
    findings = check_deployment(config, [site] if site else ["primary", "backup"])
    if should_time_cut and not has_error(findings):
        from fidsync.deployment.trial_cut import check_cut  # Imports Polars.

        findings += check_cut(config)
    if as_json:
        print_json(findings)
    else:
        print_table(["RESULT", "SUBJECT", "DESCRIPTION"], _format_rows(findings, config))
    if has_error(findings):
        raise typer.Exit(ExitCode.PROBLEM_FOUND)


def _format_rows(findings: list[Finding], config: Config) -> Iterator[tuple[str, str, str]]:
    """Nodes with the same result share a row."""
    node_names = {node.name for node in config.list_nodes()}
    groups = defaultdict[tuple[str, str | None, int | None], list[tuple[str, str]]](list)
    for index, finding in enumerate(findings):
        key = finding.result, finding.remedy, None if finding.subject in node_names else index
        groups[key].append((finding.subject, finding.description))
    for (result, remedy, _), messages in groups.items():
        for subject, description in fold_messages(messages):
            yield result, subject, description
            if remedy:
                yield "", "", f"Remedy: {remedy}"
