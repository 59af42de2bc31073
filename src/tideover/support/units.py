"""Parses and formats durations, sizes and rates."""

import math
import re
from fractions import Fraction

from tideover.errors import ConfigurationError

MAX_DURATION_DAYS = 10_000
_NUMBER = r"(?:[0-9]{1,30}(?:\.[0-9]{0,30})?|\.[0-9]{1,30})(?:[eE][+-]?[0-9]{1,2})?"
_DURATION_TERM = re.compile(rf"({_NUMBER})\s*([^\W\d]+)\s*")
_QUANTITY = re.compile(rf"({_NUMBER})\s*([A-Za-z/]*)")
_SIZE_UNIT = re.compile(r"([kmgtp]i?)?(b|bytes?|bits?)?", re.IGNORECASE)

_SECONDS_PER_UNIT = {
    name: seconds
    for names, seconds in [
        ("us µs microsecond microseconds", Fraction(1, 1_000_000)),
        ("ms msec millisecond milliseconds", Fraction(1, 1000)),
        ("s sec secs second seconds", Fraction(1)),
        ("m min mins minute minutes", Fraction(60)),
        ("h hr hrs hour hours", Fraction(3600)),
        ("d day days", Fraction(86_400)),
    ]
    for name in names.split()
}
_PREFIXES = "kmgtp"


def parse_duration(text: str) -> float:
    """Return the seconds in `90s`, `2 min` or `1h30m`. Only zero may omit the unit."""

    def create_error(reason: str) -> ConfigurationError:
        return ConfigurationError(
            f"invalid duration {text!r}: {reason}; examples are 500ms, 90s, 2min and 1h30m"
        )

    remainder = text.strip()
    if remainder.startswith("-"):
        raise create_error("it must not be negative")
    if re.fullmatch(_NUMBER, remainder):
        if Fraction(remainder):
            raise create_error("the unit is missing")
        return 0.0
    total_seconds = Fraction(0)
    previous_unit_seconds: Fraction | float = math.inf
    while True:
        match = _DURATION_TERM.match(remainder)
        if match is None:
            raise create_error("expected a number followed by a unit")
        unit_seconds = _SECONDS_PER_UNIT.get(match[2].lower())
        if unit_seconds is None:
            raise create_error(f"the unit {match[2]!r} is unknown")
        if unit_seconds >= previous_unit_seconds:
            raise create_error("units must appear once each, largest first")
        total_seconds += Fraction(match[1]) * unit_seconds
        previous_unit_seconds = unit_seconds
        remainder = remainder[match.end() :]
        if total_seconds > MAX_DURATION_DAYS * 86400:
            raise create_error(f"it must not exceed {MAX_DURATION_DAYS}d")
        if not remainder:
            return float(total_seconds)


def parse_size(text: str) -> int:
    """Return the bytes in `40GB` (decimal), `128MiB` (binary) or a bare number, rounded down."""
    try:
        number, unit = _split_quantity(text)
        byte_count = number * _get_bytes_per_unit(unit)
        if 0 < byte_count < 1 or (not unit and byte_count.denominator != 1):
            raise ValueError("it is not a whole number of bytes")
    except ValueError as error:
        raise ConfigurationError(
            f"invalid size {text!r}: {error}; examples are 40GB and 128MiB"
        ) from None
    return int(byte_count)


def parse_rate(text: str) -> float:
    """Return the bytes per second in `100MB/s`, `25Gbit/s` or `25Gbps`. Zero is invalid."""
    try:
        number, unit = _split_quantity(text)
        match = re.fullmatch(r"(.+?)(/s|/sec|/second|ps)", unit)
        if match is None:
            raise ValueError("expected a unit of data per second")
        size_unit = match[1]
        if match[2] == "ps" and re.fullmatch(r"[kKMGTP]?b", size_unit):
            size_unit += "it"
        bytes_per_second = number * _get_bytes_per_unit(size_unit)
        if not bytes_per_second:
            raise ValueError("it must be greater than zero")
    except ValueError as error:
        raise ConfigurationError(
            f"invalid rate {text!r}: {error}; examples are 100MB/s and 25Gbit/s"
        ) from None
    return float(bytes_per_second)


def format_duration(seconds: float) -> str:
    """Return `seconds` rounded for display: `250ms`, `12.5s`, `2m 5s`, `1h 30m` or `5d 2h`."""
    if seconds < 0:
        return "-" + format_duration(-seconds)
    if not math.isfinite(seconds):
        return str(seconds)
    if 0 < seconds < 0.9995:
        return f"{seconds * 1000:.3g}ms"
    if seconds < 59.95:
        return f"{seconds:.3g}s"
    for major_unit, minor_unit, major_limit in [("m", "s", 60), ("h", "m", 24), ("d", "h", None)]:
        minor_seconds = _SECONDS_PER_UNIT[minor_unit]
        major, minor = divmod(
            round(seconds / minor_seconds), _SECONDS_PER_UNIT[major_unit] // minor_seconds
        )
        if major_limit is None or major < major_limit:
            break
    return f"{major}{major_unit} {minor}{minor_unit}" if minor else f"{major}{major_unit}"


def format_size(byte_count: float) -> str:
    """Return `byte_count` with three significant digits and a decimal unit: `1.5 GB`."""
    for unit in ["B", "kB", "MB", "GB", "TB"]:
        if abs(byte_count) < 999.5:
            return f"{byte_count:.3g} {unit}"
        byte_count /= 1000
    return f"{byte_count:.3g} PB"


def _split_quantity(text: str) -> tuple[Fraction, str]:
    if text.strip().startswith("-"):
        raise ValueError("it must not be negative")
    match = _QUANTITY.fullmatch(text.strip())
    if match is None:
        raise ValueError("expected a number followed by a unit")
    return Fraction(match[1]), match[2]


def _get_bytes_per_unit(unit: str) -> Fraction:
    match = _SIZE_UNIT.fullmatch(unit)
    if match is None:
        raise ValueError(f"the unit {unit!r} is unknown")
    prefix, base_unit = match[1] or "", match[2] or ""
    if base_unit == "b":
        raise ValueError(f"{unit!r} is ambiguous, write {prefix.capitalize()}B or {prefix}bit")
    if len(prefix) == 1 and not base_unit:
        raise ValueError(f"{unit!r} is ambiguous, write {unit.upper()}B or {unit.upper()}iB")
    exponent = _PREFIXES.index(prefix[0].lower()) + 1 if prefix else 0
    multiplier = (1024 if len(prefix) == 2 else 1000) ** exponent
    return Fraction(multiplier, 8 if base_unit.lower().startswith("bit") else 1)
