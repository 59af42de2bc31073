"""Keeps the piece cache within the memory that the ranks leave, and explains their failures."""

import asyncio
import contextlib
import math
import time

from msgspec.structs import replace

from tideover.agent.autogroups import POLL_SECONDS, lower_rank_autogroups
from tideover.agent.cache import capacity
from tideover.agent.cache.spill import prepare_capture, shrink_cache
from tideover.agent.cache.store_transfer import MAX_IN_FLIGHT_BYTES
from tideover.agent.context import NodeContext
from tideover.agent.cpu_speed import SpeedMeter
from tideover.agent.local_faults import find_local_fault
from tideover.agent.memory import count_oom_kills, read_memory
from tideover.agent.process_usage import (
    ActivityMeter,
    GrowthEstimator,
    raise_oom_score,
    read_descendants,
)
from tideover.agent.startup.file_systems import is_in_memory
from tideover.paging.slots import PAGE_BYTES
from tideover.protocol import events, history
from tideover.protocol.messages import NodeFault
from tideover.support.tasks import run_in_thread
from tideover.support.units import format_size

SAMPLE_SECONDS = 2.0
IDLE_SAMPLE_SECONDS = 10.0
# The period while the cache is larger than the memory that is still free.
SHORTAGE_SAMPLE_SECONDS = 0.5
# Sooner after a transfer, the release of the previous commit is about to free memory.
MIN_QUIET_SECONDS = 0.5
# The cache shrinks only if it exceeds its budget by this share, since the budget fluctuates.
TOLERATED_EXCESS_SHARE = 0.03
# What a load takes beside the ranks: the supervisor, the file server and the buffers of transfers.
SANDBOX_BYTES = 96 << 20
# A flush allocates these between two samples.
FLUSH_BUFFER_BYTES = MAX_IN_FLIGHT_BYTES
# However many nodes share a machine, the processes of each grow by this much while they work.
MIN_RUNTIME_BYTES = 8 << 20
# Ranks that have grown by less than this share count as unchanged.
MIN_GROWTH_SHARE = 0.1
# A smaller growth delays no checkpoint: its slots are allocated within about 0.1 s.
MIN_AWAITED_GROWTH_BYTES = 128 << 20
# Of the free memory, for replicas. The ranks may be about to allocate more.
MAX_RESERVED_SHARE = 0.25
# A smaller cache, as a share of the node's memory, does not explain a kill.
MIN_BLAMED_CACHE_SHARE = 0.05


