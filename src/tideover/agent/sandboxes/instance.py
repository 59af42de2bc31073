"""Executes the instructions for an instance whose ranks run in a sandbox.

To the protocol it has an empty set-up: a replacement runs no program code before it loads a bundle.
"""

import asyncio
import contextlib
import os
import shutil
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from tideover.agent.cache.buffers import Buffer
from tideover.agent.cache.bundles import Bundle
from tideover.agent.context import NodeContext
from tideover.agent.evidence import report_evidence
from tideover.agent.files.service import FileService
from tideover.agent.sandboxes.barriers import Barriers
from tideover.agent.sandboxes.captures import SandboxCaptures
from tideover.agent.sandboxes.cut import Cut
from tideover.agent.sandboxes.group_settings import create_group_settings
from tideover.agent.sandboxes.incarnation import Incarnation, SandboxEndedError
from tideover.agent.sandboxes.link_messages import LinkLost
from tideover.agent.sandboxes.rank import SandboxRank
from tideover.agent.sandboxes.rank_links import RankLinks
from tideover.agent.sandboxes.shared_words import STEP, create_shared_words
from tideover.agent.sandboxes.step_limit import StepLimit
from tideover.agent.sandboxes.step_timer import StepTimer
from tideover.agent.supervisor_messages import ErrorTextPrinted, LinesPrinted
from tideover.agent.tasks import run_in_thread
from tideover.checkpoint.piece import PieceLabel, PieceWriter, compute_piece_bound
from tideover.errors import CorruptDataError
from tideover.protocol import events, instructions
from tideover.protocol.identifiers import Epoch
from tideover.protocol.messages import CaptureSummary, Failure, Plan, Progress
from tideover.protocol.steps import get_step
from tideover.supervisor import messages
from tideover.support.exits import describe_exit

MAX_REPORTED_CALLS = 4


