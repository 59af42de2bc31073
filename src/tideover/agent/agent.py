"""The agent's driver: feeds events to the state machines and executes their instructions."""

import asyncio
import contextlib
import math
import os
import signal
import socket
import time
import traceback
from typing import cast

import msgspec
from msgspec.structs import replace

from tideover.agent import supervisor_messages
from tideover.agent.cache.buffers import BufferPool, CacheError
from tideover.agent.cache.bundles import BundleCache
from tideover.agent.cache.capacity import get_initial_budget
from tideover.agent.cache.cores import RankCores
from tideover.agent.cache.peer_sender import send_pieces
from tideover.agent.cache.spill import prepare_capture, spill_bundle
from tideover.agent.cache.transfers import Transfers
from tideover.agent.context import NodeContext
from tideover.agent.files.chunk_repair import find_local_copy
from tideover.agent.files.publications import FilePublications
from tideover.agent.growth import SAMPLE_SECONDS, GrowthMeter, read_rank_bytes
from tideover.agent.local_faults import DISK_ERRNOS, DescriptorReserve
from tideover.agent.logs.durability import WRITE_SECONDS, LineDurability
from tideover.agent.logs.reporting import Reporter, StandaloneReporter, SupervisedReporter
from tideover.agent.progress import STORE_REJECTION, ProgressClock
from tideover.agent.resources import NodeResources
from tideover.agent.sandboxes.instances import Instances
from tideover.agent.settings import NodeSettings, get_notice_seconds
from tideover.agent.startup.store_identity import has_nonce
from tideover.agent.store_access import StoreAccess
from tideover.connections import requests
from tideover.connections.control import ControlConnections
from tideover.connections.handshake import Credentials
from tideover.connections.network import Network
from tideover.errors import ConfigurationError, TideoverError
from tideover.protocol import events, history, instructions
from tideover.protocol.idleness import IdleDetector
from tideover.protocol.messages import (
    Measurements,
    NodeDescription,
    NodeFault,
    Ping,
    Report,
    StoreHeartbeat,
)
from tideover.protocol.node import Node
from tideover.protocol.records import JobDescription, Outcome, Record
from tideover.protocol.status import JobStatus
from tideover.store.base import Store
from tideover.store.throttle import TokenBucket
from tideover.support.limits import describe_shortage
from tideover.support.listener import create_listener
from tideover.support.notice_signals import NOTICE_SIGNALS
from tideover.support.tasks import Tasks, run_in_thread
from tideover.support.ticks import PeriodCounter, Ticker

STATUS_WRITE_SECONDS = 2.0
# A status lists every node, so a large job builds it less often.
STATUS_SECONDS_PER_NODE = 0.002
FORWARDING_TIMEOUT_SECONDS = 1.0  # Below the timeout of a command's query.
# An idle node writes the status this many times less often.
IDLE_SLOWDOWN = 5
TIMER_RESOLUTION_SECONDS = 0.001
# Larger jobs sample twice per heartbeat: any agent's wake-up can delay a step of the whole job.
MAX_FINELY_SAMPLED_NODE_COUNT = 100


