"""What a simulation runs: the job, its environment and its faults."""

import math
import random
from dataclasses import dataclass, field, replace

from tideover.protocol.parameters import Parameters

FAILURE_TIMEOUT_SECONDS = 3.0
SELECTORS = ("random", "random", "coordinator", "coordinator", "source", "target", "newest")
WIDE_SELECTORS = ("node_and_replica", "failure_domain", "all")
TRIGGERS = ("snapshot", "commit", "store_flush", "takeover", "restore", "final_output")
LOSS_COUNTS = ("rollback_count", "relaunch_count", "revocation_count", "recomputed_step_count")
OPERATION_KINDS = ("drain", "drain", "cancelled_drain", "save_request")
# The seeds from this one on also have bounded caches and nodes that work only in part.
FIRST_PARTIAL_FAULT_SEED = 20_000_000
PARTIAL_FAULT_KINDS = ("read_only_store", "store_partition", "full_cache", "disk_error")
# The seeds from this one on have links that take a large share of a notice.
FIRST_LINK_SEED = 30_000_000
# The seeds from this one on have faults that stop or slow the commits for longer than the bound.
FIRST_SLOW_COMMIT_SEED = 40_000_000
SLOW_COMMIT_KINDS = (
    "slow_link", "slow_inbound", "slow_outbound", "store_outage", "read_only_store",
    "store_slowdown",
)  # fmt: skip
# The seeds from this one on have long notices, and faults in each phase of their takeovers.
FIRST_TAKEOVER_SEED = 50_000_000
TAKEOVER_TRIGGERS = ("Load", "StartLog", "StartShadow", "PauseLinks", "Pull", "Resume")
TAKEOVER_FAULT_KINDS = (
    "kill", "silent_kill", "reclaim", "pause", "partition", "link_failure", "connection_reset",
    "divergence", "obstacle", "rank_crash", "corrupt_cache", "slow_link", "store_outage", "stop",
    "lost_message", "save_request",
)  # fmt: skip
# The seeds from this one on also have more takeovers at once, late allocations and host addresses.
FIRST_OVERLAP_SEED = 60_000_000
# The seeds from this one on are those of the other kinds, with files that the groups share.
FIRST_FILE_SEED = 70_000_000
# The seeds from this one on are those of other kinds, with lost chunks and mostly with `--keep`.
FIRST_CHUNK_SEED = 90_000_000
FAULT_KINDS = (
    "reclaim",
    "reclaim",
    "false_notice",
    "kill",
    "silent_kill",
    "pause",
    "partition",
    "isolation",
    "one_way_partition",
    "link_failure",
    "store_partition",
    "connection_reset",
    "store_outage",
    "flaky_store",
    "corrupt_cache",
    "corrupt_store",
    "rank_crash",
    "no_capacity",
    "stop",
    "rank_hang",
    "program_error",
    "corrupt_output",
    "store_slowdown",
    "agent_error",
    "lost_message",
    "deadlock",
    "obstacle",
)


@dataclass(frozen=True)
class Fault:
    """Fires at `time`, or `delay` after the next start of the phase `trigger`.

    `duration` is the length of a notice or of a temporary fault.
    """

    time: float
    kind: str
    selector: str = "random"
    duration: float = 0.0
    trigger: str | None = None
    delay: float = 0.0


