"""All instances of one node: starts them, samples them and finds the one that a peer asks for."""

import asyncio
import socket
import time
from collections.abc import Callable

from msgspec.structs import replace

from tideover.agent.connections.requests import (
    ChunkRequest,
    FenceRequest,
    FileRequest,
    ManifestRequest,
    RankRequest,
    SharedOutputRequest,
    WaveRequest,
)
from tideover.agent.context import NodeContext
from tideover.agent.ranks.fences import FenceTable
from tideover.agent.ranks.fork_server import ForkServer
from tideover.agent.ranks.instance import Instance
from tideover.agent.ranks.rank_process import RankProcess
from tideover.agent.ranks.slowdown import Slowdown, SlowdownMeter, StepMark
from tideover.agent.sandboxes.instance import SandboxInstance
from tideover.agent.supervisor_messages import LinesPrinted
from tideover.agent.tasks import run_in_thread
from tideover.output.chunks import read_local_chunk
from tideover.output.manifest import Manifest
from tideover.protocol import history, instructions
from tideover.protocol.messages import BackgroundWork, Plan, PlanHeader, Progress
from tideover.rank import stack_dumps
from tideover.rank.shared_words import (
    PROCESS_ID,
    STACK_DUMP_COUNT,
    STEP,
    STEP_END_NANOSECONDS,
    TIMED_STEP,
)

# A peer's connection waits this many failure timeouts for this node to learn the same plan.
PLAN_TIMEOUTS = 4
STEP_ENTRY_SECONDS = 1.0
MAX_STALL_WARNING_SECONDS = 120.0