class SandboxInstance:
    """Starts the incarnations of one group, and turns their messages into the protocol's events."""

    def __init__(
        self,
        context: NodeContext,
        start: instructions.StartInstance,
        plan: Plan,
        print_lines: Callable[[LinesPrinted], None],
        print_error_text: Callable[[ErrorTextPrinted], None],
    ) -> None:
        self.instance_id, self.group = start.instance_id, start.group
        self.setup_seconds = self.log_share = 0.0
        self._context = context
        self._print_lines = print_lines
        self._print_error_text = print_error_text
        self._directory = Path(context.settings.work_directory, f"{start.instance_id}-root")
        parameters = context.settings.parameters
        words, self._words_descriptor = create_shared_words(parameters.group_size)
        self.ranks = [
            SandboxRank(rank, item, parameters.group_size, parameters.group_count, self._send)
            for rank, item in enumerate(words.ranks, start=self.group * parameters.group_size)
        ]
        for rank in self.ranks:
            rank.reset()
        self.links = RankLinks(context, self.instance_id, self.ranks, plan)
        self.files = FileService(context, self.instance_id, self.group, plan, self._fail)
        self._limit = StepLimit(words)
        self._barriers = Barriers(context, self.group, self.links)
        self.captures = SandboxCaptures(
            context,
            self.instance_id,
            self.group,
            self._limit,
            self._proceed,
            self._report_end,
            self._fail,
        )
        self._timer = StepTimer()
        self._incarnation: Incarnation | None = None
        self._exit_task: asyncio.Task[None] | None = None
        self._is_stopped = self._is_returning = self._has_failed = False
        self._sampled_step, self._unblocked_at = 0, time.monotonic()
        self._start_task = context.tasks.start(self._finish_setup(start))

    @property
    def step_seconds(self) -> float:
        """The recent duration of a step."""
        return self._timer.mean_seconds

    @property
    def longest_step_seconds(self) -> float:
        """The duration of the longest recent step."""
        return self._timer.longest_seconds

    def execute(self, instruction: instructions.InstanceInstruction) -> None:
        """Start to carry out an instruction. A sandbox has no live takeover."""
        tasks = self._context.tasks
        match instruction:
            case instructions.SetLimit():
                self.captures.set_limit(instruction.checkpoint_id)
            case instructions.Capture() if self._is_returning:
                tasks.start(self._capture_output(instruction))
            case instructions.Capture():
                self._start_cut(instruction)
            case instructions.CancelCut():
                if not self.sample().busy_ranks:  # A pause for a commit is no step's duration.
                    self._timer.pause()
                self.captures.cancel()
            case instructions.Load():
                bundle = self._context.cache.pin((instruction.checkpoint_id, self.group))
                self._start_task = tasks.start(self._load(bundle, self._end_incarnation()))
                self._start_task.add_done_callback(lambda _: self._context.cache.unpin(bundle))
            case instructions.Resume():
                self._resume(instruction.generation)
            case instructions.ReturnFromRun():
                self._is_returning = True
                self._submit(events.InstanceExited(self.instance_id, None))
            case instructions.StopInstance() if instruction.saves_evidence:
                self._is_stopped = True
                tasks.start(report_evidence(self._context, self.instance_id, self._save_evidence()))
            case instructions.StopInstance():
                self._is_stopped = True
                self._start_task.cancel()
                tasks.start(self._clean_up(self._end_incarnation()))

    def flush_lines(self) -> None:
        """The supervisor sends each line at once, and before any later reply."""

    def record_notice(self) -> None:
        """No signal from outside reaches the ranks, so they need not know."""

    def apply_plan(self, plan: Plan) -> None:
        """Use new routes."""
        self.links.apply_plan(plan)
        self.files.apply_plan(plan)

    def sample(self) -> Progress:
        """Return where the ranks are."""
        now, step = time.monotonic(), min(rank.words[STEP] for rank in self.ranks)
        is_running = not (self.captures.is_held or self.captures.is_frozen)
        if is_running:
            self._timer.add_sample(step, now)
        else:
            self._timer.pause()
        ranks = [rank for rank in self.ranks if is_running and not rank.has_exited]
        calls = [f"rank {rank.rank}: {rank.blocked_call}" for rank in ranks if rank.blocked_call]
        busy = [r for r in ranks if not r.blocked_call and r.words[STEP] < self._limit.step]
        if self._incarnation and self._incarnation.is_awaited:
            busy = self.ranks
        if busy or not calls or step != self._sampled_step:
            self._unblocked_at, self._sampled_step = now, step
        is_stalled = now - self._unblocked_at > self._context.network.timeout_seconds / 2
        return Progress(
            instance_id=self.instance_id,
            step=get_step(step),
            busy_ranks=tuple(rank.rank for rank in busy),
            blocked_calls=tuple(calls[:MAX_REPORTED_CALLS]),
            has_missed_cut=self.captures.has_missed_cut,
            traffic=self.links.measure_traffic() if is_stalled else (),
        )

    async def _finish_setup(self, start: instructions.StartInstance) -> None:
        """The protocol expects a bootstrap log of a launch, although nothing is replayed."""
        if start.generation is not None:
            count = self._context.settings.piece_count
            pieces = await run_in_thread(self._create_empty_pieces, start.launch_id, 0, count)
            self._add_bundle(start.launch_id, pieces)
        self._submit(events.SetupDone(self.instance_id, 0, None, 0.0))

    def _resume(self, generation: Epoch) -> None:
        if self._incarnation is None:
            settings, file_channel = self._prepare_incarnation(None, "")
            self._send(messages.Start(settings), [self._words_descriptor, file_channel])
            os.close(file_channel)
        if generation != self.links.generation:
            self.links.attach(generation, [])
            self.files.attach(generation)
            self._cancel_exit_task()
        self.links.reconnect()
        self.captures.is_held = False
        self._proceed()
        self._await_end_if_exited()

    def _proceed(self) -> None:
        if not self.captures.is_held:
            self._send(messages.Proceed(), ())

    def _start_cut(self, request: instructions.Capture) -> None:
        def create_cut() -> Cut:  # `Resume` may follow `Capture`, and launch the first incarnation.
            if self._incarnation is None:
                raise SandboxEndedError
            parts = (self._incarnation, self.files, self._barriers, self._limit)
            return Cut(self._context, request, self.group, *parts)

        self.captures.start(request, create_cut)

    def _prepare_incarnation(
        self, file_piece: tuple[Buffer, int] | None, checkpoint_id: str
    ) -> tuple[messages.GroupSettings, int]:
        """Start a supervisor. Return its settings, and the file server's end of its channel."""
        file_settings, file_channel = self.files.start_server(file_piece, checkpoint_id)
        settings = create_group_settings(self._context, self.group, self._directory, file_settings)
        self._incarnation = incarnation = Incarnation(settings.environment, self._handle_event)
        incarnation.exit_code.add_done_callback(lambda _: self._handle_exit(incarnation))
        if self.group == 0 and settings.stdin_path is None:
            task = self._context.tasks.start(incarnation.supply_stdin(self._context))
            incarnation.exit_code.add_done_callback(lambda _: task.cancel())
        return settings, file_channel

    def _end_incarnation(self) -> Incarnation | None:
        """Kill the sandbox, and return it."""
        self.captures.is_held = True
        self.captures.cancel()
        self._cancel_exit_task()
        incarnation, self._incarnation = self._incarnation, None
        if incarnation:
            incarnation.kill()
        self._context.cache.cores.set_cpus(self.instance_id, ())
        self.links.detach()
        self.files.detach()
        return incarnation

    async def _load(self, bundle: Bundle, previous: Incarnation | None) -> None:
        interrupted_step = max(rank.words[STEP] for rank in self.ranks)
        is_valid = await self._context.cache.verify(bundle)
        if previous:
            await asyncio.shield(previous.exit_code)
        for rank in self.ranks:
            rank.reset()
        try:
            if not is_valid:
                raise CorruptDataError(f"the cached bundle {bundle.key} does not match its digest")
            step = await self._restore(bundle)
        except CorruptDataError as error:
            self._end_incarnation()
            self._submit(events.LoadFailed(self.instance_id, "bundle", str(error)))
        except ConnectionError:
            pass  # `_handle_exit` reports it.
        else:
            self._submit(events.LoadDone(self.instance_id, step, interrupted_step))

    async def _restore(self, bundle: Bundle) -> int:
        """Return the step of `bundle`."""
        *pieces, file_piece = zip(bundle.buffers, bundle.byte_counts, strict=True)
        settings, file_channel = self._prepare_incarnation(file_piece, bundle.key[0])
        incarnation = self._incarnation
        assert incarnation is not None
        request = messages.Start(settings, bundle.key[0], tuple(count for _, count in pieces))
        descriptors = [self._words_descriptor, file_channel]
        descriptors += [buffer.descriptor for buffer, _ in pieces]
        reply = incarnation.call(request, messages.Restored, descriptors)
        os.close(file_channel)
        restored, _ = await asyncio.gather(reply, self.files.wait_until_ready())
        if restored.corruption is not None:
            raise CorruptDataError(restored.corruption)
        return restored.step

    def _handle_event(self, event: messages.Event) -> None:
        match event:
            case messages.LinesRead():
                self._print_lines(LinesPrinted(event.rank, 0, event.first_index, event.lines))
            case messages.ErrorTextRead():
                self._print_error_text(ErrorTextPrinted(event.rank, event.text))
            case messages.ConnectionRequest():
                self.links.connect(self._get_rank(event.rank), event.peer_rank)
            case messages.LinkLost():
                self.links.report_loss(LinkLost(event.peer_rank, event.change_count))
            case messages.Blocked():
                self._get_rank(event.rank).blocked_call = event.description
                if event.description:  # It may be a deadlock.
                    self._context.ticker.set_idle(False)
            case messages.CoresBound():
                self._context.cache.cores.set_cpus(self.instance_id, event.cpus)
            case messages.RankExited():
                self._get_rank(event.rank).has_exited = True
                self._await_end_if_exited()
            case messages.Failed():
                self._fail(Failure(event.kind, event.message))

    def _handle_exit(self, incarnation: Incarnation) -> None:
        if incarnation is self._incarnation:
            ending = describe_exit(incarnation.exit_code.result())
            self._fail(Failure("crash", f"the sandbox of group {self.group} {ending}"))

    def _await_end_if_exited(self) -> None:
        """Other groups may run on for long, and the coordinator cuts without pause after an end."""
        has_exited = all(rank.has_exited for rank in self.ranks)
        if has_exited and self._exit_task is None and self.links.generation is not None:
            self._exit_task = self._context.tasks.start(self._await_end(self.links.generation))

    async def _await_end(self, generation: Epoch) -> None:
        step = min(rank.words[STEP] for rank in self.ranks)
        self._report_end(min(await self._barriers.exchange(str(generation), "exited", step)))

    def _cancel_exit_task(self) -> None:
        if self._exit_task:
            self._exit_task.cancel()
            self._exit_task = None

    def _report_end(self, step: int) -> None:
        self._submit(events.EndReached(self.instance_id, step))

    async def _capture_output(self, request: instructions.Capture) -> None:
        """All ranks have exited, so the files need no barrier."""
        context, count = self._context, len(self.ranks)
        label = PieceLabel(context.job_id, request.checkpoint_id, self.group, count)
        with contextlib.suppress(ConnectionError):  # `_handle_exit` reports it.
            file_piece = await self.files.take_snapshot(label, request.step, [])
            pieces = await run_in_thread(
                self._create_empty_pieces, request.checkpoint_id, request.step, count
            )
            self._add_bundle(request.checkpoint_id, [*pieces, file_piece])
            summary = CaptureSummary(request.checkpoint_id, request.step, True, 0, file_piece[1], 0)
            self._submit(events.CaptureDone(self.instance_id, summary))

    def _create_empty_pieces(
        self, checkpoint_id: str, step: int, count: int
    ) -> list[tuple[Buffer, int]]:
        pieces = []
        for index in range(count):
            buffer = self._context.cache.pool.acquire(compute_piece_bound())
            label = PieceLabel(self._context.job_id, checkpoint_id, self.group, index)
            pieces.append((buffer, PieceWriter(buffer.view, label, step).finish()))
        return pieces

    def _add_bundle(self, checkpoint_id: str, pieces: list[tuple[Buffer, int]]) -> None:
        cache, buffers = self._context.cache, [buffer for buffer, _ in pieces]
        if self._is_stopped:
            for buffer in buffers:
                cache.pool.release(buffer)
            return
        bundle = Bundle((checkpoint_id, self.group), buffers, [count for _, count in pieces])
        cache.add_unhashed(bundle)
        self._context.tasks.start(cache.compute_digests(bundle))

    async def _save_evidence(self) -> None:
        """The file server stays until the agent exits, since other groups' files may need it."""
        self._start_task.cancel()
        self._cancel_exit_task()
        self.captures.is_held = True
        self.captures.cancel()
        self._send(messages.EndRanks(), ())
        if self._incarnation and self.links.generation is not None:
            await self.files.save_evidence()

    async def _clean_up(self, incarnation: Incarnation | None) -> None:
        if incarnation:
            await incarnation.exit_code
        self.files.close()
        os.close(self._words_descriptor)
        await run_in_thread(shutil.rmtree, self._directory, True)

    def _fail(self, failure: Failure) -> None:
        if not (self._has_failed or self._is_stopped):
            self._has_failed = True
            step = min(rank.words[STEP] for rank in self.ranks)
            self._submit(events.InstanceFailed(self.instance_id, failure, step))

    def _get_rank(self, rank: int) -> SandboxRank:
        return self.ranks[rank % len(self.ranks)]

    def _send(self, message: messages.Message, descriptors: Sequence[int]) -> None:
        if self._incarnation:
            self._incarnation.send(message, descriptors)

    def _submit(self, event: events.InstanceEvent) -> None:
        if not self._is_stopped:
            self._context.submit(event)
