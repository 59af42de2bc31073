import errno
import functools
import threading
from unittest.mock import Mock

import pytest

from tideover.agent.logs import line_writer


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_slow_reader_blocks_nothing_and_gets_everything_in_order(monkeypatch, is_disk_full):
    if is_disk_full:
        monkeypatch.setattr(line_writer.tempfile, "TemporaryFile", Mock(side_effect=OSError))
    monkeypatch.setattr(line_writer, "MAX_QUEUED_BYTES", 100)
    is_reading, received = threading.Event(), []
    writer = line_writer.LineWriter(lambda data: is_reading.wait() and received.append(data))
    lines = [f"line {index}\n".encode() for index in range(2000)]

    for index, line in enumerate(lines):
        writer.add(line)
        if index == 1000:
            is_reading.set()
    writer.close()

    assert received == lines


def test_full_disk_delays_lines_and_loses_none(monkeypatch):
    results, received, is_complete = iter([3, None, None, 2, None]), [], threading.Event()

    def write(descriptor, view):
        if (byte_count := next(results, len(view))) is None:
            raise OSError(errno.ENOSPC, "No space left on device")
        received.append(bytes(view[:byte_count]))
        if received[-1].endswith(b"last\n"):
            is_complete.set()
        return byte_count

    monkeypatch.setattr(line_writer, "os", Mock(write=write))
    monkeypatch.setattr(line_writer, "RETRY_SECONDS", 0)
    writer = line_writer.LineWriter(
        functools.partial(line_writer.write_all, 1), lambda _: is_complete.set()
    )
    writer.add(b"first line\n")
    writer.add(b"last\n")
    is_complete.wait()
    writer.close()

    assert (b"".join(received), writer.error) == (b"first line\nlast\n", None)
