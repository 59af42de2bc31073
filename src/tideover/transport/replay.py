"""Records what a rank's communication calls return, and replays those calls without peers.

The log has one entry per call of the user's program, in program order. `Recorder` and `Replayer`
have the same methods: a call runs live unless it is replayed, then passes its result through a
`transfer_*` method, which either writes the result or replaces it.
"""

import pickle
import struct
from collections.abc import Callable, Sequence
from typing import Any

from tideover.transport.layouts import allocate_buffer
from tideover.transport.messages import (
    ANY_SOURCE,
    Payload,
    create_signature,
    describe_call,
)
from tideover.transport.pending import Receive

# The call's signature, context and tag; the number of unsuccessful polls since the last entry;
# the source and tag of a received message; the size of the payload that follows.
_ENTRY = struct.Struct("<16sQqQiiQ")
_WAIT_SIGNATURE = create_signature("Wait")


class ReplayMismatchError(Exception):
    """The program made a different communication call than the log holds."""


class Recorder:
    def __init__(self, write: Callable[[Payload], None]) -> None:
        self._write = write
        self._miss_count = 0

    def transfer_buffers(
        self, signature: bytes, context: int, tag: int = -1, outputs: Sequence[memoryview] = ()
    ) -> None:
        """Log a call whose result is the content of `outputs`."""
        self._write_entry(signature, context, tag, outputs)

    def transfer_object(self, signature: bytes, context: int, result: Any, tag: int = -1) -> Any:
        """Log a call that returns `result`."""
        self._write_entry(signature, context, tag, [pickle.dumps(result, pickle.HIGHEST_PROTOCOL)])
        return result

    def transfer_poll(self, signature: bytes, context: int, result: Any, tag: int = -1) -> Any:
        """Log a test or probe. A `result` of None is only counted, since programs spin on it."""
        if result is None:
            self._miss_count += 1
            return None
        return self.transfer_object(signature, context, result, tag)

    def transfer_message(self, receive: Receive) -> None:
        """Log the completion of a receive."""
        payload, tag = memoryview(receive.buffer)[: receive.size], receive.posted_tag
        self._write_entry(
            _WAIT_SIGNATURE, receive.context, tag, [payload], receive.source, receive.tag
        )

    def _write_entry(
        self,
        signature: bytes,
        context: int,
        tag: int,
        parts: Sequence[Payload],
        message_source: int = -1,
        message_tag: int = -1,
    ) -> None:
        size = sum(map(len, parts))
        self._write(
            _ENTRY.pack(
                signature, context, tag, self._miss_count, message_source, message_tag, size
            )
        )
        self._miss_count = 0
        for part in parts:
            if len(part):
                self._write(part)


class ChainedRecorder:
    """Records the results that `log`, if any, has recorded or replayed."""

    def __init__(
        self, log: "Recorder | Replayer | ChainedRecorder | None", write: Callable[[Payload], None]
    ) -> None:
        self._logs = [*filter(None, [log]), Recorder(write)]

    def transfer_buffers(
        self, signature: bytes, context: int, tag: int = -1, outputs: Sequence[memoryview] = ()
    ) -> None:
        for log in self._logs:
            log.transfer_buffers(signature, context, tag, outputs)

    def transfer_object(self, signature: bytes, context: int, result: Any, tag: int = -1) -> Any:
        for log in self._logs:
            result = log.transfer_object(signature, context, result, tag)
        return result

    def transfer_poll(self, signature: bytes, context: int, result: Any, tag: int = -1) -> Any:
        for log in self._logs:
            result = log.transfer_poll(signature, context, result, tag)
        return result

    def transfer_message(self, receive: Receive) -> None:
        for log in self._logs:
            log.transfer_message(receive)


class Replayer:
    def __init__(self, read_into: Callable[[memoryview], None]) -> None:
        self._read_into = read_into
        self._entry_buffer = memoryview(bytearray(_ENTRY.size))
        self._next_entry: tuple[Any, ...] | None = None
        self._miss_count = 0

    def transfer_buffers(
        self, signature: bytes, context: int, tag: int = -1, outputs: Sequence[memoryview] = ()
    ) -> None:
        _, _, size = self._consume_entry(signature, context, tag)
        expected_size = sum(map(len, outputs))
        if size != expected_size:
            raise ReplayMismatchError(
                f"{describe_call(signature, tag)} receives {expected_size} bytes, "
                f"but the log has {size} bytes."
            )
        for output in outputs:
            self._read(output, signature, tag)

    def transfer_object(self, signature: bytes, context: int, result: Any, tag: int = -1) -> Any:
        _, _, size = self._consume_entry(signature, context, tag)
        payload = allocate_buffer(size)
        self._read(payload, signature, tag)
        return pickle.loads(payload)

    def transfer_poll(self, signature: bytes, context: int, result: Any, tag: int = -1) -> Any:
        self._peek_entry(signature, tag)
        if self._miss_count:
            self._miss_count -= 1
            return None
        return self.transfer_object(signature, context, result, tag)

    def transfer_message(self, receive: Receive) -> None:
        tag = receive.posted_tag
        source, message_tag, size = self._consume_entry(_WAIT_SIGNATURE, receive.context, tag)
        if receive.buffer is None:
            receive.buffer = allocate_buffer(size)
        if size > len(receive.buffer) or receive.source not in (source, ANY_SOURCE):
            raise ReplayMismatchError(
                f"The program completed {receive.describe()} of {len(receive.buffer)} bytes, "
                f"but the log has a message of {size} bytes from rank {source}."
            )
        self._read(receive.buffer[:size], _WAIT_SIGNATURE, tag)
        receive.source, receive.tag, receive.size = source, message_tag, size

    def _peek_entry(self, signature: bytes, tag: int) -> tuple[Any, ...]:
        if self._next_entry is None:
            self._read(self._entry_buffer, signature, tag)
            self._next_entry = _ENTRY.unpack(self._entry_buffer)
            self._miss_count = self._next_entry[3]
        return self._next_entry

    def _consume_entry(self, signature: bytes, context: int, tag: int) -> tuple[int, int, int]:
        entry = self._peek_entry(signature, tag)
        logged_signature, logged_context, logged_tag, _, source, message_tag, size = entry
        if self._miss_count:
            logged_call = "a test or probe"
        elif (logged_signature, logged_tag) != (signature, tag):
            logged_call = describe_call(logged_signature, logged_tag)
        elif logged_context != context:
            logged_call = "that call on another communicator"
        else:
            self._next_entry = None
            return source, message_tag, size
        raise ReplayMismatchError(
            f"The program reached {describe_call(signature, tag)}, but the log has {logged_call}."
        )

    def _read(self, view: memoryview, signature: bytes, tag: int) -> None:
        if not len(view):
            return
        try:
            self._read_into(view)
        except EOFError:
            raise ReplayMismatchError(
                f"The program reached {describe_call(signature, tag)}, but the log has ended."
            ) from None
