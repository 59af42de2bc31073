"""The options that several commands share, and the parsers of their values."""

import dataclasses
import functools
import inspect
import math
import re
import shlex
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any, Literal

import typer
from typer.core import TyperCommand

from tideover.cli.commands import split_commands
from tideover.cli.layout import resolve_layout
from tideover.cli.removed import REMOVED_CHECKS, REMOVED_FLAGS, REMOVED_OPTIONS, describe_removal
from tideover.errors import ConfigurationError
from tideover.support import units
from tideover.support.checks import Check

DEFAULT_STORE = "./tideover-store"


class ProgramCommand(TyperCommand):
    """A command that runs a program. Typer cannot declare a repeatable option with two values."""

    allow_interspersed_args = False  # The words from the program's name on are the program's.

    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        for parameter in self.params:
            if {"-env", "-genv"} & {*parameter.opts}:
                parameter.nargs = 2


def create_option(
    metavar: str, parse: Callable[[str], Any], help_text: str, *names: str, **arguments: Any
) -> Any:
    """Return an option whose parser's `ConfigurationError` is reported with the option's name."""

    def parse_value(value: Any) -> Any:
        try:
            # Typer also passes the default, which is parsed already.
            return parse(value) if isinstance(value, str) else value
        except ConfigurationError as error:
            raise typer.BadParameter(str(error)) from None

    return typer.Option(*names, parser=parse_value, metavar=metavar, help=help_text, **arguments)


def create_count_option(
    metavar: str, minimum: int, help_text: str, *names: str, **arguments: Any
) -> Any:
    """Return an option for an integer of at least `minimum`."""

    def parse_count(text: str) -> int:
        if not re.fullmatch(r"[0-9]{1,9}", text.strip()) or int(text) < minimum:
            raise ConfigurationError(f"expected an integer of at least {minimum}, not {text!r}")
        return int(text)

    return create_option(metavar, parse_count, help_text, *names, **arguments)


def parse_positive_duration(text: str) -> float:
    """Return the seconds of a duration above zero."""
    seconds = units.parse_duration(text)
    if seconds <= 0:
        raise ConfigurationError(f"the duration {text!r} must be greater than zero")
    return seconds


def parse_interval(text: str) -> float | None:
    """Return seconds, or None for `auto`."""
    return None if text.strip().lower() == "auto" else parse_positive_duration(text)


def parse_delay(text: str) -> float:
    """Return seconds, or infinity for `never`."""
    return math.inf if text.strip().lower() == "never" else units.parse_duration(text)


def parse_memory_size(text: str) -> int:
    """Return the bytes of a size. Only zero may omit the unit, since `64` rarely means bytes."""
    byte_count = units.parse_size(text)
    if byte_count and not text.rstrip()[-1].isalpha():
        raise ConfigurationError(f"invalid size {text!r}: the unit is missing, as in 40GB")
    return byte_count


def parse_factor(text: str) -> float:
    """Return a finite number above zero."""
    try:
        factor = float(text)
    except ValueError:
        factor = math.nan
    if not 0 < factor < math.inf:
        raise ConfigurationError(f"expected a number greater than zero, not {text!r}")
    return factor


def parse_command(text: str) -> str:
    """Return `text` if it splits into words, of which the first is an executable."""
    try:
        words = shlex.split(text)
    except ValueError as error:
        raise ConfigurationError(f"cannot split {text!r} into words: {error}") from None
    if not words or shutil.which(words[0]) is None:
        raise ConfigurationError(f"{text!r} does not start with an executable file")
    return text


def parse_shell_command(text: str) -> str:
    """Return `text` if the shell can parse it. A syntax error must not wait for the job's end."""
    import subprocess

    if not text.strip() or text != text.encode(errors="replace").decode():
        raise ConfigurationError(f"expected a shell command in valid UTF-8, not {text!r}")
    result = subprocess.run(["/bin/sh", "-n", "-c", "--", text], capture_output=True, check=False)
    if result.returncode:
        raise ConfigurationError(result.stderr.decode(errors="replace").strip())
    return text


