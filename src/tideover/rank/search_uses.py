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
from types import FrameType, SimpleNamespace
from typing import NamedTuple

from tideover.rank.filter_values import isolate_value
from tideover.rank.outside.search import is_own_module
from tideover.rank.search_consumers import SEARCH_NAMES, Consumer, Stage, find_consumers

# The numbers in one name that equal the rank.
_Sample = list[re.Match[str]]


class SearchUse(NamedTuple):
    """`merged_names` is a pattern for a sibling that the caller would read or count."""

    selects_own_files: bool = False
    merged_names: str = ""
    is_only_printed: bool = False


class _BoundConsumer(NamedTuple):
    """`frames` has the frame of each stage."""

    consumer: Consumer
    frames: tuple[FrameType, ...]


def classify_search(pattern: Path, rank: int, rank_count: int, *, is_setup: bool) -> SearchUse:
    """Call in the audit event of a search for the absolute `pattern`."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
    if (frame := next(filter(_is_own_frame, frames), None)) is None:
        return SearchUse()
    function, bound_consumers = _list_consumers(frame, SEARCH_NAMES)
    consumers = [item.consumer for item in bound_consumers]
    is_listing = pattern.name == "*"
    may_merge = (is_listing or is_setup) and any(item.is_final for item in consumers)
    has_tests = any(stage.is_test for item in consumers for stage in item.stages)
    if not may_merge and (is_listing or not has_tests):
        return SearchUse(is_only_printed={item.is_printed for item in consumers} == {True})

    def create_result(name: str) -> object:
        path = pattern.with_name(name)
        entry = SimpleNamespace(name=name, path=str(path))
        return {"listdir": name, "iglob": str(path), "scandir": entry}.get(function, path)

    def classify(item: _BoundConsumer) -> SearchUse:
        """No later stage can undo a selection of the rank's own files."""
        stages: list[tuple[Stage, dict[str, object]]] = []
        is_selected = functools.partial(_is_selected, stages, create_result)
        use = _classify_consumer(is_selected, samples, rank, rank_count)
        for stage, stage_frame in zip(item.consumer.stages, item.frames, strict=True):
            if not use.selects_own_files:
                stages.append((stage, _create_namespace(stage, stage_frame)))
                use = _classify_consumer(is_selected, samples, rank, rank_count)
        return use

    try:
        samples = _list_samples(pattern, rank)
        uses = list(map(classify, bound_consumers))
    except Exception:  # The directory is missing, or a filter needs a variable that is not yet set.
        return SearchUse()
    names = (use.merged_names for use, item in zip(uses, consumers, strict=True) if item.is_final)
    merged_names = max(fnmatch.filter(names, pattern.name), default="")
    return SearchUse(all(use.selects_own_files for use in uses), merged_names)


def _is_own_frame(frame: FrameType) -> bool:
    return is_own_module(frame.f_globals.get("__name__"))


def _list_consumers(frame: FrameType, names: frozenset[str]) -> tuple[str, list[_BoundConsumer]]:
    """Follow the result of the running call of `frame`, also into the frames that it returns to."""
    code, caller = frame.f_code, frame.f_back
    function, consumers = find_consumers(code.co_filename, names).get(frame.f_lineno, ("", []))
    results = []
    for consumer in consumers:
        frames, tails = (frame,) * len(consumer.stages), list[_BoundConsumer]()
        if consumer.is_returned and caller and _is_own_frame(caller):
            tails = _list_consumers(caller, frozenset([code.co_name]))[1]
        results += [
            _BoundConsumer(tail._replace(stages=consumer.stages + tail.stages), frames + rest)
            for tail, rest in tails
        ] or [_BoundConsumer(consumer, frames)]
    return function, results


def _create_namespace(stage: Stage, frame: FrameType) -> dict[str, object]:
    variables, names = frame.f_globals | dict(frame.f_locals), stage.code.co_names
    return {name: isolate_value(variables[name], names) for name in variables.keys() & names}


def _is_selected(
    stages: list[tuple[Stage, dict[str, object]]], create_result: Callable[[str], object], name: str
) -> bool:
    value = create_result(name)
    for stage, namespace in stages:
        result = eval(stage.code, namespace | {stage.variable: value})
        if not stage.is_test:
            value = result
        elif not result:
            return False
    return True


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
