"""Stops a job, saves it or drains a node. Each request is repeated until it has taken effect."""

import math
import time
from collections.abc import Callable, Collection, Iterator

from msgspec.structs import replace

from tideover.admin.client import JobClient
from tideover.connections.requests import DrainRequest, SaveRequest, StopRequest
from tideover.errors import ConfigurationError, StoreError, TideoverError
from tideover.protocol.records import Outcome, Record
from tideover.protocol.status import JobStatus, NodeStatus, SaveProgress
from tideover.store.checkpoints import CheckpointStore
from tideover.support.console import LONG_WAIT_SECONDS
from tideover.support.units import format_duration

MIN_POLL_SECONDS = 0.05
MAX_POLL_SECONDS = 1.0
JOIN_SECONDS = 1.0
# Several times what an election takes with the default --failure-timeout.
COORDINATOR_TIMEOUT_SECONDS = 60.0
# A launcher records this just before it resumes the job, so it ends no operation.
ABANDONED_RUN_OUTCOME = Outcome("stopped", "every node of the previous run is gone")


def resolve_node_id(prefix: str, node_ids: Collection[str]) -> str:
    """Return the only id that starts with `prefix`, which must not end inside a number.

    `host3` thus never selects `host30-1a2b`, even after the node on host3 has left.
    """
    candidates = [node_id for node_id in node_ids if node_id.startswith(prefix)]
    matches = [
        node_id
        for node_id in candidates
        if prefix and not (prefix[-1].isdigit() and node_id[len(prefix) :][:1].isdigit())
    ]
    if len(matches) == 1:
        return matches[0]
    reason = f"{prefix!r} matches several nodes" if matches else f"the job has no node {prefix!r}"
    raise ConfigurationError(
        f"{reason}; candidates: {', '.join(matches or candidates or node_ids)}"
    )


