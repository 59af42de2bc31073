import pytest

from tideover.errors import ConfigurationError
from tideover.support.units import (
    format_duration,
    format_size,
    parse_duration,
    parse_rate,
    parse_size,
)


@pytest.mark.parametrize(
    ("parse", "text", "expected"),
    [
        (parse_duration, "90s", 90),
        (parse_duration, " 2 min ", 120),
        (parse_duration, "1h30m", 5400),
        (parse_duration, "1 day 2 hours", 93_600),
        (parse_duration, "500ms", 0.5),
        (parse_duration, ".5s", 0.5),
        (parse_duration, "1e-05s", 1e-5),
        (parse_duration, "0", 0),
        (parse_size, "40GB", 40 * 10**9),
        (parse_size, "128MiB", 128 << 20),
        (parse_size, "1.1 kB", 1100),
        (parse_size, "2Gi", 2 << 30),
        (parse_size, "4096", 4096),
        (parse_size, "9007199254740993B", 2**53 + 1),
        (parse_rate, "25Gbit/s", 3.125e9),
        (parse_rate, "25 Gbps", 3.125e9),
        (parse_rate, "100MB/s", 1e8),
        (parse_rate, "100MBps", 1e8),
        (parse_rate, "1.5MiB/s", 1.5 * 2**20),
    ],
)
def test_valid_text(parse, text, expected):
    assert parse(text) == expected


@pytest.mark.parametrize(
    ("parse", "text", "reason"),
    [
        (parse_duration, "90", "unit is missing"),
        (parse_duration, "-5s", "negative"),
        (parse_duration, "1h30", "expected a number followed by a unit"),
        (parse_duration, "1s1h", "largest first"),
        (parse_duration, "3 months", "unknown"),
        (parse_duration, "", "expected a number"),
        (parse_duration, "nan", "expected a number"),
        (parse_size, "40G", "ambiguous"),
        (parse_size, "40Gb", "ambiguous"),
        (parse_size, "-1GB", "negative"),
        (parse_size, "1.5", "whole number"),
        (parse_size, "1,5GB", "expected a number"),
        (parse_size, "1GB/s", "unknown"),
        (parse_rate, "100MB", "per second"),
        (parse_rate, "100", "per second"),
        (parse_rate, "25Gb/s", "ambiguous"),
        (parse_rate, "0MB/s", "greater than zero"),
        (parse_rate, "-1MB/s", "negative"),
    ],
)
def test_invalid_text_is_named(parse, text, reason):
    with pytest.raises(ConfigurationError, match=reason) as error:
        parse(text)
    assert repr(text) in str(error.value)


@pytest.mark.parametrize(
    ("seconds", "expected"),
    [
        (0, "0s"),
        (0.25, "250ms"),
        (0.9999, "1s"),
        (12.54, "12.5s"),
        (59.99, "1m"),
        (125, "2m 5s"),
        (3599.9, "1h"),
        (5400, "1h 30m"),
        (439_200, "5d 2h"),
    ],
)
def test_format_duration(seconds, expected):
    assert format_duration(seconds) == expected
    assert parse_duration(expected) == pytest.approx(seconds, rel=0.01)


@pytest.mark.parametrize(
    ("byte_count", "expected"),
    [(0, "0 B"), (999, "999 B"), (999_999, "1 MB"), (1_500_000_000, "1.5 GB"), (2e15, "2 PB")],
)
def test_format_size(byte_count, expected):
    assert format_size(byte_count) == expected
    assert parse_size(expected) == pytest.approx(byte_count, rel=0.01)
