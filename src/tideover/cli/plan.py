"""`tideover plan`."""

import dataclasses
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from tideover.cli.console import format_table
from tideover.cli.options import (
    DEFAULT_STORE,
    JobOptions,
    TokenFileOption,
    create_count_option,
    create_option,
    parse_factor,
)
from tideover.cli.page_file import check_page_file, write_page_file
from tideover.cli.plan_options import add_plan_options
from tideover.errors import ConfigurationError

if TYPE_CHECKING:
    from tideover.planner.plan import Plan

MAX_NODE_COUNT = 10_000
# The fields of `Inputs` that a fault trace replaces.
_TRACE_FIELDS = (
    *("reclaim_interval_seconds", "sudden_share", "notice_seconds"),
    *("burst_interval_seconds", "burst_share"),
)


@add_plan_options
def plan_job(
    context: typer.Context,
    given: dict[str, Any],
    settings: JobOptions,
    store: Annotated[
        str,
        typer.Option(
            metavar="LOCATION",
            help="Measure the inputs from a job in this store.",
            show_default=False,
        ),
    ] = DEFAULT_STORE,
    job: Annotated[
        str | None, typer.Option(metavar="NAME", help="Measure the inputs from this job.")
    ] = None,
    token_file: TokenFileOption = None,
    faults: Annotated[
        Path | None,
        typer.Option(metavar="TRACE.json", help="Replay a fault trace, not random faults."),
    ] = None,
    time_scale: Annotated[
        float, create_option("X", parse_factor, "Divide the trace's times by X.")
    ] = 1.0,
    seed: Annotated[
        int, create_count_option("SEED", 0, "Of the random faults and boot delays.")
    ] = 0,
    runs: Annotated[
        int | None,
        create_count_option(
            "COUNT", 1, "The simulated runs per setting.", show_default="by the job's size"
        ),
    ] = None,
    output: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Also write an HTML page with the plot.")
    ] = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print JSON, not tables.")] = False,
) -> None:
    """Recommend intervals, spares, replicas and memory, and predict time lost and cost."""
    from msgspec.structs import replace

    from tideover.cli.node_settings import create_parameters
    from tideover.launcher.faults import trace_schedule
    from tideover.launcher.faults.trace import load_trace
    from tideover.planner import page
    from tideover.planner.inputs import Inputs, combine_inputs
    from tideover.planner.plan import create_plan
    from tideover.planner.schedule import Schedule, generate_schedule

    if output is not None:
        check_page_file(output, "plan")
    if given.get("node_count", 0) > MAX_NODE_COUNT:
        raise ConfigurationError(
            f"--nodes {given['node_count']} exceeds the limit of {MAX_NODE_COUNT}"
        )
    # A store in tideover.toml is where the job is going to run, so it may hold nothing yet.
    sources = [context.get_parameter_source(name) for name in ("store", "job")]
    is_measured = any(source and source.name == "COMMANDLINE" for source in sources)
    measured = _measure_job(store, job, token_file) if is_measured else {}
    inputs, origins = combine_inputs(given, measured)
    trace = load_trace(faults) if faults else None
    if trace is not None:
        if "boot_seconds" in given:
            trace = replace(trace, boot_delays_s=(inputs.boot_seconds * time_scale,))
        elif trace.boot_delays_s:
            origins["boot_seconds"] = "trace"
        if trace.failure_domain_count and "failure_domain_count" not in given:
            inputs = replace(inputs, failure_domain_count=trace.failure_domain_count)
            origins["failure_domain_count"] = "trace"
        inputs = trace_schedule.apply_trace(trace, time_scale, inputs)
        origins |= dict.fromkeys(_TRACE_FIELDS, "trace")

    def create_schedule(run_inputs: Inputs, replica_count: int, run_index: int) -> Schedule:
        run_seed = f"{seed} {run_index}"
        if trace is None:
            return generate_schedule(run_inputs, run_seed)
        return trace_schedule.create_schedule(
            trace, time_scale, run_inputs, replica_count, run_seed
        )

    # A measured bandwidth is that of a flush, which was paced already.
    is_paced = origins["store_bytes_per_second"] != "measured"
    parameters = create_parameters(
        dataclasses.replace(
            settings, rank_count=0, nodes=inputs.node_count, ranks_per_node=inputs.ranks_per_node
        ),
        time_scale,
        inputs.store_bytes_per_second if is_paced else None,
    )
    notes = list(trace_schedule.list_approximations(trace)) if trace else []
    plan = create_plan(inputs, origins, parameters, create_schedule, notes, runs)
    if output is not None:
        write_page_file(output, page.render_page(plan))
    _print_plan(plan, is_json)


def _measure_job(location: str, job: str | None, token_file: Path | None) -> dict[str, Any]:
    from tideover.analysis.commits import find_sample_commit, list_unallocated_ids
    from tideover.analysis.condensing import condense_entries
    from tideover.cli.job_lookup import open_job
    from tideover.planner.measurement import measure_inputs
    from tideover.store.event_log import iterate_events

    _, client = open_job(location, job, token_file)
    entries = condense_entries(iterate_events(client.store, skips_corrupt=True))
    tail = client.read_tail()
    sample = find_sample_commit(client.log, tail)
    unallocated_ids = list_unallocated_ids(client.log, sample)
    return measure_inputs(client.job, sample, tail.newest_commit, entries, unallocated_ids)


def _print_plan(plan: "Plan", is_json: bool) -> None:
    import msgspec

    from tideover.planner.tables import describe_recommendation, list_tables

    if is_json:
        print(msgspec.json.format(msgspec.json.encode(plan)).decode())
        return
    for table in list_tables(plan, has_bars=True):
        print(f"{table.title}\n{format_table(table.rows)}\n")
    print(describe_recommendation(plan), *plan.notes, sep="\n")
