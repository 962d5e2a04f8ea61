from typing import Annotated

import typer

from fidsync.cli.options import ConfigOption, JsonOption
from fidsync.cli.output import ExitCode, print_json, print_table
from fidsync.config import export_key_file, parse_config, read_settings
from fidsync.deployment.checks import Site, check_deployment, has_error
from fidsync.errors import ConfigurationError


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
        rows: list[tuple[str, str, str]] = []
        for finding in findings:
            rows.append((finding.result, finding.subject, finding.description))
            if finding.remedy:
                rows.append(("", "", f"Remedy: {finding.remedy}"))
        print_table(["RESULT", "SUBJECT", "DESCRIPTION"], rows)
    if has_error(findings):
        raise typer.Exit(ExitCode.PROBLEM_FOUND)
