"""The entry point of an agent process."""

import atexit
import contextlib
import fcntl
import importlib
import os
import resource
import signal
import socket
import time

import uvloop
from msgspec.structs import replace

from tideover.admin.client import JobClient
from tideover.agent.agent import Agent
from tideover.agent.files.copied_store import record_store_copy
from tideover.agent.logs.descriptions import describe_start
from tideover.agent.notifications import Notifier
from tideover.agent.provisioning.provisioner import Provisioner
from tideover.agent.settings import NodeSettings
from tideover.agent.startup.finished_job import check_finished_job
from tideover.agent.startup.format_version import raise_format_version
from tideover.agent.startup.job_options import check_job_options
from tideover.agent.startup.registration import describe_job, register_job
from tideover.agent.startup.restart import add_origin, import_origin
from tideover.agent.startup.runs import join_run
from tideover.agent.startup.store_identity import check_store_identity
from tideover.agent.startup.upgrade import apply_upgrade, describe_revert, upgrade_job
from tideover.agent.stdin import store_stdin
from tideover.agent.supervisor_messages import AgentFailed
from tideover.connections.framing import encode_frame
from tideover.errors import ConfigurationError, CorruptDataError, StoreError, TideoverError
from tideover.protocol.records import JobDescription, Outcome, Record
from tideover.store.base import RejectedRequestError, Store
from tideover.store.commit_log import CommitLog
from tideover.store.evidence import print_evidence_location
from tideover.store.location import open_store
from tideover.store.output_access import has_output, share_output
from tideover.store.temporary_files import report_temporary_files
from tideover.support.console import print_message
from tideover.support.limits import limit_thread_reservations
from tideover.support.notice_signals import NOTICE_SIGNALS

SHARED_MODULES = ("encodings.idna",)
DESCRIPTOR_TABLE_SIZE = 16384

EXIT_FAILED = 1
EXIT_RUN_ENDED = 3  # The job had stopped or failed under this node's run id before it started.
EXIT_NOT_FINISHED = 75  # EX_TEMPFAIL: the job was stopped, or goes on without this node.


class EarlyNoticeError(Exception):
    """A notice signal arrived before the node joined the job."""


def preload_modules() -> None:
    """Import what forked agents would otherwise import each into memory of its own."""
    for name in SHARED_MODULES:
        importlib.import_module(name)


def run_agent(settings: NodeSettings, supervisor: socket.socket | None) -> int:
    """Run one node in this process, which must have no other thread. Return the exit code."""
    # A notice that comes before the agent can handle it stays pending.
    signal.pthread_sigmask(signal.SIG_BLOCK, NOTICE_SIGNALS)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    limit_thread_reservations()
    _grow_descriptor_table(min(hard_limit, DESCRIPTOR_TABLE_SIZE))
    _lock_against_cleaning(settings.work_directory)
    try:
        if supervisor is None:
            _check_notice()
        store, job, settings, outcome = _join_job(settings, is_supervised=supervisor is not None)
        provisioner = None
        if settings.provisioning:
            provisioner = Provisioner(settings.provisioning, settings, store, job.job_id)
        notifier = Notifier(settings, store, job.job_id) if settings.notify_command else None
        is_late = may_release = outcome is not None
        departure_reason = ""
        if not is_late:
            outcome, may_release, departure_reason = uvloop.run(
                _serve(settings, job, store, supervisor, provisioner, notifier)
            )
            _discard_later_notices()
    except EarlyNoticeError:
        print_message(f"{settings.node_id} exits: the node has a reclaim notice")
        return EXIT_NOT_FINISHED
    except TideoverError as error:
        if supervisor is None:
            raise
        supervisor.sendall(encode_frame(AgentFailed(str(error))))
        return EXIT_FAILED
    if supervisor is None:
        print_evidence_location(outcome, store, settings.job_location)
        reason = (
            _describe_outcome(settings, store, outcome, is_late) if outcome else departure_reason
        )
        print_message(f"{settings.node_id} exits: {reason}")
        if notifier and outcome and not is_late:
            notifier.notify_outcome(outcome)
    if provisioner and may_release:
        provisioner.release_all()
    elif provisioner and outcome:
        provisioner.release_own_machine()
    if outcome and outcome.state == "finished":
        return 0
    if outcome and is_late:
        return EXIT_RUN_ENDED
    return EXIT_FAILED if outcome and outcome.state == "failed" else EXIT_NOT_FINISHED


def _describe_outcome(settings: NodeSettings, store: Store, outcome: Outcome, is_late: bool) -> str:
    if outcome.state == "finished":
        has_temporary_files = report_temporary_files(store, settings.job_location)
        if not has_output(store):
            return f"the job has finished, and wrote no {'other ' * has_temporary_files}files"
        return f"the job has finished, and its output is in {settings.output_location}"
    text = f"the job failed: {outcome.message}" if outcome.state == "failed" else "the job stopped"
    if outcome.state == "failed" and (advice := describe_revert(store)):
        text += f"\n{advice}"
    if is_late:
        text = f"run {settings.run_id} has ended, and only a new --run-id resumes the job; {text}"
    return text


