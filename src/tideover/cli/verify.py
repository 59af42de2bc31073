"""`tideover verify`."""

import dataclasses
import secrets
import tempfile
import textwrap
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tideover.cli.cluster_settings import create_cluster_settings
from tideover.cli.console import INTERRUPTED_EXIT_CODE
from tideover.cli.options import JobOptions, add_job_options, create_count_option
from tideover.console import print_message
from tideover.errors import ConfigurationError

if TYPE_CHECKING:
    from tideover.launcher.settings import ClusterSettings
    from tideover.verify.record import IgnoredNames
    from tideover.verify.runner import JobRunner

EXIT_CODES = {"safe": 0, "not safe": 1, "not verified": 3}
# The schedule causes every checkpoint and loss, so no timer may.
_UNREACHED_SECONDS = 86_400.0
# The injected losses reset their connections. A node that is merely starved must not count as lost.
_FAILURE_TIMEOUT_SECONDS = 15.0


@add_job_options
def verify_program(
    options: JobOptions,
    steps: Annotated[
        int | None,
        create_count_option(
            "COUNT",
            10,
            "Cut the program short after this many steps.",
            show_default="what fits in 10s, from 12 to 1024; with --exec, all",
        ),
    ] = None,
    ignore: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME",
            help="A state key, variable, file or `stdout` whose difference is harmless. `*` "
            "matches any text. Repeatable.",
        ),
    ] = None,
    is_state_only: Annotated[
        bool,
        typer.Option(
            "--state-only",
            help="Test the state alone, without the variables outside it that checkpoints hold.",
        ),
    ] = False,
) -> None:
    """Check in a short run that a program gives identical results with and without faults.

    It takes the command line of `run`, and ignores the options for the store, intervals and faults.
    """
    from tideover.agent.startup.preflight import check_verification_kernel
    from tideover.verify.models import ModelVerifier
    from tideover.verify.record import IgnoredNames
    from tideover.verify.verdict import Verifier

    if options.uses_sandbox:
        raise ConfigurationError(
            "verify does not support --sandbox; compare the output of `tideover run --sandbox` "
            "with and without --faults"
        )
    with tempfile.TemporaryDirectory(prefix="tideover-verify-") as name:
        ignored_names = IgnoredNames(ignore or ())
        verifier: Verifier | ModelVerifier
        if options.is_executable:
            settings = _create_settings(options, Path(name))
            verifier = ModelVerifier(settings, Path(name), ignored_names, print_message)
        else:
            check_verification_kernel()
            runner = create_runner(options, Path(name), ignored_names, is_state_only=is_state_only)
            verifier = Verifier(runner, ignored_names, print_message, is_state_only=is_state_only)
        print_message(
            f"verifying with --nodes {options.nodes} --ranks-per-node {options.ranks_per_node}"
        )
        try:
            verdict = verifier.verify(steps)
        except KeyboardInterrupt:
            print_message("stopped without a result")
            raise typer.Exit(INTERRUPTED_EXIT_CODE) from None
    details = textwrap.indent("".join(f"\n{text}" for text in verdict.details), "  ")
    text = f"{verdict.result.upper()}: {verdict.summary}{details}"
    typer.echo(text.encode(errors="backslashreplace"))
    raise typer.Exit(EXIT_CODES[verdict.result])


def create_runner(
    options: JobOptions,
    directory: Path,
    ignored_names: "IgnoredNames",
    *,
    is_state_only: bool = True,
) -> "JobRunner":
    """Return a runner that keeps its store and all other files in `directory`."""
    from tideover.verify.runner import JobRunner

    settings = _create_settings(options, directory)
    return JobRunner(settings, directory, ignored_names, is_state_only=is_state_only)


def _create_settings(options: JobOptions, directory: Path) -> "ClusterSettings":
    return create_cluster_settings(_select_options(options, directory), token=secrets.token_hex())


def _select_options(options: JobOptions, directory: Path) -> JobOptions:
    """Keep what describes the program and this machine."""
    return dataclasses.replace(
        options,
        store=str(directory / "store"),
        spares=1,
        replicas=2,
        is_fresh=False,
        notify_command=None,
        restart_from=None,
        shares_output=False,
        checkpoint_interval=_UNREACHED_SECONDS,
        store_interval=_UNREACHED_SECONDS,
        max_loss=2 * _UNREACHED_SECONDS,
        notice=_UNREACHED_SECONDS,
        failure_timeout=max(options.failure_timeout or 0, _FAILURE_TIMEOUT_SECONDS),
        takeover="copy",
        pack_delay=None,
        skips_final_flush=False,
        flush_bandwidth=None,
        cache_directory=None,
    )
