"""Executes the instructions for an instance. A replacement runs no program code before its load."""

import asyncio
import os
import shutil
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from tideover.agent.cache.arrivals import Arrival
from tideover.agent.cache.bundles import Bundle
from tideover.agent.cache.partial_fetch import PartialFetch
from tideover.agent.context import NodeContext
from tideover.agent.evidence import report_evidence
from tideover.agent.files.service import FileService
from tideover.agent.sandboxes.capture import Capture
from tideover.agent.sandboxes.confirmation import BlockedConfirmation
from tideover.agent.sandboxes.cuts import SandboxCuts
from tideover.agent.sandboxes.fork_server import ForkServerLink
from tideover.agent.sandboxes.group_settings import create_group_settings
from tideover.agent.sandboxes.incarnation import Incarnation
from tideover.agent.sandboxes.link_messages import LinkLost
from tideover.agent.sandboxes.link_pause import LinkPause
from tideover.agent.sandboxes.loading import BundleLoad, EarlyLoad, PageSupplier, PageSupplyError
from tideover.agent.sandboxes.rank import SandboxRank
from tideover.agent.sandboxes.rank_links import RankLinks
from tideover.agent.sandboxes.shadowing import Shadowing
from tideover.agent.sandboxes.step_limit import StepLimit
from tideover.agent.sandboxes.step_timer import StepTimer
from tideover.agent.supervisor_messages import ErrorTextPrinted, LinesPrinted
from tideover.errors import CorruptDataError
from tideover.protocol import events, instructions
from tideover.protocol.identifiers import NO_EPOCH, Epoch
from tideover.protocol.messages import Failure, Plan, Progress
from tideover.protocol.steps import Stage, get_stage, get_step
from tideover.store.checkpoints import compute_bundle_digest
from tideover.supervisor import messages
from tideover.supervisor.stream_pacing import CREDIT_COUNT
from tideover.support.exits import describe_exit
from tideover.support.tasks import run_in_thread

MAX_REPORTED_CALLS = 4
CREDIT_POLL_SECONDS = 0.02


