"""Turns the options of `run`, `verify` and `demo` into the settings of a local cluster."""

from pathlib import Path
from typing import TYPE_CHECKING

from tideover.cli.options import JobOptions
from tideover.errors import ConfigurationError

if TYPE_CHECKING:
    from tideover.launcher.settings import ClusterSettings

DEFAULT_FAILURE_DOMAIN_COUNT = 4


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

    from tideover.cli.node_settings import create_node_settings, create_parameters
    from tideover.launcher.faults.trace import Trace, load_trace
    from tideover.launcher.settings import ClusterSettings
    from tideover.store.location import is_directory_location
    from tideover.support.job_token import load_or_create_token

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
