"""Describes the engine's operations and errors."""

import struct
from collections.abc import Iterator

from tideover.transport.engine import state
from tideover.transport.engine.matching import is_same_call
from tideover.transport.engine.state import Engine, Header, Operation
from tideover.transport.messages import (
    ACKNOWLEDGEMENT_CONTEXT,
    describe_call,
    describe_envelope,
)


def iterate_operations(engine: Engine, *kinds: int) -> Iterator[Operation]:
    """Yield the operations of `kinds`, oldest first."""
    operations = (engine.operations[index] for index in range(engine.operation_count))
    return iter(sorted((item for item in operations if item.kind in kinds), key=_get_order))


def _get_order(operation: Operation) -> int:
    return operation.order


def describe_operation(engine: Engine, operation: Operation) -> str:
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


def describe_truncation(engine: Engine) -> str:
    """Describe `engine.error`, which is a collective's message that is too long."""
    error = engine.error
    return (
        f"Mismatched sizes in {describe_header(error.message)}: rank {error.source} sent "
        f"{error.message.size} bytes, but rank {engine.rank} expects {error.expected.size} bytes."
    )


def find_mismatch(engine: Engine) -> tuple[Header, int, Header] | None:
    """Return a call of this rank, and the source and header of a message of a different call."""
    for message in _iterate_messages(engine):
        header = message.header
        if not header.context % 2:
            continue
        context, tag = header.context, header.tag
        for index in range(min(engine.recent_call_count, state.RECENT_CALL_COUNT)):
            own = engine.recent_calls[index]
            if own.tag == tag and own.context == context and not is_same_call(own, header):
                return own, message.peer_rank, header
    return None


def find_unreceived_message(engine: Engine) -> Operation | None:
    """Return a collective's message that neither a past call nor a pending one receives."""
    pending = {
        (item.header.context, item.header.tag)
        for item in iterate_operations(engine, state.COLLECTIVE)
    }
    for message in _iterate_messages(engine):
        header = message.header
        # Programs leave a nonblocking barrier unmatched to detect their own termination, and both
        # libraries return at once from a call without data, which other ranks may therefore omit.
        is_checked = header.context % 2 and header.size
        if is_checked and (header.context, header.tag) not in pending:
            return message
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
