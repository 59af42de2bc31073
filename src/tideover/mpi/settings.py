"""What the supervisor and `MpiService` tell each other."""

from typing import Literal, Protocol

from msgspec import Struct

# "pairwise" is the order, and NumPy's rule for NaN, of the Python jobs of earlier releases.
ReductionOrder = Literal["mpich", "pairwise"]


class MpiSettings(Struct, frozen=True):
    """The ranks of one group.

    Attributes:
        words_descriptor: A memory file of 64-bit words. The caller keeps it.
        limit_offset: The byte offset of the limit. A rank waits while its step is not below it.
        step_offsets: The byte offset of each local rank's step.
        socket_path: Where the service listens. The ranks must see it under the same path.
        mailbox_descriptor: The memory file of `data_plane/mailboxes.py`. The caller keeps it.
    """

    rank_count: int
    first_rank: int
    local_rank_count: int
    group_size: int
    words_descriptor: int
    limit_offset: int
    step_offsets: tuple[int, ...]
    socket_path: str
    reduction_order: ReductionOrder = "mpich"
    mailbox_descriptor: int | None = None


class MpiStatus(Struct, frozen=True):
    """The state of one group. It is exact only while the group is parked.

    Attributes:
        byte_balance: The bytes written to sockets, minus those read from them. A cut needs a sum
            of 0 over all groups.
        unfinalized_ranks: The world ranks that have called MPI_Init and not finished MPI_Finalize.
        reason: Why the group cannot be saved, whatever the other groups report.
    """

    byte_balance: int
    unfinalized_ranks: tuple[int, ...]
    reason: str | None = None


class MpiHost(Protocol):
    """The supervisor. All ranks are world ranks, and only `handle_events` calls these methods."""

    def request_connection(self, rank: int, peer_rank: int) -> None:
        """Arrange for `add_connection` on both ranks. Called once per pair until it is dropped."""

    def report_link_lost(self, rank: int, peer_rank: int) -> None:
        """A connection ended or was reset. The rank keeps waiting."""

    def report_blocked(self, rank: int, description: str | None) -> None:
        """A call has moved no byte for half a second. None withdraws the report."""

    def report_boundary(self, rank: int, step: int) -> None:
        """The rank waits at the limit. This is repeated after `wake_ranks` and `unpark`."""

    def report_parked(self) -> None:
        """No thread is in the engine. Called once for each `park`."""

    def report_failure(self, rank: int, message: str) -> None:
        """The rank has called MPI_Abort or had a fatal error. It waits to be killed."""
