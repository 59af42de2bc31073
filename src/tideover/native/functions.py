"""The decorators that declare native functions, and the primitives that those call."""

import ctypes
from collections.abc import Callable
from typing import Any, TypeVar

Function = TypeVar("Function", bound=Callable[..., Any])


# Each declared function's kind: "native", "callback" or "external".
declarations: dict[Callable[..., Any], str] = {}
_heap_word = ctypes.c_int64()


def native(function: Function) -> Function:
    """Declare a function that only native functions call."""
    declarations[function] = "native"
    return function


def external(function: Function) -> Function:
    """Declare the C function of this name, in the C library."""
    declarations[function] = "external"
    return function


def callback(function: Function) -> Function:
    """Declare a function that C code calls, through the address of `get_entry_symbol`."""
    declarations[function] = "callback"
    return function


def get_entry_symbol(function: Callable[..., Any]) -> str:
    """Return the symbol of a callback."""
    return f"{function.__module__}.{function.__name__}".replace(".", "_")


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


def add_float32_product(total: int, left: int, right: int) -> None:
    """Add `left` times `right` to `total`, on AArch64 with one rounding. All are addresses."""
    raise NotImplementedError


def add_float64_product(total: int, left: int, right: int) -> None:
    raise NotImplementedError


def add_float32_line(result: int, left: int, right: int) -> None:
    """Add 64 bytes of items. The sum of two NaNs is that of `right`."""
    raise NotImplementedError


def add_float64_line(result: int, left: int, right: int) -> None:
    raise NotImplementedError


def stream_line(target: int, source: int) -> None:
    """Copy 64 bytes to the aligned `target`, past the caches. `fence_memory` orders the store."""
    raise NotImplementedError


def prefetch_for_write(address: int) -> None:
    """Start to take the cache line at `address` from the other cores."""
    raise NotImplementedError


def prefetch_line(address: int) -> None:
    """Start to load the cache line at `address`, which may be invalid."""
    raise NotImplementedError


def fence_memory() -> None:
    """Order every earlier load and store before every later one."""
    raise NotImplementedError


def pause_processor() -> None:
    """Tell the processor that this is a spin loop."""
    raise NotImplementedError


def add_atomically(address: int, value: int) -> int:
    """Add `value` to the aligned 64-bit word at `address`, and return the word's former value."""
    raise NotImplementedError


def compare_and_swap(address: int, expected: int, value: int) -> int:
    """Store `value` in the aligned 64-bit word if it has `expected`. Return its former value."""
    raise NotImplementedError


def call_system(
    number: int, first: int, second: int, third: int, fourth: int, fifth: int, sixth: int
) -> int:
    """Make a system call without the C library. Return its result, or the negated error number."""
    raise NotImplementedError


def allocate_on_stack(size: int) -> int:
    """Return uninitialised memory for the calling function. `size` is a constant."""
    raise NotImplementedError
