"""Keeps the number of usable nodes at the target."""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

from tideover.launcher.node import Node, Slot
from tideover.launcher.settings import ClusterSettings
from tideover.protocol.status import JobStatus

# The replacements of nodes that may only be starved add load, which would starve further ones. So
# this many of them start in each failure timeout, and a node's return cancels a later one.
STARVED_REPLACEMENT_COUNT = 8


@dataclass(eq=False)
class NodeRequest:
    """A node that does not exist yet. It is booting if it has a timer, and forking after that."""

    slot: Slot
    delay_seconds: float = 0.0  # In addition to the boot delay.
    timer: asyncio.TimerHandle | None = None
    is_forking: bool = False


class Provisioner:
    """Requests a replacement when a node stops being usable, and releases surplus spares."""

    def __init__(
        self,
        settings: ClusterSettings,
        nodes: Mapping[str, Node],
        first_index: int,
        start_node: Callable[[int, NodeRequest], None],
    ) -> None:
        self._settings = settings
        self._nodes = nodes
        self._start_node = start_node
        self._indices = itertools.count(first_index)
        self._boot_delays_seconds = itertools.cycle(settings.boot_delays_seconds)
        self._requests: list[NodeRequest] = []
        self._shortage_count = 0
        self._is_stopped = False

    def start(self) -> None:
        """Start the initial nodes, which have no boot delay."""
        for index in itertools.islice(self._indices, self._settings.target_node_count):
            request = NodeRequest(Slot(f"domain-{index % self._settings.failure_domain_count}"))
            self._requests.append(request)
            request.is_forking = True
            self._start_node(index, request)

    def stop(self) -> None:
        """Cancel the requests that have no process yet, and make no more."""
        self._is_stopped = True
        for request in self._get_cancellable_requests():
            self._cancel(request)

    def complete(self, request: NodeRequest) -> None:
        """Note that the node of `request` exists, or cannot be started."""
        self._requests.remove(request)

    def handle_change(self, node: Node) -> None:
        """Request or cancel a replacement after `node` became unusable or usable."""
        surplus = self._count_usable() + len(self._requests) - self._settings.target_node_count
        if node.is_usable and surplus > 0 and (requests := self._get_cancellable_requests()):
            self._cancel(max(requests, key=lambda r: (r.delay_seconds, r.slot is node.slot)))
        elif not node.is_usable and surplus < 0 and not self._is_stopped:
            request = NodeRequest(node.slot, self._compute_delay() if node.may_be_starved else 0.0)
            self._requests.append(request)
            if not self._shortage_count:
                self._boot(request)

    def release_surplus(self, status: JobStatus) -> None:
        """Give a notice to the idle spares beyond the target."""
        surplus = self._count_usable() - self._settings.target_node_count
        if surplus <= 0 or status.state != "running" or self._is_stopped:
            return
        holder_ids = {node_id for member in status.nodes for node_id in member.replica_nodes}
        domain_sizes = Counter(n.failure_domain for n in self._nodes.values() if n.is_usable)
        idle = [
            (member.is_coordinator or member.id in holder_ids, node)
            for member in status.nodes
            if not member.ranks and not member.incoming_ranks
            if (node := self._nodes.get(member.id)) and node.is_usable
        ]
        idle.sort(key=lambda pair: (pair[0], -domain_sizes[pair[1].failure_domain]))
        release_count = max(0, min(surplus, len(idle) - self._settings.spare_count))
        for _, node in idle[:release_count]:
            node.is_warned = True
            notice_seconds = self._settings.node.notice_seconds
            node.deliver_notice(notice_seconds, notice_seconds)

    @contextlib.contextmanager
    def withhold_capacity(self) -> Iterator[None]:
        """Make new requests wait before their boot delay begins. Shortages may overlap."""
        self._shortage_count += 1
        try:
            yield
        finally:
            self._shortage_count -= 1
            if not self._shortage_count:
                for request in self._get_cancellable_requests():
                    if request.timer is None:
                        self._boot(request)

    def _compute_delay(self) -> float:
        starved_count = sum(node.may_be_starved for node in self._nodes.values())
        timeout_seconds = self._settings.node.parameters.failure_timeout_seconds
        return (starved_count - 1) // STARVED_REPLACEMENT_COUNT * timeout_seconds

    def _boot(self, request: NodeRequest) -> None:
        request.timer = asyncio.get_running_loop().call_later(
            next(self._boot_delays_seconds) + request.delay_seconds, self._fork, request
        )

    def _fork(self, request: NodeRequest) -> None:
        request.is_forking = True
        self._start_node(next(self._indices), request)

    def _cancel(self, request: NodeRequest) -> None:
        self._requests.remove(request)
        if request.timer:
            request.timer.cancel()

    def _get_cancellable_requests(self) -> list[NodeRequest]:
        return [request for request in self._requests if not request.is_forking]

    def _count_usable(self) -> int:
        return sum(node.is_usable for node in self._nodes.values())
