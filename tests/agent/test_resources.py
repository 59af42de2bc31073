"""The cache's budget follows the ranks' memory (FLEET-3), on a simulated node of 1,000 units."""

import asyncio
import subprocess
import sys
from unittest.mock import Mock

import pytest

from tideover.agent import memory, process_usage, resources
from tideover.agent.cache import buffers, capacity
from tideover.agent.cache.buffers import BufferPool, CacheError, get_capacity
from tideover.agent.cache.bundles import Bundle, BundleCache
from tideover.agent.cache.store_transfer import MAX_IN_FLIGHT_BYTES
from tideover.agent.process_usage import ActivityMeter, GrowthEstimator, ProcessUsage
from tideover.agent.resources import FLUSH_BUFFER_BYTES
from tideover.protocol import events
from tideover.protocol.messages import Failure
from tideover.support.tasks import Tasks

UNIT = 16 << 10
PIECE_BYTES = 190 * UNIT
KILL_MESSAGE = "rank 0 was killed by signal 9 (Killed) in step 7"


class SimulatedNode:
    """One rank of group 0, whose size and peak a test sets in units."""

    def __init__(self, directory, monkeypatch, cache_memory_bytes=None, has_disk=True):
        self.size = self.peak = self.kill_count = 0
        self.pool = BufferPool(cache_memory_bytes or 0, str(directory))
        self.context = context = Mock(cache=BundleCache(self.pool, Mock()), tasks=Tasks(Mock()))
        context.network.timeout_seconds = 100
        context.cache.local_groups = {0}
        context.settings.configure_mock(
            cache_memory_bytes=cache_memory_bytes,
            memory_share=1.0,
            node_id="node",
            work_directory=str(directory),
            restart_directory=None,
        )
        context.settings.parameters.replica_count = 2
        monkeypatch.setattr(buffers, "MAX_BUDGET_AGE_SECONDS", 0)
        for module in (capacity, resources):
            monkeypatch.setattr(module, "read_memory", self.read_memory)
            monkeypatch.setattr(module, "is_in_memory", lambda _: not has_disk)
        monkeypatch.setattr(resources, "read_descendants", self.read_descendants)
        monkeypatch.setattr(resources, "FLUSH_BUFFER_BYTES", 0)  # It exceeds the whole node.
        monkeypatch.setattr(resources, "raise_oom_score", Mock())
        monkeypatch.setattr(resources, "count_oom_kills", lambda: self.kill_count)
        self.resources = resources.NodeResources(context)
        self.pool.own_bundle_bytes = get_capacity(PIECE_BYTES)

    def read_memory(self):
        return memory.Memory(1000 * UNIT, (1000 - self.size) * UNIT - self.pool.memory_bytes)

    def read_descendants(self):
        return {2: ProcessUsage(self.size * UNIT, 0, max(self.size, self.peak) * UNIT, 0.0)}

    async def add_bundles(self, *keys):
        for index, key in enumerate(keys):
            bundle = Bundle(key, [self.pool.acquire(PIECE_BYTES)], [PIECE_BYTES])
            bundle.get_view(0)[:] = bytes([index]) * PIECE_BYTES
            self.context.cache.add_unhashed(bundle)
            await self.context.cache.compute_digests(bundle)

    async def sample_once(self):
        self.context.ticker.wait.side_effect = EOFError
        with pytest.raises(EOFError):
            await self.resources.run()

    def list_keys_in_memory(self):
        bundles = self.context.cache.bundles
        return [key for key, bundle in bundles.items() if bundle.buffers[0].is_in_memory]

    async def report_failure(self, message):
        """Return the explained message, and the node's fault if it has one."""
        self.context.submit.reset_mock()
        event = events.InstanceFailed("instance", Failure("crash", message), 7)
        event = await self.resources.explain_failure(event)
        call = self.context.submit.call_args
        self.is_cause_removed = event.failure.is_cause_removed
        return event.failure.message, call and call.args[0].fault


@pytest.mark.parametrize(
    ("size", "peak", "expected_count"), [(50, 0, 4), (500, 0, 2), (200, 500, 2), (200, 900, 0)]
)
def test_allocation_leaves_room_for_the_peak(tmp_path, monkeypatch, size, peak, expected_count):
    node = SimulatedNode(tmp_path, monkeypatch)
    node.pool.update_budget()  # The model has allocated nothing yet.
    node.size, node.peak = size, peak
    acquired = [node.pool.acquire(PIECE_BYTES) for _ in range(6)]
    assert sum(buffer.is_in_memory for buffer in acquired) == expected_count


def test_growing_ranks_displace_free_buffers_then_replicas_then_own_bundles(tmp_path, monkeypatch):
    node, keys = SimulatedNode(tmp_path, monkeypatch), [("a", 0), ("a", 1), ("b", 0)]

    async def run():
        await node.add_bundles(*keys)
        node.pool.release(node.pool.acquire(PIECE_BYTES))
        for node.peak, expected_keys in [(300, keys), (500, keys[::2]), (700, keys[2:])]:
            await node.sample_once()
            assert node.list_keys_in_memory() == expected_keys
            assert node.pool.memory_bytes == len(expected_keys) * get_capacity(PIECE_BYTES)
        for bundle in node.context.cache.bundles.values():
            assert await node.context.cache.verify(bundle)

    asyncio.run(run())