def parse_check(text: str) -> Check:
    """Return the check that `--ignore-check` names."""
    if text in REMOVED_CHECKS:
        raise ConfigurationError(describe_removal(f"the check {text!r}", "omit it"))
    if text not in tuple(Check):
        raise ConfigurationError(f"expected one of {', '.join(Check)}, not {text!r}")
    return Check(text)


def parse_listen_address(text: str) -> tuple[str, int]:
    """Return the host and the port of `HOST:PORT`."""
    match = re.fullmatch(r"(?:\[([^\s\]]+)\]|([^\s:\[\]]+)):([0-9]{1,5})", text)
    if match is None or int(match[3]) > 65535:
        raise ConfigurationError(
            f"invalid --listen {text!r}: expected HOST:PORT with a port from 0 to 65535"
        )
    return match[1] or match[2], int(match[3])


StoreOption = Annotated[
    str,
    typer.Option(
        "--store", metavar="LOCATION", help="A directory, s3://BUCKET/PREFIX or http://HOST:PORT."
    ),
]
StoredJobOption = Annotated[
    str | None,
    typer.Option(metavar="NAME", help="The job's name.", show_default="the store's only job"),
]
TokenFileOption = Annotated[
    Path | None,
    typer.Option("--token-file", metavar="FILE", help="A private file that holds the job token."),
]


