"""Turns the shared options into the settings of a node."""

import math
import os
import re
import shlex
import tempfile
from pathlib import Path

from tideover.agent.settings import NodeSettings
from tideover.agent.startup.file_systems import select_work_directory
from tideover.agent.startup.log_paths import list_log_paths
from tideover.agent.startup.preflight import (
    check_limits,
    check_memory,
)
from tideover.agent.startup.program import STORE_NAME, get_default_job_name
from tideover.archive.migration.options import decode_migration_options
from tideover.cli.options import JobOptions
from tideover.cli.program_options import create_program, is_encodable
from tideover.errors import ConfigurationError
from tideover.protocol.parameters import DEFAULT_STEP_TIMEOUT_SECONDS, Parameters
from tideover.protocol.records import STORE_COMMIT_COUNT
from tideover.sandbox.environment import list_ambiguous_names
from tideover.store.location import resolve_location
from tideover.support.console import print_message
from tideover.support.units import format_duration

# Process start-up and scheduling delays do not shrink with the time scale.
_MIN_SCALED_SECONDS = 2.0
# The coordinator's share of a core falls with the number of local nodes that start ranks at once.
_TIMEOUT_SECONDS_PER_NODE_AND_CORE = 0.15
# Beyond this many local nodes its work grows too, since it serves each of them in every heartbeat.
_MIN_BUSY_NODE_COUNT = 150
_FLUSH_SHARE = 0.9


def create_parameters(
    options: JobOptions,
    time_scale: float = 1.0,
    store_bytes_per_second: float | None = None,
    local_node_count: int = 1,
) -> Parameters:
    """Return the protocol's parameters. Only defaults are divided by `time_scale`."""
    max_loss_seconds = options.max_loss or 600.0 / time_scale
    if options.max_loss and (options.checkpoint_interval or 0) > options.max_loss:
        raise ConfigurationError(
            f"--checkpoint-interval {format_duration(options.checkpoint_interval or 0)} exceeds "
            f"--max-loss {format_duration(options.max_loss)}"
        )
    if options.keep_interval and (options.keep or 0) <= STORE_COMMIT_COUNT:
        raise ConfigurationError(
            f"--keep-interval needs a --keep above {STORE_COMMIT_COUNT}, since it applies to the "
            f"checkpoints before the newest {STORE_COMMIT_COUNT}"
        )
    nodes_per_core = local_node_count / len(os.sched_getaffinity(0))
    work_factor = max(1.0, local_node_count / _MIN_BUSY_NODE_COUNT)
    starved_seconds = _TIMEOUT_SECONDS_PER_NODE_AND_CORE * nodes_per_core * work_factor
    pack_delay_seconds = options.pack_delay
    if pack_delay_seconds is None:
        pack_delay_seconds = max(_MIN_SCALED_SECONDS, 30.0 / time_scale)
    return Parameters(
        group_count=options.nodes,
        group_size=options.ranks_per_node,
        missing_rank_count=options.nodes * options.ranks_per_node - options.rank_count,
        replica_count=options.replicas,
        checkpoint_interval_seconds=options.checkpoint_interval,
        store_interval_seconds=options.store_interval,
        max_loss_seconds=max_loss_seconds,
        failure_timeout_seconds=options.failure_timeout
        or max(_MIN_SCALED_SECONDS, 5.0 / time_scale, starved_seconds),
        step_timeout_seconds=options.step_timeout or DEFAULT_STEP_TIMEOUT_SECONDS,
        is_step_timeout_fixed=options.step_timeout is not None,
        pack_delay_seconds=None if pack_delay_seconds == math.inf else pack_delay_seconds,
        flush_bytes_per_second=options.flush_bandwidth
        or (store_bytes_per_second and _FLUSH_SHARE * store_bytes_per_second),
        skips_final_flush=options.skips_final_flush,
        uses_shadows=options.takeover != "copy",
        forces_shadows=options.takeover == "live",
        keep_count=options.keep,
        keep_interval_seconds=options.keep_interval or 0.0,
        time_scale=time_scale,
    )


