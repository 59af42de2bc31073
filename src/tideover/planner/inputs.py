"""What a prediction depends on, and where each value comes from."""

import math
from collections.abc import Mapping
from typing import Any, Literal

import msgspec

from tideover.analysis.bill import Prices
from tideover.protocol.records import STORE_COMMIT_COUNT

Origin = Literal["default", "measured", "option", "trace"]
Mode = Literal["python", "image", "client", "marker"]

LAB_NODE_COUNT = 64
LAB_SECONDS_PER_RECLAIM = 2400.0
# The default costs are those of docs/performance.md, in units of one copy of a node's state.
NODE_COPY_BYTES_PER_SECOND = 40e9 / 1.2
RANK_COPY_BYTES_PER_SECOND = 6.5e9
ZERO_COPY_PAUSE_SECONDS = 0.02
REPLICATION_COPIES = {False: 3.0, True: 3.3}  # By `is_zero_copy`.
DIGEST_COPIES = 0.5
# A capture reads another process's memory, or writes and reads restart files.
PAUSE_COPIES: dict[Mode, float] = {"python": 1.0, "image": 2.0, "client": 2.9, "marker": 2.9}
CONTROL_SECONDS = 0.05
# The growth of a takeover's stall in docs/performance.md.
CONTROL_SECONDS_PER_NODE = 0.00056
_PRICES = Prices()


class Inputs(msgspec.Struct, frozen=True, kw_only=True):
    """A job, its fleet and the costs of single events. The defaults are the lab's.

    Attributes:
        state_bytes: Of the largest node.
        duration_seconds: The time that the steps take without the runtime and without faults.
        mode: A Python job, or how a compiled model is protected.
        setup_seconds: The program's set-up and step 0. A Python replacement repeats it beside the
            job, and with the client or markers all ranks do after every move.
        restart_interval_seconds: The time between a model's markers.
        reclaim_interval_seconds: The mean time between reclaims in the whole job.
        sudden_share: The share of the reclaims that come without notice.
        boot_seconds: The median time from a request to the new node's agent.
        burst_share: The share of the nodes that one burst reclaims.
        pause_seconds: The time for which a checkpoint blocks the ranks.
        replication_seconds: The time by which one background copy of each node slows the ranks.
        wave_seconds: The same for one wave of a live takeover.
        switch_seconds: The hold of a live takeover, beyond the lag of its shadows.
        restore_seconds: A stop-and-copy or a rollback, beyond the transfer and the set-up.
        flush_slowdown: The share of a flush's duration that the ranks lose.
        wait_share: The share of a step in which a rank waits for peers, and its shadow catches up.
        log_share: The size of one step's receive logs over `state_bytes`.
        communication_overhead: The fault-free step time over that under MPI, minus 1.
        spot_price: US dollars per node-hour; likewise `on_demand_price`. `Prices` has the others.
        zone_count: The zones over which the nodes are spread at random.
        kept_count: The checkpoints that the store keeps.
    """

    mode: Mode = "python"
    node_count: int = LAB_NODE_COUNT
    ranks_per_node: int = 48
    spare_count: int = 1
    state_bytes: int = 40_000_000_000
    duration_seconds: float = 5 * 86_400.0
    step_seconds: float = 1.0
    setup_seconds: float = 30.0
    restart_interval_seconds: float = 120.0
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
    wave_seconds: float
    switch_seconds: float
    restore_seconds: float
    flush_slowdown: float = 0.01
    wait_share: float = 0.1
    log_share: float = 0.0125
    communication_overhead: float = 0.0
    zone_count: int = 1
    kept_count: int = STORE_COMMIT_COUNT
    spot_price: float = _PRICES.node_hour
    on_demand_price: float = 3.0
    traffic_price: float = _PRICES.zone_gigabyte
    request_price: float = _PRICES.thousand_writes
    storage_price: float = _PRICES.gigabyte_month

    @property
    def replacement_setup_seconds(self) -> float:
        """The time until a replacement can load a bundle."""
        return self.setup_seconds if self.mode == "python" else 0.0

    @property
    def relaunch_seconds(self) -> float:
        """The time from a restore to the next step."""
        return self.setup_seconds if self.mode in ("client", "marker") else 0.0


def compute_default_costs(
    node_count: int, state_bytes: int, ranks_per_node: int, mode: Mode, *, is_zero_copy: bool
) -> dict[str, float]:
    """Return the fields of `Inputs` that grow with the state or the fleet."""
    control_seconds = CONTROL_SECONDS + node_count * CONTROL_SECONDS_PER_NODE
    copy_seconds = state_bytes / NODE_COPY_BYTES_PER_SECOND
    return {
        "pause_seconds": ZERO_COPY_PAUSE_SECONDS
        + (0.0 if is_zero_copy else PAUSE_COPIES[mode] * copy_seconds),
        "replication_seconds": REPLICATION_COPIES[is_zero_copy] * copy_seconds,
        "wave_seconds": state_bytes / ranks_per_node / RANK_COPY_BYTES_PER_SECOND,
        "switch_seconds": control_seconds + DIGEST_COPIES * copy_seconds,
        "restore_seconds": control_seconds + (1 + DIGEST_COPIES) * copy_seconds,
    }


def combine_inputs(
    options: Mapping[str, Any], measured: Mapping[str, Any], *, is_zero_copy: bool = False
) -> tuple[Inputs, dict[str, Origin]]:
    """Return the inputs and their origins. An option overrides a measurement, and that a default.

    The reclaim rate follows the node count. A measured cost follows the state's size by the
    default cost per byte, because a small job's costs are mostly fixed.
    """
    defaults = {field.name: field.default for field in msgspec.structs.fields(Inputs)}
    base = {**defaults, **measured}
    values = {**base, **options}
    costs, base_costs = (
        compute_default_costs(
            item["node_count"],
            item["state_bytes"],
            item["ranks_per_node"],
            item["mode"],
            is_zero_copy=is_zero_copy,
        )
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
