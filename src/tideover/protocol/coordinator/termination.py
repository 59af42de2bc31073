"""How this run of the job ends."""

from tideover.protocol.coordinator.log import Log
from tideover.protocol.messages import NodeState
from tideover.protocol.records import JobFailure, Outcome


class Termination:
    """Holds the outcome from its decision until its record, which follows the last flush.

    A stop request and a failure are recorded at once, and every node repeats them meanwhile. Any
    coordinator can derive "finished" again.

    Attributes:
        outcome: How the job is going to end, once that is decided.
        failure: The reason if that is "failed". It overrides any other outcome.
        is_stop_requested: The log or a node has a request to stop this run.
    """

    def __init__(self, log: Log) -> None:
        self.outcome: Outcome | None = None
        self.failure: JobFailure | None = None
        self.is_stop_requested = log.tail.stop_request_index is not None
        self._log = log
        self._accept_failure(log.tail.failure)

    def end_job(self, outcome: Outcome) -> None:
        """Decide the outcome, unless it is decided already."""
        if outcome.state == "failed":
            self._accept_failure(JobFailure(outcome.message))
        elif self.outcome is None:
            self.outcome = outcome

    def withdraw_finish(self) -> None:
        """The final state or the output is lost, so the job must go on."""
        if self.outcome is not None and self.outcome.state == "finished":
            self.outcome = None

    def note_node_state(self, state: NodeState) -> None:
        """Apply a member's report."""
        run_index = self._log.tail.run_index
        if state.is_stop_requested or state.stopped_run_index == run_index:
            self.is_stop_requested = True
        if state.failure is not None and state.failure[0] == run_index:
            self._accept_failure(state.failure[1])
        self._accept_failure(state.error)

    def record_decisions(self) -> None:
        """Append a failure or a stop request once the log is free, so it outlives all nodes."""
        log = self._log
        if log.pending is not None:
            return
        if self.failure is not None and self.failure != log.tail.failure:
            log.append(log.tail.with_failure(self.failure))
        elif self.is_stop_requested and log.tail.stop_request_index is None:
            log.append(log.tail.with_stop_request())

    def _accept_failure(self, failure: JobFailure | None) -> None:
        if failure is not None and self.failure is None:
            self.failure, self.outcome = failure, Outcome("failed", failure.message)
