"""Reads the positions of iterators and readers, and writes those that can be written.

The interpreter shows most of them only in the C structure of the object.
"""

import csv
import ctypes
import functools
import gc
import mmap
import operator
import sys
import tarfile
from collections import deque
from typing import Any

import numpy as np

from tideover.errors import ProgramError
from tideover.rank.mpi.creations import RelaunchRequiredError

CSV_READER_TYPE = type(csv.reader([]))
# Apart from its source, each has only counters, which it checks against the source's bounds.
_SEQUENCE_ITERATORS = frozenset(
    "bytes_iterator iterator list_iterator list_reverseiterator range_iterator reversed "  # noqa: SIM905
    "str_ascii_iterator str_iterator tuple_iterator unpack_iterator".split()
)
_COUNTING_ITERATORS = _SEQUENCE_ITERATORS | {"enumerate", "islice", "reader", "repeat"}
# Their native objects describe the process, or change without an effect on later results.
_UNWATCHED_MODULES = frozenset(
    "_asyncio _contextvars _csv _ctypes _io _lsprof _ssl _thread builtins collections decimal "  # noqa: SIM905
    "posix re select sqlite3 sys types typing".split()
)
_IMMUTABLE_TYPE_FLAG = 1 << 8
_WORD_BYTES = ctypes.sizeof(ctypes.c_ssize_t)


def is_iterator(value: object) -> bool:
    """Return whether `value` is a generator or an iterator of the interpreter."""
    kind = type(value)
    return kind.__module__ in ("builtins", "itertools") and hasattr(kind, "__next__")


def is_reader(value: Any) -> bool:
    """Return whether `value` is a mapping, an image file, or an archive that is being read."""
    kind = type(value)
    is_image = str(kind.__module__).startswith("PIL.") and hasattr(kind, "get_format_mimetype")
    return (
        is_image or kind is mmap.mmap or (issubclass(kind, tarfile.TarFile) and value.mode == "r")
    )


def has_position(value: object) -> bool:
    """Return whether `value` is an iterator or a native object such as a compressor."""
    kind: Any = type(value)
    package = str(kind.__module__).partition(".")[0]
    if is_iterator(value) or kind in (CSV_READER_TYPE, np.flatiter, np.nditer):
        return True
    return (
        package in sys.stdlib_module_names
        and package not in _UNWATCHED_MODULES
        and kind.__hash__ is object.__hash__
        and (bool(kind.__flags__ & _IMMUTABLE_TYPE_FLAG) or package == "zlib")
        and not (callable(value) or hasattr(kind, "close"))
    )


def has_counters(value: object) -> bool:
    """Return whether `Counters` applies to `value`, which has a position."""
    return type(value).__name__ in _COUNTING_ITERATORS


def get_position(value: Any) -> list[Any]:
    """The referents are the iterators inside an iterator."""
    if type(value) is np.flatiter:
        return [value.index]
    if type(value) is np.nditer:
        return [] if value.finished else [value.iterindex]
    position: list[Any] = [operator.length_hint(value), *gc.get_referents(value)]
    if type(value).__name__.startswith(("combinations", "permutations", "product")):
        position += (item for part in position[1:] if type(part) is tuple for item in part)
    return position + list(_read_words(value).values())


class Counters:
    """The words of an iterator's structure that have changed since step 0, other than pointers."""

    def __init__(self, iterator: Any) -> None:
        referent_ids, words = set(map(id, gc.get_referents(iterator))), _read_words(iterator)
        if type(iterator) is CSV_READER_TYPE:  # Only `line_num` outlasts a row.
            words = {index: words[index] for index in [_find_line_number_index()]}
        self._pointers = {index: word for index, word in words.items() if word in referent_ids}
        self._initial = {index: word for index, word in words.items() if word not in referent_ids}

    def get(self, iterator: Any) -> tuple[Any, ...]:
        """Return the Python version, whether `iterator` has released its source, and the words."""
        words = _read_words(iterator)
        changes = tuple((i, words[i]) for i, word in self._initial.items() if words[i] != word)
        return sys.version_info[:2], not self._pointers.items() <= words.items(), changes

    def put(self, iterator: Any, content: tuple[Any, ...]) -> None:
        """Invert `get`."""
        version, is_exhausted, changes = content
        if version != sys.version_info[:2]:
            raise ProgramError(f"the checkpoint has an iterator of the Python version {version}")
        if self.get(iterator)[1]:
            if is_exhausted:
                return
            raise RelaunchRequiredError("an iterator has ended since the checkpoint")
        if is_exhausted and type(iterator).__name__ in _SEQUENCE_ITERATORS:
            deque(iterator, maxlen=0)
            return
        memory = _map_words(iterator)
        for index, word in self._initial.items():  # An `islice` whose `stop` is 0 has ended.
            memory[index] = 0 if is_exhausted else dict(changes).get(index, word)


def get_offset(reader: Any) -> int | None:
    """Return the position of a mapping, or None if it is closed."""
    return None if getattr(reader, "closed", False) else int(reader.tell())


def put_offset(reader: Any, offset: int | None) -> None:
    """Invert `get_offset`."""
    if offset is not None and get_offset(reader) != offset:
        reader.seek(offset)


def get_archive_position(archive: Any) -> int:
    """Return the number of members that `TarFile.next` has returned."""
    return len(archive.members) - (archive.firstmember is not None)


def put_archive_position(archive: tarfile.TarFile, position: int) -> None:
    """Invert `get_archive_position`."""
    if (distance := position - get_archive_position(archive)) < 0:
        raise RelaunchRequiredError("a step has read further in an archive since the checkpoint")
    for _ in range(distance):
        archive.next()


def set_line_number(reader: Any, line_number: int) -> None:
    """Assign the read-only `line_num` of a `csv.reader`."""
    _map_words(reader)[_find_line_number_index()] = line_number


def get_cache_counts(wrapper: Any) -> tuple[int, ...]:
    """Return the hits and the misses of a function with `functools.cache` or `lru_cache`."""
    return tuple(wrapper.cache_info()[:2])


def put_cache_counts(wrapper: Any, counts: tuple[int, ...]) -> None:
    """Invert `get_cache_counts`."""
    deque(map(probe := functools.cache(int), [*range(33), *[0] * 77]), maxlen=0)
    indexes = {word: index for index, word in _read_words(probe).items()}
    for marker, count in zip(get_cache_counts(probe), counts, strict=True):
        _map_words(wrapper)[indexes[marker]] = count


def _map_words(value: Any) -> Any:
    return (ctypes.c_ssize_t * (type(value).__basicsize__ // _WORD_BYTES)).from_address(id(value))


def _read_words(value: Any) -> dict[int, int]:
    """Omit the header, and the pointers to the attributes and the weak references."""
    kind = type(value)
    omitted = {*range(object.__basicsize__), kind.__dictoffset__, kind.__weakrefoffset__}
    return {i: word for i, word in enumerate(_map_words(value)) if i * _WORD_BYTES not in omitted}


def _find_line_number_index() -> int:
    deque(reader := csv.reader([""] * 77), maxlen=0)
    return next(index for index, word in _read_words(reader).items() if word == reader.line_num)