@dataclass(frozen=True, kw_only=True)
class Scenario:
    """Fault times count from the first step. The summary must have 0 for `forbidden_counts`.

    Only every `boundary_stride`-th iteration ends at a step boundary. With 0 none does, and the
    program has no `job.run`. `long_steps` has (iteration, seconds) pairs. A message between ranks
    is in flight for `wire_seconds`. With `is_link_shared`, fetches
    divide the rate of their source's and their target's link. With `store_bundle_seconds`, uploads
    and downloads do too, and share a store that moves one bundle in that time. A fetch by a node in
    `slow_node_ids` takes `slow_link_factor` times as long, and so does one on `slow_paths`, each a
    source and a target, or None for any. With `is_open_ended`, the job goes on
    past `step_count` until the faults have stopped and it has converged. With
    `has_output_files`, a load and the ranks' exit need the store. Before `allocation_iteration` a
    bundle is small. With `has_host_address`, no two instances of a group can have an image at once.
    With `has_shared_files`, each iteration appends to another group's file, which waits for the
    store. Without `can_refuse_calls`, no freeze ends that wait, as for a large append.
    """

    seed: int = 0
    group_count: int = 3
    group_size: int = 2
    spare_count: int = 1
    failure_domain_count: int = 3
    step_count: int = 30
    is_open_ended: bool = False
    time_spread: float = 0.5  # A duration differs from its mean by up to this share.
    step_seconds: float = 0.4
    setup_seconds: float = 0.3
    capture_seconds: float = 0.02
    load_seconds: float | None = None  # By default, that of a capture.
    transfer_seconds: float = 0.2
    changed_share: float = 1.0  # Of the pages, between any two bundles of a group.
    catch_up_rate: float = 0.3  # The fall of a shadow's lag in one second.
    is_link_shared: bool = False
    slow_node_ids: tuple[str, ...] = ()
    slow_paths: tuple[tuple[str, str | None], ...] = ()
    slow_link_factor: float = 2.0
    link_factors: tuple[float, ...] = (1.0,)  # Of `transfer_seconds`, for the nodes in turn.
    slow_cpu_ids: tuple[str, ...] | None = None  # With None, no node reports a speed.
    repair_transfer_count: int = 4  # The transfer times within which a lost copy is replaced.
    upload_seconds: float = 0.4
    store_bundle_seconds: float | None = None
    boot_seconds: float = 1.0
    boundary_stride: int = 1
    long_steps: tuple[tuple[int, float], ...] = ()
    wire_seconds: float = 0.002
    message_delay_seconds: float = 0.01
    store_latency_seconds: float = 0.03
    poll_seconds: float = 0.45
    clock_offset_seconds: float = 0.0
    free_memory_bytes: int = 0
    cache_bundle_count: float = math.inf
    has_output_files: bool = False
    allocation_iteration: int = 0
    has_host_address: bool = False
    has_shared_files: bool = False
    can_refuse_calls: bool = True
    settings: dict = field(default_factory=dict)
    faults: tuple[Fault, ...] = ()
    forbidden_counts: tuple[str, ...] = ()

    def create_parameters(self):
        defaults = {
            "checkpoint_interval_seconds": 2.0,
            "store_interval_seconds": 6.0,
            "failure_timeout_seconds": FAILURE_TIMEOUT_SECONDS,
            "max_loss_seconds": 30.0,
            "step_timeout_seconds": 10.0,
            "pack_delay_seconds": 4.0,
            "uses_shadows": True,
        }
        return Parameters(
            group_count=self.group_count, group_size=self.group_size, **defaults | self.settings
        )


