"""Stops the ranks of a group at a step boundary, for a cut or for a pause, and releases them."""

import errno
import math
import os
import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from tideover.errors import RetryError, StopTimeoutError
from tideover.image.capture import Capture
from tideover.image.page_writing import BaseDigests
from tideover.mpi.service import MpiService
from tideover.protocol.messages import Position
from tideover.supervisor import messages
from tideover.supervisor.pieces import GroupWriter
from tideover.supervisor.ranks import RankTrees
from tideover.supervisor.words import StepWords

# An MPI call may copy a large buffer, or a process may be stopped.
PARK_TIMEOUT_SECONDS = 5.0
PAUSE_RETRY_SECONDS = 0.05
# While a thread waits in a file call, the others run only while the agent's messages are read.
TIMEOUT_RETRY_SECONDS = 0.002
_STORAGE_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.ENOMEM, errno.EIO, errno.EROFS)


class GroupCut:
    """A freeze parks the ranks outside the engine, stops them, and then drains their links.

    Attributes:
        due_time: When `update` has work without any event.
    """

    def __init__(
        self,
        settings: messages.GroupSettings,
        trees: RankTrees,
        mpi: MpiService,
        words: StepWords,
        send: Callable[[messages.Reply | messages.Event], None],
    ) -> None:
        self.due_time = math.inf
        self._settings, self._trees, self._mpi, self._words = settings, trees, mpi, words
        self._send = send
        self._waiting_words: dict[int, int] = {}  # By rank.
        self._is_parking = self._is_parked = self._owes_boundary = self._owes_pause = False
        self._is_timeout = False
        self._cut_id: str | None = None
        self._position: Position | None = None
        self._capture: Capture | None = None
        self._writer: GroupWriter | None = None
        self._bases: list[BaseDigests] = []

    @property
    def is_parking(self) -> bool:
        """Whether the ranks must stay outside the engine until `proceed`."""
        return self._is_parking

    def note_boundary(self, rank: int, word: int) -> None:
        """The rank waits at the limit."""
        self._waiting_words[rank] = word

    def note_parked(self) -> None:
        """No thread is in the engine."""
        self._is_parked = self._is_parking

    def note_restore(self) -> None:
        """Restored ranks are parked and frozen."""
        self._is_parking = self._trees.is_launched

    def proceed(self, *, is_paused: bool) -> None:
        """End the freeze. Launch, thaw or wake the ranks, or else stop them."""
        self._cut_id = self._position = self._capture = self._writer = None
        self._owes_boundary, self._owes_pause = True, is_paused and self._trees.is_launched
        self.due_time = 0.0 if self._owes_pause else math.inf
        if self._is_parking:
            self._is_parking = self._is_parked = False
            self._mpi.unpark()
        if is_paused:
            return
        self._waiting_words.clear()
        self._trees.thaw()
        self._mpi.wake_ranks()
        if not self._trees.is_launched and self._words.limit > 0:
            self._trees.launch()

    def start_freeze(self, cut_id: str, call_timeout_seconds: float | None) -> None:
        """Paused threads must run to leave the engine."""
        self._cut_id, self.due_time = cut_id, time.monotonic() + PARK_TIMEOUT_SECONDS
        self._is_parking, self._is_parked = True, False
        self._owes_boundary = self._owes_pause = False
        if call_timeout_seconds is None:
            self._mpi.park()
        else:
            self.due_time += call_timeout_seconds
            self._mpi.park_in_calls(call_timeout_seconds)
        self._trees.thaw()

    def update(self, *, is_final: bool) -> None:
        """Take the steps that the last events allow. With `is_final`, all ranks have exited."""
        is_due = time.monotonic() >= self.due_time
        if self._owes_pause and is_due:
            self._pause_ranks()
        if self._owes_boundary and (words := self._list_boundary_words()) is not None:
            self._owes_boundary = False
            self._send(messages.AtBoundary(words))
        if self._cut_id is None or self._writer is not None:
            return
        if self._position is not None:
            position = replace(self._position, byte_balance=self._mpi.get_status().byte_balance)
        elif self._is_parked or is_due:
            self.due_time, obstacle = math.inf, self._freeze_ranks()
            position = Position(
                min(self._words.get_steps()),
                self._list_boundary_words(),
                is_final,
                obstacle,
                self._mpi.get_status().byte_balance,
            )
        else:
            return
        if position != self._position:
            self._position = position
            self._send(messages.Frozen(self._cut_id, position, self._is_timeout))
        if self._capture:
            self._capture.encode()  # While the coordinator collects the groups' positions.

    def measure_pieces(self) -> messages.PiecesMeasured:
        """Take the state of the frozen group, apart from its pages."""
        assert self._position is not None
        is_at_boundary = self._position.boundary_words is not None
        self._writer = self._trees.create_writer(self._capture, is_at_boundary=is_at_boundary)
        references = self._capture.file_references if self._capture else ()
        return messages.PiecesMeasured(
            self._writer.byte_bounds, self._writer.slot_bound, tuple(references)
        )

    def set_base(self, base: messages.SupplyBase, descriptors: Sequence[int]) -> None:
        """Keep `descriptors` for the next `write_pieces`."""
        pairs = zip(descriptors, base.digest_counts, strict=True)
        self._bases = [BaseDigests(item, 0, count) for item, count in pairs]

    def write_pieces(
        self, request: messages.WritePieces, descriptors: Sequence[int]
    ) -> messages.PiecesWritten:
        """Fill the buffers and the slots of `descriptors`, and close them."""
        assert self._writer is not None
        bases, self._bases = self._bases, []
        try:
            byte_counts = self._writer.write_pieces(self._settings, request, descriptors, bases)
        except OSError as error:
            if error.errno not in _STORAGE_ERRORS:
                raise
            return messages.PiecesWritten((), error.strerror)
        finally:
            for descriptor in (*descriptors, *(base.descriptor for base in bases)):
                os.close(descriptor)
        self._cut_id = self._capture = self._writer = None
        return messages.PiecesWritten(byte_counts)

    def _pause_ranks(self) -> None:
        try:
            if not self._trees.is_frozen:
                self._trees.stop()
            self._owes_pause, self.due_time = False, math.inf
        except StopTimeoutError:
            self.due_time = time.monotonic() + TIMEOUT_RETRY_SECONDS
        except RetryError:
            self.due_time = time.monotonic() + PAUSE_RETRY_SECONDS

    def _freeze_ranks(self) -> str | None:
        """Return the obstacle, if there is one."""
        self._is_timeout = not self._is_parked
        if not self._is_parked:
            return "a rank did not leave its MPI call"
        try:
            self._capture = self._trees.freeze()
        except RetryError as error:
            self._is_timeout = isinstance(error, StopTimeoutError)
            return str(error)
        self._mpi.start_drain()
        return None

    def _list_boundary_words(self) -> tuple[int, ...] | None:
        """Return the distinct words of the ranks that have not exited, if all of them wait."""
        limit, trees = self._words.limit, self._trees
        if not trees.is_launched:
            return None if limit else (0,)
        pairs = zip(trees.root_pids, self._words.get_steps(), strict=True)
        ranks = enumerate(pairs, start=self._settings.first_rank)
        words = {rank: word for rank, (pid, word) in ranks if pid is not None}
        if all(limit <= word == self._waiting_words.get(rank) for rank, word in words.items()):
            return tuple(sorted(set(words.values())))
        return None
