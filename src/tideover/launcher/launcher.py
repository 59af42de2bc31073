"""Runs a job on a cluster of local processes, from the first check to the last clean-up."""

import asyncio
import contextlib
import functools
import os
import resource
import signal
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import uvloop
from msgspec.structs import replace

from tideover.admin.client import JobClient
from tideover.agent.files.software import ReadSurvey
from tideover.agent.logs.descriptions import describe_progress
from tideover.agent.logs.line_printer import LinePrinter
from tideover.agent.logs.log_recorder import LogRecorder
from tideover.agent.settings import NodeSettings
from tideover.agent.startup.cpu_features import probe_cpu_features
from tideover.agent.startup.rank_environment import get_rank_environment
from tideover.agent.stdin import store_stdin
from tideover.analysis.condensing import condense_entries
from tideover.analysis.summary import Summary, summarize
from tideover.errors import StoreError, TideoverError
from tideover.launcher.cluster import Cluster, Observer
from tideover.launcher.display import Display
from tideover.launcher.event_recorder import EventRecorder
from tideover.launcher.faults.injector import FaultInjector
from tideover.launcher.fork_client import ForkClient, start_fork_server
from tideover.launcher.helper_process import HelperProcess
from tideover.launcher.job_lock import RENEWAL_SECONDS, JobLock, JobRunningError, lock_job
from tideover.launcher.log_observer import LogObserver
from tideover.launcher.preparation import find_next_node_index, prepare_job
from tideover.launcher.settings import ClusterSettings
from tideover.launcher.store_process import ServerSettings, StoreProcess
from tideover.protocol.history import JobEnded
from tideover.protocol.records import JobDescription, Outcome
from tideover.protocol.status import JobStatus
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.store.event_log import iterate_events
from tideover.support.notice_signals import NOTICE_SIGNALS
from tideover.support.ticks import get_tick_delay

EXIT_GRACE_SECONDS = 3.0


@dataclass(frozen=True)
class RunResult:
    """How one invocation ended. `start_time` is in seconds since the Unix epoch."""

    outcome: Outcome
    store: Store
    start_time: float
    was_finished: bool = False
    has_lost_output: bool = False  # Standard output lacks lines.

    def compute_summary(self) -> Summary:
        """Summarize the entries of this invocation."""
        entries = (
            entry
            for entry in iterate_events(self.store, skips_corrupt=True)
            if entry.time >= self.start_time
        )
        return summarize(condense_entries(entries), self.outcome.state)


def run_job(
    settings: ClusterSettings,
    observers: Sequence[Observer] = (),
    output_descriptor: int = 1,
    describe_status: Callable[[JobStatus], str] = describe_progress,
    read_survey: ReadSurvey | None = None,
) -> RunResult:
    """Start or resume the job, and return when it has ended and no node is left."""
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with contextlib.ExitStack() as stack:
        lock = stack.enter_context(lock_job(settings.node.store_location, settings.node.job_name))
        # It imports the agent's modules while this process checks the machine and the job.
        fork_server = start_fork_server(
            get_rank_environment(settings.node.cpu_level)
            | settings.get_store_environment(len(os.sched_getaffinity(0)))
        )
        stack.callback(fork_server.discard_if_unused)
        cpu_features = settings.node.cpu_features or probe_cpu_features(settings.node.cpu_level)
        settings = replace(settings, node=replace(settings.node, cpu_features=cpu_features))
        store, tail = prepare_job(settings, lock, read_survey)
        start_time = time.time()
        if tail.outcome and tail.outcome.state == "finished":
            return RunResult(tail.outcome, store, start_time, was_finished=True)
        settings = replace(settings, node=replace(settings.node, start_index=tail.index))
        first_index = find_next_node_index(store, tail)
        store.has_long_timeouts = False
        with contextlib.closing(Display(output_descriptor, describe_status)) as display:
            outcome = uvloop.run(
                _run_cluster(settings, store, lock, fork_server, first_index, display, observers)
            )
        store.has_long_timeouts = True
        return RunResult(outcome, store, start_time, has_lost_output=display.has_lost_output)


