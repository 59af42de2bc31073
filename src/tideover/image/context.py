"""What the supervisor provides to a capture and to a restore."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from tideover.image.records import MemoryArea
from tideover.support.procfs import Mapping
from tideover.tracing.stopped import StoppedProcess
from tideover.tracing.tracer import Tracer

SUPERVISOR_PID = 1


class RetainedMapping(NamedTuple):
    """From `digests_address`, 0 for the vDSO, each page has its digest, or zeros if unknown."""

    mapping: Mapping
    digests_address: int


class RootRequest(NamedTuple):
    """The first process of a rank, and what the address space of that rank must allow.

    `stack_limit` is the soft RLIMIT_STACK of the exec that has laid the address space out.
    `barrier_commands` has all registrations with membarrier(2) that it may have.
    """

    rank_index: int
    pid: int
    stack_limit: int
    barrier_commands: list[int]


class RetainedRoot(NamedTuple):
    """A confined session leader, whose memory an earlier process may have left in any state.

    `mappings` are then the vDSO and those that can be kept. Otherwise there are none.
    """

    process: StoppedProcess
    mappings: list[RetainedMapping]


class RetainedMemory(Protocol):
    """An address space for each rank's `index`, which outlasts the sandbox."""

    def create_roots(self, requests: list[RootRequest]) -> list[RetainedRoot]:
        """Return all or none of these children of the supervisor. Call before any other exists.

        This releases the memory of the other ranks.
        """

    def release_memory(self, index: int) -> None:
        """Let the address space end with its last process in the sandbox."""


@dataclass
class ImageContext:
    """One object serves all captures of an incarnation, since it caches digests.

    Attributes:
        confine_process: Confines a forked child, which keeps `CAP_CHECKPOINT_RESTORE`.
        saved_directories: The private tmpfs mounts, whose content is part of the image.
        named_descriptors: The supervisor's copies of the open file descriptions that it gave to
            the ranks. The image stores only the name.
        root_pids: The first process of each local rank, or None if it has exited.
        first_rank: The rank of `root_pids[0]`, for messages.
        permits_connection_reset: Whether a connection to an outside service may stay open during
            a capture. The program finds it reset after a restore.
        has_file_server: Whether the root directory is the file server's mount.
        retained_memory: Lets a restore keep the pages of the previous sandbox's ranks.
        kept_page_count: How many pages the restore has found in that memory, and not written.
        file_digests: The digests of the host's files, by identity, size and times.
        mappings: The last capture's parsed mappings, by their text.
        empty_message_sockets: The inodes of the sockets with an unread empty message, which a peek
            shows only once.
    """

    tracer: Tracer
    confine_process: Callable[[], None]
    saved_directories: Sequence[str]
    named_descriptors: dict[str, int]
    root_pids: list[int | None]
    first_rank: int = 0
    permits_connection_reset: bool = False
    has_file_server: bool = True
    retained_memory: RetainedMemory | None = None
    kept_page_count: int = 0
    file_digests: dict[tuple[int, ...], bytes] = field(default_factory=dict)
    mappings: dict[bytes, tuple[Mapping, MemoryArea]] = field(default_factory=dict)
    empty_message_sockets: set[int] = field(default_factory=set)
