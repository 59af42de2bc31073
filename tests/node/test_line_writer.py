import threading

from tideover.node import line_writer


def test_reader_that_is_far_behind_blocks_nothing_and_gets_everything_in_order(monkeypatch):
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
