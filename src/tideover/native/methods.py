"""Methods whose common cases run natively, and all others in their general, interpreted form."""

import ctypes
import inspect
import sys
from collections.abc import Callable
from typing import Any

from tideover.native import functions
from tideover.native.cpython import (
    ObjectHeader,
    Py_DecRef,
    PyMethod_New,
    PyObject_Vectorcall,
    PyTuple_GetItem,
    create_reference,
)
from tideover.native.functions import exported, get_static_memory, native
from tideover.native.structures import ObjectArray, PyObject, Structure

# The result of a fast path that has had no effect, and leaves the call to the general method.
DECLINED = 1

_METH_CLASS = 0x10


class MethodDescription(Structure):
    """`names` and `defaults` have an item per parameter. A required one has the default 0."""

    general_method: PyObject
    parameter_count: int
    names: ObjectArray
    defaults: ObjectArray


class StaticMemory(Structure):
    """The objects that native code has no other way to reach."""

    none: PyObject
    constants: int
    allocations: int
    stack_dump: int


@exported
def locate_static_memory() -> int:
    return get_static_memory()


@native
def get_none() -> PyObject:
    """Return a new reference."""
    return create_reference(StaticMemory(get_static_memory()).none)


@native
def is_none(value: PyObject) -> bool:
    return bool(value == StaticMemory(get_static_memory()).none)


if not functions.is_compiling:
    StaticMemory(locate_static_memory()).none = None


def get_description_symbol(fast_path: Callable[..., Any]) -> str:
    return f"{functions.get_entry_symbol(fast_path)}_description"


def install_method(owner: type, name: str, fast_path: Callable[..., Any]) -> None:
    """Replace the method `name` by one that tries `fast_path` first.

    `fast_path` has the method's parameters. It gets borrowed references, and returns a new one,
    0 with an exception set, or `DECLINED`.
    """
    attribute = inspect.getattr_static(owner, name)
    is_class_method = isinstance(attribute, classmethod)
    general_method = attribute.__func__ if is_class_method else attribute
    parameters = list(inspect.signature(general_method).parameters.values())[1:]
    names, defaults = ObjectArray.create(len(parameters)), ObjectArray.create(len(parameters))
    texts = ["$self", "/"]
    for index, parameter in enumerate(parameters):
        names[index] = sys.intern(parameter.name)
        texts.append(parameter.name)
        if parameter.default is not parameter.empty:
            defaults[index] = parameter.default
            is_literal = parameter.default is None or type(parameter.default) is int
            texts[-1] += f"={parameter.default if is_literal else None}"
    description = MethodDescription(functions.find_symbol(get_description_symbol(fast_path)))
    description.general_method, description.parameter_count = general_method, len(parameters)
    description.names, description.defaults = names, defaults
    functions.retain_object((general_method, parameters, names, defaults))

    flags = functions.METH_FASTCALL | functions.METH_KEYWORDS | _METH_CLASS * is_class_method
    documentation = f"{name}({', '.join(texts)})\n--\n\n{general_method.__doc__ or ''}"
    symbol = functions.get_entry_symbol(fast_path)
    definition = functions.create_definition(name, symbol, flags, documentation)
    constructor = "PyDescr_NewClassMethod" if is_class_method else "PyDescr_NewMethod"
    prototype = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object, ctypes.c_void_p)
    setattr(owner, name, prototype((constructor, ctypes.pythonapi))(owner, definition))


@native
def bind_arguments(
    description: MethodDescription,
    instance: PyObject,
    arguments: ObjectArray,
    positional_count: int,
    keywords: PyObject,
    values: ObjectArray,
) -> bool:
    """Fill `values` from a vectorcall. Return False unless each parameter gets one value."""
    count = description.parameter_count
    if positional_count > count:
        return False
    for index in range(count):
        values[index] = (
            arguments[index] if index < positional_count else description.defaults[index]
        )
    for keyword_index in range(ObjectHeader(keywords).item_count if keywords else 0):
        keyword, index = PyTuple_GetItem(keywords, keyword_index), positional_count
        while index < count and description.names[index] != keyword:
            index += 1
        if index == count:
            return False
        values[index] = arguments[positional_count + keyword_index]
    for index in range(positional_count, count):  # noqa: SIM110 (numba has no generators here)
        if not values[index]:
            return False
    return True


@native
def call_general_method(
    description: MethodDescription,
    instance: PyObject,
    arguments: ObjectArray,
    positional_count: int,
    keywords: PyObject,
) -> PyObject:
    bound_method = PyMethod_New(description.general_method, instance)
    if not bound_method:
        return 0
    result = PyObject_Vectorcall(bound_method, arguments, positional_count, keywords)
    Py_DecRef(bound_method)
    return result
