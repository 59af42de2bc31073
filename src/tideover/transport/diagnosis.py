"""Describes the engine's operations and errors, and checks the rules for steps."""

import struct
from collections.abc import Iterator

from tideover.errors import ProgramError
from tideover.transport.engine import state
from tideover.transport.engine.matching import is_same_call
from tideover.transport.engine.operations import find_operation
from tideover.transport.engine.state import Engine, Header, Operation
from tideover.transport.messages import (
    ACKNOWLEDGEMENT_CONTEXT,
    describe_call,
    describe_envelope,
    describe_step,
)

_STEP_RULE = "Every message must be received in the step that sends it."


def iterate_operations(engine: Engine, *kinds: int) -> Iterator[Operation]:
    """Yield the operations of `kinds`, oldest first."""
    operations = (engine.operations[index] for index in range(engine.operation_count))
    return iter(sorted((item for item in operations if item.kind in kinds), key=_get_order))


def _get_order(operation: Operation) -> int:
    return operation.order


def describe_operation(engine: Engine, handle: int) -> str:
    operation = Operation(find_operation(engine, handle))
    if not operation:
        return "a complete send"
    header, peer_rank = operation.header, operation.peer_rank
    if operation.kind == state.SEND:
        return f"Send(dest={peer_rank}, tag={header.tag})"
    if operation.kind == state.RECEIVE and header.context == ACKNOWLEDGEMENT_CONTEXT:
        return f"Ssend(dest={peer_rank}) waiting for a matching receive"
    if operation.kind == state.RECEIVE:
        return f"Recv({describe_envelope(peer_rank, header.tag)})"
    for kind, activity in ((state.RECEIVE, "waiting for"), (state.SEND, "sending to")):
        for part in iterate_operations(engine, kind):
            if part.parent == operation.collective and not part.is_complete:
                return f"{describe_header(header)} {activity} rank {part.peer_rank}"
    return describe_header(header)


def create_error(engine: Engine) -> ProgramError:
    """Return the exception for `engine.error`."""
    error = engine.error
    source, message, expected = error.source, error.message, error.expected
    if error.kind == state.LATE_MESSAGE_ERROR:
        return _create_late_message_error(engine, source, message)
    if error.kind == state.MISMATCH_ERROR:
        return _create_mismatch_error(engine, expected, source, message)
    if message.context % 2:
        return ProgramError(
            f"Mismatched sizes in {describe_header(message)}: rank {source} sent {message.size} "
            f"bytes, but rank {engine.rank} expects {expected.size} bytes."
        )
    return ProgramError(
        f"Message truncated: rank {engine.rank} received {message.size} bytes "
        f"({describe_envelope(source, message.tag)}) in {describe_step(engine.step)}, "
        f"but the receive buffer holds {expected.size} bytes."
    )


def check_no_late_message(engine: Engine) -> None:
    for message in _iterate_messages(engine):
        if message.header.step < engine.step:
            raise _create_late_message_error(engine, message.peer_rank, message.header)


def check_all_received(engine: Engine) -> None:
    check_collectives(engine)
    for message in _iterate_messages(engine):
        if message.header.step == engine.step:
            raise ProgramError(
                f"Rank {engine.rank} ended {describe_step(engine.step)} without receiving "
                f"{_describe_message(message.peer_rank, message.header)}. {_STEP_RULE}"
            )


def check_collectives(engine: Engine) -> None:
    if mismatch := find_mismatch(engine):
        raise _create_mismatch_error(engine, *mismatch)


def find_mismatch(engine: Engine) -> tuple[Header, int, Header] | None:
    """Return a call of this rank, and the source and header of a message of a different call."""
    for message in _iterate_messages(engine):
        header = message.header
        if header.step != engine.step or not header.context % 2:
            continue
        context, tag = header.context, header.tag
        for index in range(min(engine.recent_call_count, state.RECENT_CALL_COUNT)):
            own = engine.recent_calls[index]
            if own.tag == tag and own.context == context and not is_same_call(own, header):
                return own, message.peer_rank, header
    return None


def _iterate_messages(engine: Engine) -> Iterator[Operation]:
    peer = engine.first_peer
    while peer:
        message = peer.unexpected.first
        while message:
            yield message
            message = message.next
        peer = peer.next


def _get_signature(header: Header) -> bytes:
    return struct.pack("<qq", header.call, header.call_size)


def describe_header(header: Header) -> str:
    return describe_call(_get_signature(header))


def _describe_message(source: int, header: Header) -> str:
    if not header.context % 2:
        return f"a message ({describe_envelope(source, header.tag)}, bytes={header.size})"
    return f"the message of a {describe_header(header)} call by rank {source}"


def _create_late_message_error(engine: Engine, source: int, message: Header) -> ProgramError:
    return ProgramError(
        f"Rank {engine.rank} is in {describe_step(engine.step)} and has not received "
        f"{_describe_message(source, message)}, sent in {describe_step(message.step)}. {_STEP_RULE}"
    )


def _create_mismatch_error(
    engine: Engine, own: Header, source: int, message: Header
) -> ProgramError:
    return ProgramError(
        f"Mismatched collectives in {describe_step(engine.step)}: rank {engine.rank} called "
        f"{describe_header(own)}, but rank {source} called {describe_header(message)} "
        f"(collective call {message.tag + 1} of the step on this communicator)."
    )