async def _serve(
    settings: NodeSettings,
    job: JobDescription,
    store: Store,
    supervisor: socket.socket | None,
    provisioner: Provisioner | None,
    notifier: Notifier | None,
) -> tuple[Outcome | None, bool, str]:
    """Return the outcome, whether this node was the coordinator at its end, and why it left."""
    async with contextlib.AsyncExitStack() as stack:
        source = None
        if settings.notice_source:
            # Imported here, since aiohttp would slow down the start of every other agent.
            from tideover.agent.notices.watcher import NoticeWatcher, open_source

            source, domain = await stack.enter_async_context(open_source(settings.notice_source))
            settings = replace(settings, failure_domain=settings.failure_domain or domain)
        agent = Agent(settings, job, store, supervisor)
        # These tasks begin once `agent.run` has installed its signal handlers.
        context = agent.context
        if supervisor is None and settings.program.stdin_path is None:
            stack.callback(context.tasks.start(store_stdin(context.store, job, settings)).cancel)
        if source:
            stack.callback(context.tasks.start(NoticeWatcher(source, context).run()).cancel)
        if provisioner:
            stack.callback(context.tasks.start(provisioner.run(context, agent.get_status)).cancel)
        if notifier:
            stack.callback(context.tasks.start(notifier.run(agent.get_status)).cancel)
        return await agent.run(), agent.get_status() is not None, agent.describe_departure()


def _grow_descriptor_table(size: int) -> None:
    """Once there are threads, each doubling of the table blocks for an RCU grace period."""
    with open(os.devnull, "rb") as file:
        os.close(fcntl.fcntl(file, fcntl.F_DUPFD_CLOEXEC, size - 1))


def _lock_against_cleaning(directory: str) -> None:
    """systemd-tmpfiles skips a locked directory. It would delete old output files otherwise."""
    with contextlib.suppress(OSError):  # Some network file systems cannot lock a directory.
        fcntl.flock(os.open(directory, os.O_RDONLY), fcntl.LOCK_SH)


def has_pending_notice() -> bool:
    """Return whether a notice signal has arrived while it was blocked."""
    return not signal.sigpending().isdisjoint(NOTICE_SIGNALS)


def _discard_later_notices() -> None:
    """The exit code is decided. Unlike SIG_IGN, a handler does not pass to a release command."""
    for signal_number in NOTICE_SIGNALS:
        signal.signal(signal_number, lambda *_: None)
        atexit.register(signal.signal, signal_number, signal.SIG_IGN)


def _check_notice() -> None:
    """A node that has not joined holds nothing that the job needs, so it may leave at once."""
    if has_pending_notice():
        raise EarlyNoticeError


def _check_finished_job(
    store: Store,
    settings: NodeSettings,
    job: JobDescription,
    identity: dict[str, str],
    tail: Record,
) -> None:
    """A machine that was requested before the finish must not outlive a refusal."""
    try:
        check_finished_job(store, settings, job, identity, tail)
    except (ConfigurationError, CorruptDataError):
        if settings.provisioning:
            Provisioner(settings.provisioning, settings, store, job.job_id).release_own_machine()
        raise


def _join_job(
    settings: NodeSettings, *, is_supervised: bool
) -> tuple[Store, JobDescription, NodeSettings, Outcome | None]:
    """Wait for the store: a node that boots during an outage joins after it.

    Also return the settings with what the store adds, and the outcome of a run that has ended.
    """
    proposed = describe_job(settings)
    has_reported = is_supervised
    while True:
        try:
            store = open_store(
                settings.store_location, settings.job_name, settings.token, create=not is_supervised
            )
            lease_seconds = settings.parameters.failure_timeout_seconds
            upgraded = upgrade_job(store, proposed, settings, lease_seconds, _check_notice)
            job = register_job(store, add_origin(upgraded, settings, store), settings)
            job = raise_format_version(store, job, settings.token)
            share_output(store, settings.output_umask)
            import_origin(
                settings, store, job, lease_seconds=lease_seconds, check_interruption=_check_notice
            )
            settings = replace(
                settings, reduction_order=job.reduction_order, cpu_features=job.cpu_features
            )
            outcome = None
            parameters = replace(settings.parameters, has_origin=job.origin is not None)
            settings = replace(settings, has_piped_stdin=job.has_piped_stdin, parameters=parameters)
            if is_supervised:
                return store, job, apply_upgrade(settings, job), outcome
            tail = CommitLog(store).read_tail()
            if tail is None:
                raise CorruptDataError("the commit log was deleted while the agent was starting")
            if settings.run_id is not None:
                start_index, outcome = join_run(store, job.job_id, settings.run_id, tail)
                settings = replace(settings, start_index=start_index)
            is_late = outcome is not None or tail.kind == "finish"
            if tail.kind == "finish":
                _check_finished_job(store, settings, job, proposed.identity, tail)
            if not is_late:
                check_store_identity(JobClient(store, settings.token), settings.store_location)
                check_job_options(store, settings, _check_notice)
                record_store_copy(store, job)
                _check_notice()
            state = describe_start(tail, is_late=is_late)
            print_message(
                f"{settings.node_id} starts: the job {settings.job_name!r} in "
                f"{settings.store_location} {state}"
            )
            return store, job, apply_upgrade(settings, job), outcome
        except (StoreError, ConfigurationError) as error:
            # The launcher has tested the store, so a rejection is an outage of the running job.
            is_rejection = isinstance(error.__cause__, RejectedRequestError)
            if isinstance(error, ConfigurationError) and not (is_supervised and is_rejection):
                raise
            if not has_reported:
                print_message(f"waiting for the store: {error}")
            has_reported = True
            if not is_supervised:
                _check_notice()
            time.sleep(settings.parameters.heartbeat_seconds)