class Operation:
    """One command's work on a job. It follows the coordinator through the commit log.

    Args:
        timeout_seconds: The limit on the whole operation. With None it ends only when no
            coordinator has answered for `COORDINATOR_TIMEOUT_SECONDS`.
        show_message: Tells the user what the operation waits for.
    """

    def __init__(
        self, client: JobClient, timeout_seconds: float | None, show_message: Callable[[str], None]
    ) -> None:
        self._client = client
        self._timeout_seconds = timeout_seconds
        self._show_message = show_message
        self._shown_messages: set[str] = set()
        self._started_at = self._answered_at = self._reported_at = time.monotonic()

    def stop_job(self) -> Record:
        """Save and stop the job. Return the record of its outcome."""
        tails = self._follow_log()
        while (tail := next(tails)).outcome is None:
            self._note_answer(self._client.call_leader(tail, StopRequest(), JobStatus))
        return tail

    def save_checkpoint(self) -> int:
        """Return the step of a checkpoint in the store that holds all work done before the call."""
        tails, epoch = self._follow_log(), None
        status = self._client.read_status()
        required_step = status.step
        seconds_at_risk = 0.0 if status.state == "starting" else status.seconds_at_risk
        while (tail := next(tails)).outcome is None:
            request = SaveRequest(
                epoch, required_step, not status.has_declared_steps, seconds_at_risk
            )
            progress = self._client.call_leader(tail, request, SaveProgress)
            self._note_answer(progress)
            if progress is None:
                continue
            if progress.stored_step is not None:
                if progress.is_mid_step:
                    self._show_once(
                        "the ranks have not reached the end of their step, so the job can "
                        "resume from this checkpoint, but `tideover export` cannot read it"
                    )
                return progress.stored_step
            epoch, required_step = progress.epoch, progress.required_step
            if progress.step < required_step:
                self._show_once(f"waiting until the job has repeated the steps to {required_step}")
            elif progress.is_repeating:
                self._show_once("waiting until the job has repeated the work that a rollback undid")
        stored = tail.newest_store_commit
        is_complete = stored == tail.newest_commit and tail.outcome.state != "failed"
        if not (stored and is_complete) or tail.has_unsaved_steps or stored.step < required_step:
            raise TideoverError(
                f"the job has {tail.outcome.state}, so it takes no checkpoint; the store has the "
                f"steps below {stored.step if stored else 0}"
            )
        checkpoints = CheckpointStore(self._client.store, self._client.job.job_id)
        if len(checkpoints.list_bundles(stored.checkpoint_id)) < self._client.job.group_count:
            raise TideoverError(
                f"the job has {tail.outcome.state}, and its checkpoint of step {stored.step} has "
                "been deleted from the store"
            )
        return stored.step

    def drain_node(self, node_id: str, *, is_cancelled: bool = False) -> str:
        """Wait until the node has left the job, or with `is_cancelled` until it is staying.

        `node_id` may be a unique prefix. Return the full id.
        """
        node, is_accepted = None, False
        tails = self._follow_log()
        while True:
            if (tail := next(tails)).outcome is not None:
                if node is not None and tail.outcome.state != "failed":
                    return node_id
                raise TideoverError(f"the job has {tail.outcome.state}, so it has no nodes")
            status = self._client.query_status(tail)
            self._note_answer(status)
            if status is None:
                continue
            members = {member.id: member for member in status.nodes}
            # A coordinator that has just started may not have met every node.
            is_absent = node_id not in members and status.state != "recovering"
            if is_absent and node is None and self._answered_at - self._started_at > JOIN_SECONDS:
                node_id, is_absent = resolve_node_id(node_id, members), False
            if (node := members.get(node_id, node)) is None:
                continue
            try:
                request = DrainRequest(is_cancelled)
                self._client.call_node(node.id, node.address, request, bool)
            except OSError as error:
                if is_absent and is_cancelled:
                    raise TideoverError(f"{node_id} has already left the job") from None
                if is_absent and isinstance(error, ConnectionError):
                    return node_id
                if is_absent and is_accepted:
                    raise TideoverError(
                        f"{node_id} has received the drain and runs no ranks, but does not answer. "
                        "Unless its machine has shut down, it may join again"
                    ) from None
                if is_absent:
                    raise TideoverError(
                        f"{node_id} counts as lost and has not received the drain, so it may "
                        "join again. Stop its agent, or drain it again when it returns"
                    ) from None
                if not isinstance(error, ConnectionError):  # Otherwise the agent is exiting.
                    self._show_once(f"{node_id} does not answer at {node.address}; retrying")
            else:
                is_accepted = True
                if is_cancelled:
                    return node_id
                self._report_shortage(node, status)

    def _report_shortage(self, node: NodeStatus, status: JobStatus) -> None:
        staying_count = sum(
            item.seconds_to_deadline is None and item.id != node.id for item in status.nodes
        )
        if status.state == "running" and staying_count < self._client.job.group_count:
            self._show_once(
                f"waiting for a replacement; {node.id} keeps its ranks until one joins, also if "
                "this command ends. --cancel withdraws the drain."
            )

    def _follow_log(self) -> Iterator[Record]:
        """Yield the tail repeatedly. An outcome is not skipped if the job resumes at once."""
        tail = _hide_abandoned_run(self._client.read_tail())
        self._client.store.has_long_timeouts = False  # This loop retries, within the timeout.
        while True:
            yield tail
            now = time.monotonic()
            self._check_timeouts(now)
            if now - self._reported_at >= LONG_WAIT_SECONDS:
                self._reported_at = now
                self._report_job_state(tail)
            time.sleep(min(MAX_POLL_SECONDS, MIN_POLL_SECONDS + (now - self._started_at) / 20))
            try:
                while tail.outcome is None and (record := self._client.log.read(tail.index + 1)):
                    tail = _hide_abandoned_run(record)
            except StoreError as error:
                self._show_once(f"waiting for the store: {error}", "store")

    def _report_job_state(self, tail: Record) -> None:
        if status := self._client.query_status(tail):
            state = ": ".join(filter(None, (status.state, status.message)))
            self._show_once(f"still waiting; the job is {state}")

    def _check_timeouts(self, now: float) -> None:
        if self._timeout_seconds is None and now - self._answered_at > COORDINATOR_TIMEOUT_SECONDS:
            raise TideoverError(
                f"no coordinator has answered for {format_duration(COORDINATOR_TIMEOUT_SECONDS)}: "
                "the job has no live node, or this machine cannot reach the nodes' addresses"
            )
        if now - self._started_at > (self._timeout_seconds or math.inf):
            raise TideoverError(
                "--timeout has expired; a request that the job has received stays in force"
            )

    def _note_answer(self, answer: object) -> None:
        if answer is not None:
            self._answered_at = time.monotonic()
        elif time.monotonic() - self._answered_at > 2 * MAX_POLL_SECONDS:
            self._show_once("waiting for a coordinator")

    def _show_once(self, message: str, topic: str | None = None) -> None:
        if (topic or message) not in self._shown_messages:
            self._shown_messages.add(topic or message)
            self._show_message(message)


def _hide_abandoned_run(record: Record) -> Record:
    is_resuming = record.outcome and record.outcome.message.endswith(ABANDONED_RUN_OUTCOME.message)
    return replace(record, outcome=None, leader=None) if is_resuming else record