class RankSupervisor:
    """Executes `ApplyPlan` and the instructions for instances."""

    def __init__(
        self,
        context: NodeContext,
        fork_server: ForkServer,
        print_lines: Callable[[LinesPrinted], None],
    ) -> None:
        self.instances: dict[str, Instance | SandboxInstance] = {}
        # After the job's failure, their file servers serve each other until the agent exits.
        self._failed_instances: dict[str, Instance | SandboxInstance] = {}
        self.plan = Plan(PlanHeader(), (None,) * context.settings.parameters.group_count)
        self.slowdown = SlowdownMeter(self._record_slowdown)
        self._stopped_at = 0.0
        self._sampled_mark: StepMark | None = None
        self._context = context
        self._fork_server = fork_server
        self._print_lines = print_lines
        self._changed = asyncio.Event()
        self._step_entry = (-1, 0.0)
        self._stalled_since: dict[tuple[str, int], float | None] = {}
        self._reserved_bytes = 0
        self._fences = FenceTable(context.settings.parameters.group_count)
        context.cache.cores.list_pids = self._list_running_pids

    @property
    def log_share(self) -> float:
        """The highest of the instances, or 0 under a simulated link cap, which logs bypass."""
        if self._context.settings.link_bytes_per_second is not None:
            return 0.0
        return max((instance.log_share for instance in self.instances.values()), default=0.0)

    @property
    def is_restoring(self) -> bool:
        """Whether an instance has yet to join the current generation."""
        return any(instance.links.generation is None for instance in self.instances.values())

    def measure_slowdown(self, work: BackgroundWork | None) -> None:
        """Pass the last step of rank 0 to the meter, if it has run here since the last hold."""
        now, mark = time.monotonic(), None
        instance = next((item for item in self.instances.values() if item.group == 0), None)
        if instance is None or instance.links.generation is None or instance.captures.is_held:
            self._stopped_at = now
            self._sampled_mark = None
        elif (mark := self._read_mark(instance.ranks[0].words, now)).time <= self._stopped_at:
            mark = None
        self.slowdown.update(work, mark, now)
        if instance is None:  # Another node's measurements replace these.
            self.slowdown = SlowdownMeter(self._record_slowdown)

    def _read_mark(self, words: memoryview, now: float) -> StepMark:
        """The step of a rank that reads no clock has the time of the sample that first shows it."""
        if words[STEP_END_NANOSECONDS]:
            return StepMark(words[TIMED_STEP], words[STEP_END_NANOSECONDS] / 1e9)
        if self._sampled_mark is None:
            self._sampled_mark = StepMark(words[STEP], self._stopped_at)
        elif self._sampled_mark.step != words[STEP]:
            self._sampled_mark = StepMark(words[STEP], now)
        return self._sampled_mark

    def reserve_buffers(self, group_bytes: int) -> None:
        """Allocate a spare's buffers in the background, again if the pieces' size doubles."""
        if group_bytes <= 2 * self._reserved_bytes:
            return
        self._reserved_bytes = group_bytes
        pool, parameters = self._context.cache.pool, self._context.settings.parameters
        used_count = 2 * parameters.replica_count
        # Uneven pieces may fit none of them, and must not spill to disk because of that.
        bundle_count = min(used_count, pool.memory_budget_bytes // group_bytes - used_count)
        if bundle_count > 0:
            piece_count = bundle_count * parameters.group_size
            byte_counts = [group_bytes // parameters.group_size] * piece_count
            self._context.tasks.start(self._context.cache.reserve_buffers(byte_counts))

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
            self.instances[instance_id] = self._start_instance(instruction)
        else:
            self.instances[instance_id].execute(instruction)
        if isinstance(instruction, instructions.StopInstance):
            instance = self.instances.pop(instance_id)
            if instruction.saves_evidence:
                self._failed_instances[instance_id] = instance
        self._context.cache.local_groups = {item.group for item in self.instances.values()}
        self._announce_change()

    def sample(self, uses_cpu: bool) -> tuple[Progress, ...]:
        """Pass on the ranks' lines, and return where the ranks are.

        `uses_cpu` says nothing of a model with its own MPI library, whose waiting ranks spin.
        """
        model = self._context.settings.program.model
        is_computing = uses_cpu and (model is None or model.uses_images)
        samples = []
        previous, self._stalled_since = self._stalled_since, {}
        for instance in self.instances.values():
            instance.flush_lines()
            progress = instance.sample()
            progress = replace(progress, is_computing=is_computing and bool(progress.busy_ranks))
            samples.append(progress)
            self._record_step(instance, progress)
            has_timeout = self._context.settings.parameters.is_step_timeout_fixed
            if progress.busy_ranks and (progress.step > 0 or (is_computing and not has_timeout)):
                marker = (instance.instance_id, progress.step)
                since = previous.get(marker, time.monotonic())
                self._stalled_since[marker] = self._warn_of_stall(instance, progress, since)
        return tuple(samples)

    def mark_stored(self, rank: int, manifest: Manifest) -> None:
        """Tell a rank, if it runs here, that the manifest's chunks are in the store."""
        if found := self._find_rank(rank):
            found[0].mark_stored(found[1], manifest)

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
                if isinstance(instance, SandboxInstance) and instance.files.is_expected(request):
                    instance.files.accept(connection, request)
                    return
                await self._changed.wait()
        connection.close()

    async def serve_fence(self, connection: socket.socket, request: FenceRequest) -> None:
        """Answer before the caller's timeout, whether or not the fence is decided."""
        network = self._context.network
        result = await self._fences.enter(request, network.timeout_seconds / 2)
        await network.reply(connection, result)

    async def start_wave(self, connection: socket.socket, request: WaveRequest) -> None:
        """Connect a rank to its shadow, if the rank runs in the shadow's generation."""
        instance = self.instances.get(request.instance_id)
        if not isinstance(instance, Instance) or instance.links.generation != request.generation:
            connection.close()
            return
        rank = instance.ranks[request.rank % len(instance.ranks)]
        await instance.waves.start(rank, request.wave_id, connection)

    async def serve_output(
        self, connection: socket.socket, request: ManifestRequest | ChunkRequest
    ) -> None:
        """Give a replacement a rank's earlier output, so that it need not wait for the store."""
        found = self._find_rank(request.rank)
        answer: object = None
        if isinstance(request, ManifestRequest):
            answer = found[0].list_stored_chunks(found[1]) if found else []
        elif found:
            directory = found[1].output_directory
            answer = await run_in_thread(read_local_chunk, directory, request.reference)
        await self._context.network.reply(connection, answer)

    async def serve_shared_output(
        self, connection: socket.socket, request: SharedOutputRequest
    ) -> None:
        """Pass the call to its instance, if `job.run` has returned there."""
        instance = self.instances.get(request.instance_id)
        if isinstance(instance, Instance) and instance.shared_output is not None:
            instance.shared_output.serve(connection, request)
        else:
            await self._context.network.reply(connection, None)

    def _start_instance(self, start: instructions.StartInstance) -> Instance | SandboxInstance:
        context, fork_server = self._context, self._fork_server
        if context.settings.program.sandbox is None:
            return Instance(context, fork_server, start, self.plan, self._print_lines)
        return SandboxInstance(
            context, start, self.plan, self._print_lines, fork_server.print_error_text
        )

    def _list_running_pids(self) -> list[int]:
        instances = (item for item in self.instances.values() if isinstance(item, Instance))
        ranks = (rank for instance in instances for rank in instance.ranks)
        return [pid for rank in ranks if (pid := rank.words[PROCESS_ID]) and not rank.has_exited]

    def _find_rank(self, rank: int) -> tuple[Instance, RankProcess] | None:
        group, index = divmod(rank, self._context.settings.parameters.group_size)
        for instance in self.instances.values():
            if isinstance(instance, Instance) and instance.group == group:
                return instance, instance.ranks[index]
        return None

    def _record_step(self, instance: Instance | SandboxInstance, progress: Progress) -> None:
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
                    step_seconds=instance.step_seconds / progress.step_stride,
                )
            )

    def _record_slowdown(self, slowdown: Slowdown) -> None:
        cause, start_time, end_time, *seconds = slowdown
        offset = time.time() - time.monotonic()
        self._context.record(
            history.StepsSlowed(cause, start_time + offset, end_time + offset, *seconds)
        )

    def _warn_of_stall(
        self, instance: Instance | SandboxInstance, progress: Progress, since: float | None
    ) -> float | None:
        """Print a busy rank's stack once, well before the step timeout. Return None after that."""
        timeout = self._context.settings.parameters.step_timeout_seconds
        delay = min(timeout / 2, max(MAX_STALL_WARNING_SECONDS, 10 * instance.step_seconds))
        if since is None or time.monotonic() - since < delay:
            return since
        rank = progress.busy_ranks[0]
        location = f"step {progress.step}" if progress.step > 0 else "set-up or step 0"
        message = f"rank {rank} has been in {location} for {delay:.0f} s"
        if isinstance(instance, Instance):
            message += "; its stack follows"
            self._context.tasks.start(_request_stack(instance.ranks[rank % len(instance.ranks)]))
        self._context.record(history.Problem(message=message))
        return None

    def _announce_change(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()


async def _request_stack(rank: RankProcess) -> None:
    count = rank.words[STACK_DUMP_COUNT]
    rank.send_signal(stack_dumps.STACK_DUMP_SIGNAL)
    await asyncio.sleep(stack_dumps.ANSWER_TIMEOUT_SECONDS)
    if count and rank.words[STACK_DUMP_COUNT] == count:
        rank.send_signal(stack_dumps.NATIVE_STACK_DUMP_SIGNAL)
