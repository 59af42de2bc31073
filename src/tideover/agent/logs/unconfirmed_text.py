"""The ranks' text that an agent has sent to its launcher, and that the store may still lack."""

import asyncio
import contextlib
import itertools
import secrets
from collections import defaultdict, deque
from collections.abc import Callable, Iterator

import msgspec

from tideover.agent import supervisor_messages as messages
from tideover.agent.logs.log_recorder import LogRecorder
from tideover.connections.framing import encode_frame
from tideover.store.rank_logs import Serial

CONFIRMATION_BYTES = 1 << 20  # A confirmation is requested after this much, and at each capture.

TextMessage = messages.LinesBatch | messages.ErrorTextPrinted

_decoder: msgspec.msgpack.Decoder[TextMessage] = msgspec.msgpack.Decoder(TextMessage)


class UnconfirmedText:
    """Passes to `logs` what the launcher cannot write, or does not write in time.

    Attributes:
        byte_count: The size of the messages that are neither confirmed nor in `logs`.
    """

    def __init__(self, logs: LogRecorder, send: Callable[[bytes], None]) -> None:
        self.byte_count = 0
        self._logs, self._send = logs, send
        self._payloads: deque[bytes] = deque()
        self._sent_count = self._unrequested_bytes = 0
        self._released = asyncio.Event()
        self._serials: defaultdict[int, Iterator[Serial]] = defaultdict(
            lambda: zip(itertools.repeat(secrets.randbits(63)), itertools.count())
        )

    def create_serial(self, rank: int) -> Serial:
        """Return that of the next text of `rank`."""
        return next(self._serials[rank])

    def send_text(self, message: TextMessage) -> None:
        """Send `message` to the launcher, and keep it."""
        self._payloads.append(payload := msgspec.msgpack.encode(message))
        self._send(encode_frame(msgspec.Raw(payload)))
        self._sent_count += 1
        self.byte_count += len(payload)
        self._unrequested_bytes += len(payload)
        if self._unrequested_bytes >= CONFIRMATION_BYTES:
            self._request_confirmation()

    def handle_confirmation(self, message: messages.TextConfirmed) -> None:
        """Release the messages that `message` concerns."""
        self._release_messages(message.message_count, is_written=message.is_written)

    async def settle_messages(self, timeout_seconds: float) -> None:
        """Return when the messages so far are in the store or in `logs`."""
        message_count = self._sent_count
        if timeout_seconds and self._payloads:
            self._request_confirmation()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    while self._has_unreleased_message(message_count):
                        self._released.clear()
                        await self._released.wait()
        self._release_messages(message_count, is_written=False)

    def _request_confirmation(self) -> None:
        self._unrequested_bytes = 0
        self._send(encode_frame(messages.ConfirmText(self._sent_count)))

    def _has_unreleased_message(self, message_count: int) -> bool:
        return self._sent_count - len(self._payloads) < message_count

    def _release_messages(self, message_count: int, *, is_written: bool) -> None:
        while self._has_unreleased_message(message_count):
            self.byte_count -= len(payload := self._payloads.popleft())
            match None if is_written else _decoder.decode(payload):
                case messages.LinesBatch(items):
                    for lines in items:
                        self._logs.add_lines(lines, is_agent_copy=True)
                case messages.ErrorTextPrinted() as text:
                    self._logs.add_error_text(text)
        self._released.set()
