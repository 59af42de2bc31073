"""The launcher's view of one node, and the ways in which it can fail."""

import asyncio
import contextlib
import math
import os
import signal
import socket
from collections.abc import Iterator
from dataclasses import dataclass

from tideover.agent.supervisor_messages import DeliverNotice, FromSupervisor, SetPartition
from tideover.connections.framing import encode_frame


@dataclass
class Slot:
    """What a replacement inherits from the node that it replaces.

    Attributes:
        failure_count: How many of these nodes in a row died by themselves before any progress.
    """

    failure_domain: str
    failure_count: int = 0


class Node:
    """A process group whose leader is an agent.

    Attributes:
        committed_step: The job's committed step when the node started.
        is_lost: The coordinator gave up on the node.
        is_killed: The node's memory is gone or unreachable for good; nobody may know it yet.
        has_exited: The agent's process has ended.
    """

    def __init__(
        self,
        index: int,
        slot: Slot,
        pid: int,
        connection: socket.socket,
        committed_step: int = 0,
    ) -> None:
        self.index = index
        self.id = format_node_id(index)
        self.slot = slot
        self.failure_domain = slot.failure_domain
        self.pid = pid
        self.connection = connection
        self.committed_step = committed_step
        self.has_joined = False
        self.is_warned = False
        self.is_draining = False
        self.is_lost = False
        self.is_killed = False
        self.has_exited = False
        self._is_notice_injected = False
        self._kill_timer: asyncio.TimerHandle | None = None
        self._kill_time = math.inf
        self._pause_count = 0
        self._partitions: list[bool] = []

    @property
    def is_usable(self) -> bool:
        """Whether the node counts towards the cluster's size."""
        return not (self.is_warned or self.is_draining or self.is_lost or self.has_exited)

    @property
    def may_be_starved(self) -> bool:
        """Whether the node counts as lost, although it exists and has no injected fault."""
        has_fault = self.is_killed or self.is_partitioned or self._pause_count > 0
        return self.is_lost and not (has_fault or self.has_exited)

    @property
    def is_partitioned(self) -> bool:
        """Whether the node is cut off from the others."""
        return bool(self._partitions)

    def send(self, message: FromSupervisor) -> None:
        """Send a message, unless the agent is dead or has not read hundreds of earlier ones."""
        if not self.has_exited:
            with contextlib.suppress(ConnectionError, BlockingIOError):
                self.connection.send(encode_frame(message))

    def deliver_notice(self, notice_seconds: float, kill_after_seconds: float | None) -> None:
        """Warn the agent, and kill the node after `kill_after_seconds` unless that is None."""
        self._is_notice_injected = True
        self.send(DeliverNotice(notice_seconds))
        if kill_after_seconds is not None:
            self.schedule_kill(kill_after_seconds)

    def handle_notice(self, notice_seconds: float) -> None:
        """Note that the agent has a notice. One that came by SIGTERM ends at its deadline."""
        self.is_warned = True
        if not self._is_notice_injected:
            self.schedule_kill(notice_seconds)

    def handle_notice_expiry(self) -> None:
        """Note that the node outlived its deadline. It stays warned if its kill is only late."""
        self._is_notice_injected = False
        self.is_warned = self._kill_timer is not None

    def handle_exit(self) -> None:
        """Note that the agent was reaped, after which its process id must not be signalled."""
        self.has_exited = True
        if self._kill_timer:
            self._kill_timer.cancel()

    def schedule_kill(self, delay_seconds: float) -> None:
        """Kill the node after `delay_seconds`, unless an earlier kill is scheduled."""
        loop = asyncio.get_running_loop()
        kill_time = loop.time() + delay_seconds
        if kill_time < self._kill_time:
            if self._kill_timer:
                self._kill_timer.cancel()
            self._kill_time = kill_time
            self._kill_timer = loop.call_at(kill_time, self.kill)

    def kill(self) -> None:
        """Send SIGKILL to the group."""
        self.is_killed = True
        self._signal_group(signal.SIGKILL)

    def freeze(self) -> None:
        """Make the node silent for good. Its connections stay open until `kill`."""
        self.is_killed = True
        self.send(SetPartition(is_partitioned=True, is_store_reachable=False))
        self._signal_group(signal.SIGSTOP)

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        """Suspend the group. Pauses may overlap."""
        self._pause_count += 1
        self._signal_group(signal.SIGSTOP)
        try:
            yield
        finally:
            self._pause_count -= 1
            if not self._pause_count and not self.is_killed:
                self._signal_group(signal.SIGCONT)

    @contextlib.contextmanager
    def partition(self, is_store_reachable: bool) -> Iterator[None]:
        """Cut the node off from the others. Partitions may overlap."""
        self._partitions.append(is_store_reachable)
        self.send(SetPartition(True, all(self._partitions)))
        try:
            yield
        finally:
            self._partitions.remove(is_store_reachable)
            self.send(SetPartition(self.is_partitioned, all(self._partitions)))

    def _signal_group(self, signal_number: int) -> None:
        if not self.has_exited:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, signal_number)


def format_node_id(index: int) -> str:
    """Return the id of the launcher's node number `index`."""
    return f"node-{index}"
