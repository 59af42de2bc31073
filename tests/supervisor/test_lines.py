"""Standard output has each line once, whatever a rollback changes."""

import random
from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from tideover.agent.logs import lines
from tideover.agent.logs.lines import LineFilter
from tideover.agent.logs.log_formatter import LogFormatter
from tideover.store.rank_logs import OutputLines

RESULT_COUNT = 30


def create_record(generation, first_index, texts):
    return OutputLines(0, 0, 0, first_index, texts, (1, 0, generation))


def print_with_rollbacks(generator, rollback_count, timer_probability):
    """Return the records of all generations, and the lines that no rollback has undone."""
    records, timeline, committed_count = [], [], 0
    for generation in range(1, rollback_count + 2):
        del timeline[committed_count:]
        results = [line for line in timeline if line.startswith(b"result")]
        last = RESULT_COUNT if generation > rollback_count else generator.randint(0, RESULT_COUNT)
        for index in range(len(results), last):
            texts = [b"result %d" % (index // 2)]  # Each text occurs twice.
            if generator.random() < timer_probability:
                texts.append(b"timer %d" % generator.randrange(10))
            records.append(create_record(generation, len(timeline), texts))
            timeline += texts
        committed_count = generator.randint(committed_count, len(timeline))
    return records, timeline


def filter_records(records, line_filter=None):
    line_filter = line_filter or LineFilter()
    return [line for record in records for line in line_filter.filter(record)]


@given(st.integers(), st.integers(0, 6), st.sampled_from([0, 0.4]))
def test_results_are_printed_once_in_order_with_any_lines_on_a_timer(seed, count, probability):
    records, timeline = print_with_rollbacks(random.Random(seed), count, probability)
    printed = filter_records(records)
    assert not Counter(timeline) - Counter(printed)
    assert [line for line in printed if not line.startswith(b"timer")] == [
        line for line in timeline if not line.startswith(b"timer")
    ]


@given(st.integers(), st.integers(0, 6), st.sampled_from([0, 0.4]))
def test_records_in_any_order_lose_no_line(seed, count, probability):
    generator = random.Random(seed)
    records, timeline = print_with_rollbacks(generator, count, probability)
    generator.shuffle(records)
    printed = filter_records(records)
    assert not Counter(timeline) - Counter(printed)
    assert probability or sorted(printed) == sorted(timeline)


def test_full_database_forgets_the_oldest_lines_and_loses_none(monkeypatch):
    monkeypatch.setattr(lines, "MAX_DATABASE_BYTES", 16 << 10)
    line_filter, texts = LineFilter(), [b"%d" % index for index in range(10_000)]
    first, second = (
        [create_record(generation, index, [text]) for index, text in enumerate(texts)]
        for generation in (1, 2)
    )
    assert filter_records(first, line_filter) == texts
    repeated = filter_records(second, line_filter)
    assert repeated == texts[: len(repeated)]
    assert 9_000 < len(repeated) < 9_950


def test_logs_name_the_lines_that_a_lost_node_has_not_stored():
    formatter = LogFormatter(shows_repeats=False)
    for record in (create_record(1, 0, [b"a", b"b"]), create_record(2, 5, [b"f"])):
        formatter.format_record(record)
    assert formatter.format_gaps() == b"[tideover] the store lacks 3 line(s) of rank 0\n"