@dataclasses.dataclass(frozen=True, kw_only=True)
class JobOptions:
    """The arguments and options of both `run` and `agent`. Durations are in seconds.

    `rank_count`, `nodes` and `ranks_per_node` are derived from each other where they are 0.
    `rank_count` includes the ranks of the commands after a colon.
    """

    command: Annotated[
        list[str],
        typer.Argument(
            metavar="PROGRAM [ARGS]",
            help="An executable, a command or a Python script, and its arguments. "
            "`: -n COUNT PROGRAM [ARGS]` adds ranks of another program.",
        ),
    ]
    is_module: Annotated[
        bool, typer.Option("-m", help="PROGRAM is a module name, as for `python -m`.")
    ] = False
    is_executable: Annotated[
        bool, typer.Option("--exec", help="Never run PROGRAM on tideover's own Python.")
    ] = False
    rank_count: Annotated[
        int,
        create_count_option(
            "COUNT", 1, "The number of ranks.", "-n", "-np", "--np", show_default="N x R"
        ),
    ] = 0
    nodes: Annotated[
        int,
        create_count_option(
            "N", 1, "The number of nodes that run ranks.", show_default="2, or 1 with only -n"
        ),
    ] = 0
    ranks_per_node: Annotated[
        int,
        create_count_option(
            "R",
            1,
            "The ranks of each node.",
            "--ranks-per-node",
            "-ppn",
            show_default="1, or from -n",
        ),
    ] = 0
    spares: Annotated[int, create_count_option("K", 0, "Idle nodes kept ready.")] = 1
    store: StoreOption = DEFAULT_STORE
    job: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="The job's name.", show_default="the program's name"),
    ] = None
    input_files: Annotated[
        list[Path] | None,
        typer.Option(
            "--input",
            metavar="PATH",
            help="A file or directory that must not change on resume. Repeatable.",
        ),
    ] = None
    cpu_level: Annotated[
        Literal["native", "x86-64-v2", "x86-64-v3", "x86-64-v4"],
        typer.Option(
            help="Show the ranks only these features, so that CPU types can mix.",
            case_sensitive=False,
        ),
    ] = "native"
    restart_from: Annotated[
        str | None,
        typer.Option(
            metavar="JOB[@STEP]",
            help="Start from a store checkpoint of this other job, by default its newest.",
        ),
    ] = None
    is_state_only: Annotated[
        bool,
        typer.Option(
            "--state-only",
            help="With --restart-from, omit other variables and temporary files of the source.",
        ),
    ] = False
    is_fresh: Annotated[
        bool, typer.Option("--fresh", help="Discard the job's state and output first.")
    ] = False
    summary: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Write the job summary as JSON.")
    ] = None
    token_file: TokenFileOption = None
    checkpoint_interval: Annotated[
        float | None,
        create_option("DURATION", parse_interval, "Between checkpoints.", show_default="auto"),
    ] = None
    store_interval: Annotated[
        float | None,
        create_option(
            "DURATION", parse_interval, "Between flushes to the store.", show_default="auto"
        ),
    ] = None
    keep: Annotated[
        int | None,
        create_count_option(
            "COUNT",
            2,
            "The store checkpoints to keep, for --restart-from JOB@STEP.",
            show_default="2, or the job's last value",
        ),
    ] = None
    keep_interval: Annotated[
        float | None,
        create_option(
            "DURATION",
            parse_positive_duration,
            "With --keep: the least running time between the checkpoints before the newest two.",
        ),
    ] = None
    shares_output: Annotated[
        bool,
        typer.Option(
            "--share-output", help="Give the published output the permissions of the umask."
        ),
    ] = False
    max_loss: Annotated[
        float | None,
        create_option(
            "DURATION",
            parse_positive_duration,
            "The most progress that a reclaim may cost.",
            show_default="10m",
        ),
    ] = None
    replicas: Annotated[int, create_count_option("COUNT", 2, "The nodes that hold each piece.")] = 2
    notice: Annotated[
        float,
        create_option(
            "DURATION",
            units.parse_duration,
            "From SIGTERM to an agent until the end of its node.",
            show_default="120s",
        ),
    ] = 120.0
    failure_timeout: Annotated[
        float | None,
        create_option(
            "DURATION",
            parse_positive_duration,
            "The silence after which a node counts as lost.",
            show_default="5s",
        ),
    ] = None
    step_timeout: Annotated[
        float | None,
        create_option(
            "DURATION",
            parse_positive_duration,
            "The time without a finished step after which ranks count as hung.",
            show_default="none",
        ),
    ] = None
    bind_to: Annotated[
        Literal["core", "none"],
        typer.Option(help="Whether each rank gets a core of its own.", case_sensitive=False),
    ] = "core"
    ignored_checks: Annotated[
        list[Check] | None,
        create_option(
            "NAME",
            parse_check,
            f"Turn off one check: {', '.join(Check)}. Repeatable.",
            "--ignore-check",
        ),
    ] = None
    ignored_files: Annotated[
        list[str] | None,
        typer.Option(
            "--ignore-file",
            metavar="PATTERN",
            help="A file or directory below --input that may change. "
            "`*` matches any text. Repeatable.",
        ),
    ] = None
    pack_delay: Annotated[
        float | None,
        create_option(
            "DURATION",
            parse_delay,
            "The wait for a replacement before ranks are packed onto survivors, or `never`.",
            show_default="30s",
        ),
    ] = None
    takeover: Annotated[
        Literal["auto", "copy", "live"],
        typer.Option(
            case_sensitive=False,
            help="With copy, no replacement runs as a shadow before it takes over. That is faster "
            "if it shares its cores with the job. With live, one always does if the notice allows.",
        ),
    ] = "auto"
    skips_final_flush: Annotated[
        bool,
        typer.Option(
            "--skip-final-flush",
            help="Finish once the output is stored, without saving the final state. "
            "The job then cannot be extended or exported from its last step.",
        ),
    ] = False
    flush_bandwidth: Annotated[
        float | None,
        create_option("RATE", units.parse_rate, "The whole job's rate of flushes to the store."),
    ] = None
    cache_memory: Annotated[
        int | None,
        create_option(
            "SIZE",
            parse_memory_size,
            "The memory budget of each node's piece cache.",
            show_default="from free memory",
        ),
    ] = None
    cache_directory: Annotated[
        Path | None,
        typer.Option(metavar="PATH", help="Where the piece cache spills beyond its budget."),
    ] = None
    notify_command: Annotated[
        str | None,
        create_option(
            "COMMAND",
            parse_command,
            "Runs when the job finishes, fails, stalls or waits for capacity, with "
            "$TIDEOVER_EVENT and $TIDEOVER_EVENT_MESSAGE.",
        ),
    ] = None
    notify_delay: Annotated[
        float,
        create_option(
            "DURATION",
            parse_positive_duration,
            "The length of a stall or a wait after which --notify-command runs.",
            show_default="10m",
        ),
    ] = 600.0
    # `migrate` sets this to its `MigrationOptions`, as JSON.
    migration: Annotated[str | None, typer.Option(hidden=True)] = None
    job_directories: Annotated[
        list[Path] | None,
        typer.Option(
            "--job-directory",
            metavar="PATH",
            help="A further directory in which the program may write. Repeatable.",
        ),
    ] = None
    passed_variables: Annotated[
        list[str] | None,
        typer.Option(
            "-x",
            "--export",
            metavar="NAME[=VALUE]",
            help="Give the ranks this variable, even if it holds a credential. Repeatable.",
        ),
    ] = None
    variable_pairs: Annotated[
        list[Any] | None,
        create_option("NAME VALUE", str, "Set a variable for the first program only.", "-env"),
    ] = None
    global_variable_pairs: Annotated[
        list[Any] | None,
        create_option("NAME VALUE", str, "Set a variable for all programs.", "-genv"),
    ] = None
    working_directory: Annotated[
        str | None,
        typer.Option("-wdir", "--wdir", metavar="PATH", help="Where the first program starts."),
    ] = None
    pre_command: Annotated[
        str | None,
        create_option(
            "COMMAND",
            parse_shell_command,
            "A serial shell command that runs once before the program, in the run directory.",
            "--pre",
        ),
    ] = None
    post_command: Annotated[
        str | None,
        create_option(
            "COMMAND", parse_shell_command, "Like --pre, after all ranks have exited.", "--post"
        ),
    ] = None
    may_reset_connections: Annotated[
        bool,
        typer.Option(
            "--reset-connections",
            help="Permit a connection to an outside service, which a restore resets.",
        ),
    ] = False

    def __post_init__(self) -> None:
        layout = resolve_layout(self.rank_count, self.nodes, self.ranks_per_node)
        for name, value in layout._asdict().items():
            object.__setattr__(self, name, value)