def create_node_settings(
    options: JobOptions, parameters: Parameters, token: str, local_node_count: int = 1
) -> NodeSettings:
    """Return a template, if this machine can run `local_node_count` such nodes.

    The caller sets the node's id, failure domain and own directories.
    """
    for argument in options.command:
        if not is_encodable(argument):
            raise ConfigurationError(f"the program argument {argument!r} is not valid UTF-8")
    for pattern in options.ignored_files or ():
        if not (pattern and is_encodable(pattern)):
            raise ConfigurationError(f"--ignore-file needs a path in valid UTF-8, not {pattern!r}")
    program = create_program(options)
    if names := list_ambiguous_names(os.environ, program.passed_variables):
        print_message(
            f"the ranks get placeholders for {', '.join(names)}, which may hold credentials; "
            "pass each one that the program reads with -x NAME"
        )
    for path in options.input_files or ():
        store, directory = Path(resolve_location(options.store)), path.resolve()
        if store.is_relative_to(directory) and STORE_NAME not in store.relative_to(directory).parts:
            raise ConfigurationError(f"--store {options.store} must not be inside --input {path}")
    restart_from, restart_step = _parse_origin(options.restart_from)
    if options.is_state_only and restart_from is None:
        raise ConfigurationError("--state-only needs --restart-from")
    settings = NodeSettings(
        program=program,
        input_files=tuple(str(path.absolute()) for path in options.input_files or ()),
        log_paths=_list_own_paths(options),
        cpu_level=options.cpu_level,
        parameters=parameters,
        store_location=resolve_location(options.store),
        job_name=get_default_job_name(program) if options.job is None else options.job,
        restart_from=restart_from,
        restart_step=restart_step,
        is_state_only=options.is_state_only,
        output_umask=_read_output_umask(options),
        token=token,
        node_id="",
        failure_domain="",
        notice_seconds=options.notice,
        work_directory=select_work_directory(),
        may_bind=options.bind_to == "core",
        ignored_checks=frozenset(options.ignored_checks or ()),
        ignored_files=tuple(options.ignored_files or ()),
        cache_memory_bytes=options.cache_memory,
        cache_directory=prepare_directory(options.cache_directory, "--cache-directory"),
        memory_share=1 / local_node_count,
        notify_command=tuple(shlex.split(options.notify_command or "")),
        migration=decode_migration_options(options.migration),
        notify_delay_seconds=options.notify_delay,
    )
    check_memory(settings, local_node_count)
    check_limits(settings.parameters.group_size, options.nodes + options.spares)
    return settings


def _list_own_paths(options: JobOptions) -> tuple[str, ...]:
    locations = filter(None, (options.summary, options.store))
    return (*sorted(list_log_paths()), *(os.path.realpath(str(item)) for item in locations))


def _parse_origin(text: str | None) -> tuple[str | None, int | None]:
    if text is None or "@" not in text:
        return text, None
    name, _, step = text.partition("@")
    if not re.fullmatch(r"[0-9]{1,18}", step):
        raise ConfigurationError(
            f"invalid --restart-from {text!r}: expected JOB or JOB@STEP, with a step that "
            "`tideover checkpoints` lists"
        )
    return name, int(step)


def _read_output_umask(options: JobOptions) -> int | None:
    if not options.shares_output:
        return None
    if options.store.lower().startswith("s3:"):
        raise ConfigurationError(
            "--share-output needs a directory or the file server; on S3, give the readers "
            "s3:GetObject on the job's output/ in the bucket's policy"
        )
    os.umask(umask := os.umask(0o077))
    return umask


def prepare_directory(path: Path | None, option_name: str) -> str | None:
    """Create `path` if needed, check that it is writable, and return it as an absolute path."""
    if path is None:
        return None
    try:
        path = path.expanduser().absolute()
    except RuntimeError as error:
        raise ConfigurationError(f"cannot use {option_name} {path}: {error}") from error
    try:
        path.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=path).close()
    except OSError as error:
        raise ConfigurationError(f"cannot use {option_name} {path}: {error.strerror}") from error
    return str(path)
