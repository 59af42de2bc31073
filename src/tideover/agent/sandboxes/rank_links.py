"""Opens the TCP connections of one instance's ranks, and closes those that a plan makes stale.

`LinkSockets` keeps a duplicate of each socket. So a rank that exits or crashes does not break its
peers' connections, and only the loss of a node or of the network does.
"""

import asyncio
import contextlib
import itertools
import socket
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from typing import Protocol

import msgspec

from tideover.agent.context import NodeContext
from tideover.agent.sandboxes import link_messages as messages
from tideover.agent.sandboxes.link_sockets import LinkSockets
from tideover.connections.requests import RankPairsRequest, RankRequest
from tideover.protocol import events
from tideover.protocol.identifiers import Epoch
from tideover.protocol.messages import LinkFailure, NodeFault, Plan, Route, Source, Traffic
from tideover.support.limits import count_spare_descriptors, describe_shortage
from tideover.support.tasks import gather_all

# An instance may use this share of the spare descriptors for each of its sockets, their duplicates
# in a queue, its early connections and those being opened. A node can have a second instance.
DESCRIPTOR_SHARE = 1 / 8
# With more handshakes at once, the last ones would time out while the agents serve the others.
MAX_CONNECTING_COUNT = 1024
_pairs_decoder = msgspec.msgpack.Decoder(list[tuple[int, int]])


class LinkedRank(Protocol):
    """The receiver of connections."""

    rank: int

    def send(self, message: messages.ToRank, descriptors: Sequence[int], /) -> None:
        """Deliver an `Attach`, `AddConnection`, `AddHolder` or `DropConnections`."""


