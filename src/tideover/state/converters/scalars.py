"""Immutable values of the standard library and of cftime."""

import datetime
import decimal
import fractions
import pathlib
import uuid
import zoneinfo
from collections.abc import Callable
from typing import Any

from tideover.state.converters.base import (
    Converter,
    Parts,
    UnsupportedValueError,
    expand_paths,
    get_attributes,
)

_DATE = "year month day"
_TIME = "hour minute second microsecond"


def _convert_keywords(name: str, create: Callable[..., Any], attributes: str) -> Converter:
    return Converter(
        name, lambda value: get_attributes(value, attributes), lambda parts, _: create(**parts)
    )


def _convert_path(kind: type[pathlib.PurePath]) -> Converter:
    return Converter(
        f"pathlib.{kind.__name__}",
        lambda path: {"text": str(path)},
        lambda parts, _: kind(expand_paths(parts["text"])),
    )


def _convert_text(name: str, create: Callable[[str], Any]) -> Converter:
    return Converter(
        name, lambda value: {"text": str(value)}, lambda parts, _: create(parts["text"])
    )


def _convert_range(kind: Any) -> Converter:
    return Converter(
        f"builtins.{kind.__name__}",
        lambda value: get_attributes(value, "start stop step"),
        lambda parts, _: kind(*parts.values()),
    )


def _convert_cftime(name: str) -> Converter:
    def build(parts: Parts, _: Any) -> Any:
        import cftime

        return getattr(cftime, name)(**parts)

    details = "tzinfo fold" if name == "real_datetime" else "has_year_zero"
    attributes = f"{_DATE} {_TIME} {details} {'calendar' if name == 'datetime' else ''}"
    return Converter(f"cftime.{name}", lambda value: get_attributes(value, attributes), build)


def _split_zone(zone: zoneinfo.ZoneInfo) -> Parts:
    if zone.key is None:
        raise UnsupportedValueError("the time zone has no key; use ZoneInfo(key)")
    return {"key": zone.key}


_CALENDARS = ("NoLeap", "AllLeap", "360Day", "Julian", "Gregorian", "ProlepticGregorian", "TAI")

CONVERTERS = [
    _convert_keywords("datetime.date", datetime.date, _DATE),
    _convert_keywords("datetime.time", datetime.time, f"{_TIME} tzinfo fold"),
    _convert_keywords("datetime.datetime", datetime.datetime, f"{_DATE} {_TIME} tzinfo fold"),
    _convert_keywords("datetime.timedelta", datetime.timedelta, "days seconds microseconds"),
    _convert_keywords("fractions.Fraction", fractions.Fraction, "numerator denominator"),
    Converter(
        "datetime.timezone",
        lambda zone: {"arguments": zone.__getinitargs__()},
        lambda parts, _: datetime.timezone(*parts["arguments"]),
    ),
    Converter("zoneinfo.ZoneInfo", _split_zone, lambda parts, _: zoneinfo.ZoneInfo(parts["key"])),
    Converter("builtins.ellipsis", lambda _: {}, lambda *_: ...),
    _convert_text("decimal.Decimal", decimal.Decimal),
    _convert_text("uuid.UUID", uuid.UUID),
    *(
        _convert_path(kind)
        for kind in (pathlib.PosixPath, pathlib.PurePosixPath, pathlib.PureWindowsPath)
    ),
    *map(_convert_range, (range, slice)),
    *map(_convert_cftime, ("datetime", "real_datetime", *(f"Datetime{c}" for c in _CALENDARS))),
]