def add_job_options(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the command's first parameter, a `JobOptions`, with that class's fields."""
    shared = inspect.signature(JobOptions).parameters
    _, *own = inspect.signature(command).parameters.values()

    removed = list(map(_create_removed_parameter, REMOVED_OPTIONS))

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        for option, parameter in zip(REMOVED_OPTIONS, removed, strict=True):
            if arguments.pop(parameter.name):
                raise ConfigurationError(describe_removal(option, REMOVED_OPTIONS[option]))
        if further := split_commands(arguments["command"])[1:]:
            further_count = sum(item.rank_count for item in further)
            arguments["rank_count"] = (arguments["rank_count"] or 1) + further_count
        command(JobOptions(**{name: arguments.pop(name) for name in shared}), **arguments)

    set_parameters(run_command, [*shared.values(), *own, *removed])
    return run_command


def _create_removed_parameter(option: str) -> inspect.Parameter:
    return inspect.Parameter(
        option.removeprefix("--").replace("-", "_"),
        inspect.Parameter.KEYWORD_ONLY,
        default=None,
        annotation=Annotated[
            bool if option in REMOVED_FLAGS else list[str] | None, typer.Option(option, hidden=True)
        ],
    )


def set_parameters(command: Callable[..., None], parameters: list[inspect.Parameter]) -> None:
    """Make Typer derive the options of `command` from `parameters`."""
    keywords = [item.replace(kind=item.KEYWORD_ONLY) for item in parameters]
    command.__signature__ = inspect.Signature(keywords)  # type: ignore[attr-defined]
    command.__annotations__ = {item.name: item.annotation for item in keywords}
