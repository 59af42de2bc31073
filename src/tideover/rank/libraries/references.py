"""Finds the references to the interpreter's objects in the memory of an extension module."""

import ctypes
import functools
import os
import types
from typing import Any, NamedTuple

import numpy as np

from tideover.rank.compiled.process_files import list_mappings
from tideover.rank.libraries.shared_objects import view_memory

WORD_BYTES = 8
_MAX_REFERENCE_COUNT = 1 << 33


class Reference(NamedTuple):
    """A word at `address`, and the object to which it refers after step 0."""

    name: str
    address: int
    value: Any


class ObjectReader:
    """A snapshot of the process's mappings and classes, which tells an object from other memory."""

    @functools.cached_property
    def _readable_ranges(self) -> list[range]:
        mappings = (item for item in list_mappings(os.getpid()) if item.permissions[:2] == "rw")
        return [range(item.start, item.end - 2 * WORD_BYTES + 1) for item in mappings]

    @functools.cached_property
    def _type_ids(self) -> set[int]:
        kinds, ids = list[type]([object]), {id(object)}
        for kind in kinds:  # The list grows.
            subclasses: list[type] = type.__subclasses__(kind)
            kinds += [item for item in subclasses if id(item) not in ids]
            ids.update(map(id, subclasses))
        return ids

    def read_object(self, word: int) -> list[Any]:
        """Return a list of the object whose address is `word`, or an empty one."""
        if not word or word % WORD_BYTES or not any(word in i for i in self._readable_ranges):
            return []
        reference_count, type_id = (ctypes.c_ssize_t * 2).from_address(word)
        is_object = 0 < reference_count < _MAX_REFERENCE_COUNT and type_id in self._type_ids
        return [ctypes.cast(word, ctypes.py_object).value] if is_object else []

    def list_references(self, name: str, address: int, byte_count: int) -> list[Reference]:
        """Return those in this range, but for code, which every process has."""
        start = -address % WORD_BYTES
        word_count = max(0, byte_count - start) // WORD_BYTES
        words = view_memory(address + start, word_count * WORD_BYTES).view(np.int64).tolist()
        return [
            Reference(f"{name}[word {index}]", address + start + index * WORD_BYTES, value)
            for index, word in enumerate(words)
            for value in self.read_object(word)
            if not (callable(value) or type(value) is types.ModuleType)
        ]
