"""Checks that a supervisor still delivers the reports of its blocked ranks."""

import math
from collections.abc import Callable

from tideover.supervisor import messages

# The next request follows an answer's request after this share of the timeout.
_INTERVAL_SHARE = 0.25


class BlockedConfirmation:
    """A suspended supervisor does not tell that a rank has left its call.

    Attributes:
        answer: The last one, while answers are requested.
    """

    def __init__(self, timeout_seconds: float, send: Callable[[messages.Message], None]) -> None:
        self._timeout_seconds, self._send = timeout_seconds, send
        self._requested_at, self._is_pending = -math.inf, False
        self.answer = messages.BlockedConfirmed()

    def request_answer(self, now: float) -> None:
        """Ask the supervisor, unless a request is pending or recent."""
        is_due = now - self._requested_at >= _INTERVAL_SHARE * self._timeout_seconds
        if is_due and not self._is_pending:
            self._requested_at, self._is_pending = now, True
            self._send(messages.ConfirmBlocked())

    def end_request(self, answer: messages.BlockedConfirmed | None = None) -> None:
        """The supervisor has answered, or has ended."""
        self._is_pending, self.answer = False, answer or messages.BlockedConfirmed()

    def forget_answer(self) -> None:
        """The ranks run, so no further answer is requested."""
        self.answer = messages.BlockedConfirmed()

    def is_overdue(self, now: float) -> bool:
        """Return whether the supervisor's reports may be older than the timeout."""
        return self._is_pending and now - self._requested_at > self._timeout_seconds
