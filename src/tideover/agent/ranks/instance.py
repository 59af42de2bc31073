"""Executes the instructions for the rank processes of one instance."""

import asyncio
import contextlib
import os
import secrets
import shutil
import stat
import time
from collections.abc import Callable
from pathlib import Path

from tideover.agent.cache.buffers import Buffer
from tideover.agent.cache.bundles import Bundle
from tideover.agent.cache.capacity import check_cache_capacity, count_initial_bundles
from tideover.agent.context import NodeContext
from tideover.agent.evidence import report_evidence
from tideover.agent.output_files import prefetch_for_rank, read_section, stage_for_rank
from tideover.agent.ranks.captures import Captures
from tideover.agent.ranks.changed_files import upload_changed_files
from tideover.agent.ranks.fork_server import ForkServer
from tideover.agent.ranks.mpi_world import MpiWorld
from tideover.agent.ranks.rank_links import RankLinks
from tideover.agent.ranks.rank_process import RankProcess
from tideover.agent.ranks.restore_check import RestoreCheck
from tideover.agent.ranks.search_check import SearchCheck
from tideover.agent.ranks.shadows import Shadows
from tideover.agent.ranks.waves import Waves
from tideover.agent.shared_output.service import SharedOutput
from tideover.agent.supervisor_messages import ErrorTextPrinted, LinesPrinted
from tideover.agent.tasks import gather_all, run_in_thread
from tideover.errors import CorruptDataError
from tideover.job_token import derive_image_key
from tideover.output.directory import OutputDirectory
from tideover.output.manifest import ChunkReference, Manifest, OutputSection
from tideover.output.scanner import list_tree
from tideover.output.write_errors import is_disk_full
from tideover.protocol import events, history, instructions
from tideover.protocol.identifiers import Epoch
from tideover.protocol.messages import CaptureSummary, Failure, NodeFault, Plan, Progress, Route
from tideover.rank import messages
from tideover.rank.output_path import get_directory_name
from tideover.rank.piece import PieceLabel, PieceWriter
from tideover.rank.shared_words import (
    EXIT_BALANCE,
    HAS_EXIT_BALANCE,
    IN_FLIGHT_BALANCE,
    LOG_BYTES,
    LONGEST_STEP_NANOSECONDS,
    NO_LIMIT,
    PAUSE_END_NANOSECONDS,
    STEP,
    STEP_NANOSECONDS,
    STEP_STRIDE,
    create_shared_words,
)
from tideover.support.exits import describe_exit
from tideover.transport.shared_memory import GroupChannels

MAX_REPORTED_CALLS = 4


