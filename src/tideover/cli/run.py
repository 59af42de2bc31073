"""`tideover run`."""

import os
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from tideover import units
from tideover.cli.console import INTERRUPTED_EXIT_CODE
from tideover.cli.options import (
    JobOptions,
    add_job_options,
    create_count_option,
    create_option,
    parse_factor,
)
from tideover.console import print_message
from tideover.errors import ConfigurationError

if TYPE_CHECKING:
    from tideover.cluster.settings import ClusterSettings

DEFAULT_FAILURE_DOMAIN_COUNT = 4


@add_job_options
def run(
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
) -> None:
    """Run a job on a cluster of processes on this machine. The same command resumes it."""
    from tideover.cli.summary_file import check_summary_file, write_summary_file
    from tideover.cluster.launcher import run_job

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
    result = run_job(settings)
    node, outcome = settings.node, result.outcome
    output_location = os.path.join(node.store_location, node.job_name, "output")
    if result.was_finished:
        print_message(
            f"the job {node.job_name!r} has already finished, and its output is in "
            f"{output_location}. Use --fresh to run it again."
        )
    elif outcome.state == "finished":
        print_message(f"the job {node.job_name!r} finished; output: {output_location}")
    elif outcome.state == "stopped":
        reason = f" ({outcome.message})" if outcome.message else ""
        print_message(f"the job {node.job_name!r} stopped{reason}; the same command resumes it")
    else:
        print_message(f"the job {node.job_name!r} failed: {outcome.message}")
    if options.summary:
        write_summary_file(options.summary, result.compute_summary())
    raise typer.Exit({"finished": 0, "failed": 1, "stopped": INTERRUPTED_EXIT_CODE}[outcome.state])


def create_cluster_settings(
    options: JobOptions,
    *,
    failure_domain_count: int | None = None,
    boot_delay_seconds: float | None = None,
    link_bytes_per_second: float | None = None,
    store_bytes_per_second: float | None = None,
    trace_file: Path | None = None,
    time_scale: float = 1.0,
    token: str | None = None,
) -> "ClusterSettings":
    """Combine the options with the trace. An option overrides the trace's value."""
    from msgspec.structs import replace

    from tideover.cli.node_settings import (
        create_node_settings,
        create_parameters,
        is_directory_location,
    )
    from tideover.cluster.settings import ClusterSettings
    from tideover.cluster.trace import Trace, load_trace
    from tideover.job_token import load_or_create_token

    trace = load_trace(trace_file) if trace_file else Trace(events=())
    boot_delays_seconds = tuple(delay / time_scale for delay in trace.boot_delays_s)
    if boot_delay_seconds is not None or not boot_delays_seconds:
        boot_delays_seconds = (boot_delay_seconds or 0.0,)
    local_node_count = options.nodes + options.spares
    node = create_node_settings(
        options,
        create_parameters(options, time_scale, store_bytes_per_second, local_node_count),
        token or load_or_create_token(options.token_file),
        local_node_count=local_node_count,
    )
    settings = ClusterSettings(
        node=replace(node, link_bytes_per_second=link_bytes_per_second),
        spare_count=options.spares,
        failure_domain_count=failure_domain_count
        or trace.failure_domain_count
        or DEFAULT_FAILURE_DOMAIN_COUNT,
        boot_delays_seconds=boot_delays_seconds,
        store_bytes_per_second=store_bytes_per_second,
        trace=trace,
        is_fresh=options.is_fresh,
    )
    if settings.needs_file_server and not is_directory_location(node.store_location):
        raise ConfigurationError(
            f"--store-bandwidth and store faults need a directory as --store, not {options.store}"
        )
    return settings
