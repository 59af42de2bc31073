"""Compares what two jobs printed, apart from what also differs between uninterrupted jobs."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

from tideover.verify.record import JobRecord

# A line's words, with None for each one that has a digit.
_Template = tuple[bytes | None, ...]


class LineDifference(NamedTuple):
    """An absent line is None."""

    rank: int
    step: int
    expected: bytes | None
    actual: bytes | None

    @property
    def template(self) -> _Template:
        """What the line has in common with the same statement's lines in other steps."""
        return _get_template(self.expected or self.actual or b"")


def compare_lines(
    reference: JobRecord, record: JobRecord, repetition: JobRecord | None = None
) -> list[LineDifference]:
    """Return the differences by step and rank.

    A number that differs anywhere in `repetition`, such as a time, is left out of every line with
    the same words. A line whose words or occurrences differ there is left out altogether.
    """
    volatile_words: set[tuple[_Template, int]] = set()
    volatile_templates: set[_Template] = set()
    if repetition is not None:
        for key in reference.lines | repetition.lines:
            first, second = (
                _group_words(job.lines.get(key, [])) for job in (reference, repetition)
            )
            for template in first | second:
                rows, other_rows = first.get(template, []), second.get(template, [])
                if len(rows) != len(other_rows):
                    volatile_templates.add(template)
                for row, other_row in zip(rows, other_rows, strict=False):
                    indices = (i for i, word in enumerate(row) if word != other_row[i])
                    volatile_words.update((template, index) for index in indices)

    def iterate_stable_lines(lines: list[bytes]) -> Iterator[tuple[object, bytes | None]]:
        for line in lines:
            if (template := _get_template(line)) not in volatile_templates:
                words = enumerate(line.split())
                yield [word for i, word in words if (template, i) not in volatile_words], line

    differences = []
    for rank, step in sorted(reference.lines | record.lines, key=lambda key: key[::-1]):
        sides = (
            iterate_stable_lines(job.lines.get((rank, step), [])) for job in (reference, record)
        )
        for expected, actual in itertools.zip_longest(*sides, fillvalue=(None, None)):
            if expected[0] != actual[0]:
                differences.append(LineDifference(rank, step, expected[1], actual[1]))
    return differences


def _get_template(line: bytes) -> _Template:
    return tuple(
        word if word.translate(None, b"0123456789") == word else None for word in line.split()
    )


def _group_words(lines: list[bytes]) -> dict[_Template, list[list[bytes]]]:
    groups: dict[_Template, list[list[bytes]]] = {}
    for line in lines:
        groups.setdefault(_get_template(line), []).append(line.split())
    return groups
