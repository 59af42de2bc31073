"""All instances of one node: starts them, samples them and finds the one that a peer asks for."""

import asyncio
import os
import socket
import time
from collections.abc import Callable

from msgspec.structs import replace

from tideover.agent.context import NodeContext
from tideover.agent.sandboxes.fork_server import ForkServerLink
from tideover.agent.sandboxes.instance import SandboxInstance
from tideover.agent.sandboxes.slowdown import Slowdown, SlowdownMeter, StepMark
from tideover.agent.supervisor_messages import ErrorTextPrinted, LinesPrinted
from tideover.connections.requests import (
    FileRequest,
    RankRequest,
    ShadowRequest,
)
from tideover.paging.slots import PAGE_BYTES
from tideover.protocol import history, instructions
from tideover.protocol.messages import BackgroundWork, Plan, PlanHeader, Progress
from tideover.protocol.steps import Stage, get_step
from tideover.sandbox.environment import create_rank_environment

# A peer's connection waits this many failure timeouts for this node to learn the same plan.
PLAN_TIMEOUTS = 4
STEP_ENTRY_SECONDS = 1.0
MAX_STALL_WARNING_SECONDS = 120.0


class Instances:
    """Executes `ApplyPlan` and the instructions for instances."""

    def __init__(
        self,
        context: NodeContext,
        print_lines: Callable[[LinesPrinted], None],
        print_error_text: Callable[[ErrorTextPrinted], None],
    ) -> None:
        self.instances: dict[str, SandboxInstance] = {}
        # After the job's failure, their file servers serve each other until the agent exits.
        self._failed_instances: dict[str, SandboxInstance] = {}
        self.plan = Plan(PlanHeader(), (None,) * context.settings.parameters.group_count)
        self.slowdown = SlowdownMeter(self._record_slowdown)
        self.fork_server = ForkServerLink(
            lambda: create_rank_environment(os.environ, context.settings.program.passed_variables)
        )
        self._stopped_at = 0.0
        self._sampled_mark: StepMark | None = None
        self._context = context
        self._print_error_text = print_error_text
        self._print_lines = print_lines
        self._changed = asyncio.Event()
        self._step_entry = (-1, 0.0)
        self._stalled_since: dict[tuple[str, int], float | None] = {}
        self._reserved_bytes = 0
        self._gate_step: int | None = None
        self._unstarted_ids: set[str] = set()  # A shortage has kept these from starting.

    @property
    def is_restoring(self) -> bool:
        """Whether an instance has yet to join the current generation."""
        return any(instance.links.generation is None for instance in self.instances.values())

    def measure_slowdown(self, work: BackgroundWork | None) -> None:
        """Pass the last step of rank 0 to the meter, if it has run here since the last hold."""
        now, mark = time.monotonic(), None
        instance = next((item for item in self.instances.values() if item.group == 0), None)
        if instance is None or instance.links.generation is None or instance.cuts.is_held:
            self._stopped_at = now
            self._sampled_mark = None
        elif (
            mark := self._read_mark(get_step(instance.limit.get_steps()[0]), now)
        ).time <= self._stopped_at:
            mark = None
        self.slowdown.update(work, mark, now)
        if instance is None:  # Another node's measurements replace these.
            self.slowdown = SlowdownMeter(self._record_slowdown)

    def _read_mark(self, step: int, now: float) -> StepMark:
        """A step has the time of the sample that first shows it."""
        if self._sampled_mark is None:
            self._sampled_mark = StepMark(step, self._stopped_at)
        elif self._sampled_mark.step != step:
            self._sampled_mark = StepMark(step, now)
        return self._sampled_mark

    def reserve_buffers(self, group_bytes: int) -> None:
        """Allocate a spare's page store in the background, again if the bundles' size doubles."""
        if group_bytes <= 2 * self._reserved_bytes:
            return
        self._reserved_bytes = group_bytes
        cache, replica_count = self._context.cache, self._context.settings.parameters.replica_count
        cache.pool.set_own_bundle_bytes(max(cache.pool.own_bundle_bytes, group_bytes))
        page_count = (replica_count + 1) * group_bytes // PAGE_BYTES
        self._context.tasks.start(cache.reserve_slots(page_count))

    def set_gate(self, step: int | None) -> None:
        """Let no rank of this node go beyond `step` completed steps."""
        self._gate_step = step
        for instance in self.instances.values():
            instance.set_gate(step)

    def apply_plan(self, plan: Plan) -> None:
        """Use new routes."""
        self.plan = plan
        for instance in self.instances.values():
            instance.apply_plan(plan)
        self._announce_change()

    def execute(self, instruction: instructions.InstanceInstruction) -> None:
        """Start an instance, or pass the instruction to it."""
        instance_id = instruction.instance_id
        if isinstance(instruction, instructions.StartInstance):
            self._unstarted_ids.add(instance_id)
            self.instances[instance_id] = SandboxInstance(
                self._context,
                self.fork_server,
                instruction,
                self.plan,
                self._print_lines,
                self._print_error_text,
            )
            self._unstarted_ids.remove(instance_id)
            self.instances[instance_id].set_gate(self._gate_step)
        elif instance_id in self._unstarted_ids:
            return
        else:
            self.instances[instance_id].execute(instruction)
        if isinstance(instruction, instructions.StopInstance):
            instance = self.instances.pop(instance_id)
            if instruction.saves_evidence:
                self._failed_instances[instance_id] = instance
        self._context.cache.local_groups = {item.group for item in self.instances.values()}
        self._announce_change()

    def sample(self, is_working: bool) -> tuple[Progress, ...]:
        """Return where the ranks are."""
        samples = []
        previous, self._stalled_since = self._stalled_since, {}
        for instance in self.instances.values():
            progress = instance.sample()
            progress = replace(progress, is_computing=is_working and progress.is_active)
            samples.append(progress)
            self._record_step(instance, progress)
            if progress.busy_ranks and progress.stage in (Stage.SETUP, Stage.STEPS):
                marker = (instance.instance_id, progress.step)
                since = previous.get(marker, time.monotonic())
                since = time.monotonic() if since and instance.cuts.is_held else since
                self._stalled_since[marker] = self._warn_of_stall(instance, progress, since)
        return tuple(samples)

    async def accept_rank_connection(self, connection: socket.socket, request: RankRequest) -> None:
        """Hand the connection to its rank once both nodes follow the same plan."""
        async with asyncio.timeout(PLAN_TIMEOUTS * self._context.network.timeout_seconds):
            while request.generation >= self.plan.header.generation:
                instance = self.instances.get(request.target_instance_id)
                if instance is not None and instance.links.is_expected(request):
                    instance.links.accept(connection, request)
                    return
                await self._changed.wait()
        connection.close()

    async def accept_file_connection(self, connection: socket.socket, request: FileRequest) -> None:
        """Hand the connection to a file server once both nodes follow the same plan."""
        async with asyncio.timeout(PLAN_TIMEOUTS * self._context.network.timeout_seconds):
            while request.generation >= self.plan.header.generation:
                instance = (self.instances | self._failed_instances).get(request.target_instance_id)
                if instance is not None and instance.files.is_expected(request):
                    instance.files.accept(connection, request)
                    return
                await self._changed.wait()
        connection.close()

    def list_pairs(self, group: int) -> list[tuple[int, int]]:
        """Return the connected ranks of `group` on this node, each with its peer's rank."""
        instances = (item for item in self.instances.values() if item.group == group)
        return [pair for instance in instances for pair in instance.links.list_pairs()]

    def accept_shadow_connection(self, connection: socket.socket, request: ShadowRequest) -> None:
        """Hand the connection to the log that it asks for."""
        if instance := self.instances.get(request.instance_id):
            instance.shadowing.accept(connection, request)
        else:
            connection.close()

    def _record_step(self, instance: SandboxInstance, progress: Progress) -> None:
        if instance.group != 0 or instance.links.generation is None:
            return
        now, (recorded_step, recorded_at) = time.monotonic(), self._step_entry
        if progress.step != recorded_step and now - recorded_at >= STEP_ENTRY_SECONDS:
            self._step_entry = (progress.step, now)
            self._context.record(
                history.StepReached(
                    instance_id=instance.instance_id,
                    group=0,
                    step=progress.step,
                    step_seconds=instance.step_seconds,
                )
            )

    def _record_slowdown(self, slowdown: Slowdown) -> None:
        cause, start_time, end_time, *seconds = slowdown
        offset = time.time() - time.monotonic()
        self._context.record(
            history.StepsSlowed(cause, start_time + offset, end_time + offset, *seconds)
        )

    def _warn_of_stall(
        self, instance: SandboxInstance, progress: Progress, since: float | None
    ) -> float | None:
        """Report a busy rank once, well before the step timeout. Return None after that."""
        timeout = self._context.settings.parameters.step_timeout_seconds
        delay = min(timeout / 2, max(MAX_STALL_WARNING_SECONDS, 10 * instance.step_seconds))
        if since is None or time.monotonic() - since < delay:
            return since
        rank = progress.busy_ranks[0]
        location = f"step {progress.step}" if progress.step > 0 else "set-up or step 0"
        message = f"rank {rank} has been in {location} for {delay:.0f} s"
        self._context.record(history.Problem(message=message))
        return None

    def _announce_change(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()
