"""The option that sets each input, and how its value is displayed."""

import math
from collections.abc import Callable
from typing import Any

from tideover.support.units import format_duration, format_size


def _format_rate(bytes_per_second: float) -> str:
    return f"{format_size(bytes_per_second)}/s"


def _format_share(share: float) -> str:
    return f"{100 * share:.3g}%"


def _format_interval(seconds: float) -> str:
    return "never" if seconds == math.inf else format_duration(seconds)


# By field of `Inputs`.
INPUT_LABELS: dict[str, tuple[str, Callable[[Any], str]]] = {
    "node_count": ("--nodes", "{:,}".format),
    "ranks_per_node": ("--ranks-per-node", str),
    "spare_count": ("--spares", str),
    "state_bytes": ("--state-size", format_size),
    "changed_share": ("--changed-share", _format_share),
    "wait_share": ("--wait-share", _format_share),
    "duration_seconds": ("--duration", format_duration),
    "step_seconds": ("--step-time", format_duration),
    "setup_seconds": ("--setup-time", format_duration),
    "link_bytes_per_second": ("--link-bandwidth", _format_rate),
    "store_bytes_per_second": ("--store-bandwidth", _format_rate),
    "failure_domain_count": ("--failure-domains", str),
    "reclaim_interval_seconds": ("--reclaim-interval", _format_interval),
    "sudden_share": ("--sudden-share", _format_share),
    "notice_seconds": ("--notice", format_duration),
    "boot_seconds": ("--boot-delay", format_duration),
    "burst_interval_seconds": ("--burst-interval", _format_interval),
    "burst_share": ("--burst-share", _format_share),
    "pause_seconds": ("--capture-pause", format_duration),
    "replication_seconds": ("--replication-cost", format_duration),
    "restore_seconds": ("--restore-cost", format_duration),
    "flush_slowdown": ("--flush-slowdown", _format_share),
    "log_share": ("--log-share", _format_share),
    "communication_overhead": ("--communication-overhead", _format_share),
    "zone_count": ("--zones", str),
    "kept_count": ("--keep", str),
    "spot_price": ("--spot-price", "${:g} per node-hour".format),
    "on_demand_price": ("--on-demand-price", "${:g} per node-hour".format),
    "traffic_price": ("--traffic-price", "${:g} per GiB".format),
    "request_price": ("--request-price", "${:g} per 1,000".format),
    "storage_price": ("--storage-price", "${:g} per GiB-month".format),
}
