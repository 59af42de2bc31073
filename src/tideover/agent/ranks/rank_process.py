"""One rank process, as its agent sees it."""

import signal
from collections.abc import Callable
from pathlib import Path

import msgspec

from tideover.agent.ranks.fork_server import ForkServer
from tideover.rank import messages
from tideover.rank.shared_words import IS_WAITING, STEP
from tideover.rank.standard_output import LineFollower
from tideover.support.async_channel import AsyncChannel
from tideover.support.channel import create_socket_pair

_decoder: msgspec.msgpack.Decoder[messages.FromRank] = msgspec.msgpack.Decoder(messages.FromRank)


class RankProcess:
    """Starts the process, and passes its messages and its exit to the handlers.

    Attributes:
        index: The rank's index in its group.
        piece_bytes: The size of its last piece.
        stored_digests: The output chunks that it was told are in the store.
    """

    def __init__(
        self,
        fork_server: ForkServer,
        specification: messages.RankSpecification,
        words: memoryview,
        words_descriptor: int,
        log_descriptor: int,
        handle_message: Callable[["RankProcess", messages.FromRank], None],
        handle_exit: Callable[["RankProcess", int], None],
    ) -> None:
        self.rank = specification.rank
        self.index = specification.rank % specification.group_size
        self.output_directory = Path(specification.output_directory)
        self.words = words
        self.piece_bytes = 0
        self.stored_digests: set[str] = set()
        self.blocked_call: str | None = None
        self.is_loading = self.has_exited = False
        self.lines = LineFollower(lambda: words[STEP])
        self._fork_server = fork_server
        self._handle_exit = handle_exit
        agent_end, rank_end = create_socket_pair()
        self._channel = AsyncChannel(agent_end, _decoder, lambda item: handle_message(self, item))
        self.send = self._channel.send
        with rank_end:
            descriptors = [rank_end.fileno(), words_descriptor, self.lines.descriptor]
            descriptors += [log_descriptor, self.lines.pipe_descriptor]
            self._process_id = fork_server.spawn(specification, descriptors, self._finish)

    @property
    def is_busy(self) -> bool:
        """Whether the rank computes, rather than waits for another rank or for its agent."""
        return not (self.has_exited or self.blocked_call or self.words[IS_WAITING])

    def send_signal(self, signal_number: int = signal.SIGKILL) -> None:
        """Signal the process, unless it has exited."""
        if not self.has_exited:
            self._fork_server.send_signal(self._process_id, signal_number)

    def _finish(self, exit_code: int) -> None:
        self._channel.read_available()
        self._channel.close()
        self.has_exited = True
        self._handle_exit(self, exit_code)
