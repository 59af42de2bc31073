"""Properties of the wire format and of the piece format."""

import asyncio
import contextlib
import socket
import struct

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tideover.checkpoint.piece import PieceLabel, PieceReader, PieceWriter, compute_piece_bound
from tideover.connections import framing
from tideover.connections.framing import MAX_FRAME_BYTES, ProtocolError, encode_frame
from tideover.errors import CorruptDataError
from tideover.protocol import messages

repeatable = settings(deadline=None, derandomize=True, database=None)
DECODER = msgspec.msgpack.Decoder(messages.ControlMessage)

integers = st.integers(0, 2**63 - 1)
epochs = st.tuples(integers, integers, integers)
keys = st.tuples(st.text(), integers)
routes = st.builds(messages.Route, st.text(), st.text(), st.text())
control_messages = st.one_of(
    st.builds(messages.Ping, st.booleans()),
    st.builds(messages.LinkFailure, st.text(), st.none() | epochs, st.none() | st.text()),
    st.builds(
        messages.Plan,
        st.builds(messages.PlanHeader, position=st.none() | st.text()),
        st.lists(st.none() | routes, max_size=5).map(tuple),
    ),
    st.builds(
        messages.Directive,
        cut=st.none() | st.builds(messages.Cut, st.text(), st.just("approach"), integers),
        uploads=st.lists(keys, max_size=5).map(tuple),
        upload_bytes_per_second=st.none() | st.floats(allow_nan=False),
    ),
)
labels = st.builds(PieceLabel, st.text(), st.text(), integers, integers)


def read_stream(parts):
    """Return the messages in `parts`, which arrive one by one, and the error that ends them."""

    async def read_all():
        reader, received = asyncio.StreamReader(), []

        async def feed_parts():
            for part in parts:
                reader.feed_data(part)
                await asyncio.sleep(0)
            reader.feed_eof()

        feeding = asyncio.create_task(feed_parts())
        try:
            while True:
                received.append(await framing.read_frame(reader, DECODER))
        except ConnectionError as error:
            await feeding
            return received, error

    return asyncio.run(read_all())


@repeatable
@given(st.lists(control_messages, max_size=4), st.integers(1, 50))
def test_messages_survive_any_segmentation(sent, part_bytes):
    data = b"".join(map(encode_frame, sent))
    parts = [data[start : start + part_bytes] for start in range(0, len(data), part_bytes)]
    received, error = read_stream(parts)
    assert received == sent
    assert isinstance(error, ConnectionResetError)


@repeatable
@given(control_messages, st.binary(min_size=1))
def test_socket_readers_consume_exactly_one_frame(message, rest):
    sender, receiver = socket.socketpair()
    with sender, receiver:
        sender.sendall(2 * encode_frame(message) + rest)
        assert framing.receive_frame_blocking(receiver, DECODER) == message
        receiver.setblocking(False)
        assert asyncio.run(framing.receive_frame(receiver, DECODER)) == message
        assert receiver.recv(len(rest) + 1) == rest


@repeatable
@given(control_messages, st.data())
def test_truncated_frame_yields_no_message(message, data):
    frame = encode_frame(message)
    assert read_stream([frame[: data.draw(st.integers(0, len(frame) - 1))]])[0] == []


@repeatable
@given(control_messages, st.data())
def test_damaged_frame_raises_only_connection_errors(message, data):
    frame = bytearray(encode_frame(message))
    frame[data.draw(st.integers(0, len(frame) - 1))] ^= data.draw(st.integers(1, 255))
    _, error = read_stream([frame])
    assert isinstance(error, ProtocolError | ConnectionResetError)


@repeatable
@given(st.integers(MAX_FRAME_BYTES + 1, 2**32 - 1))
def test_oversized_frame_is_refused_from_its_header(length):
    received, error = read_stream([struct.pack("<I", length)])
    assert (received, type(error)) == ([], ProtocolError)


def write_piece(label, step=1, image=b"image", pages=b"pages", filler=0):
    buffer = memoryview(bytearray([filler]) * compute_piece_bound(len(image), len(pages)))
    writer = PieceWriter(buffer, label, step)
    writer.add_section("image", image)
    writer.add_section("pages", pages)
    return buffer[: writer.finish()]


@repeatable
@given(labels, integers, st.binary(max_size=200), st.binary(max_size=200))
def test_piece_round_trips_and_ignores_old_buffer_contents(label, step, image, pages):
    piece = write_piece(label, step, image, pages)
    reader = PieceReader(piece, label)
    assert (reader.step, reader.sections) == (step, {"image": image, "pages": pages})
    assert piece == write_piece(label, step, image, pages, filler=255)


@repeatable
@given(labels, labels)
def test_piece_is_accepted_only_under_its_own_label(label, other):
    with contextlib.nullcontext() if label == other else pytest.raises(CorruptDataError):
        PieceReader(write_piece(label), other)


@repeatable
@given(labels, st.data())
def test_piece_of_another_length_is_refused(label, data):
    piece = bytes(write_piece(label))
    length = data.draw(st.integers(0, len(piece) + 64).filter(lambda value: value != len(piece)))
    with pytest.raises(CorruptDataError):
        PieceReader(memoryview(piece.ljust(length, b"\0")[:length]), label)


@repeatable
@given(labels, st.data())
def test_damaged_piece_is_refused_or_keeps_its_bounds(label, data):
    """The digest protects the contents. The reader only must not fail in another way."""
    piece = write_piece(label)
    piece[data.draw(st.integers(0, len(piece) - 1))] ^= data.draw(st.integers(1, 255))
    with contextlib.suppress(CorruptDataError):
        assert sum(map(len, PieceReader(piece, label).sections.values())) < len(piece)