class NodeResources:
    """Samples the node's memory, disk and processes in threads.

    Attributes:
        free_bytes: This node's share of the available memory.
        rank_bytes: The ranks' anonymous resident memory at the last sample.
        is_restoring: Some ranks of this node have yet to load their pieces.
    """

    def __init__(self, context: NodeContext) -> None:
        self.free_bytes = capacity.get_free_memory(context.settings)
        self.is_restoring = False
        self.activity, self.speed_meter = ActivityMeter(), SpeedMeter()
        self._context, self._pool = context, context.cache.pool
        self._is_budget_fixed = context.settings.cache_memory_bytes is not None
        self._growth = GrowthEstimator()
        self._known_pids: set[int] = set()
        self._rank_sizes = (0, 0)  # At the last two samples.
        self.rank_bytes = self._reserved_rank_bytes = 0
        self._rank_pids: list[int] = []
        self._is_sharing_cores = False
        context.cache.handle_transfer_start = self._start_sharing_cores
        self._max_budget_bytes = math.inf
        self._oom_kill_count = count_oom_kills()
        self._pool.measure_budget = self._measure_budget
        self._pool.disk_budget_bytes = capacity.measure_disk_budget(context)
        if not self._is_budget_fixed and is_in_memory(self._pool.spill_directory):
            self._pool.has_disk = False

    @property
    def used_bytes(self) -> int:
        """The memory of the ranks and of the cache."""
        return self.rank_bytes + self._pool.memory_bytes

    @property
    def is_preparing(self) -> bool:
        """Whether the ranks have doubled, and the slots for their capture are not resident yet."""
        if self.is_restoring or self.rank_bytes <= 2 * self._reserved_rank_bytes:
            return False
        known_bytes = max(self._reserved_rank_bytes, self._context.cache.count_own_bytes())
        return self.rank_bytes - known_bytes > max(known_bytes, MIN_AWAITED_GROWTH_BYTES)

    async def run(self) -> None:
        """Sample until cancelled."""
        context, pool = self._context, self._pool
        while True:
            pool.set_own_bundle_bytes(context.cache.count_own_bytes() or pool.own_bundle_bytes)
            await run_in_thread(pool.update_budget)
            self._rank_sizes = (self._rank_sizes[1], self.rank_bytes)
            share = 1 + TOLERATED_EXCESS_SHARE * (not (self._is_budget_fixed or pool.has_refused))
            if pool.memory_bytes > share * pool.memory_budget_bytes or (
                pool.page_memory_bytes > share * pool.page_budget_bytes
            ):
                await shrink_cache(context.cache)
            if time.monotonic() - context.cache.active_at > MIN_QUIET_SECONDS:
                await prepare_capture(context.cache)
                await self._reserve_for_growth()
            is_idle = context.ticker.is_idle and not (self.is_preparing or self._awaits_ranks())
            seconds = IDLE_SAMPLE_SECONDS if is_idle else SAMPLE_SECONDS
            is_short = pool.memory_bytes > self.free_bytes
            await context.ticker.wait(SHORTAGE_SAMPLE_SECONDS if is_short else seconds)

    async def explain_failure(self, event: events.InstanceFailed) -> events.InstanceFailed:
        """Return `event` with its diagnosis. Report a fault of this node that explains it."""
        context, settings, message = self._context, self._context.settings, event.failure.message
        directories = [settings.work_directory]
        fault, is_cause_removed = None, event.failure.is_cause_removed
        with contextlib.suppress(TimeoutError):  # The disk hangs.
            async with asyncio.timeout(context.network.timeout_seconds):
                kill_count = await run_in_thread(count_oom_kills)
                is_killed, self._oom_kill_count = kill_count > self._oom_kill_count, kill_count
                if is_killed and _may_be_killed(message):
                    message, fault = await self._handle_oom_kill(message)
                    is_cause_removed = fault is None
                fault = fault or await run_in_thread(find_local_fault, message, directories)
        if fault:
            context.submit(events.NodeFaulted(fault))
        failure = replace(event.failure, message=message, is_cause_removed=is_cause_removed)
        return replace(event, failure=failure)

    async def _handle_oom_kill(self, message: str) -> tuple[str, NodeFault | None]:
        """The next attempt has the cache's memory too. If that is little, no attempt is made."""
        context, cached_bytes = self._context, self._pool.memory_bytes
        total_bytes = (await run_in_thread(read_memory)).total_bytes
        message += (
            f". The kernel has killed a process on {context.settings.node_id} for lack of memory: "
            f"the node has {format_size(total_bytes)}, of which the piece cache takes "
            f"{format_size(cached_bytes)}"
        )
        if cached_bytes < MIN_BLAMED_CACHE_SHARE * total_bytes * context.settings.memory_share:
            message += ". Use more nodes, or nodes with more memory"
        elif self._is_budget_fixed:
            message += ". Lower --cache-memory, or use more nodes"
        elif self._max_budget_bytes and self._pool.has_disk:
            self._max_budget_bytes = self._pool.memory_budget_bytes = 0
            note = f"the piece cache of {context.settings.node_id} moves to its disk"
            context.record(history.Problem(message=note))
            context.tasks.start(shrink_cache(context.cache))
            return message, None
        else:
            message += ". Use more nodes, or a --cache-directory on a disk"
        return message, NodeFault(message, is_certain=False)

    async def _reserve_for_growth(self) -> None:
        """Touch the memory for pages that no bundle has yet, before the ranks wait for that."""
        cache, (previous_bytes, rank_bytes) = self._context.cache, self._rank_sizes
        growth_bytes = rank_bytes - self._reserved_rank_bytes
        is_stable = rank_bytes <= (1 + MIN_GROWTH_SHARE) * previous_bytes
        if is_stable and growth_bytes > MIN_GROWTH_SHARE * rank_bytes and not self.is_restoring:
            new_bytes = max(0, rank_bytes - cache.count_own_bytes())
            byte_count = self._context.settings.parameters.replica_count * new_bytes
            byte_count = min(byte_count, int(MAX_RESERVED_SHARE * self.free_bytes))
            await cache.reserve_slots(max(new_bytes, byte_count) // PAGE_BYTES)
            self._reserved_rank_bytes = rank_bytes

    def _awaits_ranks(self) -> bool:
        """Return whether no capture has had the ranks' pages yet, so that they may be growing."""
        cache = self._context.cache
        newest = map(cache.find_newest, cache.local_groups)
        return any(bundle is None or not bundle.pages.state_bytes for bundle in newest)

    def _start_sharing_cores(self) -> None:
        if not self._is_sharing_cores and self._context.cache.cores.list_cpus():
            self._is_sharing_cores = True
            self._context.tasks.start(self._share_cores())

    async def _share_cores(self) -> None:
        """The ranks have a core each and none is free, so leave the transfers a share of each."""
        cache, core_count = self._context.cache, self._context.settings.machine_rank_count

        def is_needed() -> bool:
            return cache.transfer_count > 0 or time.monotonic() - cache.active_at < POLL_SECONDS

        while is_needed():
            arguments = (self._rank_pids, core_count, is_needed)
            await cache.cores.run_share(None, lower_rank_autogroups, *arguments)
        self._is_sharing_cores = False

    def _measure_budget(self) -> int:
        """The pool calls this in a thread, while it allocates nothing."""
        context, pool = self._context, self._pool
        pool.disk_budget_bytes = capacity.measure_disk_budget(context)
        # A step may free or allocate an array between two reads, so the larger growth counts.
        awaits_ranks = self.is_restoring or not context.cache.local_groups
        usages, restored_bytes = read_descendants(), pool.own_bundle_bytes * awaits_ranks
        self.free_bytes = capacity.get_free_memory(context.settings)
        growth_bytes = max(
            self._growth.estimate_growth(item, restored_bytes)
            for item in (usages, read_descendants())
        )
        runtime_bytes = FLUSH_BUFFER_BYTES + SANDBOX_BYTES * bool(restored_bytes)
        shared_bytes = int(runtime_bytes * context.settings.memory_share)
        growth_bytes += max(shared_bytes, min(runtime_bytes, MIN_RUNTIME_BYTES))
        self._rank_pids = [pid for pid, usage in usages.items() if usage.role == "rank"]
        self.rank_bytes = sum(usages[pid].anonymous_bytes for pid in self._rank_pids)
        self.activity.add_sample(usages, time.monotonic())
        self.speed_meter.add_sample(usages, context.cache.get_transfer_seconds())
        for pid in usages.keys() - self._known_pids:
            raise_oom_score(pid)
        self._known_pids = set(usages)
        if self._is_budget_fixed:
            return pool.memory_budget_bytes
        usable_bytes = max(0, pool.memory_bytes + self.free_bytes - growth_bytes)
        budget_bytes = capacity.compute_budget(
            usable_bytes,
            pool.own_bundle_bytes,
            int(pool.disk_budget_bytes),
            context.settings.parameters.replica_count,
        )
        return int(min(budget_bytes, self._max_budget_bytes))


def _may_be_killed(message: str) -> bool:
    """A shell reports its command's SIGKILL as the exit code 137."""
    return "killed by signal 9 " in message or "exited with code 137" in message
