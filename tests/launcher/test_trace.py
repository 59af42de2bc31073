import json
import statistics
from pathlib import Path

import pytest

from tideover.errors import ConfigurationError
from tideover.launcher.faults.trace import Trace, load_trace

TRACE_DIRECTORY = Path(__file__).parents[2] / "examples" / "traces"


def test_lab_trace_has_the_documented_rates():
    trace = load_trace(TRACE_DIRECTORY / "lab.json")
    assert trace.duration_s / len(trace.events) == 40 * 60
    assert [fault.kind for fault in trace.events].count("kill") == 1
    assert statistics.median(trace.boot_delays_s) == 150


def test_squeeze_trace_warns_a_node_and_its_replica():
    trace = load_trace(TRACE_DIRECTORY / "squeeze.json")
    assert "node_and_replica" in [fault.selector for fault in trace.events]


def test_byte_order_mark_is_accepted(tmp_path):
    path = tmp_path / "trace.json"
    path.write_text('{"events": [], "seed": 7}', encoding="utf-8-sig")
    assert load_trace(path).seed == 7


@pytest.mark.parametrize(
    ("event", "expected"),
    [
        ({"kind": "explode"}, "explode"),
        ({"kind": "kill", "selector": "oldest"}, "oldest"),
        ({"kind": "kill", "trigger": "lunch"}, "lunch"),
        ({"kind": "kill", "notice_s": 5}, "notice_s"),
        ({"kind": "kill", "time_s": -1}, "time_s"),
        ({"kind": "kill", "count": 0}, "count"),
        ({"kind": "kill", "trigger_delay_s": 1}, "without a `trigger`"),
        ({"kind": "pause"}, "duration_s"),
        ({"kind": "store_slowdown", "duration_s": 1, "bandwidth_factor": 0}, "bandwidth_factor"),
    ],
)
def test_invalid_event_is_named(tmp_path, event, expected):
    path = tmp_path / "trace.json"
    path.write_text(json.dumps({"events": [{"time_s": 0} | event]}))
    with pytest.raises(ConfigurationError, match=expected) as caught:
        load_trace(path)
    assert "events[0]" in str(caught.value)


@pytest.mark.parametrize(
    ("count", "node_count", "expected"),
    [(8, 64, 8), (8, 128, 8), (8, 20, 3), (8, 4, 2), (1, 4, 1), (None, 4, None)],
)
def test_count_shrinks_with_the_cluster(count, node_count, expected):
    assert Trace(events=(), node_count=64).scale_count(count, node_count) == expected
