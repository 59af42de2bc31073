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
