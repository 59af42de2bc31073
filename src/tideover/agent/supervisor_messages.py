"""Messages between an agent and the launcher that started it, over a private socket pair.

The end of the stream tells the agent that the launcher is gone, and it kills its process group.
"""

import time

import msgspec

from tideover.protocol.history import AnyEntry, Phase
from tideover.protocol.identifiers import Epoch
from tideover.protocol.status import JobStatus
from tideover.store.rank_logs import OutputLines, Serial


class SupervisorMessage(msgspec.Struct, frozen=True, tag=True):
    """Base class."""


class EntryRecorded(SupervisorMessage, frozen=True):
    """An event log entry. The launcher writes it to the store, so that a kill loses none."""

    entry: AnyEntry


class LinesPrinted(SupervisorMessage, frozen=True):
    """Consecutive lines, with their line ends. `first_index` counts the rank's earlier lines."""

    rank: int
    generation: Epoch
    first_index: int
    lines: list[bytes]
    serial: Serial | None = None

    def create_record(self) -> OutputLines:
        """Return the lines as a log has them."""
        return OutputLines(
            time.time(), self.rank, 0, self.first_index, self.lines, self.generation, self.serial
        )


class LinesBatch(SupervisorMessage, frozen=True):
    """Many steps' lines. With a message for each, the launcher would fall behind fast steps."""

    items: list[LinesPrinted]
    sent_at: float = 0.0  # `time.monotonic`, which the launcher and its nodes share.


class ErrorTextPrinted(SupervisorMessage, frozen=True):
    """Bytes that `rank` wrote to standard error. They may begin and end inside a line."""

    rank: int
    text: bytes
    serial: Serial | None = None
    sent_at: float = 0.0  # As in `LinesBatch`.


class ConfirmText(SupervisorMessage, frozen=True):
    """Asks for the write of the ranks' text so far, which has taken `message_count` messages."""

    message_count: int


class TextConfirmed(SupervisorMessage, frozen=True):
    """Answers `ConfirmText` after a write to the store, or an attempt."""

    message_count: int
    is_written: bool


class StatusChanged(SupervisorMessage, frozen=True):
    """Sent by the coordinator's node several times a second, and before each `PhaseStarted`."""

    status: JobStatus


class AgentFailed(SupervisorMessage, frozen=True):
    """The agent exits with an error that a replacement would repeat."""

    message: str


class DeliverNotice(SupervisorMessage, frozen=True):
    """Like SIGTERM, with a notice of another length than the configured one."""

    notice_seconds: float


class RequestStop(SupervisorMessage, frozen=True):
    """Save and stop the job."""


class SetPartition(SupervisorMessage, frozen=True):
    """Drop all traffic from and to other nodes, and optionally the store's, or stop dropping."""

    is_partitioned: bool
    is_store_reachable: bool = True


class SetStepGate(SupervisorMessage, frozen=True):
    """No rank of the node goes beyond `step` completed steps, at least 1, until the gate moves."""

    step: int | None


class SetBreakpoints(SupervisorMessage, frozen=True):
    """After it records the start of one of `phases`, the agent waits for `Continue`."""

    phases: tuple[Phase, ...]


class BreakpointReached(SupervisorMessage, frozen=True):
    """Follows the `PhaseStarted` entry. The launcher always answers with `Continue`."""

    phase: Phase


class Continue(SupervisorMessage, frozen=True):
    """Ends the wait at a breakpoint."""


ToSupervisor = (
    EntryRecorded
    | LinesBatch
    | ErrorTextPrinted
    | StatusChanged
    | AgentFailed
    | BreakpointReached
    | ConfirmText
)
FromSupervisor = (
    DeliverNotice
    | RequestStop
    | SetPartition
    | SetStepGate
    | SetBreakpoints
    | Continue
    | TextConfirmed
)