async def _run_cluster(
    settings: ClusterSettings,
    store: Store,
    lock: JobLock,
    fork_server: HelperProcess,
    first_index: int,
    display: Display,
    observers: Sequence[Observer],
) -> Outcome:
    node = settings.node
    async with contextlib.AsyncExitStack() as stack:
        store_process = None
        if settings.needs_file_server:
            store_process = StoreProcess(
                ServerSettings(node.store_location, node.token, settings.store_bytes_per_second)
            )
            stack.push_async_callback(store_process.close)
            url = await store_process.wait_for_url()
            settings = replace(settings, node=replace(node, store_location=url))
        recorder = EventRecorder(store, display.show_message)
        stack.push_async_callback(recorder.flush)
        job = JobClient(store, None).job
        log_recorder = LogRecorder(store, job.job_id, writer_count=1)
        stack.push_async_callback(log_recorder.flush)
        printer = LinePrinter(
            display.show_output, store, job.job_id, job.rank_count, is_terminal=display.is_terminal
        )
        stack.push_async_callback(printer.flush)
        read_outcome = functools.partial(_read_outcome, CommitLog(store), node.start_index or 0)
        cluster = Cluster(
            settings,
            ForkClient(fork_server, settings.node),
            first_index,
            [
                recorder,
                LogObserver(log_recorder, printer),
                display,
                FaultInjector(store_process),
                *observers,
            ],
            read_outcome,
        )
        stack.push_async_callback(cluster.close, EXIT_GRACE_SECONDS)
        _handle_signals(cluster, display)
        cluster.start()
        stack.callback(asyncio.create_task(_watch_lease(lock, cluster)).cancel)
        stack.callback(asyncio.create_task(_pass_stdin(store, job, node, cluster)).cancel)
        try:
            outcome = await cluster.outcome
        except TideoverError as error:
            outcome = Outcome("failed", str(error))
        if lock.is_lost:
            raise JobRunningError(
                f"another process has taken over or deleted the job {node.job_name!r} while this "
                "launcher was suspended or cut off from the store"
            )
        if not recorder.has_job_ended:
            # The finish record decides, even if the launcher gave up before it heard of it.
            recorded = await asyncio.to_thread(read_outcome)
            if recorded and recorded.state == "finished":
                outcome = recorded
            cluster.record(JobEnded(outcome=outcome))
        return outcome


async def _pass_stdin(
    store: Store, job: JobDescription, node: NodeSettings, cluster: Cluster
) -> None:
    try:
        await store_stdin(store, job, node)
    except TideoverError as error:
        cluster.request_stop(str(error))


async def _watch_lease(lock: JobLock, cluster: Cluster) -> None:
    while not lock.is_lost:
        await asyncio.sleep(get_tick_delay(RENEWAL_SECONDS / 2))
    cluster.kill_all()


def _read_outcome(log: CommitLog, start_index: int) -> Outcome | None:
    """Return this run's recorded outcome, or None if there is none or the store is down."""
    try:
        tail = log.read_tail()
    except StoreError:
        return None
    return tail.outcome if tail and tail.index > start_index else None


def _handle_signals(cluster: Cluster, display: Display) -> None:
    has_interrupted = False

    def handle_signal(signal_number: int) -> None:
        nonlocal has_interrupted
        if signal_number == signal.SIGINT and has_interrupted:
            display.show_message("killing every node")
            cluster.kill_all()
        elif not has_interrupted:
            has_interrupted = True
            display.show_message("saving and stopping; press Ctrl-C again to stop without saving")
            cluster.request_stop()

    for signal_number in (signal.SIGINT, signal.SIGHUP, *NOTICE_SIGNALS):
        # `nohup` ignores SIGHUP so that the job outlives its terminal.
        if signal_number != signal.SIGHUP or signal.getsignal(signal_number) != signal.SIG_IGN:
            asyncio.get_running_loop().add_signal_handler(
                signal_number, handle_signal, signal_number
            )
