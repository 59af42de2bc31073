"""Tells whether the caller of a search would use other ranks' files, if the search found them.

Its filters are evaluated for the names of this rank's files, and for their siblings: the names that
have another rank's number in place of this rank's.
"""

import fnmatch
import functools
import glob
import os
import re
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from tideover.rank.filter_values import isolate_value
from tideover.rank.outside.search import is_own_module
from tideover.rank.search_consumers import Consumer, find_searches

# The numbers in one name that equal the rank.
_Sample = list[re.Match[str]]


class SearchUse(NamedTuple):
    """`merged_names` is a pattern for a sibling that the caller would read or count."""

    selects_own_files: bool = False
    merged_names: str = ""
    is_only_printed: bool = False


def classify_search(pattern: Path, rank: int, rank_count: int, *, is_setup: bool) -> SearchUse:
    """Call in the audit event of a search for the absolute `pattern`."""
    for frame, line_number in traceback.walk_stack(sys._getframe(1)):
        if is_own_module(frame.f_globals.get("__name__")):
            function, consumers = find_searches(frame.f_code.co_filename).get(line_number, ("", []))
            break
    else:
        return SearchUse()
    is_listing = pattern.name == "*"
    may_merge = (is_listing or is_setup) and any(item.is_final for item in consumers)
    if not may_merge and (is_listing or not any(item.filters for item in consumers)):
        return SearchUse(is_only_printed={item.is_printed for item in consumers} == {True})
    variables = frame.f_globals | dict(frame.f_locals)
    used_names = [name for item in consumers for _, test in item.filters for name in test.co_names]
    namespace: dict[str, object] = {}

    def is_selected(consumer: Consumer, name: str) -> bool:
        path = pattern.with_name(name)
        value = {"listdir": name, "iglob": str(path)}.get(function, path)
        namespace.update((variable, value) for variable, _ in consumer.filters)
        return all(eval(test, namespace) for _, test in consumer.filters)

    try:
        for name in variables.keys() & used_names:
            namespace[name] = isolate_value(variables[name], used_names)
        samples = _list_samples(pattern, rank)
        uses = [
            _classify_consumer(functools.partial(is_selected, item), samples, rank, rank_count)
            for item in consumers
        ]
    except Exception:  # The directory is missing, or a filter needs a variable that is not yet set.
        return SearchUse()
    names = (use.merged_names for use, item in zip(uses, consumers, strict=True) if item.is_final)
    return SearchUse(all(use.selects_own_files for use in uses), max(names, default=""))


def _list_samples(pattern: Path, rank: int) -> list[_Sample]:
    number = re.compile(f"(?<![0-9])0*{rank}(?![0-9])")
    with os.scandir(pattern.parent) as entries:
        names = (item.name for item in entries if fnmatch.fnmatchcase(item.name, pattern.name))
        samples = (list(number.finditer(name)) for name in sorted(names))
        return sorted(filter(None, samples), key=len)


def _classify_consumer(
    is_selected: Callable[[str], bool], samples: list[_Sample], rank: int, rank_count: int
) -> SearchUse:
    def find_selected_sibling(number: re.Match[str]) -> str:
        head, tail = number.string[: number.start()], number.string[number.end() :]
        width = len(number[0]) if number[0].startswith("0") else 1
        ranks = (other for other in range(rank_count) if other != rank)
        return next(filter(is_selected, (f"{head}{other:0{width}}{tail}" for other in ranks)), "")

    numbers = next((item for item in samples if is_selected(item[0].string)), None)
    if numbers is None:
        return SearchUse()
    if not all(siblings := list(map(find_selected_sibling, numbers))):
        return SearchUse(selects_own_files=True)
    return SearchUse(merged_names=glob.escape(siblings[-1]))
