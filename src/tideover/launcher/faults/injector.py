"""Replays a fault trace against a local cluster."""

import asyncio
import contextlib
import dataclasses
import random
import time
from collections.abc import Coroutine
from typing import Any

import msgspec

from tideover.agent.supervisor_messages import SetBreakpoints
from tideover.launcher.cluster import Cluster, Observer
from tideover.launcher.faults import trace
from tideover.launcher.faults.selection import Transfers, select_nodes
from tideover.launcher.node import Node
from tideover.launcher.store_process import StoreProcess
from tideover.protocol import history

# The trace of a program that shows no step starts this long after its launch.
FIRST_STEP_TIMEOUT_SECONDS = 10.0


class FaultInjector(Observer):
    """Fires each event of the cluster's trace once, or records why it did not.

    Times count from the first step, or from a restore after it, so that no fault is spent on the
    program's set-up.

    The agents stop at every phase that a pending event names, armed or not. So an event cannot
    miss a phase that starts right after its time.
    """

    def __init__(self, store_process: StoreProcess | None) -> None:
        self._store_process = store_process
        self._transfers = Transfers()
        self._start_time: float | None = None
        self._start_timer: asyncio.Task[None] | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._breakpoints: tuple[history.Phase, ...] = ()

    def handle_start(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._trace = cluster.settings.trace
        self._time_scale = cluster.settings.node.parameters.time_scale
        self._unfired = dict(enumerate(self._trace.events))
        self._untriggered = {i: fault for i, fault in self._unfired.items() if fault.trigger}
        self._update_breakpoints()

    def handle_node(self, node: Node) -> None:
        if self._breakpoints:
            node.send(SetBreakpoints(self._breakpoints))

    def handle_entry(self, entry: history.AnyEntry) -> None:
        self._transfers.handle_entry(entry)
        match entry:
            case history.StepReached() | history.Captured() | history.RecoveryFinished() if (
                entry.step
            ):
                self._start_trace()
            case history.PhaseStarted(phase="final_output"):
                self._start_trace()
            case history.RecoveryFinished() if self._unfired and self._start_timer is None:
                self._start_timer = self._start_task(self._start_trace_later())

    async def handle_breakpoint(self, phase: history.PhaseStarted) -> None:
        if self._start_time is None:
            return
        trace_seconds = (time.monotonic() - self._start_time) * self._time_scale
        # After a delay the phase may be over, and its nodes are still the ones to select.
        transfers = self._transfers
        if phase.phase in ("takeover", "switch", "restore"):
            transfers = dataclasses.replace(transfers)
        for index, fault in list(self._untriggered.items()):
            is_due = fault.trigger == phase.phase and fault.time_s <= trace_seconds
            if is_due and index in self._untriggered:
                del self._untriggered[index]
                if fault.trigger_delay_s:
                    self._start_task(self._fire_later(index, fault.trigger_delay_s, transfers))
                else:
                    await self._fire(index, transfers)
        self._update_breakpoints()

    def handle_stop(self) -> None:
        """End the faults in progress, so that they do not hold up the save."""
        for task in self._tasks:
            task.cancel()
        for index, fault in self._unfired.items():
            if self._start_time is None:
                cause = "the job ended before its first step"
            elif index in self._untriggered:
                cause = f"no {fault.trigger} phase started after {fault.time_s:g} s"
            else:
                cause = f"the job ended before the event at {fault.time_s:g} s"
            self._skip(fault, cause)
        self._unfired.clear()
        self._untriggered.clear()
        self._update_breakpoints()

    def _start_trace(self) -> None:
        if self._start_time is None:
            self._start_time = time.monotonic()
            for index, fault in self._unfired.items():
                if fault.trigger is None:
                    self._start_task(self._fire_later(index, fault.time_s, self._transfers))

    async def _start_trace_later(self) -> None:
        await asyncio.sleep(FIRST_STEP_TIMEOUT_SECONDS)
        self._start_trace()

    def _update_breakpoints(self) -> None:
        phases = tuple(sorted({f.trigger for f in self._untriggered.values() if f.trigger}))
        if phases != self._breakpoints:
            self._breakpoints = phases
            for node in self._cluster.nodes.values():
                node.send(SetBreakpoints(phases))

    async def _fire_later(self, index: int, trace_seconds: float, transfers: Transfers) -> None:
        await asyncio.sleep(trace_seconds / self._time_scale)
        await self._fire(index, transfers)

    async def _fire(self, index: int, transfers: Transfers) -> None:
        """Return when the fault has taken effect, on its first node if it is spread."""
        fault = self._unfired.pop(index)
        if isinstance(fault, trace.NodeFault):
            self._fire_on_nodes(fault, transfers, random.Random(f"{self._trace.seed}:{index}"))
        elif isinstance(fault, trace.NoCapacity):
            self._record(fault, [])
            self._hold(fault, self._cluster.provisioner.withhold_capacity())
        elif self._store_process is None or (
            isinstance(fault, trace.StoreSlowdown)
            and self._cluster.settings.store_bytes_per_second is None
        ):
            self._skip(fault, "the store has no bandwidth to reduce; set --store-bandwidth")
        else:
            factor = fault.bandwidth_factor if isinstance(fault, trace.StoreSlowdown) else 0.0
            self._record(fault, [])
            self._hold(fault, self._store_process.degrade(factor))
            await self._store_process.wait_until_applied()

    def _fire_on_nodes(
        self, fault: trace.NodeFault, transfers: Transfers, generator: random.Random
    ) -> None:
        cluster = self._cluster
        count = self._trace.scale_count(fault.count, cluster.settings.node.parameters.group_count)
        nodes = select_nodes(
            fault.selector, count, cluster.nodes.values(), cluster.status, transfers, generator
        )
        if not nodes:
            self._skip(fault, f"the selector {fault.selector} matched no node")
            return
        self._record(fault, nodes)
        for position, node in enumerate(nodes):
            if position and fault.spread_s:
                delay_seconds = fault.spread_s * position / (len(nodes) - 1) / self._time_scale
                self._start_task(self._apply_later(fault, node, delay_seconds))
            else:
                self._apply(fault, node)

    async def _apply_later(self, fault: trace.NodeFault, node: Node, delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        self._apply(fault, node)

    def _apply(self, fault: trace.NodeFault, node: Node) -> None:
        match fault:
            case trace.Reclaim():
                kill_after_s = fault.kill_after_s
                if kill_after_s is msgspec.UNSET:
                    kill_after_s = fault.notice_s
                node.deliver_notice(
                    fault.notice_s / self._time_scale,
                    None if kill_after_s is None else kill_after_s / self._time_scale,
                )
            case trace.Kill():
                self._cluster.kill_node(node, fault.is_silent)
            case trace.Pause():
                self._hold(fault, node.pause())
            case trace.Partition():
                self._hold(fault, node.partition(fault.store_reachable))

    def _hold(
        self, fault: trace.TemporaryFault, effect: contextlib.AbstractContextManager[None]
    ) -> None:
        """Enter `effect` now, and leave it after the fault's duration or at the job's end."""
        effect.__enter__()
        task = self._start_task(asyncio.sleep(fault.duration_s / self._time_scale))
        task.add_done_callback(lambda _: effect.__exit__(None, None, None))

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._cluster.start_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def _record(self, fault: trace.Fault, nodes: list[Node]) -> None:
        self._cluster.record(
            history.FaultInjected(
                kind=fault.kind,
                member_ids=tuple(node.id for node in nodes),
                trigger=fault.trigger,
                duration_seconds=fault.duration_s / self._time_scale
                if isinstance(fault, trace.TemporaryFault)
                else None,
            )
        )

    def _skip(self, fault: trace.Fault, reason: str) -> None:
        self._cluster.record(history.FaultSkipped(kind=fault.kind, reason=reason))
