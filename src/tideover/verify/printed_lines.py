"""Compares what two jobs printed, apart from what also differs between uninterrupted jobs."""

import itertools
from collections.abc import Iterator, Mapping

Lines = Mapping[int, list[bytes]]
# A line's words, with None for each one that has a digit.
_Template = tuple[bytes | None, ...]
_MAX_SHOWN_LENGTH = 200


def describe_first_difference(expected: Lines, repeated: Lines, actual: Lines) -> str | None:
    """Describe the first line in which `actual` differs from `expected`.

    A number that differs anywhere in `repeated`, such as a time, is left out of every line with
    the same words. A line whose words or occurrences differ there is left out altogether.
    """
    volatile_words: set[tuple[_Template, int]] = set()
    volatile_templates: set[_Template] = set()
    for rank in {*expected, *repeated}:
        first, second = (_group_words(lines.get(rank, [])) for lines in (expected, repeated))
        for template in first | second:
            rows, other_rows = first.get(template, []), second.get(template, [])
            if len(rows) != len(other_rows):
                volatile_templates.add(template)
            for row, other_row in zip(rows, other_rows, strict=False):
                indices = (index for index, word in enumerate(row) if word != other_row[index])
                volatile_words.update((template, index) for index in indices)

    def iterate_stable_lines(lines: list[bytes]) -> Iterator[tuple[object, bytes | None]]:
        for line in lines:
            if (template := _get_template(line)) not in volatile_templates:
                words = enumerate(line.split())
                yield [word for i, word in words if (template, i) not in volatile_words], line

    for rank in sorted({*expected, *actual}):
        sides = (iterate_stable_lines(lines.get(rank, [])) for lines in (expected, actual))
        for left, right in itertools.zip_longest(*sides, fillvalue=(None, None)):
            if left[0] != right[0]:
                return f"rank {rank} printed {_format(right[1])}, expected {_format(left[1])}"
    return None


def _format(line: bytes | None) -> str:
    if line is None:
        return "nothing"
    return repr(line.removesuffix(b"\n").decode(errors="replace")[:_MAX_SHOWN_LENGTH])


def _get_template(line: bytes) -> _Template:
    return tuple(
        word if word.translate(None, b"0123456789") == word else None for word in line.split()
    )


def _group_words(lines: list[bytes]) -> dict[_Template, list[list[bytes]]]:
    groups: dict[_Template, list[list[bytes]]] = {}
    for line in lines:
        groups.setdefault(_get_template(line), []).append(line.split())
    return groups
