"""The parts of a sandbox's cut that need no process."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tideover.agent.sandboxes.step_timer import StepTimer
from tideover.checkpoint.piece import PieceLabel, PieceReader, PieceWriter, compute_piece_bound
from tideover.errors import CorruptDataError
from tideover.supervisor import streams

LABEL = PieceLabel("job", "1-0-5", 2, 1)


@given(st.lists(st.text("ab\r\n", max_size=30).map(str.encode), max_size=8))
def test_lines_depend_neither_on_the_reads_nor_on_restores(texts):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(streams, "MAX_PROGRESS_BYTES", 3)
        whole = streams.LineSplitter(streams.LinePosition())
        expected_lines = whole.add_text(b"".join(texts))
        lines, position = [], streams.LinePosition()
        for text in texts:
            splitter = streams.LineSplitter(position)
            lines += splitter.add_text(text)
            position = splitter.get_position()
    assert (lines, position) == (expected_lines, whole.get_position())
    assert b"".join([*lines, *whole.end_text()]) == b"".join(texts)


def test_only_a_long_line_ends_at_a_carriage_return():
    splitter = streams.LineSplitter(streams.LinePosition())
    long_text = b"x" * streams.MAX_PROGRESS_BYTES
    assert splitter.add_text(b"a\rb\n" + long_text + b"\rc") == [b"a\rb\n", long_text + b"\r"]
    assert splitter.get_position() == streams.LinePosition(2, b"c")


def test_step_timer_finds_a_long_step_and_leaves_out_a_hold():
    timer = StepTimer()
    for time, step in enumerate([0, 10, 20, 20, 20, 20, 30]):
        timer.add_sample(step, time)
    assert timer.longest_seconds == 3
    timer.pause()
    timer.add_sample(30, 100)
    timer.add_sample(40, 101)
    assert timer.longest_seconds == 3
    assert 0.1 < timer.mean_seconds < 0.2


def create_piece():
    buffer = memoryview(bytearray(compute_piece_bound(5000, 0)))
    writer = PieceWriter(buffer, LABEL, 9)
    writer.add_section("first", b"x" * 5000)
    writer.add_section("empty", b"")
    return buffer[: writer.finish()]


def test_piece_returns_its_sections():
    reader = PieceReader(create_piece(), LABEL)
    assert (reader.step, reader.sections) == (9, {"first": b"x" * 5000, "empty": b""})


def test_piece_of_another_checkpoint_or_size_is_refused():
    with pytest.raises(CorruptDataError, match="expected the piece"):
        PieceReader(create_piece(), PieceLabel("job", "1-0-6", 2, 1))
    for piece in (create_piece()[:-1], create_piece()[8000:], memoryview(b"")):
        with pytest.raises(CorruptDataError):
            PieceReader(piece, LABEL)
