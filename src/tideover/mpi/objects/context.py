"""What a handler works with, and the registry of handlers.

A handler takes a `Context` and the routine's inputs, with objects in place of handles. It returns
the outputs in order, with None for one that it leaves unchanged, or an `Invoke`, a `Callback` or
a `Fatal`. After the first two it runs again with the same inputs, and with `Context.state`.
"""

import struct
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

import msgspec

from tideover.mpi.calls import Call, Callback, Scratch
from tideover.mpi.interface.abi import HANDLE_KINDS, Abi, Binding, ErrorClass, get_abi
from tideover.mpi.objects.pool import Pool, Pooled
from tideover.mpi.objects.tables import Tables

_Function = TypeVar("_Function", bound=Callable[..., Any])
# The dependency of the calls that read the library's own state, such as its added error codes.
LIBRARY_STATE = "library"


class MpiError(Exception):
    """An invalid call, which goes to the error handler. `code` is the one to return, if given."""

    def __init__(self, error_class: int, message: str, code: int | None = None) -> None:
        super().__init__(message)
        self.error_class, self.code = error_class, code


@dataclass
class Context:
    """Attributes:
    group_size: The number of consecutive ranks that share a node.
    records: The values of `steps.record_value`.
    dependencies: What the outputs depend on. `get_object` adds each handle.
    is_repeatable: Cleared if this call of a cached handler has an effect that a memo lacks.
    reused_handle: That of the object that the call has added to the pool.
    """

    call: Call
    tables: Tables
    pool: Pool
    rank_count: int
    group_size: int
    records: dict[str, int] = field(default_factory=dict)
    dependencies: set[Hashable] = field(default_factory=set)
    is_repeatable: bool = True
    reused_handle: int = 0

    @property
    def abi(self) -> Abi:
        return get_abi(self.call.binding)

    @property
    def integers(self) -> dict[str, int]:
        return self.abi.integers

    @property
    def is_open_mpi(self) -> bool:
        return bool(self.call.binding & Binding.OPEN_MPI)

    @property
    def is_fortran(self) -> bool:
        return bool(self.call.binding & Binding.FORTRAN)

    @property
    def state(self) -> list[Any]:
        """The values that the previous stage gave to `encode_state`. Empty at first."""
        return list(msgspec.msgpack.decode(self.call.state)) if self.call.stage else []

    def is_true(self, flag: int) -> bool:
        """With Intel's Fortran, `.not.` of a flag that a routine has set is -2, which is false."""
        return flag != 0 and not (flag == -2 and self.is_fortran)

    def read_integers(self, address: int, count: int, code: str = "i") -> tuple[int, ...]:
        if count < 0:
            raise MpiError(ErrorClass.ARG, f"The array length {count} is negative.")
        data = self.call.memory.read(address, count * struct.calcsize(code)) if count else b""
        return unpack_integers(data, code)

    def write_integers(self, address: int, values: Sequence[int], code: str = "i") -> None:
        if values:
            self.call.memory.write(address, pack_integers(values, code))

    def add_pooled_object(self, kind: str, item: Pooled) -> int:
        """Return the handle of `item`, which is the call's only new object."""
        assert not self.reused_handle
        handles = self.pool.add_object(self.call, kind, item)
        self.dependencies.update(handles)
        self.reused_handle = item.handle
        self.is_repeatable &= bool(handles)
        return item.handle

    def check_invoked_routine(self) -> None:
        """Raise the error of the previous stage's `Invoke`."""
        if self.call.result:
            raise MpiError(self.call.result, "The engine has refused a step of the routine.")


def pack_integers(values: Sequence[int], code: str = "i") -> bytes:
    return struct.pack(f"={len(values)}{code}", *values)


def unpack_integers(data: bytes, code: str = "i") -> tuple[int, ...]:
    return struct.unpack(f"={len(data) // struct.calcsize(code)}{code}", data)


def encode_state(*values: object) -> bytes:
    return msgspec.msgpack.encode(values)


def create_callback(
    adapter: int,
    function: int,
    binding: int,
    owner: tuple[str, int],
    arguments: Sequence[tuple[int, bool]],
    state: bytes,
    is_owner_reference: bool = False,
) -> Callback:
    """Call `function` of the program, which was registered in `binding`.

    Its first argument is `owner`, a kind and a handle. Each of `arguments` is a value and whether
    C gets its address, as Fortran always does. The scratch has 8 bytes for each.
    """
    kind, handle = owner
    is_fortran = bool(binding & Binding.FORTRAN)
    word = handle & 0xFFFFFFFF | HANDLE_KINDS.index(kind) << 32 | is_fortran << 40
    word |= (is_fortran or is_owner_reference) << 48
    words = [
        Scratch(8 * index) if is_fortran or is_reference else value
        for index, (value, is_reference) in enumerate(arguments)
    ]
    scratch = pack_integers([value for value, _ in arguments], "q")
    return Callback(adapter, (function, word, *words), scratch, state)


class Handler(NamedTuple):
    """Attributes:
    is_cached: The engine repeats the outputs for equal inputs, until one of the call's
        `Context.dependencies` is invalidated. The handler reads no memory by itself.
    needs_init: The routine is invalid before MPI_Init and after MPI_Finalize.
    """

    function: Callable[..., Any]
    is_cached: bool
    needs_init: bool


HANDLERS: dict[str, Handler] = {}


def register_handler(
    *names: str, is_cached: bool = False, needs_init: bool = True
) -> Callable[[_Function], _Function]:
    """Serve the routines `names`, and their forms with "_c", with the decorated function."""

    def register(function: _Function) -> _Function:
        HANDLERS.update(dict.fromkeys(names, Handler(function, is_cached, needs_init)))
        return function

    return register


def check_argument(is_valid: object, message: str, error_class: int = ErrorClass.ARG) -> None:
    if not is_valid:
        raise MpiError(error_class, message)
