"""`tideover run`."""

import contextlib
import os
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tideover.cli.cluster_settings import create_cluster_settings
from tideover.cli.console import INTERRUPTED_EXIT_CODE
from tideover.cli.options import (
    JobOptions,
    add_job_options,
    create_count_option,
    create_option,
    parse_factor,
)
from tideover.cli.resume_command import format_resume_command
from tideover.errors import StoreError
from tideover.support import units
from tideover.support.checks import Check
from tideover.support.console import print_message

if TYPE_CHECKING:
    from tideover.agent.settings import NodeSettings
    from tideover.protocol.records import Outcome


@add_job_options
def run_program(
    options: JobOptions,
    failure_domains: Annotated[
        int | None,
        create_count_option(
            "COUNT",
            1,
            "Node i is in failure domain i modulo COUNT.",
            show_default="the trace's, or 4",
        ),
    ] = None,
    boot_delay: Annotated[
        float | None,
        create_option(
            "DURATION",
            units.parse_duration,
            "The time until a replacement starts.",
            show_default="the trace's, or 0s",
        ),
    ] = None,
    link_bandwidth: Annotated[
        float | None,
        create_option("RATE", units.parse_rate, "Cap each node's transfers, in each direction."),
    ] = None,
    store_bandwidth: Annotated[
        float | None,
        create_option("RATE", units.parse_rate, "Cap the total bandwidth of a directory store."),
    ] = None,
    faults: Annotated[
        Path | None, typer.Option(metavar="TRACE.json", help="Replay a fault trace.")
    ] = None,
    time_scale: Annotated[
        float, create_option("X", parse_factor, "Divide the trace's times by X.")
    ] = 1.0,
    is_detached: Annotated[
        bool, typer.Option("--detach", help="Return once the ranks run, and leave the job running.")
    ] = False,
) -> None:
    """Run a job on a cluster of processes on this machine. The same command resumes it."""
    from tideover.agent.files.software import start_survey

    # The survey takes as long as the imports. A detached launcher would not be its parent.
    has_survey = not is_detached and Check.SOFTWARE not in (options.ignored_checks or ())
    store_path = os.path.realpath(options.store)
    with start_survey([store_path]) if has_survey else contextlib.nullcontext() as read_survey:
        from msgspec.structs import replace

        from tideover.agent.startup.upgrade import describe_revert
        from tideover.cli.detachment import detach_launcher
        from tideover.cli.summary_file import check_summary_file, write_summary_file
        from tideover.launcher.launcher import run_job
        from tideover.store.evidence import print_evidence_location
        from tideover.store.output_access import has_output
        from tideover.store.temporary_files import report_temporary_files

        check_summary_file(options.summary)
        settings = create_cluster_settings(
            options,
            failure_domain_count=failure_domains,
            boot_delay_seconds=boot_delay,
            link_bytes_per_second=link_bandwidth,
            store_bytes_per_second=store_bandwidth,
            trace_file=faults,
            time_scale=time_scale,
        )
        resume_command = format_resume_command(len(options.command))
        observers = [detach_launcher(settings.node.job_name)] if is_detached else []
        settings = replace(settings, node=replace(settings.node, resume_command=resume_command))
        result = run_job(settings, observers, read_survey=read_survey)
    node, outcome = settings.node, result.outcome
    print_evidence_location(outcome, result.store, node.job_location)
    output_location = os.path.join(node.store_location, node.job_name, "output")
    has_temporary_files = outcome.state == "finished" and report_temporary_files(
        result.store, node.job_location
    )
    if result.was_finished:
        detail = f", and its output is in {output_location}" if has_output(result.store) else ""
        print_message(
            f"the job {node.job_name!r} has already finished{detail}. Nothing was run, "
            "even if a variable without -x has changed. Use --fresh to run it again."
        )
    elif outcome.state == "finished":
        detail = "it wrote no other files" if has_temporary_files else "it wrote no files"
        if has_output(result.store):
            detail = f"output: {output_location}"
        print_message(f"the job {node.job_name!r} finished; {detail}")
    elif outcome.state == "stopped":
        reason = f" ({outcome.message})" if outcome.message else ""
        advice = "the same command resumes it"
        if settings.is_fresh:
            advice = f"resume it without --fresh, which would discard it: {resume_command}"
        print_message(f"the job {node.job_name!r} stopped{reason}; {advice}")
    else:
        print_message(f"the job {node.job_name!r} failed: {outcome.message}")
        if advice := describe_revert(result.store):
            print_message(f"the same command resumes it; {advice}")
        elif settings.is_fresh:
            print_message("to resume the job, omit --fresh, which would discard it")
        elif outcome.message.startswith("the --post command "):
            print_message("the same command resumes it, also with a corrected --post")
        else:
            print_message(
                "the same command resumes it with the inputs that it first read; to start again "
                "with corrected ones, add --fresh"
            )
    if node.notify_command and not result.was_finished:
        _notify_outcome(node, outcome)
    if options.summary:
        try:
            write_summary_file(options.summary, result.compute_summary())
        except StoreError as error:  # The exit code must still tell how the job stands.
            print_message(f"--summary {options.summary} was not written: {error}")
    if result.has_lost_output and outcome.state == "finished":
        raise typer.Exit(1)
    raise typer.Exit({"finished": 0, "failed": 1, "stopped": INTERRUPTED_EXIT_CODE}[outcome.state])


def _notify_outcome(settings: "NodeSettings", outcome: "Outcome") -> None:
    """The launcher outlives the nodes and is the only one of its job, so it needs no claim."""
    from tideover.agent.notifications import create_outcome_event, run_notify_command

    if event := create_outcome_event(outcome, settings):
        run_notify_command(event, settings)
