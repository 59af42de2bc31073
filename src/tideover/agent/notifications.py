"""Runs `--notify-command` once for each event of a job, whichever node coordinates.

A node claims an event by creating an object in the store, and adds a second one when the command
has ended. If that one stays missing, the node is presumed lost and another one repeats the command.
"""

import asyncio
import contextlib
import itertools
import math
import secrets
import time
from collections.abc import Callable
from typing import Literal, NamedTuple

from msgspec.structs import replace

from tideover.agent.progress import STORE_REJECTION, describe_stall
from tideover.agent.settings import NodeSettings
from tideover.agent.user_commands import run_user_command
from tideover.errors import StoreError
from tideover.protocol.records import Outcome
from tideover.protocol.status import JobStatus
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.support.console import print_message
from tideover.support.tasks import run_in_thread
from tideover.support.units import format_duration

COMMAND_TIMEOUT_SECONDS = 60.0
CLAIM_TIMEOUT_SECONDS = 75.0
POLL_SECONDS = 0.5
CHECK_SECONDS = 10.0
# Far below the limits of an environment variable and of common messaging services.
MAX_MESSAGE_LENGTH = 4000


class Event(NamedTuple):
    """`name` is equal for the same event on every node, within one run of the job."""

    kind: Literal["finished", "failed", "stalled", "waiting"]
    name: str
    message: str


class Notifier:
    """Runs on every agent. Only the coordinator watches a running job."""

    def __init__(self, settings: NodeSettings, store: Store, job_id: str) -> None:
        self._settings, self._store, self._job_id = settings, store, job_id
        self._claim = secrets.token_hex(8).encode()
        self._executed_names: set[str] = set()
        self._recorded_names: set[str] = set()
        self._shortage_since: float | None = None
        self._may_have_waited = True
        self._waited_at = -math.inf

    async def run(self, get_status: Callable[[], JobStatus | None]) -> None:
        """Watch the job until cancelled."""
        while True:
            await asyncio.sleep(min(CHECK_SECONDS, self._settings.notify_delay_seconds / 2))
            if status := get_status():
                await run_in_thread(self.check_status, status, time.monotonic())
            else:
                self._shortage_since, self._may_have_waited = None, True

    def check_status(self, status: JobStatus, now: float) -> None:
        """Notify of a shortage or a stall that has lasted for `--notify-delay`."""
        if status.has_ended:
            return
        delay_seconds, parameters = self._settings.notify_delay_seconds, self._settings.parameters
        # A node with a notice still counts, so a takeover neither starts nor prolongs a shortage.
        node_count = len(status.nodes)
        if node_count < parameters.group_count:
            self._may_have_waited = True
            self._shortage_since = now if self._shortage_since is None else self._shortage_since
            if now - self._shortage_since >= delay_seconds:
                nodes = f"{node_count} of {parameters.group_count} nodes"
                message = f"waits for capacity: it has {nodes}, at step {status.step}"
                self._deliver_despite_outage(Event("waiting", "waiting", message))
            if status.state != "running":
                self._waited_at = now
                return
        else:
            self._shortage_since = None
            self._end_wait()
        seconds = now - self._waited_at  # A wait for capacity is no part of a stall.
        status = replace(
            status,
            seconds_without_progress=min(status.seconds_without_progress, seconds),
            seconds_at_risk=min(status.seconds_at_risk, seconds),
        )
        reason = describe_stall(status, delay_seconds)
        if not reason and status.seconds_at_risk > parameters.max_loss_seconds + delay_seconds:
            reason = f"no checkpoint was committed for {format_duration(status.seconds_at_risk)}"
        if reason:
            problem = status.last_problem and f"\nLast problem: {status.last_problem}"
            message = f"has stalled at step {status.step}: {reason}{problem}"
            # The commits of repeated steps do not end a stall.
            is_repeating = status.step < status.highest_step
            name = f"stalled-{status.highest_step if is_repeating else status.committed_step}"
            if STORE_REJECTION in status.message:  # Only the user can end it, so it is a new event.
                name += "-rejected"
            self._deliver_despite_outage(Event("stalled", name, message))

    def notify_outcome(self, outcome: Outcome) -> None:
        """Return when some node has run the command, since an exit may end the whole fleet."""
        try:
            if event := create_outcome_event(outcome, self._settings):
                self._deliver(event)
        except StoreError as error:
            print_message(f"--notify-command may not have run: {error}")

    def _deliver_despite_outage(self, event: Event) -> None:
        """Without the store no other node can become the coordinator, so the claim can follow."""
        if event.name not in self._recorded_names:
            try:
                self._deliver(event)
                self._recorded_names.add(event.name)
            except StoreError:
                self._execute(event)

    def _deliver(self, event: Event) -> None:
        prefix = self._read_prefix(event.name)
        for attempt in itertools.count():
            if self._store.get_size(f"{prefix}done") is not None:
                return
            if self._store.create(f"{prefix}{attempt}", self._claim) == self._claim:
                self._execute(event)
                self._store.put(f"{prefix}done", b"")
                return
            deadline = time.monotonic() + CLAIM_TIMEOUT_SECONDS
            while time.monotonic() < deadline and self._store.get_size(f"{prefix}done") is None:
                time.sleep(POLL_SECONDS)

    def _end_wait(self) -> None:
        """Make the next shortage a new event."""
        if self._may_have_waited:
            with contextlib.suppress(StoreError):
                for key in self._store.list_keys(self._read_prefix("waiting")):
                    self._store.delete(key)
                self._executed_names.discard("waiting")
                self._recorded_names.discard("waiting")
                self._may_have_waited = False

    def _read_prefix(self, name: str) -> str:
        tail = CommitLog(self._store).read_tail()
        return f"notifications/{self._job_id}/{tail.run_index if tail else 0}-{name}/"

    def _execute(self, event: Event) -> None:
        if event.name not in self._executed_names:
            self._executed_names.add(event.name)
            run_notify_command(event, self._settings)


def create_outcome_event(outcome: Outcome, settings: NodeSettings) -> Event | None:
    """A stop is no event, since the user has asked for it."""
    if outcome.state == "finished":
        message = f"has finished, and its output is in {settings.output_location}"
        return Event("finished", "finished", message)
    if outcome.state == "failed":
        return Event("failed", "failed", f"failed: {outcome.message}")
    return None


def run_notify_command(event: Event, settings: NodeSettings) -> None:
    """The message is in a variable, so no text of the program becomes part of a command line."""
    message = f"The job {settings.job_name!r} {event.message}".replace("\0", "\\0")
    if len(message) > MAX_MESSAGE_LENGTH:  # A traceback ends with its cause.
        length = MAX_MESSAGE_LENGTH // 2
        message = f"{message[:length]}\n...\n{message[-length:]}"
    variables = {"TIDEOVER_EVENT": event.kind, "TIDEOVER_EVENT_MESSAGE": message}
    command = settings.notify_command
    if error := run_user_command(command, variables, settings, COMMAND_TIMEOUT_SECONDS):
        print_message(f"--notify-command failed for the event {event.kind!r}: {error}")
