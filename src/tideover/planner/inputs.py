"""What a prediction depends on, and where each value comes from."""

import math
from collections.abc import Mapping
from typing import Any, Literal

import msgspec

from tideover.analysis.bill import Prices
from tideover.protocol.records import STORE_COMMIT_COUNT

Origin = Literal["default", "measured", "option", "trace"]

LAB_NODE_COUNT = 64
LAB_SECONDS_PER_RECLAIM = 2400.0
# The default costs are those of docs/performance.md with 32 ranks, in copies of a node's state.
NODE_COPY_BYTES_PER_SECOND = 40e9 / 1.2
PAUSE_COPIES = 0.6
REPLICATION_COPIES = 2.7  # If every page changes.
VERIFICATION_COPIES = 1.3  # If none does: both holders hash the static pages.
RESTORE_COPIES = 2.2
CONTROL_SECONDS = 0.05
# The growth of a takeover's stall with the node count.
CONTROL_SECONDS_PER_NODE = 0.00056
_PRICES = Prices()


class Inputs(msgspec.Struct, frozen=True, kw_only=True):
    """A job, its fleet and the costs of single events. The defaults are the lab's.

    Attributes:
        state_bytes: Of the largest node.
        changed_share: The share of the state's pages that the steps change.
        wait_share: The share of a step in which a node waits for others. A shadow gains that.
        duration_seconds: The time that the steps take without the runtime and without faults.
        setup_seconds: The time before the first step. No replacement repeats it.
        reclaim_interval_seconds: The mean time between reclaims in the whole job.
        sudden_share: The share of the reclaims that come without notice.
        boot_seconds: The median time from a request to the new node's agent.
        burst_share: The share of the nodes that one burst reclaims.
        pause_seconds: The time for which a checkpoint blocks the ranks.
        replication_seconds: What one background copy of each node's changes costs the ranks.
        restore_seconds: A takeover or a rollback, beyond the transfer.
        flush_slowdown: The share of a flush's duration that the ranks lose.
        log_share: The bytes that a node receives in one step, over `state_bytes`.
        communication_overhead: The fault-free step time over that under MPI, minus 1.
        spot_price: US dollars per node-hour; likewise `on_demand_price`. `Prices` has the others.
        zone_count: The zones over which the nodes are spread at random.
        kept_count: The checkpoints that the store keeps.
    """

    node_count: int = LAB_NODE_COUNT
    ranks_per_node: int = 48
    spare_count: int = 1
    state_bytes: int = 40_000_000_000
    changed_share: float = 0.5
    wait_share: float = 0.05
    duration_seconds: float = 5 * 86_400.0
    step_seconds: float = 1.0
    setup_seconds: float = 30.0
    link_bytes_per_second: float = 25e9 / 8
    store_bytes_per_second: float = 10e9
    failure_domain_count: int = 4
    reclaim_interval_seconds: float = LAB_SECONDS_PER_RECLAIM
    sudden_share: float = 0.05
    notice_seconds: float = 120.0
    boot_seconds: float = 150.0
    burst_interval_seconds: float = math.inf
    burst_share: float = 0.125
    pause_seconds: float
    replication_seconds: float
    restore_seconds: float
    flush_slowdown: float = 0.01
    log_share: float = 0.0125
    communication_overhead: float = 0.0
    zone_count: int = 1
    kept_count: int = STORE_COMMIT_COUNT
    spot_price: float = _PRICES.node_hour
    on_demand_price: float = 3.0
    traffic_price: float = _PRICES.zone_gigabyte
    request_price: float = _PRICES.thousand_writes
    storage_price: float = _PRICES.gigabyte_month


def compute_default_costs(
    node_count: int, state_bytes: int, changed_share: float
) -> dict[str, float]:
    """Return the fields of `Inputs` that grow with the state or the fleet."""
    control_seconds = CONTROL_SECONDS + node_count * CONTROL_SECONDS_PER_NODE
    copy_seconds = state_bytes / NODE_COPY_BYTES_PER_SECOND
    copy_count = REPLICATION_COPIES * changed_share + VERIFICATION_COPIES * (1 - changed_share)
    return {
        "pause_seconds": CONTROL_SECONDS + PAUSE_COPIES * copy_seconds,
        "replication_seconds": copy_count * copy_seconds,
        "restore_seconds": control_seconds + RESTORE_COPIES * copy_seconds,
    }


def combine_inputs(
    options: Mapping[str, Any], measured: Mapping[str, Any]
) -> tuple[Inputs, dict[str, Origin]]:
    """Return the inputs and their origins. An option overrides a measurement, and that a default.

    The reclaim rate follows the node count. A measured cost follows the state's size by the
    default cost per byte, because a small job's costs are mostly fixed.
    """
    defaults = {field.name: field.default for field in msgspec.structs.fields(Inputs)}
    base = {**defaults, **measured}
    values = {**base, **options}
    costs, base_costs = (
        compute_default_costs(item["node_count"], item["state_bytes"], item["changed_share"])
        for item in (values, base)
    )
    for name in costs.keys() & measured.keys():
        proportional_seconds = measured[name] * min(1.0, costs[name] / base_costs[name])
        costs[name] = max(proportional_seconds, measured[name] + costs[name] - base_costs[name])
    rate_source = base if "reclaim_interval_seconds" in measured else defaults
    node_ratio = rate_source["node_count"] / values["node_count"]
    values |= costs | {"reclaim_interval_seconds": base["reclaim_interval_seconds"] * node_ratio}
    origins: dict[str, Origin] = {
        name: "option" if name in options else "measured" if name in measured else "default"
        for name in defaults
    }
    return Inputs(**{**values, **options}), origins
