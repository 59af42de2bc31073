"""The options of `tideover plan` that set its inputs, and those that it shares with `run`."""

import functools
import inspect
import math
import re
from collections.abc import Callable
from typing import Annotated, Any

import msgspec

from tideover.cli import options
from tideover.cli.options import JobOptions, parse_positive_duration
from tideover.errors import ConfigurationError
from tideover.planner.inputs import Inputs
from tideover.planner.labels import INPUT_LABELS
from tideover.support import units

_JOB_SETTINGS = (
    *("replicas", "checkpoint_interval", "store_interval", "max_loss"),
    *("failure_timeout", "flush_bandwidth"),
)


def parse_share(text: str) -> float:
    """Return the fraction in `5%`. Only zero may omit the sign, since `0.5` is ambiguous."""
    try:
        percent = float(text.strip().removesuffix("%"))
    except ValueError:
        percent = math.nan
    if not 0 <= percent <= 100 or (percent and "%" not in text):
        raise ConfigurationError(f"expected a percentage from 0% to 100%, as in 5%, not {text!r}")
    return percent / 100


def parse_slowdown(text: str) -> float:
    """Return a share below 1."""
    if (share := parse_share(text)) == 1:
        raise ConfigurationError(f"expected a percentage below 100%, not {text!r}")
    return share


def parse_state_size(text: str) -> int:
    """Return the bytes of a size above zero."""
    if not (byte_count := options.parse_memory_size(text)):
        raise ConfigurationError(f"the size {text!r} must be greater than zero")
    return byte_count


def parse_price(text: str) -> float:
    """Return a number of at least zero."""
    return 0.0 if re.fullmatch(r"0+\.?0*", text.strip()) else options.parse_factor(text)


def parse_mean_interval(text: str) -> float:
    """Return seconds above zero, or infinity for `never`."""
    return options.parse_delay(text) or parse_positive_duration(text)


_METAVARS: dict[Callable[[str], Any], str] = {
    parse_share: "PERCENT",
    parse_slowdown: "PERCENT",
    parse_state_size: "SIZE",
    units.parse_rate: "RATE",
    options.parse_factor: "PRICE",
    parse_price: "PRICE",
}
# By field of `Inputs`: the parser or a count's minimum, and the help text.
_INPUT_OPTIONS: dict[str, tuple[Callable[[str], Any] | int, str]] = {
    "node_count": (1, "The nodes that run ranks."),
    "ranks_per_node": (1, "The ranks of each node."),
    "spare_count": (0, "Idle nodes kept ready."),
    "failure_domain_count": (1, "The capacity pools that the nodes are in."),
    "state_bytes": (parse_state_size, "The state of the largest node."),
    "duration_seconds": (parse_positive_duration, "The steps' time without faults."),
    "step_seconds": (parse_positive_duration, "One step."),
    "setup_seconds": (units.parse_duration, "The time before the first step."),
    "link_bytes_per_second": (units.parse_rate, "Of each node."),
    "store_bytes_per_second": (units.parse_rate, "Of the whole store."),
    "reclaim_interval_seconds": (
        parse_mean_interval,
        "The mean time between the job's reclaims, or `never`.",
    ),
    "sudden_share": (parse_share, "The reclaims without notice."),
    "notice_seconds": (units.parse_duration, "Of the other reclaims."),
    "boot_seconds": (units.parse_duration, "The median wait for a new node."),
    "burst_interval_seconds": (parse_mean_interval, "The mean time between bursts."),
    "burst_share": (parse_share, "The nodes that a burst reclaims."),
    "pause_seconds": (units.parse_duration, "How long a checkpoint blocks the ranks."),
    "replication_seconds": (units.parse_duration, "Lost to one background copy of each node."),
    "restore_seconds": (units.parse_duration, "A restore, beyond its transfer."),
    "flush_slowdown": (parse_slowdown, "Lost while a flush runs."),
    "changed_share": (parse_share, "Of the state's pages, between two checkpoints."),
    "wait_share": (parse_share, "Of a step, in which a node waits for others."),
    "log_share": (parse_share, "What a node receives in a step, over its state."),
    "communication_overhead": (parse_share, "Added to a step under MPI."),
    "zone_count": (1, "The zones that the nodes are in."),
    "kept_count": (2, "The store checkpoints to keep."),
    "spot_price": (options.parse_factor, "Of a preemptible node-hour."),
    "on_demand_price": (options.parse_factor, "Of an on-demand node-hour."),
    "traffic_price": (parse_price, "Of a GiB between zones, with both directions' charges."),
    "request_price": (parse_price, "Of 1,000 write requests to the store."),
    "storage_price": (parse_price, "Of a GiB-month in the store."),
}


def add_plan_options(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the parameters `given` and `settings` with options.

    `given` receives the fields of `Inputs` that the user set, and `settings` those of `JobOptions`.
    """
    shared = inspect.signature(JobOptions).parameters
    own = dict(inspect.signature(command).parameters)
    del own["given"], own["settings"]

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        values = {name: arguments.pop(name) for name in INPUT_LABELS}
        given = {name: value for name, value in values.items() if value is not None}
        settings = JobOptions(command=[], **{name: arguments.pop(name) for name in _JOB_SETTINGS})
        command(given=given, settings=settings, **arguments)

    job_parameters = [shared[name] for name in _JOB_SETTINGS]
    options.set_parameters(
        run_command, [*own.values(), *_create_input_parameters(), *job_parameters]
    )
    return run_command


def _create_input_parameters() -> list[inspect.Parameter]:
    defaults = {field.name: field.default for field in msgspec.structs.fields(Inputs)}
    parameters = []
    for name, (flag, format_value) in INPUT_LABELS.items():
        parse, help_text = _INPUT_OPTIONS[name]
        default = defaults[name]
        default_text = "by --state-size" if default is msgspec.NODEFAULT else format_value(default)
        default_text += " x 64 / nodes" * (name == "reclaim_interval_seconds")
        if isinstance(parse, int):
            option = options.create_count_option(
                "COUNT", parse, help_text, show_default=default_text
            )
        else:
            metavar = _METAVARS.get(parse, "DURATION")
            option = options.create_option(metavar, parse, help_text, show_default=default_text)
        option.default = flag  # Inside `Annotated`, Typer reads the first argument as a name.
        annotation = Annotated[float | None, option]
        kind = inspect.Parameter.KEYWORD_ONLY
        parameters.append(inspect.Parameter(name, kind, default=None, annotation=annotation))
    return parameters
