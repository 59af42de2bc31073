"""The agent's side of an instance whose ranks run a compiled model: fences and failures.

A *world* is one MPI_COMM_WORLD. It lasts until the generation or any route changes.
"""

import asyncio

import msgspec
import xxhash

from tideover.agent.connections.requests import FenceRequest
from tideover.agent.context import NodeContext
from tideover.agent.ranks.fences import FenceResult
from tideover.agent.ranks.rank_process import RankProcess
from tideover.protocol import events, history
from tideover.protocol.coordinator.failures import describe_exhausted_attempts
from tideover.protocol.identifiers import Epoch
from tideover.protocol.messages import Failure, LinkFailure, Plan, Route
from tideover.rank import messages

# A lost node ends its peers' MPI processes a little before the coordinator's new plan arrives.
FAILURE_DELAY_SECONDS = 0.1

_result_decoder: msgspec.msgpack.Decoder[FenceResult] = msgspec.msgpack.Decoder(FenceResult)


class MpiWorld:
    """Serves the drivers of one instance."""

    def __init__(
        self, context: NodeContext, instance_id: str, group: int, ranks: list[RankProcess]
    ) -> None:
        self._context = context
        self._instance_id = instance_id
        self._group = group
        self._ranks = ranks
        self._world_id: str | None = None
        self._generation: Epoch | None = None
        self._routes: tuple[Route | None, ...] = ()
        self._entered: dict[str, list[dict[str, str]]] = {}
        self._failed_world_id: str | None = None
        self._failed_step = self._failure_count = 0
        self._position: str | None = None  # The checkpoint that the world started from.
        self._commit_failure_count = 0

    @property
    def has_ended(self) -> bool:
        """Whether the model waits, in whatever call, for ranks that a recovery has to replace."""
        return self._generation is not None and self._world_id is None

    def join(self, plan: Plan) -> None:
        """Tell the held ranks their world, before they go on."""
        if plan.routes != self._routes:
            self._failure_count = 0  # The node that is gone may have caused those failures.
            self._commit_failure_count = 0
        elif plan.header.position != self._position:  # Only the last failure followed that commit.
            self._commit_failure_count = min(self._commit_failure_count, 1)
        self._position = plan.header.position
        self._generation, self._routes = plan.header.generation, plan.routes
        instance_ids = [route and route.instance_id for route in plan.routes]
        description = msgspec.msgpack.encode([self._context.job_id, self._generation, instance_ids])
        world_id = xxhash.xxh3_128_hexdigest(description)
        if world_id != self._world_id:
            self._world_id = world_id
            self._entered.clear()
        for rank in self._ranks:
            rank.send(messages.JoinWorld(world_id))

    def apply_plan(self, plan: Plan) -> None:
        """Stop serving a world that the plan has ended."""
        if (plan.header.generation, plan.routes) != (self._generation, self._routes):
            self.leave()

    def leave(self) -> None:
        """Stop serving the world."""
        self._world_id = None

    def handle(
        self, message: messages.Fence | messages.ModelFailed | messages.ModelLaunched
    ) -> None:
        """Apply a driver's message."""
        if isinstance(message, messages.ModelFailed):
            self._context.tasks.start(self._request_rollback(message, self._world_id))
        elif isinstance(message, messages.ModelLaunched):
            self._context.record(
                history.ModelLaunched(self._instance_id, self._group, message.step, message.seconds)
            )
        elif message.world_id == self._world_id:
            self._enter_fence(message)

    def _enter_fence(self, message: messages.Fence) -> None:
        entries = None
        if message.entries is not None:
            entered = self._entered.setdefault(message.key, [])
            entered.append(message.entries)
            if len(entered) < len(self._ranks):
                return
            entries = {key: value for item in entered for key, value in item.items()}
        self._entered.pop(message.key, None)
        request = FenceRequest(message.world_id, message.key, self._group, entries)
        self._context.tasks.start(self._await_decision(request))

    async def _await_decision(self, request: FenceRequest) -> None:
        context, root = self._context, self._routes[0]
        while root is not None and request.world_id == self._world_id:
            try:
                is_decided, entries = await context.network.call(
                    root.node_id, root.address, request, _result_decoder
                )
            except OSError:
                if request.world_id == self._world_id:
                    self._report_link_failure(root)
                await asyncio.sleep(context.settings.parameters.heartbeat_seconds)
                continue
            if is_decided:
                for rank in self._ranks:
                    rank.send(messages.FenceDone(request.world_id, request.key, entries))
                return

    async def _request_rollback(self, failure: messages.ModelFailed, world_id: str | None) -> None:
        """Report the group's own links as broken, which rolls back without replacing a driver."""
        await asyncio.sleep(FAILURE_DELAY_SECONDS)
        route = self._routes[self._group]
        if world_id is None or world_id != self._world_id or route is None:
            return
        if world_id != self._failed_world_id:
            if failure.step > self._failed_step or not self._failure_count:
                self._failed_step, self._failure_count = failure.step, 0
            self._failed_world_id, self._failure_count = world_id, self._failure_count + 1
            self._commit_failure_count += 1
            reason = describe_exhausted_attempts(self._failure_count, self._commit_failure_count)
            if reason is not None:
                message = f"{reason}: {failure.message}"
                self._context.submit(
                    events.InstanceFailed(self._instance_id, Failure("error", message))
                )
                return
            self._context.record(history.Problem(message=failure.message))
        self._report_link_failure(route)

    def _report_link_failure(self, route: Route) -> None:
        failure = LinkFailure(route.node_id, self._generation, route.instance_id, self._instance_id)
        self._context.submit(events.LinkFailed(failure))
