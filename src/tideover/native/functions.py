"""The decorators that declare native functions, and the primitives that those call."""

import ctypes
import functools
import os
from collections.abc import Callable
from typing import Any, TypeVar, cast

from tideover.native import build

Function = TypeVar("Function", bound=Callable[..., Any])

METH_KEYWORDS, METH_FASTCALL = 0x2, 0x80

# Each declared function's kind: "native", "exported", "method", "callback" or "external".
declarations: dict[Callable[..., Any], str] = {}
# While the library is compiled, there is none to load.
is_compiling = build.COMPILER_VARIABLE in os.environ
_heap_word = ctypes.c_int64()


class MethodDefinition(ctypes.Structure):
    """CPython's `PyMethodDef`."""

    _fields_ = (
        ("name", ctypes.c_char_p),
        ("function", ctypes.c_void_p),
        ("flags", ctypes.c_int),
        ("documentation", ctypes.c_char_p),
    )


def retain_object(value: object) -> None:
    """Keep `value` until the process ends. A module's variables go earlier, at finalisation."""
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(value))


def native(function: Function) -> Function:
    """Declare a function that only native functions call."""
    declarations[function] = "native"
    return function


def external(function: Function) -> Function:
    """Declare the C function of this name, in the C library or the interpreter."""
    declarations[function] = "external"
    return function


def method(function: Function) -> Function:
    """Declare the fast path of a method. See `methods.install_method`."""
    declarations[function] = "method"
    return function


def callback(function: Function) -> Function:
    """Declare a function that C code calls, through the address of `get_entry_symbol`."""
    declarations[function] = "callback"
    return function


def exported(function: Function) -> Function:
    """Declare a function that interpreted code calls too, with positional arguments.

    A returned `PyObject` is a new reference. The call raises if the function has set an exception.
    """
    declarations[function] = "exported"
    if is_compiling:
        return function
    definition = create_definition(function.__name__, get_entry_symbol(function), METH_FASTCALL)
    prototype = ctypes.PYFUNCTYPE(ctypes.py_object, *[ctypes.c_void_p] * 3)
    return cast(Function, prototype(("PyCFunction_NewEx", ctypes.pythonapi))(definition, 0, 0))


def get_entry_symbol(function: Callable[..., Any]) -> str:
    """Return the symbol that CPython calls for an exported function or a method."""
    return f"{function.__module__}.{function.__name__}".replace(".", "_")


def create_definition(name: str, symbol: str, flags: int, documentation: str = "") -> int:
    """Return the address of a `PyMethodDef` that lasts as long as the process."""
    address = find_symbol(symbol)
    definition = MethodDefinition(name.encode(), address, flags, documentation.encode())
    retain_object(definition)
    return ctypes.addressof(definition)


def find_symbol(symbol: str) -> int:
    return ctypes.addressof(ctypes.c_char.in_dll(_load_library(), symbol))


@functools.cache
def _load_library() -> ctypes.CDLL:
    return ctypes.CDLL(str(build.build_library()))


# The compiler generates the code of the following primitives. Interpreted code may call those
# that have a body.


def copy_bytes(target: int, source: int, size: int) -> None:
    """Copy between ranges that do not overlap."""
    ctypes.memmove(int(target), int(source), size)


def clear_bytes(address: int, size: int) -> None:
    ctypes.memset(int(address), 0, size)


def get_heap_word() -> int:
    """Return the address of the global word that selects the heap."""
    return ctypes.addressof(_heap_word)


def add_long_doubles(result: int, left: int, right: int) -> None:
    """The arguments of this function and the next four are addresses of C's `long double`."""
    raise NotImplementedError


def subtract_long_doubles(result: int, left: int, right: int) -> None:
    raise NotImplementedError


def multiply_long_doubles(result: int, left: int, right: int) -> None:
    raise NotImplementedError


def is_long_double_less(left: int, right: int) -> bool:
    raise NotImplementedError


def is_long_double_equal(left: int, right: int) -> bool:
    raise NotImplementedError


def stream_line(target: int, source: int) -> None:
    """Copy 64 bytes to the aligned `target`, past the caches. `fence_memory` orders the store."""
    raise NotImplementedError


def fence_memory() -> None:
    """Order every earlier load and store before every later one."""
    raise NotImplementedError


def pause_processor() -> None:
    """Tell the processor that this is a spin loop."""
    raise NotImplementedError


def allocate_on_stack(size: int) -> int:
    """Return uninitialised memory for the calling function. `size` is a constant."""
    raise NotImplementedError


def get_static_memory() -> int:
    """Return the library's `STATIC_MEMORY_BYTES` of global memory."""
    raise NotImplementedError


STATIC_MEMORY_BYTES = 1024
