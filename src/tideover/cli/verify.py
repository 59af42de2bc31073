"""`tideover verify`."""

import dataclasses
import os
import secrets
import tempfile
import textwrap
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tideover.cli.cluster_settings import create_cluster_settings
from tideover.cli.console import INTERRUPTED_EXIT_CODE
from tideover.cli.options import JobOptions, add_job_options, create_count_option
from tideover.support.console import print_message

if TYPE_CHECKING:
    from tideover.launcher.settings import ClusterSettings

EXIT_CODES = {"safe": 0, "not safe": 1, "not verified": 3}
# The schedule causes every checkpoint and loss, so no timer may.
_UNREACHED_SECONDS = 86_400.0
# The injected losses reset their connections. A node that is merely starved must not count as lost.
_FAILURE_TIMEOUT_SECONDS = 60.0


@add_job_options
def verify_program(
    options: JobOptions,
    steps: Annotated[
        int | None,
        create_count_option(
            "COUNT",
            10,
            "End the program after this many steps.",
            show_default="under job.run, what fits in 10s; otherwise all",
        ),
    ] = None,
    ignore: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME",
            help="A file, a state key or `stdout` whose difference is harmless. `*` matches any "
            "text. Repeatable.",
        ),
    ] = None,
) -> None:
    """Check in a short run that a program gives identical results with and without faults.

    It takes the command line of `run`, and ignores the options for the store, intervals and faults.
    With --state-only it also tests --restart-from.
    """
    from tideover.verify.result import IgnoredNames
    from tideover.verify.runner import JobRunner
    from tideover.verify.verdict import Verifier

    with tempfile.TemporaryDirectory(prefix="tideover-verify-") as name:
        runner = JobRunner(_create_settings(options, Path(name)), steps)
        verifier = Verifier(runner, IgnoredNames(ignore or ()), print_message)
        try:
            verdict = verifier.verify(is_state_only=options.is_state_only)
        except KeyboardInterrupt:
            print_message("stopped without a result")
            raise typer.Exit(INTERRUPTED_EXIT_CODE) from None
    details = textwrap.indent("".join(f"\n{text}" for text in verdict.details), "  ")
    text = f"{verdict.result.upper()}: {verdict.summary}{details}"
    typer.echo(text.encode(errors="backslashreplace"))
    raise typer.Exit(EXIT_CODES[verdict.result])


def _create_settings(options: JobOptions, directory: Path) -> "ClusterSettings":
    """Keep the options that describe the program and this machine."""
    from msgspec.structs import replace

    options = dataclasses.replace(
        options,
        store=str(directory / "store"),
        spares=1,
        replicas=2,
        is_fresh=False,
        notify_command=None,
        restart_from=None,
        is_state_only=False,
        shares_output=False,
        checkpoint_interval=_UNREACHED_SECONDS,
        store_interval=_UNREACHED_SECONDS,
        max_loss=2 * _UNREACHED_SECONDS,
        notice=_UNREACHED_SECONDS,
        failure_timeout=max(options.failure_timeout or 0, _FAILURE_TIMEOUT_SECONDS),
        pack_delay=None,
        skips_final_flush=False,
        flush_bandwidth=None,
        cache_directory=None,
    )
    settings = create_cluster_settings(options, token=secrets.token_hex())
    # Only the first run could read a pipe.
    program = replace(
        settings.node.program, stdin_path=settings.node.program.stdin_path or os.devnull
    )
    return replace(settings, node=replace(settings.node, program=program))