def create_large_scenario(group_count, group_size, seed=0):
    """Return reclaims, a squeeze of one node in eight, a coordinator loss and a sudden loss."""
    squeeze = (
        Fault(16 + 3 * index / (group_count // 8), "reclaim", "follower", 20)
        for index in range(group_count // 8 - 2)
    )
    return Scenario(
        seed=seed,
        group_count=group_count,
        group_size=group_size,
        spare_count=max(1, group_count // 100),
        failure_domain_count=4,
        step_count=50,
        step_seconds=1.0,
        boot_seconds=3.0,
        message_delay_seconds=0.002,
        settings={
            "checkpoint_interval_seconds": 6.0,
            "store_interval_seconds": 20.0,
            "failure_timeout_seconds": 5.0,
        },
        faults=(
            Fault(3, "reclaim", "follower", 20),
            Fault(9, "reclaim", "coordinator", 20),
            Fault(16, "reclaim", "node_and_replica", 20),
            *squeeze,
            Fault(40, "silent_kill" if seed % 2 else "kill", "coordinator"),
            Fault(54, "kill" if seed % 2 else "silent_kill", "follower"),
        ),
        forbidden_counts=("relaunch_count", "revocation_count"),
    )


def generate_scenario(seed):
    """Every fourth seed has only full notices, and every sixteenth one fault on one node.

    Three seeds in 23 also have a user's operations, every third job is open-ended, and every
    seventh skips its final flush.
    """
    if seed >= FIRST_CHUNK_SEED:
        return _generate_lost_chunks(seed)
    if seed >= FIRST_FILE_SEED:
        return _generate_shared_files(seed)
    if seed >= FIRST_OVERLAP_SEED:
        return _generate_overlaps(seed)
    if seed >= FIRST_TAKEOVER_SEED:
        return _generate_takeovers(seed)
    if seed >= FIRST_SLOW_COMMIT_SEED:
        return _generate_slow_commits(seed)
    if seed >= FIRST_LINK_SEED:
        return _generate_tight_notices(seed)
    scenario = replace(_generate_fault_scenario(seed), is_open_ended=seed % 3 == 2)
    scenario.settings["skips_final_flush"] = seed % 7 == 3
    if seed >= FIRST_PARTIAL_FAULT_SEED:
        return _add_partial_faults(scenario)
    if seed % 23 not in (0, 7, 12):
        return scenario
    generator = random.Random(f"operations {seed}")
    operations = tuple(_generate_operations(generator, scenario))
    if generator.random() < 0.3:
        outage = Fault(0, "capacity_outage", duration=generator.choice([0, 8, 60]))
        return replace(scenario, faults=(outage, *operations), forbidden_counts=LOSS_COUNTS)
    if scenario.forbidden_counts and scenario.faults[0].kind == "store_outage":
        # Without the store only a ready spare prevents a loss, and drains use spares up. A wide
        # one can still take them all: see `FaultInjector.are_spares_drained`.
        drain_count = sum(item.kind != "save_request" for item in operations)
        spare_count = scenario.spare_count + drain_count * scenario.group_count
        scenario = replace(scenario, spare_count=spare_count)
    return replace(scenario, faults=scenario.faults + operations)


def _generate_lost_chunks(seed):
    generator, offset = random.Random(f"chunks {seed}"), seed - FIRST_CHUNK_SEED
    choose, uniform = generator.choice, generator.uniform
    scenario = generate_scenario(choose((0, FIRST_PARTIAL_FAULT_SEED, FIRST_FILE_SEED)) + offset)
    run_seconds = 40 * scenario.step_seconds
    faults = [
        Fault(
            0.0 if trigger == "final_output" else uniform(0.3, 1) * run_seconds,
            "lost_chunk",
            choose(["owner", "coordinator"]),
            choose([0, 0, 1, 5]),
            trigger,
            uniform(0, 1),
        )
        for trigger in generator.choices((*TRIGGERS, *[None, "final_output"] * 3), k=choose([1, 2]))
    ]
    if generator.random() < 0.3:
        time = uniform(0.5, 1) * run_seconds
        faults += [Fault(time, "corrupt_store"), Fault(time, "kill", "all")]
    settings = {
        "keep_count": choose([None, 3, 10, 10]),
        "checkpoint_interval_seconds": 1.0,
        "store_interval_seconds": 1.0,
    }
    return replace(
        scenario,
        seed=seed,
        step_count=40,
        is_open_ended=False,
        upload_seconds=choose([0.4, 1.0]),
        settings=scenario.settings | settings,
        faults=(*scenario.faults[: choose([0, 2, 14])], *faults),
        forbidden_counts=(),
    )


def _generate_shared_files(seed):
    first_seeds = (0, 0, FIRST_PARTIAL_FAULT_SEED, FIRST_SLOW_COMMIT_SEED, FIRST_TAKEOVER_SEED)
    offset, kind_index = divmod(seed - FIRST_FILE_SEED, len(first_seeds))
    scenario = generate_scenario(first_seeds[kind_index] + 2 * offset + kind_index % 2)
    can_refuse_calls = bool(scenario.forbidden_counts or offset % 4)
    return replace(scenario, seed=seed, has_shared_files=True, can_refuse_calls=can_refuse_calls)


def _generate_takeovers(seed):
    """Every third seed has only faults that must cost no step."""
    generator = random.Random(f"takeovers {seed}")
    choose, uniform, is_lossless = generator.choice, generator.uniform, seed % 3 == 0
    time, notice_seconds = uniform(4, 10), uniform(15, 30)
    faults = [
        Fault(
            time + index * uniform(0, 4),
            "reclaim",
            choose(["owner", "coordinator"]),
            notice_seconds,
        )
        for index in range(choose([1, 1, 2, 3]))
    ]
    for _ in range(choose([1, 1, 2, 3])):
        kind = choose(
            ("divergence", "reclaim", "save_request") if is_lossless else TAKEOVER_FAULT_KINDS
        )
        seconds = notice_seconds if kind == "reclaim" and is_lossless else choose([0.5, 2.0, 8.0])
        selector = choose(["source", "target", "coordinator", "random"])
        delay = choose([0.0, 0.05, 0.5, 3.0]) * generator.random()
        faults.append(Fault(time, kind, selector, seconds, choose(TAKEOVER_TRIGGERS), delay))
    return Scenario(
        seed=seed,
        group_count=choose([1, 2, 3, 3, 4, 6]),
        spare_count=choose([1, 2, 3]),
        step_count=50,
        step_seconds=0.5,
        transfer_seconds=choose([0.3, 1.0]),
        changed_share=choose([0.2, 0.5, 1.0]),
        catch_up_rate=choose([-0.2, 0.0, 0.05, 0.5]),
        is_link_shared=True,
        repair_transfer_count=12,
        boundary_stride=choose([1, 1, 0, 7]),
        wire_seconds=choose([0.002, 0.2]),
        message_delay_seconds=choose([0.002, 0.03]),
        clock_offset_seconds=choose([0.0, 0.05]),
        free_memory_bytes=choose([0, 10**9]),
        settings={"checkpoint_interval_seconds": choose([None, None, 3.0])},
        faults=tuple(faults),
        forbidden_counts=LOSS_COUNTS if is_lossless else (),
    )


def _generate_overlaps(seed):
    generator, scenario = random.Random(f"overlaps {seed}"), _generate_takeovers(seed)
    choose, uniform, first = generator.choice, generator.uniform, scenario.faults[0]
    faults = [
        Fault(first.time + uniform(0, 12), "reclaim", "follower", first.duration)
        for _ in range(choose([0, 1, 3]))
    ]
    if not scenario.forbidden_counts and generator.random() < 0.2:
        faults.append(Fault(first.time, "deadlock", "source", trigger=choose(TAKEOVER_TRIGGERS)))
    return replace(
        scenario,
        group_count=scenario.group_count + len(faults),
        spare_count=scenario.spare_count + len(faults),
        capture_seconds=choose([0.02, 0.1]),
        allocation_iteration=choose([0, 0, 3]),
        has_host_address=generator.random() < 0.25,
        faults=(*scenario.faults, *faults),
    )


def _generate_tight_notices(seed):
    """Warn a node, its partner and maybe others, for 1.3 to 6 transfer times."""
    generator = random.Random(seed)
    choose, uniform, transfer_seconds = generator.choice, generator.uniform, 6.0
    notice_seconds = transfer_seconds * uniform(1.3, choose([3, 6]))
    time, group_count = uniform(14, 34), choose([2, 3, 4, 4, 6, 6, 8])
    faults = [Fault(time, "reclaim", "node_and_replica", notice_seconds)]
    for _ in range(choose([0, 0, 1, 2])):
        earlier_time = time - choose([0.05, 1, 2]) * uniform(0, transfer_seconds)
        seconds = choose([notice_seconds, notice_seconds, 40.0])
        faults.append(Fault(earlier_time, "reclaim", choose(SELECTORS + WIDE_SELECTORS), seconds))
    return Scenario(
        seed=seed,
        group_count=group_count,
        spare_count=choose([0, 1, 2]),
        step_count=120,
        step_seconds=0.5,
        time_spread=0.1,
        setup_seconds=choose([0.3, 4.0]),
        transfer_seconds=transfer_seconds,
        is_link_shared=True,
        repair_transfer_count=3 * group_count,  # A sole survivor sends, copies and uploads all.
        store_bundle_seconds=choose([0.5, 2.0, 5.0]),
        boot_seconds=choose([4.0, 15.0, 30.0]),
        settings={
            "checkpoint_interval_seconds": choose([8.0, 20.0]),
            "store_interval_seconds": choose([10.0, 600.0]),
            "max_loss_seconds": 600.0,
        },
        faults=tuple(faults),
    )


def _generate_slow_commits(seed):
    """Add one or two such faults to a few others, with a bound of 30 steps."""
    generator = random.Random(f"slow commits {seed}")
    choose, uniform, scenario = generator.choice, generator.uniform, _generate_fault_scenario(seed)
    faults = [
        Fault(
            uniform(0, 12), choose(SLOW_COMMIT_KINDS), choose((*SELECTORS, "all")), uniform(15, 70)
        )
        for _ in range(choose([1, 1, 2]))
    ]
    faults += [replace(item, time=uniform(0, 40)) for item in scenario.faults[: choose([0, 1, 3])]]
    return replace(
        scenario,
        step_count=70,
        step_seconds=0.5,
        is_link_shared=True,
        slow_link_factor=choose([8, 40]) / scenario.transfer_seconds,
        settings=scenario.settings | {"max_loss_seconds": 15.0},
        faults=tuple(faults),
        forbidden_counts=(),
    )


def _add_partial_faults(scenario):
    generator = random.Random(f"partial faults {scenario.seed}")
    choose, run_seconds = generator.choice, scenario.step_count * scenario.step_seconds
    scenario = replace(scenario, cache_bundle_count=3 * scenario.settings["replica_count"])
    if scenario.forbidden_counts:
        return scenario
    faults = [
        Fault(
            generator.uniform(0, run_seconds),
            choose(PARTIAL_FAULT_KINDS),
            choose((*SELECTORS, "node_and_replica")),
            duration=choose([5.0, 30.0, 120.0]),
        )
        for _ in range(choose([1, 1, 2]))
    ]
    if generator.random() < 0.5:
        kind, selector = choose(["kill", "reclaim", "stop"]), choose(SELECTORS + WIDE_SELECTORS)
        faults.append(Fault(0, kind, selector, 2.0, "final_output", generator.uniform(0, 3)))
        scenario = replace(scenario, is_open_ended=False)  # All of its steps may be repeated.
    return replace(scenario, faults=(*scenario.faults[:3], *faults), has_output_files=True)


def _generate_operations(generator, scenario):
    choose = generator.choice
    for _ in range(choose([1, 2, 4])):
        yield Fault(
            generator.uniform(0, scenario.step_count * scenario.step_seconds + 1),
            choose(OPERATION_KINDS),
            choose(SELECTORS + WIDE_SELECTORS),
            duration=generator.uniform(0, 12),
            trigger=choose(TRIGGERS) if generator.random() < 0.2 else None,
        )


def _generate_fault_scenario(seed):
    generator = random.Random(seed)
    choose = generator.choice
    is_lossless = seed % 4 == 0
    group_count = choose([1, 2, 2, 2, 3, 3, 3, 4, 4, 5]) if seed % 25 else choose([6, 8, 16])
    step_count = choose([1, 2, 8, 15, 15, 25, 25, 25])
    step_seconds = choose([0.2, 0.5, 0.5])
    run_seconds = step_count * step_seconds + 1
    spare_count = choose([0, 1, 1, 2])
    if is_lossless:
        step_count, step_seconds = 30, 0.5
        spare_count, faults = _generate_full_notices(generator, group_count, spare_count)
        forbidden_counts = LOSS_COUNTS
    elif seed % 16 == 1:
        faults = [_generate_single_fault(generator, run_seconds)]
        forbidden_counts = ("revocation_count",)
    else:
        forbidden_counts = ()
        faults = _generate_mixed_faults(generator, run_seconds)
    return Scenario(
        seed=seed,
        group_count=group_count,
        spare_count=spare_count,
        failure_domain_count=choose([1, 2, 3, 4]),
        step_count=step_count,
        step_seconds=step_seconds,
        setup_seconds=choose([0.1, 0.3, 1.0]),
        transfer_seconds=choose([0.02, 0.2, 0.6]),
        upload_seconds=choose([0.05, 0.4, 1.0 if is_lossless else 3.0]),
        boot_seconds=choose([0.1, 1.0, 4.0, 12.0]),
        message_delay_seconds=choose([0.002, 0.03, 0.03 if is_lossless else 0.3]),
        store_latency_seconds=choose([0.01, 0.1, 0.1 if is_lossless else 0.6]),
        poll_seconds=choose([0.12] + [0.45] * 9),
        clock_offset_seconds=choose([0.0, 0.05]),
        free_memory_bytes=choose([0, 0, 10**9]),
        boundary_stride=choose([1, 1, 1, 0, 0, 7]),
        wire_seconds=choose([0.002, 0.05, 0.2]),
        settings={
            "replica_count": choose([2, 2, 3]),
            "checkpoint_interval_seconds": choose([None, 1.0, 3.0]),
            "store_interval_seconds": choose([None, 2.0, 6.0]),
            "pack_delay_seconds": choose([None, 1.0, 6.0]),
            "flush_bytes_per_second": choose([None, 1e7]),
        },
        is_link_shared=choose([False, True]),
        faults=tuple(faults),
        forbidden_counts=forbidden_counts,
    )


def _generate_mixed_faults(generator, run_seconds):
    """Few kinds per seed reach deeper states than all kinds at once."""
    choose = generator.choice
    kinds = generator.sample(FAULT_KINDS, generator.randint(1, 5))
    time = generator.uniform(-1, run_seconds)
    for _ in range(choose([2, 3, 4, 6, 8, 14])):
        is_near_previous = generator.random() < 0.5
        time = (
            time + generator.expovariate(1.0)
            if is_near_previous
            else generator.uniform(-1, choose([1, 1, 2]) * run_seconds + 3)
        )
        yield Fault(
            time,
            choose(kinds),
            choose(WIDE_SELECTORS if generator.random() < 0.15 else SELECTORS),
            duration=choose([0.5, 0.5, 3.0, 3.0, 3.0, 6.0, 6.0, 14.0, 14.0, 35.0])
            * generator.uniform(0.5, 1.5),
            trigger=choose(TRIGGERS) if generator.random() < 0.35 else None,
            delay=choose([0.0, 0.05, 0.5]) * generator.random(),
        )


def _generate_single_fault(generator, run_seconds):
    choose = generator.choice
    return Fault(
        generator.uniform(0, run_seconds),
        choose(["kill", "silent_kill", "pause", "partition", "one_way_partition", "reclaim"]),
        choose(SELECTORS),
        duration=generator.uniform(0, 10),
        trigger=choose([None, None, "snapshot", "commit", "store_flush", "final_output"]),
        delay=choose([0.0, 0.05, 0.5]) * generator.random(),
    )


def _generate_full_notices(generator, group_count, spare_count):
    """Return the spare count and the faults."""
    choose, notice_seconds = generator.choice, 12.0
    time = generator.uniform(1.5, 6)
    mix = choose(["single", "squeeze", "store_outage"])
    if mix == "store_outage":
        outage = Fault(time + 2, "store_outage", duration=notice_seconds + 3)
        reclaim = Fault(time + 2 + generator.random(), "reclaim", choose(SELECTORS), notice_seconds)
        return max(1, spare_count), [outage, reclaim]
    if mix == "single":
        trigger = choose([None, "snapshot", "commit", "store_flush"])
        kind = choose(["reclaim", "reclaim", "false_notice"])
        return spare_count, [Fault(time, kind, choose(SELECTORS), notice_seconds, trigger)]
    selectors = SELECTORS + WIDE_SELECTORS
    return spare_count, [
        Fault(time + generator.uniform(0, 5), "reclaim", choose(selectors), notice_seconds)
        for _ in range(generator.randint(2, 3 + group_count // 4))
    ]