class Instance:
    """Starts the ranks of one group, and turns their messages into the protocol's events."""

    def __init__(
        self,
        context: NodeContext,
        fork_server: ForkServer,
        start: instructions.StartInstance,
        plan: Plan,
        print_lines: Callable[[LinesPrinted], None],
    ) -> None:
        self.instance_id, self.group = start.instance_id, start.group
        self.ranks: list[RankProcess] = []
        self.setup_seconds = 0.0
        self._context = context
        self._print_lines = print_lines
        self._print_error_text = fork_server.print_error_text
        self._launch_id = start.launch_id
        self._is_replay = start.generation is None
        self._is_setup_repeated = self._is_replay or start.has_commit
        self._started_at = self._unblocked_at = time.monotonic()
        self._sampled_step = 0
        self._directory = Path(context.settings.work_directory, start.instance_id)
        self._staging_directory = self._directory / "staging"
        self._restart_directory = Path(
            context.settings.restart_directory or self._directory, start.instance_id
        )
        self._is_stopped = self._is_returning = self._has_failed = False
        self._has_exited = asyncio.Event()
        self._evidence_task: asyncio.Task[None] | None = None
        self._channels: GroupChannels | None = None
        self._attached_generation: Epoch | None = None
        self._setup_results: dict[int, messages.SetupComplete] = {}
        self._load_results: dict[int, messages.Loaded | messages.LoadRefused] = {}
        self._end_steps: dict[int, int] = {}
        self._finished_ranks: set[int] = set()
        self._searches = SearchCheck(context, self.group, self._list_searchable_files)
        self._restore_check = RestoreCheck(context, self.instance_id, self.group, self._fail)
        self._pinned: Bundle | None = None
        self._log_descriptors: list[int] = []
        self._words, words_descriptor = create_shared_words(context.settings.parameters.group_size)
        self.links = RankLinks(context, self.instance_id, self.ranks, plan)
        self.captures = Captures(
            context, self.instance_id, self.group, self._words, self.ranks, self.flush_lines
        )
        self.waves = Waves(context, self.instance_id, self.group)
        self.world: MpiWorld | None = None
        self._model = context.settings.program.model
        if self._model and not self._model.uses_images:
            self.world = MpiWorld(context, self.instance_id, self.group, self.ranks)
        self.shared_output: SharedOutput | None = None
        self._shadows: Shadows | None = None
        self._shadow_buffers: dict[str, Buffer] = {}
        # Other ranks print the lines of a bootstrap and of a shadow's steps.
        self._is_muted = self._is_replay
        self._spawn_ranks(fork_server, words_descriptor)
        os.close(words_descriptor)
        if start.generation is not None:
            self._attach(start.generation)
        self._prefetch = context.tasks.start(self._prefetch_output())

    @property
    def step_seconds(self) -> float:
        """The recent duration of a step."""
        return max(words[STEP_NANOSECONDS] for words in self._words.ranks) / 1e9

    @property
    def longest_step_seconds(self) -> float:
        """The duration of the longest recent step."""
        return max(words[LONGEST_STEP_NANOSECONDS] for words in self._words.ranks) / 1e9

    @property
    def log_share(self) -> float:
        """The size of one step's receive logs over the size of the group's pieces."""
        piece_bytes = sum(rank.piece_bytes for rank in self.ranks)
        return sum(words[LOG_BYTES] for words in self._words.ranks) / max(1, piece_bytes)

    def execute(self, instruction: instructions.InstanceInstruction) -> None:
        """Start to carry out an instruction."""
        match instruction:
            case instructions.SetLimit():
                self.captures.set_limit(instruction.checkpoint_id)
            case instructions.Capture() if self._is_returning:
                self._context.tasks.start(self._capture_output(instruction))
            case instructions.Capture():
                self.captures.start(instruction)
                self._context.tasks.start(self._check_searches())
            case instructions.CancelCut():
                if not any(rank.is_busy for rank in self.ranks):
                    for words in self._words.ranks:
                        words[PAUSE_END_NANOSECONDS] = time.monotonic_ns()
                self.captures.cancel()
            case instructions.Load():
                self._load(instruction.checkpoint_id)
            case instructions.StartShadow():
                self._shadows = Shadows(
                    self._context, instruction, self.group, self.ranks, self._shadow_buffers
                )
            case instructions.FinishShadow() if self._shadows:
                self._shadows.finish()
            case instructions.StopShadow():
                self._stop_shadows()
            case instructions.Resume():
                if self._is_muted:
                    self.flush_lines()
                    self._is_muted = False
                if instruction.generation != self._attached_generation:
                    self._attach(instruction.generation)
                self.links.reconnect()
                if self.world:
                    self.world.join(self.links.plan)
                self.captures.is_held = False
                self._broadcast(messages.Proceed())
            case instructions.ReturnFromRun():
                if not (self._context.settings.program.model or self._is_returning):
                    self.shared_output = SharedOutput(
                        self._context, self.instance_id, self.ranks, self.links, self._fail
                    )
                self._is_returning = True
                self._broadcast(messages.Return())
            case instructions.StopInstance():
                if instruction.saves_evidence:
                    self._evidence_task = self._context.tasks.start(
                        report_evidence(self._context, self.instance_id, self._save_evidence())
                    )
                self._stop()

    def apply_plan(self, plan: Plan) -> None:
        """Use new routes."""
        self.links.apply_plan(plan)
        if self.world:
            self.world.apply_plan(plan)

    def record_notice(self) -> None:
        """Tell the ranks that SIGTERM may be on its way to the node's other processes."""
        self._words.notice_time[0] = time.monotonic_ns()

    def sample(self) -> Progress:
        """Return where the ranks are."""
        calls = [
            f"rank {rank.rank}: {rank.blocked_call}" for rank in self.ranks if rank.blocked_call
        ]
        can_run = not (self.world and self.world.has_ended)
        now, step = time.monotonic(), min(rank.words[STEP] for rank in self.ranks)
        if step != self._sampled_step or any(rank.is_busy for rank in self.ranks):
            self._unblocked_at, self._sampled_step = now, step
        is_stalled = now - self._unblocked_at > self._context.network.timeout_seconds / 2
        return Progress(
            instance_id=self.instance_id,
            step=step,
            busy_ranks=tuple(
                rank.rank
                for rank in self.ranks
                if (rank.is_busy and can_run) or self._is_overdue(rank)
            ),
            blocked_calls=tuple(calls[:MAX_REPORTED_CALLS]),
            in_flight_balance=sum(rank.words[IN_FLIGHT_BALANCE] for rank in self.ranks),
            # A compiled model may count in strides, and captures at its first step from the cut on.
            has_missed_cut=not self._model and any(map(self.captures.has_missed, self.ranks)),
            step_stride=max(1, self.ranks[0].words[STEP_STRIDE]),
            traffic=self.links.measure_traffic() if is_stalled else (),
        )

    def flush_lines(self) -> None:
        """Pass on what the ranks have printed."""
        for rank in self.ranks:
            is_last = rank.rank in self._finished_ranks
            for step, first_index, lines in rank.lines.read_lines(is_last=is_last):
                if not self._is_muted:
                    self._print_lines(LinesPrinted(rank.rank, step, first_index, lines))

    def mark_stored(self, rank: RankProcess, manifest: Manifest) -> None:
        """Tell a rank that its pieces no longer need to contain the manifest's chunks."""
        digests = {reference.digest for reference in manifest.list_chunks()}
        if new_digests := digests - rank.stored_digests:
            rank.stored_digests |= new_digests
            rank.send(messages.ChunksStored(list(new_digests)))

    def list_stored_chunks(self, rank: RankProcess) -> list[ChunkReference]:
        """Return the chunks that the rank's newest cached piece refers to."""
        section = self._find_newest_section(rank)
        return section.manifest.list_chunks() if section else []

    def _find_newest_section(self, rank: RankProcess) -> OutputSection | None:
        for key, bundle in reversed(self._context.cache.bundles.items()):
            if key[1] == self.group and not bundle.is_wave:
                with contextlib.suppress(CorruptDataError):  # A bootstrap log is not a piece.
                    return read_section(self._context, bundle, rank.index)
        return None

    async def _list_searchable_files(self) -> dict[int, set[str]]:
        """Return the files at the last checkpoint, or for a compiled model those at its exit."""
        if self._context.settings.program.model:
            trees = {
                rank.rank: await run_in_thread(list_tree, rank.output_directory)
                for rank in self.ranks
            }
            return {
                rank: {path for path, status in tree.items() if stat.S_ISREG(status.st_mode)}
                for rank, tree in trees.items()
            }
        sections = {rank.rank: self._find_newest_section(rank) for rank in self.ranks}
        return {
            rank: {entry.path for entry in section.manifest.list_published_files()}
            for rank, section in sections.items()
            if section
        }

    async def _check_searches(self) -> None:
        if error := await self._searches.describe_missed_file_early():
            self._fail(Failure("divergence", error))

    def _is_overdue(self, rank: RankProcess) -> bool:
        """A rank that owes an answer is not waiting, whatever it said before it froze."""
        return rank.is_loading or self.captures.is_due(rank)

    def _spawn_ranks(self, fork_server: ForkServer, words_descriptor: int) -> None:
        context = self._context
        parameters = context.settings.parameters
        if self._is_replay:
            self._pinned = context.cache.pin((self._launch_id, self.group))
        for index, words in enumerate(self._words.ranks):
            rank, entry = self.group * parameters.group_size + index, None
            if self._pinned is None:
                log_descriptor = context.cache.pool.create_file()
                self._log_descriptors.append(log_descriptor)
            else:
                log_descriptor = self._pinned.buffers[index].descriptor
                entry = self._pinned.entries.result()[index]
            specification = messages.RankSpecification(
                job_id=context.job_id,
                launch_id=self._launch_id,
                rank=rank,
                rank_count=parameters.group_count * parameters.group_size,
                group_size=parameters.group_size,
                output_directory=str(self._directory / get_directory_name(context.job_id, rank)),
                staging_directory=str(self._staging_directory),
                replay_bytes=entry.byte_count if entry else None,
                replay_digest=entry.digest if entry else None,
                is_divergence_fatal=context.settings.is_divergence_fatal,
                ignored_checks=context.settings.ignored_checks,
                ignored_files=context.settings.ignored_files,
                may_bind=context.settings.may_bind,
                image_key=derive_image_key(context.settings.token),
                seed=context.settings.seed,
                imported_step=context.settings.imported_step,
                restart_directory=str(self._restart_directory / str(rank)),
                is_loopback=context.settings.is_loopback,
                is_setup_repeated=self._is_setup_repeated,
                input_names=context.settings.input_names,
                unchecked_input_names=context.settings.unchecked_input_names,
                log_paths=context.settings.log_paths,
            )
            self.ranks.append(
                RankProcess(
                    fork_server,
                    specification,
                    words,
                    words_descriptor,
                    log_descriptor,
                    self._handle_message,
                    self._handle_exit,
                )
            )

    def _attach(self, generation: Epoch) -> None:
        self._close_channels()
        self._channels = GroupChannels.create(len(self.ranks))
        self._attached_generation = generation
        self.links.attach(generation, self._channels.file_descriptors)

    def _load(self, checkpoint_id: str) -> None:
        self._pinned = bundle = self._context.cache.pin((checkpoint_id, self.group))
        self._attached_generation = None
        self.links.detach()
        self.waves.cancel()
        self._end_steps.clear()
        self.captures.requested_step = 0
        self._words.limit[0] = 0  # A rank that makes no communication call stops here.
        for rank, buffer, entry in zip(
            self.ranks, bundle.buffers, bundle.entries.result(), strict=True
        ):
            rank.piece_bytes, buffer.user = entry.byte_count, (self.instance_id, rank.index)
            request = messages.LoadRequest(
                checkpoint_id, buffer.buffer_id, buffer.capacity, entry.byte_count, entry.digest
            )
            rank.is_loading = True
            rank.send(request, [buffer.descriptor])

    def _stop(self) -> None:
        self._is_stopped = True
        self._restore_check.stop()
        self.flush_lines()
        self.captures.cancel()
        self.waves.cancel()
        self._stop_shadows()
        for rank in self.ranks:
            rank.send_signal()
        if self.world:
            self.world.leave()
        if self.shared_output:
            self.shared_output.close()
        self.links.detach()
        self._clean_up()

    def _stop_shadows(self) -> None:
        if self._shadows is not None:
            self._shadows.cancel()
            self._shadows = None

    def _clean_up(self) -> None:
        if not all(rank.has_exited for rank in self.ranks):
            return
        self._has_exited.set()
        self.captures.release_lent_buffers()
        self.waves.release_lent_buffers()
        while self._shadow_buffers:
            self._context.cache.pool.release(self._shadow_buffers.popitem()[1])
        self._unpin()
        self._close_channels()
        for descriptor in self._log_descriptors:
            self._context.tasks.start(_close_file(descriptor))
        self._log_descriptors.clear()
        for rank in self.ranks:
            rank.lines.close()
        for directory in (self._directory, self._restart_directory):
            self._context.tasks.start(self._delete_directory(directory))

    def _handle_message(self, rank: RankProcess, message: messages.FromRank) -> None:
        match message:
            case messages.Captured() | messages.CaptureCancelled() | messages.BufferTooSmall():
                self.captures.handle(rank, message)
            case messages.BufferPinned() | messages.BufferUnpinned():
                self.captures.handle_pin(rank, message)
            case messages.WaveCaptured():
                self.waves.handle(rank, message)
            case (
                messages.ShadowStarted()
                | messages.ShadowCaughtUp()
                | messages.ShadowSynchronized()
                | messages.ShadowStopped()
            ):
                if buffer := self._shadow_buffers.pop(message.wave_id, None):
                    self._context.cache.pool.release(buffer)
                if self._shadows is not None:
                    self._shadows.handle(rank, message)
            case _ if self._is_stopped:
                pass
            case messages.ConnectionRequest():
                self.links.connect(rank, message.peer_rank)
            case messages.LinkLost():
                self.links.report_loss(message)
            case messages.Fence() | messages.ModelFailed() | messages.ModelLaunched() if self.world:
                self.world.handle(message)
            case messages.Blocked():
                rank.blocked_call = message.description
                if not any(item.is_busy for item in self.ranks):  # It may be a deadlock.
                    self._context.ticker.set_idle(False)
            case messages.SetupComplete():
                rank.piece_bytes = message.piece_bytes
                self._setup_results[rank.index] = message
                if len(self._setup_results) == len(self.ranks):
                    self._context.tasks.start(self._finish_setup())
            case messages.ChunksMissing():
                self._context.tasks.start(self._stage_chunks(rank, message.references))
            case messages.Loaded() | messages.LoadRefused():
                rank.blocked_call, rank.is_loading = None, False
                self._load_results[rank.index] = message
                if len(self._load_results) == len(self.ranks):
                    self._finish_load()
            case messages.Ended() if self._pinned is None:
                self._end_steps[rank.index] = message.step
                if len(self._end_steps) == len(self.ranks):
                    self._submit(events.EndReached(self.instance_id, message.step))
            case messages.OutputSearched() if self.shared_output is None:
                self._searches.add_search(rank.rank, message.pattern)
            case messages.DigestComputed() | messages.Rehearsed() | messages.VariablesNoticed():
                self._restore_check.handle(rank.rank, message)
            case messages.Failed():
                self._report_partial_line(rank)
                self._fail(Failure(message.kind, message.message))

    def _handle_exit(self, rank: RankProcess, exit_code: int) -> None:
        rank.blocked_call = None
        if self._is_stopped:
            self._clean_up()
        elif exit_code or not self._is_returning:
            message = f"rank {rank.rank} {describe_exit(exit_code)} in step {rank.words[STEP]}"
            self._report_partial_line(rank)
            self._fail(Failure("crash" if exit_code < 0 else "error", message))
        else:
            self._context.tasks.start(self._finish_rank(rank))

    async def _finish_rank(self, rank: RankProcess) -> None:
        if await run_in_thread(is_disk_full, rank.output_directory):
            message = (
                f"the disk of {rank.output_directory} is full at the exit of rank {rank.rank}, so "
                "its output may be incomplete. Free space, and resume the job"
            )
            self._fail(Failure("error", message))
        elif not self._is_stopped:
            self._finished_ranks.add(rank.rank)
            if len(self._finished_ranks) == len(self.ranks):
                self.flush_lines()
                await self._report_exit()

    async def _report_exit(self) -> None:
        exit_balance = None
        if all(rank.words[HAS_EXIT_BALANCE] for rank in self.ranks):
            exit_balance = sum(rank.words[EXIT_BALANCE] for rank in self.ranks)
        await self._restore_check.finish()
        await self._searches.store_searches()
        self._submit(events.InstanceExited(self.instance_id, exit_balance))

    def _report_partial_line(self, rank: RankProcess) -> None:
        """On standard output, a failed rank's fragment would displace the line of the repeat."""
        self.flush_lines()
        if (text := rank.lines.take_partial_line()) and not self._is_muted:
            self._print_error_text(ErrorTextPrinted(rank.rank, text + b"\n"))

    def _fail(self, failure: Failure) -> None:
        if not (self._has_failed or self._is_stopped):
            self._has_failed = True
            self.flush_lines()
            if failure.kind == "mismatch":
                message = f"could not replay earlier communication calls: {failure.message}"
                self._context.record(history.Problem(message=message))
            step = min((rank.words[STEP] for rank in self.ranks), default=0)
            self._submit(events.InstanceFailed(self.instance_id, failure, step))

    async def _finish_setup(self) -> None:
        context, result = self._context, self._setup_results[0]
        self.flush_lines()
        self._unpin()
        piece_byte_counts = [rank.piece_bytes for rank in self.ranks]
        error = await run_in_thread(check_cache_capacity, context, piece_byte_counts)
        if self._is_stopped:
            return
        if error:
            context.submit(events.NodeFaulted(NodeFault(error)))
            self._fail(Failure("error", error))
            return
        if not self._is_replay:
            sizes = [os.fstat(descriptor).st_size for descriptor in self._log_descriptors]
            buffers = [
                Buffer(descriptor, size, is_in_memory=False)
                for descriptor, size in zip(self._log_descriptors, sizes, strict=True)
            ]
            self._log_descriptors.clear()
            bundle = Bundle((self._launch_id, self.group), buffers, sizes)
            context.cache.add_unhashed(bundle)
            context.tasks.start(context.cache.compute_digests(bundle))
        # The whole job waits for a routed replacement, whose pieces have their buffers already.
        if not self._is_replay or self._get_source():
            bundle_count = (
                1 if self._is_replay else count_initial_bundles(context, piece_byte_counts)
            )
            await context.cache.reserve_buffers(piece_byte_counts * bundle_count)
        await self._prefetch
        self.captures.is_held = True
        self.setup_seconds = time.monotonic() - self._started_at
        self._submit(
            events.SetupDone(self.instance_id, result.step, result.step_count, self.setup_seconds)
        )

    def _finish_load(self) -> None:
        results = list(self._load_results.values())
        self._load_results.clear()
        self._unpin()
        self._words.limit[0] = NO_LIMIT
        self.captures.is_held = True
        refusals = [result for result in results if isinstance(result, messages.LoadRefused)]
        loads = [result for result in results if isinstance(result, messages.Loaded)]
        if refusals:
            self._submit(
                events.LoadFailed(self.instance_id, refusals[0].cause, refusals[0].message)
            )
        elif len({load.step for load in loads}) > 1:
            self._submit(events.LoadFailed(self.instance_id, "bundle", "pieces of different steps"))
        else:
            interrupted_step = max(load.interrupted_step for load in loads)
            event = events.LoadDone(self.instance_id, loads[0].step, interrupted_step)
            self._context.tasks.start(self._report_load(event))

    async def _report_load(self, event: events.LoadDone) -> None:
        """The next load must not find staged chunks that are being deleted."""
        used_directory = self._directory / f"staging-{secrets.token_hex(8)}"
        with contextlib.suppress(FileNotFoundError):
            await run_in_thread(self._staging_directory.rename, used_directory)
        self._submit(event)
        await self._delete_directory(used_directory)

    async def _prefetch_output(self) -> None:
        if source := self._get_source():
            await gather_all(
                prefetch_for_rank(self._context, rank.rank, self._staging_directory, source)
                for rank in self.ranks
            )

    async def _stage_chunks(self, rank: RankProcess, references: list[ChunkReference]) -> None:
        was_loading, rank.is_loading = rank.is_loading, False  # It waits for the store.
        try:
            await stage_for_rank(
                self._context, rank.rank, references, self._staging_directory, self._get_source()
            )
            rank.send(messages.ChunksStaged(None))
        except CorruptDataError as error:
            rank.send(messages.ChunksStaged(str(error)))
        rank.is_loading |= was_loading

    async def _capture_output(self, request: instructions.Capture) -> None:
        """Capture the output directories of the exited ranks, as pieces without state."""
        context = self._context
        transfers = await self.shared_output.finish() if self.shared_output else {}
        if error := await self._searches.describe_missed_file():
            self._fail(Failure("divergence", error))
        if error or self._is_stopped:
            return

        def write_piece(
            rank: RankProcess, stored_digests: set[str], section: OutputSection | None
        ) -> tuple[Buffer, int]:
            directory = OutputDirectory(rank.output_directory)
            directory.mark_stored(stored_digests)
            # Other chunk boundaries would put the whole of every appended file in the piece.
            if section:
                directory.adopt_section(section)
            directory.transfers = transfers.get(rank.rank)
            label = PieceLabel(context.job_id, request.checkpoint_id, rank.rank)
            piece = PieceWriter(label, request.step, directory.snapshot())
            buffer = context.cache.pool.acquire(piece.byte_count)
            piece.write_to(buffer.view)
            return buffer, piece.byte_count

        pieces = await asyncio.gather(
            *(
                run_in_thread(
                    write_piece, rank, rank.stored_digests.copy(), self._find_newest_section(rank)
                )
                for rank in self.ranks
            ),
            return_exceptions=True,
        )
        written = [piece for piece in pieces if not isinstance(piece, BaseException)]
        buffers, sizes = [buffer for buffer, _ in written], [size for _, size in written]
        if self._is_stopped:
            for buffer in buffers:
                context.cache.pool.release(buffer)
            return
        for piece in pieces:
            if isinstance(piece, BaseException):
                raise piece
        bundle = Bundle((request.checkpoint_id, self.group), buffers, sizes)
        context.cache.add_unhashed(bundle)
        summary = CaptureSummary(request.checkpoint_id, request.step, True, 0, sum(sizes), 0.0)
        self._submit(events.CaptureDone(self.instance_id, summary))
        await context.cache.compute_digests(bundle)

    def _get_source(self) -> Route | None:
        """Return the route of the instance that this one is a standby for."""
        route = self.links.plan.routes[self.group]
        return route if route is not None and route.instance_id != self.instance_id else None

    async def _save_evidence(self) -> None:
        """A standby or a loading instance has no files of its own."""
        if self._is_muted or any(rank.is_loading for rank in self.ranks):
            return
        context, first_rank = self._context, self.ranks[0].rank
        with contextlib.suppress(TimeoutError):  # A killed process can be stuck in a file system.
            await asyncio.wait_for(self._has_exited.wait(), context.network.timeout_seconds)
        key = (context.get_committed_id() or "", self.group)
        bundle = context.cache.pin(key) if key in context.cache.bundles else None

        def read_manifest(rank: int) -> Manifest:
            with contextlib.suppress(CorruptDataError):
                if bundle:
                    return read_section(context, bundle, rank - first_rank).manifest
            return Manifest()

        def is_placeholder(rank: int, file: Path) -> bool:
            return self.shared_output is not None and self.shared_output.is_placeholder(rank, file)

        directories = {rank.rank: rank.output_directory for rank in self.ranks}
        with context.cache.unpinning(bundle) if bundle else contextlib.nullcontext():
            await upload_changed_files(context, directories, read_manifest, is_placeholder)

    async def _delete_directory(self, directory: Path) -> None:
        if self._evidence_task:
            await asyncio.wait([self._evidence_task])
        await run_in_thread(shutil.rmtree, directory, True)

    def _broadcast(self, message: messages.ToRank) -> None:
        for rank in self.ranks:
            rank.send(message)

    def _submit(self, event: events.InstanceEvent) -> None:
        if not self._is_stopped:
            self._context.submit(event)

    def _unpin(self) -> None:
        if self._pinned is not None:
            self._context.cache.unpin(self._pinned)
            self._pinned = None

    def _close_channels(self) -> None:
        if self._channels is not None:
            self._channels.close()
            self._channels = None


async def _close_file(descriptor: int) -> None:
    """The last close of an unnamed file frees its blocks."""
    await run_in_thread(os.close, descriptor)