def test_memory_for_the_first_checkpoint_is_touched_once_the_ranks_stop_growing(
    tmp_path, monkeypatch
):
    node = SimulatedNode(tmp_path, monkeypatch)

    async def run():
        for node.size, is_reserved in [(20, False), (60, False), (60, True)]:
            await node.sample_once()
            assert (node.pool.page_memory_bytes >= 2 * node.size * UNIT) == is_reserved

    asyncio.run(run())


def test_budget_leaves_room_for_the_buffers_of_a_flush(tmp_path, monkeypatch):
    """KB-71. The node has 64 MiB besides those buffers."""
    node = SimulatedNode(tmp_path, monkeypatch)
    free_bytes = MAX_IN_FLIGHT_BYTES + (64 << 20)
    monkeypatch.setattr(capacity, "read_memory", lambda: memory.Memory(free_bytes, free_bytes))
    monkeypatch.setattr(resources, "FLUSH_BUFFER_BYTES", FLUSH_BUFFER_BYTES)
    node.pool.update_budget()
    assert 48 << 20 < node.pool.memory_budget_bytes <= 64 << 20


def test_spill_directory_in_memory_takes_nothing_beyond_the_budget(tmp_path, monkeypatch):
    node = SimulatedNode(tmp_path, monkeypatch, has_disk=False)
    node.size = 700
    assert node.pool.acquire_preferring_disk(PIECE_BYTES).is_in_memory
    with pytest.raises(CacheError, match="is in memory too"):
        node.pool.acquire(PIECE_BYTES)


def test_first_kill_moves_the_cache_to_disk_and_second_is_a_fault(tmp_path, monkeypatch):
    node = SimulatedNode(tmp_path, monkeypatch)

    async def run():
        await node.add_bundles(("a", 0), ("a", 1))
        assert await node.report_failure(KILL_MESSAGE) == (KILL_MESSAGE, None)
        node.kill_count += 1
        message, fault = await node.report_failure(KILL_MESSAGE)
        assert "for lack of memory" in message
        assert fault is None
        assert node.is_cause_removed
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        assert node.pool.memory_bytes == 0
        assert not node.pool.acquire(PIECE_BYTES).is_in_memory
        node.kill_count += 1
        message, fault = await node.report_failure(KILL_MESSAGE)
        assert "nodes with more memory" in message == fault.message
        assert not node.is_cause_removed

    asyncio.run(run())


def test_fixed_budget_stays_and_is_named_after_a_kill(tmp_path, monkeypatch):
    node = SimulatedNode(tmp_path, monkeypatch, cache_memory_bytes=900 * UNIT)

    async def run():
        await node.add_bundles(("a", 0))
        node.peak = node.kill_count = 950
        await node.sample_once()
        assert node.list_keys_in_memory() == [("a", 0)]
        assert "Lower --cache-memory" in (await node.report_failure(KILL_MESSAGE))[1].message

    asyncio.run(run())


def test_restored_ranks_are_expected_to_reach_their_former_peak():
    estimator = GrowthEstimator()
    assert estimator.estimate_growth({2: ProcessUsage(100, 50, 350, 0)}, 0) == 200
    # An unmapped buffer of the cache is no temporary array.
    assert estimator.estimate_growth({2: ProcessUsage(100, 0, 350, 0)}, 0) == 200
    assert estimator.estimate_growth({3: ProcessUsage(10, 0, 10, 0)}, 100) == 290


def test_retained_memory_counts_once_towards_a_load_and_the_runtime_does_not():
    usages = {2: ProcessUsage(30, 0, 30, 0, "runtime"), 3: ProcessUsage(80, 0, 80, 0, "retainer")}
    assert GrowthEstimator().estimate_growth(usages, 100) == 20
    assert GrowthEstimator().estimate_growth(usages | {4: ProcessUsage(80, 0, 80, 0)}, 100) == 20


def test_peak_of_a_grandchild_is_seen_after_its_memory_is_freed():
    code = "import os, sys; b'x' * (64 << 20); print(os.getpid(), flush=True); sys.stdin.read()"
    command = ["sh", "-c", '"$@"; true', "sh", sys.executable, "-c", code]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        pid = int(process.stdout.readline())
        usage = process_usage.read_descendants()[pid]
    assert GrowthEstimator().estimate_growth({pid: usage}, 0) > 56 << 20


@pytest.mark.parametrize(
    ("membership", "path"),
    [("0::/job", "job/memory.events"), ("4:memory:/hidden", "memory/memory.oom_control")],
)
def test_kills_are_counted_in_the_own_control_group(tmp_path, monkeypatch, membership, path):
    (tmp_path / "cgroup").write_text(membership)
    monkeypatch.setattr(memory, "MEMBERSHIP_FILE", tmp_path / "cgroup")
    monkeypatch.setattr(memory, "CGROUP_ROOT", tmp_path)
    assert memory.count_oom_kills() == 0
    (tmp_path / path).parent.mkdir()
    (tmp_path / path).write_text("oom_kill_disable 0\noom_kill 3\n")
    assert memory.count_oom_kills() == 3


def test_ranks_compute_until_a_minute_after_their_last_use_of_a_core():
    """K29. Many waiting ranks, which wake now and then, do not add up to one that computes."""
    meter, results = ActivityMeter(), {}
    for now in range(0, 300, 2):
        usages = {pid: ProcessUsage(0, 0, 0, 0.005 * now) for pid in range(100)}
        meter.add_sample(usages | {100: ProcessUsage(0, 0, 0, 0.5 * min(now, 100))}, now)
        results[now] = meter.is_computing(now)
    assert [results[now] for now in (20, 100, 150, 170, 298)] == [True, True, True, False, False]
