"""What the rank processes of all modes of `--exec` have in common."""

import abc
import os
import signal
import socket
import sys
from pathlib import Path
from typing import Generic, TypeVar

from tideover.errors import CorruptDataError
from tideover.output.directory import OutputDirectory
from tideover.rank import messages
from tideover.rank.agent_link import AgentLink
from tideover.rank.loading import open_piece
from tideover.rank.piece import PieceReader
from tideover.rank.shared_words import IS_WAITING, STEP, SharedWords
from tideover.rank.stack_dumps import STACK_DUMP_SIGNAL
from tideover.rank.standard_output import StepMarker
from tideover.rank.stop_signals import ignore_stop_signals

Link = TypeVar("Link", bound=AgentLink)


class BaseDriver(abc.ABC, Generic[Link]):
    """To its agent, a rank with an empty set-up. `descriptors` are those of `RankSpecification`."""

    def __init__(
        self,
        specification: messages.RankSpecification,
        descriptors: list[int],
        link_type: type[Link],
    ) -> None:
        channel, words_descriptor, stdout_descriptor, log_descriptor = descriptors
        words = SharedWords(words_descriptor, specification.group_size)
        self._specification = specification
        self._limit = words.limit
        self._words = words.ranks[specification.rank % specification.group_size]
        self._marker = StepMarker(stdout_descriptor)
        output = OutputDirectory(Path(specification.output_directory))
        self._link = link_type(
            specification, socket.socket(fileno=channel), self._words, output, self._marker
        )
        if specification.replay_bytes is None:
            os.write(log_descriptor, b"\0")  # There is no set-up to replay, but a log is not empty.

    @abc.abstractmethod
    def _get_model_pid(self) -> int | None:
        """Return the model's process id, if it runs."""

    @abc.abstractmethod
    def _discard_model(self) -> None:
        """End the model's process and its step."""

    @abc.abstractmethod
    def _restore(self, piece: PieceReader) -> None:
        """Raise `CorruptDataError` if output data of `piece` has no valid copy."""

    def _finish_setup(self, step_count: int | None) -> None:
        signal.signal(STACK_DUMP_SIGNAL, self._print_model_pid)
        ignore_stop_signals()  # The model inherits this.
        self._words[STEP], self._link.is_held = 0, True
        self._link.send(messages.SetupComplete(0, step_count, 0))

    def _load(self, request: messages.LoadRequest, buffer: memoryview) -> None:
        """Restore the piece and hold."""
        link, interrupted_step = self._link, self._words[STEP]
        link.accept_load()
        self._words[IS_WAITING] = 0
        self._discard_model()
        try:
            piece = open_piece(self._specification, request, buffer)
        except CorruptDataError as error:
            link.send(messages.LoadRefused("bundle", str(error)))
            return
        try:
            self._restore(piece)
        except CorruptDataError as error:
            link.send(messages.LoadRefused("output", str(error)))
            return
        link.send(messages.Loaded(piece.header.step, interrupted_step))

    def _print_model_pid(self, *_: object) -> None:
        pid = self._get_model_pid()
        print(f"a compiled model prints no stack; its process id is {pid}", file=sys.stderr)
