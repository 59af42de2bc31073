import pytest

from tideover.errors import ConfigurationError
from tideover.launcher.faults.trace import load_trace


def test_numbers_may_have_a_point_or_quotes(tmp_path):
    path = tmp_path / "trace.json"
    path.write_text('{"node_count": 64.0, "events": [{"kind": "kill", "time_s": "90"}]}')
    trace = load_trace(path)
    assert (trace.node_count, trace.events[0].time_s) == (64, 90)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('{"events": [],\n}', "line [12] column"),
        ('{"events": [], "node_count": 1.5}', "node_count"),
        ('{"events": [], "boot_delays_s": [Infinity]}', "boot_delays_s"),
        ('{"events": [], "boot_delays_s": [NaN]}', "boot_delays_s"),
    ],
)
def test_error_names_the_line_or_the_field(tmp_path, text, expected):
    path = tmp_path / "trace.json"
    path.write_text(text)
    with pytest.raises(ConfigurationError, match=expected):
        load_trace(path)