class RankLinks:
    """The connections of one instance.

    Attributes:
        generation: The generation that the ranks are attached to, while that is the plan's.
    """

    def __init__(
        self, context: NodeContext, instance_id: str, ranks: Sequence[LinkedRank], plan: Plan
    ) -> None:
        self.generation: Epoch | None = None
        self.plan = plan
        self._context = context
        self._instance_id = instance_id
        self._ranks = ranks
        self._group_size = context.settings.parameters.group_size
        spare_count = count_spare_descriptors(self._group_size, len(plan.routes))
        self._capacity = int(DESCRIPTOR_SHARE * spare_count)
        self._sockets = LinkSockets(
            self._capacity,
            context.network.partition,
            lambda channel: ranks[0].send(messages.AddHolder(), [channel.fileno()]),
        )
        # One for each route, so that an unreachable node delays no connection to another.
        slot_count = max(1, min(self._capacity, MAX_CONNECTING_COUNT) // len(plan.routes))
        self._connection_slots: dict[Route, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(slot_count)
        )
        self._connecting_counts: Counter[int] = Counter()  # By peer group.
        # The (rank, peer rank) pairs that have a connection, or will get one without a request.
        self._pairs: set[tuple[int, int]] = set()
        self._stale_pairs: set[tuple[int, int]] = set()
        self._connected_pairs: set[tuple[int, int]] = set()
        self._route_change_count = 0
        self._early_task: asyncio.Task[None] | None = None
        self._is_attached = asyncio.Event()

    def attach(self, generation: Epoch, channel_descriptors: list[int]) -> None:
        """Start a generation with no connection."""
        self.detach()
        self.generation = generation
        self._broadcast(messages.Attach(), channel_descriptors)
        self._is_attached.set()

    def detach(self) -> None:
        """Close all connections, and open no more."""
        self.generation = None
        self._is_attached.clear()
        self._sockets.close_groups(self._sockets.groups)
        self._connection_slots.clear()
        self._connected_pairs.clear()
        self._pairs.clear()
        self._stale_pairs.clear()

    def apply_plan(self, plan: Plan) -> None:
        """Close the connections to the groups that moved. The ranks hold while that happens."""
        previous, self.plan = self.plan, plan
        if self.generation != plan.header.generation:
            self.detach()
            return
        pairs = enumerate(zip(previous.routes, plan.routes, strict=True))
        if moved_groups := tuple(group for group, (old, new) in pairs if old != new):
            self._broadcast(messages.DropConnections(moved_groups), [])
            self._sockets.close_groups(moved_groups)
            stale = {pair for pair in self._pairs if pair[1] // self._group_size in moved_groups}
            self._pairs -= stale
            self._connected_pairs -= stale
            self._stale_pairs |= stale

    def reconnect(self) -> None:
        """Replace the closed connections when the hold ends; a new instance accepts none before.

        Left to the ranks, they would be opened one communication round after the other.
        """
        while self._stale_pairs:
            rank, peer_rank = self._stale_pairs.pop()
            self.connect(self._ranks[rank % self._group_size], peer_rank)

    def list_pairs(self) -> list[tuple[int, int]]:
        """Return each rank with each peer to which it has a connection."""
        return sorted(self._pairs)

    def connect_early(self, source: Source) -> None:
        """Open the connections that the ranks have on `source`, while they are loaded here.

        The peers' agents hold them back until the plan routes this instance.
        """
        self.cancel_early_connections()
        self._early_task = self._context.tasks.start(self._connect_pairs_early(source))

    def cancel_early_connections(self) -> None:
        """Close those that the ranks have not received."""
        if self._early_task is not None:
            self._early_task.cancel()

    def is_expected(self, request: RankRequest) -> bool:
        """Return whether the request fits this instance's generation and routes."""
        route = self._get_route(request.source_rank)
        is_routed = route is not None and route.instance_id == request.source_instance_id
        return is_routed and request.generation == self.generation

    def accept(self, connection: socket.socket, request: RankRequest) -> None:
        """Hand an expected connection to its rank, unless it was cancelled while it waited."""
        if _has_ended(connection):
            connection.close()
        else:
            rank = self._ranks[request.target_rank % self._group_size]
            self._hand_over(connection, rank, request.source_rank, is_initiator=False)

    def connect(self, rank: LinkedRank, peer_rank: int) -> None:
        """Open a connection in the background, for as long as the route is current."""
        route = self._get_route(peer_rank)
        is_new = (rank.rank, peer_rank) not in self._pairs
        if self.generation is not None and route is not None and is_new:
            self._pairs.add((rank.rank, peer_rank))
            request = RankRequest(
                self.generation, self._instance_id, rank.rank, route.instance_id, peer_rank
            )
            group = peer_rank // self._group_size
            self._connecting_counts[group] += 1
            task = self._context.tasks.start(self._connect(rank, route, request))
            task.add_done_callback(lambda _: self._connecting_counts.subtract([group]))

    def report_loss(self, message: messages.LinkLost) -> None:
        """Report a broken connection, unless the rank has yet to learn that its route is stale."""
        route = self._get_route(message.peer_rank)
        if route is not None and message.route_change_count == self._route_change_count:
            self.report_failure(route, is_permanent=True)

    def measure_traffic(self, inactive_ranks: Collection[int]) -> tuple[Traffic, ...] | None:
        """Return the byte counts per peer group, or None if they are not available now.

        `inactive_ranks` do not read their sockets.
        """
        try:
            counts = self._sockets.count_bytes(
                inactive_ranks, self._context.network.timeout_seconds
            )
        except OSError:
            return None
        if counts is None:
            return None
        traffic = []
        for group in sorted({*counts, *+self._connecting_counts}):
            sent, received, unread, undeliverable = counts.get(group, (0,) * 4)
            is_connecting = self._connecting_counts[group] > 0
            traffic.append(Traffic(group, sent, received, unread, undeliverable, is_connecting))
        return tuple(traffic)

    async def _connect(self, rank: LinkedRank, route: Route, request: RankRequest) -> None:
        def is_current() -> bool:
            is_routed = self._get_route(request.target_rank) == route
            return is_routed and self.generation == request.generation

        while is_current():
            try:
                async with self._connection_slots[route]:
                    # Meanwhile the peer may have opened a connection, which serves both ranks.
                    if (
                        not is_current()
                        or (rank.rank, request.target_rank) in self._connected_pairs
                    ):
                        return
                    connection = await self._context.network.connect(
                        route.node_id, route.address, request
                    )
            except OSError as error:
                if is_current() and describe_shortage(error) is None:
                    self.report_failure(route)
                await asyncio.sleep(self._context.settings.parameters.heartbeat_seconds)
                continue
            if is_current():
                self._hand_over(connection, rank, request.target_rank, is_initiator=True)
            else:
                connection.close()
            return

    async def _connect_pairs_early(self, source: Source) -> None:
        request = RankPairsRequest(self._ranks[0].rank // self._group_size)
        with contextlib.suppress(OSError):
            network = self._context.network
            pairs = await network.call(source.node_id, source.address, request, _pairs_decoder)
            await gather_all(itertools.starmap(self._connect_pair_early, pairs[: self._capacity]))

    async def _connect_pair_early(self, rank: int, peer_rank: int) -> None:
        """After a failure, either rank asks for the connection as usual."""
        if (route := self._get_route(peer_rank)) is None:
            return
        generation = self.plan.header.generation
        request = RankRequest(generation, self._instance_id, rank, route.instance_id, peer_rank)
        async with self._connection_slots[route]:
            connection = await self._context.network.connect(route.node_id, route.address, request)
        with contextlib.ExitStack() as cleanup:
            cleanup.enter_context(connection)
            await self._is_attached.wait()
            is_current = self.generation == generation and self._get_route(peer_rank) == route
            if is_current and not _has_ended(connection):
                cleanup.pop_all()
                own_rank = self._ranks[rank % self._group_size]
                self._hand_over(connection, own_rank, peer_rank, is_initiator=True)

    def _hand_over(
        self, connection: socket.socket, rank: LinkedRank, peer_rank: int, *, is_initiator: bool
    ) -> None:
        group = peer_rank // self._group_size
        try:
            socket_id = self._sockets.add_socket(
                connection, group, rank.rank, is_initiator=is_initiator
            )
        except OSError as error:  # From a holder, so it is no failure of the link.
            message = (
                f"{self._context.settings.node_id} cannot work: {describe_shortage(error) or error}"
            )
            self._context.submit(events.NodeFaulted(NodeFault(message)))
            return
        self._pairs.add((rank.rank, peer_rank))
        self._connected_pairs.add((rank.rank, peer_rank))
        descriptors = [connection.fileno()] if socket_id is None else []
        rank.send(messages.AddConnection(peer_rank, socket_id), descriptors)

    def report_failure(self, route: Route, *, is_permanent: bool = False) -> None:
        """Tell the coordinator that a connection to `route` has failed."""
        if self.generation is not None:
            failure = LinkFailure(
                route.node_id, self.generation, route.instance_id, self._instance_id
            )
            self._context.submit(events.LinkFailed(failure, is_permanent))

    def _get_route(self, rank: int) -> Route | None:
        return self.plan.routes[rank // self._group_size]

    def _broadcast(self, message: messages.ToRank, descriptors: list[int]) -> None:
        self._route_change_count += 1
        for rank in self._ranks:
            rank.send(message, descriptors)


def _has_ended(connection: socket.socket) -> bool:
    """Return whether the peer has closed `connection` without having sent a byte."""
    try:
        return not connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError as error:
        return not isinstance(error, BlockingIOError)
