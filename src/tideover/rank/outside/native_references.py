"""Makes variables of the references that an extension module holds, as in a `cdef class`."""

import ctypes
import functools
import operator
from collections.abc import Iterator
from typing import Any

from tideover.rank.libraries.references import ObjectReader, Reference
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.outside.holders import Content, is_same_value

_Slice = tuple[int, int]


class NativePointer:
    """Stands for a pointer whose target no checkpoint can hold."""


def create_reference_holders(references: list[Reference]) -> Iterator[Content]:
    slices = [_read_slice(item) for item in references if _is_typed_view(item.value)]
    get_slice = functools.partial(_get_slice_index, references, slices)
    put_slice = functools.partial(_put_slice_index, slices)
    for item in references:
        access: Any = (_get_object, _put_object, _are_same_objects)
        if _is_typed_view(item.value):
            access = (get_slice, put_slice, operator.eq)
        yield (holder := Content(item.name, "", item, *access))
        holder.library_name = item.name


def list_targets(references: list[Reference]) -> list[tuple[str, str, Any]]:
    """Return the roots of a search for what `references` reach."""
    return [
        (f"{name}\0", "", value.base if _is_typed_view(value) else value)
        for name, _, value in references
    ]


def _is_typed_view(value: Any) -> bool:
    """Cython stores a typed memoryview as this object's address, followed by that of the data."""
    kind = type(value)
    return kind is not memoryview and kind.__name__ in ("memoryview", "_memoryviewslice")


def _get_object(reference: Reference) -> tuple[Any, ...]:
    word = ctypes.c_ssize_t.from_address(reference.address).value
    if word == id(reference.value):
        return (reference.value,)
    return tuple(ObjectReader().read_object(word) or [NativePointer()]) if word else ()


def _put_object(reference: Reference, values: tuple[Any, ...]) -> None:
    """The previous object is not released, since the reference may have been a borrowed one."""
    for value in values:
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(value))
    ctypes.c_ssize_t.from_address(reference.address).value = id(values[0]) if values else 0


def _are_same_objects(first: tuple[Any, ...], second: tuple[Any, ...]) -> bool:
    return len(first) == len(second) and all(map(is_same_value, first, second))


def _read_slice(reference: Reference) -> _Slice:
    view_address, data_address = (ctypes.c_ssize_t * 2).from_address(reference.address)
    return view_address, data_address


def _get_slice_index(references: list[Reference], slices: list[_Slice], item: Reference) -> Any:
    """Only a permutation keeps Cython's count of the slices of each view."""
    typed_views = [other for other in references if _is_typed_view(other.value)]
    own_index = [other.address for other in typed_views].index(item.address)
    pairs = zip(map(_read_slice, typed_views), slices, strict=True)
    moved = [(current, initial) for current, initial in pairs if current[1] != initial[1]]
    if _read_slice(item)[1] == slices[own_index][1]:
        return own_index
    is_permutation = sorted(pair[0] for pair in moved) == sorted(pair[1] for pair in moved)
    return slices.index(_read_slice(item)) if is_permutation else NativePointer()


def _put_slice_index(slices: list[_Slice], item: Reference, index: int) -> None:
    if _read_slice(item)[1] != slices[index][1]:
        if _read_slice(item) not in slices:
            raise RelaunchRequiredError(f"a step has assigned {item.name} since the checkpoint")
        (ctypes.c_ssize_t * 2).from_address(item.address)[:] = list(slices[index])