class Agent:
    """One node. Everything here runs on the event loop."""

    def __init__(
        self,
        settings: NodeSettings,
        job: JobDescription,
        store: Store,
        supervisor: socket.socket | None,
    ) -> None:
        self._settings = settings
        self._loop = asyncio.get_running_loop()
        self._outcome: asyncio.Future[Outcome | None] = self._loop.create_future()
        self._is_poll_scheduled = False
        self._poll_timer: asyncio.TimerHandle | None = None
        self._last_problem: history.Problem | None = None
        self._suspended_pids: set[int] = set()
        self._progress = ProgressClock()
        self._listener = create_listener(settings.listen_host, settings.listen_port)
        address = f"{settings.advertised_host}:{self._listener.getsockname()[1]}"
        description = NodeDescription(
            settings.node_id, address, settings.failure_domain, os.getpid()
        )
        self._node = Node(description, settings.parameters, settings.start_index)
        self._idleness = IdleDetector(self._node, settings.parameters)
        self._ticker = Ticker(settings.parameters.idle_period_seconds)
        self._heartbeat_period = PeriodCounter()
        network = Network(
            Credentials(job.job_id, settings.token),
            settings.parameters.failure_timeout_seconds,
            self._handle_error,
        )
        self._reserve = DescriptorReserve(
            settings.parameters.group_size, settings.parameters.group_count
        )
        pool = BufferPool(
            get_initial_budget(settings), settings.cache_directory or settings.work_directory
        )
        cores = RankCores(settings.parameters.group_size, settings.machine_rank_count)
        self._context = context = NodeContext(
            settings=settings,
            job_id=job.job_id,
            store=network.partition.wrap_store(store),
            network=network,
            cache=BundleCache(pool, self._submit, cores),
            tasks=Tasks(self._handle_task_error),
            ticker=self._ticker,
            submit=self._submit,
            record=self._record,
            save_events=lambda: self._reporter.save_events(context),
            wait_for_lines=lambda: self._reporter.wait_for_lines(),
            save_lines=lambda is_switch: self._save_lines(is_switch),
            outbound=TokenBucket(settings.link_bytes_per_second),
            inbound=TokenBucket(settings.link_bytes_per_second),
            is_text_behind=lambda: self._reporter.is_behind,
            has_evidence_ended=self._node.agent.has_evidence_ended,
        )
        self._resources = NodeResources(context)
        self._is_supervised = supervisor is not None
        self._reporter: Reporter = (
            SupervisedReporter(
                supervisor,
                self._handle_supervisor_request,
                context.store,
                job,
                settings.work_directory,
            )
            if supervisor
            else StandaloneReporter(context.store, settings.node_id, job)
        )
        self._lines = LineDurability(
            context,
            self._reporter.logs,
            lambda: self._node.election.leader,
            lambda: self._node.agent.plan.routes,
        )
        self._ranks = Instances(
            context, self._reporter.print_lines, self._reporter.print_error_text
        )
        self._control = ControlConnections(network, context.tasks, self._submit)
        self._store_access = StoreAccess(context, job.identity)
        self._transfers = Transfers(context)
        self._growth = GrowthMeter(settings.link_bytes_per_second)
        self._growth_lock = asyncio.Lock()
        self._publications = FilePublications(
            context,
            self._store_access.log,
            lambda: self._node.agent.directive.log_position,
            self._transfers.flush_bucket,
        )

    @property
    def context(self) -> NodeContext:
        """The node's services, for tasks that run beside the agent."""
        return self._context

    def get_status(self) -> JobStatus | None:
        """Return the job's status if this node coordinates."""
        now, problem = time.monotonic(), self._last_problem
        if (status := self._progress.annotate_status(self._node.get_status(now), now)) is None:
            return None
        status = replace(
            status, reported_at=time.time(), resume_command=self._settings.resume_command
        )
        if (rejection := self._context.store_rejection) and not status.has_ended:
            note = f"{STORE_REJECTION} {self._settings.node_id}: {rejection}"
            status = replace(status, message="; ".join(filter(None, (status.message, note))))
        if problem is None:
            return status
        return replace(status, last_problem=problem.message, last_problem_time=problem.time)

    def describe_departure(self) -> str:
        """Return why `run` returned without an outcome."""
        state = self._node.agent.get_state()
        if self._node.election.is_excluded:
            return "the coordinator is unreachable"
        if state.notice_seconds is not None:
            return "the node has a reclaim notice"
        if state.fault is not None:
            return f"the coordinator evicted the node: {state.fault.message}"
        return "the node was drained" if state.is_draining else "the coordinator evicted the node"

    async def run(self) -> Outcome | None:
        """Serve until the job ends or the node is dismissed."""
        context, settings = self._context, self._settings
        self._loop.set_exception_handler(
            lambda _, details: self._handle_error(
                details.get("exception") or RuntimeError(details["message"])
            )
        )
        self._record(
            history.NodeStarted(
                pid=os.getpid(),
                failure_domain=settings.failure_domain,
                max_loss_seconds=settings.parameters.max_loss_seconds,
            )
        )
        for signal_number in NOTICE_SIGNALS:
            notice = events.Noticed(get_notice_seconds(settings, signal_number))
            self._loop.add_signal_handler(signal_number, self._submit, notice)
        self._loop.add_signal_handler(signal.SIGINT, self._request_stop)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [*NOTICE_SIGNALS, signal.SIGINT])
        self._ranks.fork_server.start_server()
        context.tasks.start(self._reporter.run())
        context.tasks.start(self._resources.run())
        context.tasks.start(self._sample_periodically())
        context.tasks.start(self._publish_status_periodically())
        context.tasks.start(
            context.network.serve(self._listener, settings.node_id, context.tasks, self._serve)
        )
        try:
            return await self._outcome
        finally:
            await self._finish_writes()

    def _submit(self, event: events.Event) -> None:
        """Events are applied at once, and instructions follow after all events that are ready."""
        if isinstance(event, events.InstanceFailed):
            self._context.tasks.start(self._submit_failure(event))
        else:
            self._apply(event)

    async def _submit_failure(self, event: events.InstanceFailed) -> None:
        self._apply(await self._resources.explain_failure(event))

    def _apply(self, event: events.Event) -> None:
        now = time.monotonic()
        self._node.handle(event, now)
        if self._idleness.note_event(event, now):
            self._ticker.set_idle(False)
        match event:
            case events.Received(message=Report(state=None)):
                return  # A member's heartbeat can wait for the poll of the next sample.
            case events.Received(message=Ping()) if self._ticker.is_idle:
                return
            case events.CaptureDone():
                if (
                    captured := self._ranks.instances.get(event.instance_id)
                ) and not captured.group:
                    self._ranks.slowdown.count_capture()
                self._context.tasks.start(self._free_idle_buffers())
                ids = (event.summary.checkpoint_id, self._node.agent.directive.retained_ids)
                is_departing = self._node.agent.is_departing
                self._context.tasks.start(
                    self._growth.note_capture(*ids, is_departing=is_departing)
                )
            case events.LoadDone():
                self._context.tasks.start(self._growth.note_load())
            case events.Noticed() | events.DrainRequested():
                self._submit_sample()  # The first report of a departure has the ranks' size.
                self._context.tasks.start(self._sample_rank_bytes())
        if not self._is_poll_scheduled:
            self._is_poll_scheduled = True
            self._loop.call_soon(self._poll)

    def _poll(self) -> None:
        self._is_poll_scheduled = False
        if self._outcome.done():
            return
        output = self._node.poll(now := time.monotonic())
        self._idleness.note_output(output, now)
        self._ticker.set_idle(self._idleness.is_idle(now))
        for item in output:
            if isinstance(item, history.Entry):
                self._record(item)
                continue
            try:
                self._execute(item)
            except Exception as error:
                if describe_shortage(error) is None:
                    raise
                self._handle_error(error)  # The other instructions may pass checkpoints on.
        self._ranks.measure_slowdown(self._node.agent.directive.background_work)
        self._resources.is_restoring = self._ranks.is_restoring
        self._ranks.reserve_buffers(self._node.agent.directive.spare_group_bytes)
        if self._poll_timer is None and (poll_time := self._node.get_poll_time()) is not None:
            delay_seconds = max(TIMER_RESOLUTION_SECONDS, poll_time - time.monotonic())
            self._poll_timer = self._loop.call_later(delay_seconds, self._handle_poll_timer)

    def _handle_poll_timer(self) -> None:
        self._poll_timer = None
        self._poll()

    def _execute(self, instruction: instructions.Instruction) -> None:
        context, transfers = self._context, self._transfers
        match instruction:
            case instructions.Send():
                self._control.send(instruction.connection_id, instruction.message)
            case instructions.Connect():
                self._control.connect(instruction)
            case instructions.Disconnect():
                self._control.disconnect(instruction.connection_id)
            case instructions.Append():
                context.tasks.start(self._append(instruction.record))
            case instructions.ReadStore():
                context.tasks.start(self._store_access.read_store(instruction))
            case instructions.WriteHeartbeat():
                self._write_heartbeat(instruction.heartbeat)
            case instructions.CollectGarbage():
                self._store_access.collect_garbage(instruction)
            case instructions.ApplyPlan():
                self._ranks.apply_plan(instruction.plan)
            case instructions.InstanceInstruction():
                self._ranks.execute(instruction)
            case instructions.StartFetch():
                transfers.start_fetch(instruction)
            case instructions.CancelFetch():
                transfers.cancel_fetch(instruction.key)
            case instructions.StartUpload():
                transfers.start_upload(instruction.key)
            case instructions.CancelUpload():
                transfers.cancel_upload(instruction.key)
            case instructions.SetUploadRate():
                transfers.flush_bucket.rescale(instruction.bytes_per_second)
            case instructions.SetPublicationPaused():
                self._publications.set_paused(instruction.is_paused)
            case instructions.ReleaseBundle():
                context.cache.release(instruction.key)
                context.tasks.start(prepare_capture(context.cache))
            case instructions.SpillBundle():
                context.tasks.start(spill_bundle(context, context.cache.pin(instruction.key)))
            case instructions.PublishOutput():
                bundle, ballot = context.cache.pin(instruction.key), self._node.election.ballot
                context.tasks.start(
                    self._publications.publish(bundle, instruction.is_final, ballot)
                )
            case instructions.Exit():
                self._outcome.set_result(instruction.outcome)

    def _write_heartbeat(self, heartbeat: StoreHeartbeat | None) -> None:
        period_seconds = self._settings.parameters.idle_store_heartbeat_seconds
        is_due = self._heartbeat_period.advance(period_seconds)
        if is_due or heartbeat is None or not self._ticker.is_idle:
            self._store_access.write_heartbeat(heartbeat)

    async def _serve(self, connection: socket.socket, request: requests.AnyRequest) -> None:
        match request:
            case requests.ControlRequest():
                await self._control.accept(connection)
            case requests.RankRequest():
                await self._ranks.accept_rank_connection(connection, request)
            case requests.FileRequest():
                await self._ranks.accept_file_connection(connection, request)
            case requests.ChunkRequest():
                data = await find_local_copy(self._context, request.digest)
                await self._context.network.reply(connection, data)
            case requests.RankPairsRequest():
                await self._context.network.reply(connection, self._ranks.list_pairs(request.group))
            case requests.ShadowRequest():
                self._ranks.accept_shadow_connection(connection, request)
            case requests.PiecesRequest():
                await send_pieces(self._context, connection, request)
            case requests.StatusRequest():
                status = self.get_status() or await self._fetch_status()
                await self._context.network.reply(connection, status)
            case requests.ForwardedStatusRequest():
                await self._context.network.reply(connection, self.get_status())
            case requests.StopRequest():
                self._submit(events.StopRequested())
                await self._context.network.reply(connection, self.get_status())
            case requests.SaveRequest():
                progress = self._node.request_save(
                    request.epoch,
                    request.required_step,
                    request.counts_collectives,
                    request.seconds_at_risk,
                )
                self._idleness.note_activity(time.monotonic())
                self._ticker.set_idle(False)
                await self._context.network.reply(connection, progress)
            case requests.NonceRequest():
                arguments = (self._context.store, self._context.job_id, request.nonce)
                is_found = await run_in_thread(has_nonce, *arguments)
                await self._context.network.reply(connection, is_found)
            case requests.LogBatchRequest():
                self._lines.add_batch_part(request)
                await self._context.network.reply(connection, None)
            case requests.DrainRequest():
                self._submit(events.DrainRequested(request.is_cancelled))
                await self._context.network.reply(connection, None)

    async def _fetch_status(self) -> JobStatus | None:
        """The log names a former coordinator while its successor cannot write to the store."""
        leader = self._node.election.leader
        if leader and leader.node_id != self._settings.node_id:
            request = requests.ForwardedStatusRequest()
            decoder: msgspec.msgpack.Decoder[JobStatus | None]
            decoder = msgspec.msgpack.Decoder(JobStatus | None)
            with contextlib.suppress(OSError):
                async with asyncio.timeout(FORWARDING_TIMEOUT_SECONDS):
                    network = self._context.network
                    return await network.call(leader.node_id, leader.address, request, decoder)
        return None

    async def _sample_periodically(self) -> None:
        parameters = self._settings.parameters
        member_sample_count = 2 if parameters.group_count > MAX_FINELY_SAMPLED_NODE_COUNT else 4
        while True:
            self._submit_sample()
            self._report_suspended_processes()
            sample_count = 8 if self._node.coordinator else member_sample_count
            await self._ticker.wait(parameters.heartbeat_seconds / sample_count)

    def _report_suspended_processes(self) -> None:
        previous, self._suspended_pids = (
            self._suspended_pids,
            self._resources.activity.suspended_pids,
        )
        if pids := " ".join(map(str, sorted(self._suspended_pids - previous))):
            message = f"a signal has suspended processes of the runtime; run `kill -CONT {pids}`"
            self._record(history.Problem(message=message))

    async def _sample_rank_bytes(self) -> None:
        self._resources.rank_bytes = await run_in_thread(read_rank_bytes)
        self._submit_sample()
        async with self._growth_lock:
            while self._node.agent.is_departing:
                await self._growth.sample_shared_memory()
                await asyncio.sleep(SAMPLE_SECONDS)

    def _submit_sample(self) -> None:
        instances = self._ranks.instances.values()
        measurements = Measurements(
            step_seconds=max((item.step_seconds for item in instances), default=0.0),
            capture_seconds=max((item.cuts.pause_seconds for item in instances), default=0),
            transfer_seconds=self._transfers.transfer_seconds,
            upload_seconds=self._transfers.upload_seconds,
            fetch_times=self._transfers.project_fetch_times(),
            free_memory_bytes=self._resources.free_bytes,
            used_memory_bytes=self._resources.used_bytes,
            is_preparing=self._resources.is_preparing,
            speed=self._resources.speed_meter.speed,
            checkpoint_seconds=self._ranks.slowdown.checkpoint_seconds,
            flush_share=self._ranks.slowdown.flush_share,
            longest_step_seconds=max(
                (item.longest_step_seconds for item in instances), default=0.0
            ),
        )
        agent = self._node.agent
        if agent.is_departing and (committed_id := agent.directive.committed_id):
            bundles = (
                self._context.cache.bundles.get((committed_id, item.group)) for item in instances
            )
            byte_count = sum(bundle.count_stored_bytes() for bundle in bundles if bundle)
            measurements = self._growth.extrapolate_costs(
                measurements,
                committed_id,
                byte_count,
                self._resources.rank_bytes,
                self._transfers.bytes_per_second,
            )
        failure_count = max(self._context.store_failure_counts.values(), default=None)
        uses_cpu = self._resources.activity.is_computing(time.monotonic())
        samples = self._ranks.sample(uses_cpu or failure_count is not None)
        is_stopped = all(sample.is_stopped for sample in samples)
        self._context.send_control.is_urgent = is_stopped or agent.is_departing
        self._submit(events.Sampled(samples, measurements, failure_count))

    async def _publish_status_periodically(self) -> None:
        write_period, parameters = PeriodCounter(), self._settings.parameters
        unit_seconds = parameters.heartbeat_seconds / 2
        unit_count = math.ceil(STATUS_SECONDS_PER_NODE * parameters.group_count / unit_seconds)
        previous_period_seconds = STATUS_WRITE_SECONDS
        while True:
            await self._ticker.wait(unit_count * unit_seconds)
            period_seconds = self._scale_period(STATUS_WRITE_SECONDS)
            tick_seconds = unit_count * unit_seconds
            if self._ticker.is_idle:
                tick_seconds += parameters.idle_period_seconds
            is_write_due = write_period.advance(period_seconds)
            is_write_due |= period_seconds > previous_period_seconds
            previous_period_seconds = period_seconds
            is_needed = is_write_due or self._is_supervised or not self._ticker.is_idle
            if is_needed and (status := self.get_status()):
                self._idleness.note_status(status)
                self._reporter.report_status(status)
                if is_write_due or self._store_access.is_status_outdated(status):
                    self._store_access.write_status(status, period_seconds + tick_seconds)

    def _scale_period(self, seconds: float) -> float:
        return IDLE_SLOWDOWN * seconds if self._ticker.is_idle else seconds

    async def _free_idle_buffers(self) -> None:
        await run_in_thread(self._context.cache.pool.free_idle_buffers)

    async def _finish_writes(self) -> None:
        deadline = time.monotonic() + self._settings.parameters.failure_timeout_seconds
        self._store_access.write_heartbeat(None)
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                await self._reporter.flush()
                while not self._store_access.is_idle:
                    await asyncio.sleep(0.002)
        except TimeoutError:
            pass  # Only the event log's end and clean-up are left undone.
        await self._lines.hand_over_lines()

    async def _save_lines(self, is_switch: bool) -> None:
        await self._reporter.record_unwritten_text(0.0 if is_switch else WRITE_SECONDS)
        await self._lines.save_lines(is_switch)

    async def _append(self, record: Record) -> None:
        await self._lines.write_lines(record)
        await self._store_access.append(record)

    def _record(self, entry: history.Entry) -> None:
        is_notable = isinstance(entry, history.RecoveryFinished | history.JobEnded)
        if (is_notable or self._reporter.has_breakpoint(entry)) and (status := self.get_status()):
            self._reporter.report_status(status)
            if isinstance(entry, history.JobEnded):
                # A short job has had no periodic write. The stored state shows only after a resume.
                self._store_access.write_status(replace(status, state="starting", message=""))
        stamped = replace(entry, time=time.time(), node_id=self._settings.node_id)
        if isinstance(stamped, history.Problem):
            self._last_problem = stamped
        # A warned node that has no replacement is killed before `_finish_writes`.
        if isinstance(entry, history.NoticeReceived) or (
            isinstance(entry, history.Captured) and self._node.agent.deadline is not None
        ):
            self._context.tasks.start(self._lines.send_lines(WRITE_SECONDS))
        self._reporter.record(cast(history.AnyEntry, stamped))

    def _request_stop(self) -> None:
        """A second Ctrl-C ends the agent at once."""
        self._loop.remove_signal_handler(signal.SIGINT)
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        self._submit(events.StopRequested())

    def _handle_supervisor_request(self, request: supervisor_messages.FromSupervisor) -> None:
        match request:
            case supervisor_messages.DeliverNotice():
                self._loop.call_soon(self._submit, events.Noticed(request.notice_seconds))
            case supervisor_messages.RequestStop():
                self._loop.call_soon(self._submit, events.StopRequested())
            case supervisor_messages.SetStepGate():
                self._ranks.set_gate(request.step)
            case supervisor_messages.SetPartition():
                partition = self._context.network.partition
                partition.set(request.is_partitioned, request.is_store_reachable)
                self._control.flush_all()

    def _handle_task_error(self, error: BaseException) -> None:
        """A node without disk or memory stays until its bundles are saved elsewhere."""
        is_disk_error = isinstance(error, OSError) and error.errno in DISK_ERRNOS
        if is_disk_error or isinstance(error, CacheError):
            message = f"{self._settings.node_id} cannot work: {error}"
            self._submit(events.NodeFaulted(NodeFault(message)))
        else:
            self._handle_error(error)

    def _handle_error(self, error: BaseException) -> None:
        """An error in the program or its data stops the job. Any other one ends only this node.

        After a shortage the node stays until its bundles are saved elsewhere.
        """
        if shortage := describe_shortage(error):
            self._reserve.release()
            message = f"{self._settings.node_id} cannot work: {shortage}"
            self._submit(events.NodeFaulted(NodeFault(message)))
        elif isinstance(error, TideoverError) and not isinstance(error, ConfigurationError):
            self._submit(events.ErrorRaised(str(error)))
        elif not self._outcome.done():
            if not isinstance(error, TideoverError):
                text = "".join(traceback.format_exception(error)).rstrip()
                self._record(history.Problem(message=f"the agent failed:\n{text}"))
            self._outcome.set_exception(error)