class SandboxInstance:
    """Starts the incarnations of one group, and turns their messages into the protocol's events."""

    def __init__(
        self,
        context: NodeContext,
        fork_server: ForkServerLink,
        start: instructions.StartInstance,
        plan: Plan,
        print_lines: Callable[[LinesPrinted], None],
        print_error_text: Callable[[ErrorTextPrinted], None],
    ) -> None:
        self.instance_id, self.group = start.instance_id, start.group
        self._context = context
        self._fork_server = fork_server
        self._print_lines = print_lines
        self._print_error_text = print_error_text
        self._directory = Path(context.settings.work_directory, f"{start.instance_id}-root")
        parameters = context.settings.parameters
        ranks = parameters.list_ranks(self.group)
        self.limit = StepLimit(len(ranks))
        self.ranks = [
            SandboxRank(rank, parameters.group_size, parameters.group_count, self._send)
            for rank in ranks
        ]
        self.links = RankLinks(context, self.instance_id, self.ranks, plan)
        self.files = FileService(context, self.instance_id, self.group, plan, self._fail)
        self.cuts = SandboxCuts(
            context, self.instance_id, self.limit, self.files, self._send, self._fail
        )
        self.shadowing = Shadowing(
            context, self.instance_id, ranks, self.files, self._send, self.prepare_load
        )
        self.link_pause = LinkPause(context, self.instance_id, self.files, self._send)
        self._timer = StepTimer()
        self._confirmation = BlockedConfirmation(context.network.timeout_seconds, self._send)
        self._generation = NO_EPOCH  # The last one that the ranks have run in.
        self._incarnation: Incarnation | None = None
        self._ended_incarnation: Incarnation | None = None
        self._next_incarnation: Incarnation | None = None  # It waits for `Launch` or `Restore`.
        self._is_stopped = self._has_failed = False
        self._block_count, self._sampled_word, self._active_at = 0, 0, time.monotonic()
        self._load_task: asyncio.Task[None] | None = None
        self._pull: PartialFetch | None = None
        self._early_load: EarlyLoad | None = None
        self._withheld_credit_count = 0
        self._start_sandbox()
        asyncio.get_running_loop().call_soon(self._submit, events.InstanceReady(self.instance_id))

    @property
    def step_seconds(self) -> float:
        """The recent duration of a step."""
        return self._timer.mean_seconds

    @property
    def longest_step_seconds(self) -> float:
        """The duration of the longest recent step."""
        return self._timer.longest_seconds

    def execute(self, instruction: instructions.InstanceInstruction) -> None:
        """Start to carry out an instruction."""
        tasks = self._context.tasks
        match instruction:
            case instructions.Capture() | instructions.Resume() if self.shadowing.is_shadow:
                raise RuntimeError(f"{instruction} would use the state of a shadow")
            case instructions.Capture() if self._incarnation:
                if instruction.is_hold:
                    self.files.enter_hold(instruction.checkpoint_id)
                capture = Capture(
                    self._context, instruction, self.group, self._incarnation, self.files
                )
                self.cuts.start_capture(instruction, capture)
            case instructions.Load():
                self._start_load(instruction)
            case instructions.StartEarlyLoad():
                self._start_early_load(instruction.load)
            case instructions.CancelPull():
                if self._pull is not None:
                    self._pull.cancel()
            case instructions.PrepareLoad():
                self.prepare_load()
            case instructions.PauseLinks():
                self.link_pause.start(instruction)
            case instructions.Freeze() | instructions.EndCut(is_held=False):
                self._leave_hold()
                self.link_pause.end()
                # The connections that have waited for the new plan are accepted first.
                asyncio.get_running_loop().call_soon(self.links.reconnect)
                self.cuts.execute(instruction)
            case instructions.ShadowInstruction():
                self.shadowing.execute(instruction)
            case instructions.Resume():
                self._resume(instruction.generation)
            case instructions.StopInstance():
                self._is_stopped = True
                if self._load_task:
                    self._load_task.cancel()
                if instruction.saves_evidence:
                    self.cuts.end_cut(is_held=True)
                    tasks.start(
                        report_evidence(self._context, self.instance_id, self._save_evidence())
                    )
                else:
                    self._end_incarnation()
                    tasks.start(self._clean_up())
            case instructions.SetLimit():
                self.cuts.execute(instruction)
                tasks.start(self.shadowing.measure_capacity())
            case _:
                self.cuts.execute(instruction)
        self.files.set_stopping(self.cuts.is_stopping or self.link_pause.is_active)

    def set_gate(self, step: int | None) -> None:
        """Let no rank go beyond `step` completed steps."""
        self.limit.gate_step = step
        self.cuts.proceed()

    def apply_plan(self, plan: Plan) -> None:
        """Use new routes."""
        self.links.apply_plan(plan)
        self.files.apply_plan(plan)

    def sample(self) -> Progress:
        """Return where the ranks are."""
        now, limit, cuts = time.monotonic(), self.limit, self.cuts
        self.files.check_links()
        if limit.update():
            cuts.proceed()
        words = dict(zip(self.ranks, limit.get_steps(), strict=True))
        word, ranks = min(words.values()), [rank for rank in self.ranks if not rank.has_exited]
        ranks = ranks if self.links.generation is not None else []
        running = [rank for rank in ranks if not limit.is_reached(words[rank])]
        is_confirmed = cuts.is_stopped or not self._confirmation.is_overdue(now)
        are_locks_refused = self.files.are_locks_refused()
        answer = self._confirmation.answer
        lock_calls = answer.lock_calls if are_locks_refused else {}
        blocked = {
            rank.rank: call
            for rank in running
            if is_confirmed and (call := lock_calls.get(rank.rank, rank.blocked_call))
        }
        calls = [f"rank {rank}: {call}" for rank, call in blocked.items()]
        busy_ranks = tuple(rank.rank for rank in running if rank.rank not in blocked)
        # A wait for a lock that the file server has not just refused may be about to end.
        is_idle = is_confirmed and answer.lock_calls == lock_calls
        has_steps = get_stage(word) == Stage.STEPS or (word and not get_stage(word))
        if cuts.is_stopped or not (running and has_steps):
            self._timer.pause()
        else:
            self._timer.add_sample(get_step(word), now)
        is_waiting = cuts.is_stopped or not busy_ranks
        if not is_waiting or word != self._sampled_word:
            self._active_at, self._sampled_word = now, word
        is_stalled = now - self._active_at > self._context.network.timeout_seconds / 2
        if not (is_stalled or are_locks_refused):
            self._confirmation.forget_answer()
        elif self.links.generation is not None and not cuts.is_stopped:
            self._confirmation.request_answer(now)
        # In a deadlock, a rank that waits for a lock never reads its sockets again.
        inactive_ranks = {rank.rank for rank in self.ranks if rank.has_exited} | {*lock_calls}
        return Progress(
            instance_id=self.instance_id,
            step=get_step(word),
            stage=get_stage(word),
            busy_ranks=busy_ranks,
            blocked_calls=tuple(calls[:MAX_REPORTED_CALLS]),
            block_count=self._block_count,
            is_at_limit=any(limit.is_delaying(words[rank]) for rank in ranks),
            is_stopped=cuts.is_stopped or self.link_pause.is_active,
            is_awaited=cuts.is_awaited
            or self.link_pause.is_awaited
            or bool(self._incarnation and self._incarnation.is_awaited and not self._early_load)
            or bool(self._ended_incarnation and not self._ended_incarnation.exit_code.done()),
            traffic=self.links.measure_traffic(inactive_ranks) if is_stalled else None,
            step_count=limit.get_step_count(),
            lag_seconds=self.shadowing.lag_seconds,
            call_count=limit.count_calls(),
            is_waiting_for_store=self.files.get_wait_cause() == "store"
            or self._withheld_credit_count >= CREDIT_COUNT,
            has_lock_wait=any(rank in lock_calls for rank in blocked),
            idle_switch_count=answer.idle_switch_count if is_idle else None,
            is_in_post=self.ranks[0].is_in_post,
        )

    def _resume(self, generation: Epoch) -> None:
        if self._incarnation is None:
            self._use_sandbox().send(messages.Launch())
            self.files.load(None)
        if generation != self.links.generation:
            self.links.attach(generation, [])
            self.files.attach(generation)
        self._leave_hold()
        self._generation = generation
        self.links.reconnect()
        self.link_pause.end()
        self.cuts.resume()
        self._report_end()

    def _leave_hold(self) -> None:
        """No rank runs before the file server has confirmed, since its calls would pass a fence."""
        if (confirmation := self.files.leave_hold()) is not None and self._incarnation:
            self._incarnation.defer_messages(confirmation)

    def _start_sandbox(self) -> Incarnation:
        """Return the sandbox for the next launch or load, which is started ahead of either."""
        incarnation = self._next_incarnation
        if incarnation is None or incarnation.exit_code.done():
            file_settings, file_channel = self.files.start_server()
            settings = create_group_settings(
                self._context, self.group, self._directory, file_settings
            )
            incarnation = Incarnation(self._fork_server, self.instance_id, self._handle_event)
            incarnation.send(messages.Start(settings), [self.limit.descriptor, file_channel])
            os.close(file_channel)
        self._next_incarnation = incarnation
        return incarnation

    def _use_sandbox(self) -> Incarnation:
        self._incarnation = incarnation = self._start_sandbox()
        self._next_incarnation = None
        incarnation.exit_code.add_done_callback(lambda _: self._handle_exit(incarnation))
        if self.group == 0 and self._context.settings.has_piped_stdin:
            task = self._context.tasks.start(incarnation.supply_stdin(self._context))
            incarnation.exit_code.add_done_callback(lambda _: task.cancel())
        return incarnation

    def _end_incarnation(self) -> None:
        self.cuts.end_cut(is_held=True)
        incarnation, self._incarnation = self._incarnation, None
        if incarnation:
            incarnation.kill()
            self._ended_incarnation = incarnation
        self._context.cache.cores.set_cpus(self.instance_id, ())
        self.links.detach()
        self.links.cancel_early_connections()
        self._confirmation.end_request()
        self.files.detach()
        self.shadowing.reset()
        self.link_pause.end()

    def prepare_load(self) -> None:
        """Replace the sandbox by an empty one. The fork server hashes the memory meanwhile."""
        self._end_incarnation()
        self._discard_early_load()
        self._early_load = None
        self._start_sandbox()

    def _start_load(self, request: instructions.Load) -> None:
        context, key, source = self._context, (request.checkpoint_id, self.group), request.source
        early, held = self._early_load, context.cache.bundles.get(key)
        if not (early and early.request == request and held and early.pages is held.pages):
            early = None
            self.prepare_load()
        self.shadowing.is_shadow, self._pull, self._early_load = False, None, None
        if source is None:
            bundle = context.cache.pin(key)
            self._load_task = context.tasks.start(self._load_from_cache(request, bundle, early))
            self._load_task.add_done_callback(lambda _: context.cache.unpin(bundle))
        else:
            self._pull = PartialFetch(context, key, source)
            self.links.connect_early(source)
            self._load_task = context.tasks.start(self._load_from_source(request, self._pull))

    def _start_early_load(self, request: instructions.Load) -> None:
        self.prepare_load()
        self.shadowing.is_shadow = False
        if arrival := self._context.arrivals.get((request.checkpoint_id, self.group)):
            self._load_task = self._context.tasks.start(self._load_early(arrival))
            self._early_load = EarlyLoad(request, self._load_task)

    def _discard_early_load(self) -> None:
        if self._early_load:
            self._early_load.task.cancel()
            self._early_load.pages = None

    async def _load_early(self, arrival: Arrival) -> None:
        early = self._early_load
        assert early is not None
        if bundle := await arrival.pin_bundle():
            with self._context.cache.unpinning(bundle):
                early.pages = bundle.pages
                result = await self._load(early.request, bundle, arrival.wait_for_pages)
            early.result = result if isinstance(result, events.LoadDone) else None

    async def _load_from_cache(
        self, request: instructions.Load, bundle: Bundle, early: EarlyLoad | None
    ) -> None:
        """A failure of `early` is repeated, so that its cause is found and reported as usual."""
        if early is not None:
            await early.task
            if early.result is None and not self._has_failed:
                self.prepare_load()
        result = early.result if early else None
        if not self._has_failed and (event := result or await self._load(request, bundle)):
            self._submit(event)

    async def _load_from_source(self, request: instructions.Load, pull: PartialFetch) -> None:
        async with pull:
            try:
                bundle = await pull.fetch_pieces()
            except OSError as error:
                self._submit(events.LoadFailed(self.instance_id, "source", repr(error)))
            else:
                event = await self._load(request, bundle, pull.fetch_pages)
                if isinstance(event, events.LoadDone):
                    digest = compute_bundle_digest(bundle.key, bundle.entries.result())
                    event = replace(event, digest=digest)
                if event is not None:
                    self._submit(event)

    async def _load(
        self, request: instructions.Load, bundle: Bundle, supply_pages: PageSupplier | None = None
    ) -> events.LoadDone | events.LoadFailed | None:
        """Restore the pinned `bundle` after `prepare_load`. Return None if the sandbox has ended.

        With `supply_pages` the bundle is partial, and has just been verified.
        """
        interrupted_word = max(self.limit.get_steps())
        load = BundleLoad(self._context.cache, bundle, supply_pages)
        try:
            await load.verify_pieces()
            async with load.open_pages(len(self.ranks)) as descriptors:
                await self._reset_ranks()
                incarnation = self._use_sandbox()
                restore = load.create_request(len(self.ranks), request)
                self.files.load((bundle.buffers[-1], bundle.byte_counts[-1]), bundle.key[0])
                self.files.enter_hold(bundle.key[0])
                reply = incarnation.call(restore, messages.Restored, descriptors)
                restored = await load.wait_for_restore(reply, self.files)
        except (CorruptDataError, PageSupplyError) as error:
            self._end_incarnation()
            await load.report_damage()
            await self._reset_ranks()
            cause: Literal["bundle", "source"] = "source" if supply_pages else "bundle"
            return events.LoadFailed(self.instance_id, cause, str(error))
        except ConnectionError:
            return None  # `_handle_exit` reports it.
        else:
            if restored.is_refused:
                self._end_incarnation()
                self._start_sandbox()
                message = "a rank has bound an address of the host"
                return events.LoadFailed(self.instance_id, "address", message)
            self.cuts.is_at_boundary = restored.is_at_boundary
            return events.LoadDone(self.instance_id, restored.step, interrupted_word)

    async def _reset_ranks(self) -> None:
        if self._ended_incarnation:
            await asyncio.shield(self._ended_incarnation.exit_code)
        self.limit.clear_steps()
        for rank in self.ranks:
            rank.reset()

    def _handle_event(self, event: messages.Event) -> None:
        match event:
            case messages.BlockedConfirmed():
                self._confirmation.end_request(event)
            case messages.TextCreditUsed():
                self._context.tasks.start(self._grant_text_credit(self._incarnation))
            case _ if self.shadowing.is_shadow:
                self.shadowing.handle_event(event)
            case messages.LinesRead():
                self._print_lines(
                    LinesPrinted(event.rank, self._generation, event.first_index, event.lines)
                )
            case messages.ErrorTextRead():
                self._print_error_text(ErrorTextPrinted(event.rank, event.text))
            case messages.ConnectionRequest():
                self.links.connect(self._get_rank(event.rank), event.peer_rank)
            case messages.LinkLost():
                self.links.report_loss(LinkLost(event.peer_rank, event.change_count))
            case messages.Blocked():
                self._get_rank(event.rank).blocked_call = event.description
                if event.description:  # It may be a deadlock.
                    self._block_count += 1
                    self._context.ticker.set_idle(False)
            case messages.CoresBound():
                self._context.cache.cores.set_cpus(self.instance_id, event.cpus)
            case messages.RankExited():
                self._get_rank(event.rank).has_exited = True
                self._report_end()
            case messages.PostReached():
                self.ranks[0].is_in_post = True
            case messages.AtBoundary():
                self.cuts.handle_boundary(event.words)
            case messages.LinksPaused():
                self.link_pause.handle_report(event)
            case messages.Frozen():
                self.cuts.handle_frozen(event)
            case messages.Failed():
                self._fail(Failure(event.kind, event.message))

    async def _grant_text_credit(self, incarnation: Incarnation | None) -> None:
        self._withheld_credit_count += 1
        while incarnation is self._incarnation and self._context.is_text_behind():
            await asyncio.sleep(CREDIT_POLL_SECONDS)
        self._withheld_credit_count -= 1
        if incarnation is self._incarnation:
            self._send(messages.GrantTextCredit())

    def _handle_exit(self, incarnation: Incarnation) -> None:
        if incarnation is self._incarnation:
            ending = describe_exit(incarnation.exit_code.result())
            self._fail(Failure("crash", f"the sandbox of group {self.group} {ending}"))

    def _report_end(self) -> None:
        if all(rank.has_exited for rank in self.ranks):
            self._submit(events.EndReached(self.instance_id))

    async def _save_evidence(self) -> None:
        """The file server stays until the agent exits, since other groups' files may need it."""
        self._send(messages.EndRanks(), ())
        if self._incarnation and self.links.generation is not None:
            await self.files.save_evidence()

    async def _clean_up(self) -> None:
        self._fork_server.release_instance(self.instance_id)
        if self._next_incarnation:
            self._next_incarnation.kill()
            await self._next_incarnation.exit_code
        if self._ended_incarnation:
            await self._ended_incarnation.exit_code
        self.files.close()
        os.close(self.limit.descriptor)
        await run_in_thread(shutil.rmtree, self._directory, True)

    def _fail(self, failure: Failure) -> None:
        if self.shadowing.is_shadow:
            self.shadowing.end_shadow(failure.message)
        elif self._early_load:
            self._discard_early_load()
        elif not (self._has_failed or self._is_stopped):
            self._has_failed = True
            word = min(self.limit.get_steps())
            self._submit(events.InstanceFailed(self.instance_id, failure, word))

    def _get_rank(self, rank: int) -> SandboxRank:
        return self.ranks[rank - self.ranks[0].rank]

    def _send(self, message: messages.Message, descriptors: Sequence[int] = ()) -> None:
        if self._incarnation:
            self._incarnation.send(message, descriptors)

    def _submit(self, event: events.InstanceEvent) -> None:
        if not self._is_stopped:
            self._context.submit(event)
