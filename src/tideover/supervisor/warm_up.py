"""Fills the caches that each sandbox would otherwise fill during its restore."""

import contextlib
from collections.abc import Iterator
from typing import Any

import msgspec

from tideover.image.hierarchy import find_executable
from tideover.image.vdso import is_whole_vdso
from tideover.native.structures import Structure, get_fields
from tideover.sandbox.settings import list_read_only_directories


def fill_caches() -> Iterator[bool]:
    """Take a short step in each iteration, so that no request waits for the whole."""
    list_read_only_directories()
    find_executable()
    is_whole_vdso([])
    for structure_class in _iterate_subclasses(Structure):
        get_fields(structure_class)
        yield True
    for record_class in _iterate_subclasses(msgspec.Struct):
        with contextlib.suppress(TypeError, NameError):  # It is never decoded.
            msgspec.msgpack.Decoder(record_class)  # The class keeps the analysis of its fields.
        yield True


def _iterate_subclasses(base: Any) -> Iterator[Any]:
    for subclass in base.__subclasses__():
        if subclass.__module__.startswith("tideover."):
            yield subclass
            yield from _iterate_subclasses(subclass)
