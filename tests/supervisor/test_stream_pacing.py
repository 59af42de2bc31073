"""Reading the pipes of a rank that prints often."""

import os
import select
import threading
import time

from tideover.supervisor.stream_pacing import (
    CREDIT_BYTES,
    CREDIT_COUNT,
    MAX_IMMEDIATE_READ_COUNT,
    StreamPacer,
)
from tideover.supervisor.streams import LinePosition, RankStreams


def create_pacer(report_used_credit=None):
    events = []
    ranks = [RankStreams(rank, LinePosition(), events.append) for rank in range(2)]
    pacer = StreamPacer(ranks, report_used_credit or (lambda: pacer.add_credit()))
    return pacer, [rank.stdout.write_descriptor for rank in ranks], events


def test_only_the_rank_that_prints_often_is_paused():
    pacer, descriptors, events = create_pacer()
    written_count = 0
    while len(events) == written_count:
        os.write(descriptors[0], b"line\n")
        written_count += 1
        pacer.read_available()
    assert written_count > MAX_IMMEDIATE_READ_COUNT - 1
    os.write(descriptors[1], b"other\n")
    pacer.read_available()
    assert events[-1].lines == [b"other\n"]
    time.sleep(max(0, pacer.due_time - time.monotonic()))
    pacer.update()
    pacer.read_available()
    assert (events[-1].first_index, events[-1].lines) == (written_count - 1, [b"line\n"])


def test_output_beyond_the_pipes_capacity_arrives_in_order():
    pacer, descriptors, events = create_pacer()
    expected = [b"%d" % index * 100 + b"\n" for index in range(100_000)]

    def write_lines():
        for line in expected:
            os.write(descriptors[0], line)

    threading.Thread(target=write_lines, daemon=True).start()
    while not events or events[-1].lines[-1] != expected[-1]:
        select.select([pacer], [], [], min(1, max(0, pacer.due_time - time.monotonic())))
        pacer.read_available()
        pacer.update()
    assert [line for event in events for line in event.lines] == expected


def test_no_pipe_is_read_without_a_credit():
    """LIMIT-101."""
    used_credits = []
    pacer, descriptors, events = create_pacer(lambda: used_credits.append(1))
    while len(used_credits) < CREDIT_COUNT:
        os.write(descriptors[0], b"\n" * (CREDIT_BYTES // 32))
        pacer.read_available()
    events.clear()
    os.write(descriptors[1], b"other\n")
    pacer.read_available()
    assert not events
    pacer.add_credit()
    pacer.read_available()
    assert [event.lines for event in events] == [[b"other\n"]]
