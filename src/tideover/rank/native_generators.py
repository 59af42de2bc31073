"""The generators of compiled code: numba's in each thread, the C library's and gfortran's."""

import ctypes
import hashlib
import importlib
import os
import sys
import threading
from collections import Counter
from collections.abc import Callable
from typing import Any

import msgspec

from tideover.rank.libraries.fortran_generators import FortranGenerator, uses_fortran_generator
from tideover.rank.libraries.shared_objects import SharedObject

# numba/_random.c: the size of `rnd_state_t` without `is_initialized`.
_NUMBA_STATE_BYTES = 2512
_NUMBA_GETTERS = ("get_np_random_state", "get_py_random_state", "get_internal_random_state")
_NUMBA_HELPERS = "numba._helperlib"
_NUMBA_THREADS = "numba.np.ufunc.parallel"
# These threading layers give each thread the same iterations in every call. TBB does not.
_STATIC_LAYER_MODULES = {"omp": "numba.np.ufunc.omppool", "workqueue": "numba.np.ufunc.workqueue"}
_MAIN_THREAD = -1
# The size of the table of random(3) for each type. Its first word modulo 5 is the type.
_TABLE_BYTES = (8, 32, 64, 128, 256)

_libc = ctypes.CDLL(None)
_libc.initstate.restype = _libc.seed48.restype = ctypes.c_void_p
_libc.setstate.argtypes = [ctypes.c_void_p]
_spare_table = ctypes.create_string_buffer(_TABLE_BYTES[0])
_restored_table = ctypes.create_string_buffer(_TABLE_BYTES[-1])
_Words48 = ctypes.c_uint16 * 3
_Kernel = ctypes.CFUNCTYPE(None, *[ctypes.c_void_p] * 4)
_ParallelFor = ctypes.CFUNCTYPE(
    None, _Kernel, *[ctypes.c_void_p] * 4, ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
)


class NativeStates(msgspec.Struct, array_like=True):
    """`numba_states` is indexed by numba's thread id, or -1 for the main thread."""

    rand_table: bytes
    rand48_parameters: bytes
    numba_states: dict[int, list[bytes]]
    fortran_states: dict[str, tuple[bytes, int]] = {}


class NativeGenerators:
    """`seed` determines the generators of numba and gfortran that the program leaves unseeded."""

    def __init__(self, seed: str) -> None:
        self._seed = seed
        self._seed_counts: Counter[int] = Counter()
        self._fortran_generators: dict[str, FortranGenerator] = {}
        self._restored_fortran_states: dict[str, tuple[bytes, int]] = {}

    def add_library(self, library: SharedObject) -> None:
        """Seed and save gfortran's generators, if `library` is the first to use them."""
        if not uses_fortran_generator(library):
            return
        generator = FortranGenerator(library)
        if all(item.address != generator.address for item in self._fortran_generators.values()):
            self._fortran_generators[library.name] = generator
            generator.seed(f"{self._seed} fortran")
            self._restored_fortran_states.setdefault(library.name, generator.save())
            generator.restore(self._restored_fortran_states[library.name])

    def save(self) -> NativeStates:
        """Return all states. An unused generator of numba is seeded first."""
        numba_states = {}

        def read_states(thread_id: int, addresses: list[int]) -> None:
            numba_states[thread_id] = [
                ctypes.string_at(address, _NUMBA_STATE_BYTES) for address in addresses
            ]

        self._visit_numba_threads(read_states)
        fortran_states = {name: item.save() for name, item in self._fortran_generators.items()}
        return NativeStates(
            _read_rand_table(),
            _read_rand48(),
            dict(sorted(numba_states.items())),
            self._restored_fortran_states | fortran_states,
        )

    def restore(self, states: NativeStates) -> None:
        """Invert `save`."""
        _write_rand_table(states.rand_table)
        _libc.lcong48(ctypes.create_string_buffer(states.rand48_parameters))
        # Either process may have loaded a library in a later step.
        self._restored_fortran_states |= states.fortran_states
        for name, generator in self._fortran_generators.items():
            generator.restore(self._restored_fortran_states[name])

        def write_states(thread_id: int, addresses: list[int]) -> None:
            for address, data in zip(
                addresses, states.numba_states.get(thread_id, ()), strict=False
            ):
                ctypes.memmove(address, data, _NUMBA_STATE_BYTES)

        # The saving process may have loaded numba, or started its threads, in a later step.
        if states.numba_states:
            importlib.import_module(_NUMBA_HELPERS)
        if len(states.numba_states) > 1:
            importlib.import_module(_NUMBA_THREADS)._launch_threads()
        self._visit_numba_threads(write_states)

    def create_numba_seed(self, size: int) -> bytes:
        """Return the implicit seed of the calling thread's next generator."""
        layer = _get_threading_layer()
        is_worker = layer is not None and threading.get_native_id() != os.getpid()
        key = _get_thread_id(layer) if is_worker else _MAIN_THREAD
        self._seed_counts[key] += 1
        text = f"{self._seed} numba {key} {self._seed_counts[key]}"
        return hashlib.shake_128(text.encode()).digest(size)

    def _visit_numba_threads(self, visit: Callable[[int, list[int]], None]) -> None:
        """Call `visit` in each thread, with the addresses of its thread-local states."""
        if (helpers := sys.modules.get(_NUMBA_HELPERS)) is None:
            return
        getter_type = ctypes.PYFUNCTYPE(ctypes.c_void_p)
        getters = [getter_type(helpers.c_helpers[name]) for name in _NUMBA_GETTERS]
        # A getter seeds an unused generator from os.urandom.
        urandom, os.urandom = os.urandom, self.create_numba_seed
        try:
            visit(_MAIN_THREAD, [getter() for getter in getters])
            if layer := _get_threading_layer():
                _run_in_threads(
                    layer, lambda: visit(_get_thread_id(layer), [getter() for getter in getters])
                )
        finally:
            os.urandom = urandom


def _get_threading_layer() -> Any:
    """Return the module of numba's thread pool, if that has started and schedules statically."""
    name = getattr(sys.modules.get(_NUMBA_THREADS), "_threading_layer", None)
    return sys.modules[_STATIC_LAYER_MODULES[name]] if name in _STATIC_LAYER_MODULES else None


def _get_thread_id(layer: Any) -> int:
    return int(ctypes.PYFUNCTYPE(ctypes.c_int)(layer.get_thread_id)())


def _run_in_threads(layer: Any, function: Callable[[], None]) -> None:
    """Run a parallel loop with one iteration for each thread. A jitted loop would compile first."""
    thread_count = sys.modules[_NUMBA_THREADS].NUM_THREADS
    dimensions = (ctypes.c_size_t * 1)(thread_count)
    kernel = _Kernel(lambda *_: function())
    _ParallelFor(layer.parallel_for)(kernel, None, dimensions, None, None, 0, 0, thread_count)


def _detach_rand_table() -> tuple[int, int]:
    """Return the table's address and size. Switching tables stores the position in the old one."""
    address = _libc.initstate(1, _spare_table, ctypes.c_size_t(len(_spare_table)))
    return address, _TABLE_BYTES[ctypes.c_int32.from_address(address).value % len(_TABLE_BYTES)]


def _read_rand_table() -> bytes:
    address, byte_count = _detach_rand_table()
    data = ctypes.string_at(address, byte_count)
    _libc.setstate(address)
    return data


def _write_rand_table(data: bytes) -> None:
    address, byte_count = _detach_rand_table()
    if byte_count != len(data):
        address = ctypes.addressof(_restored_table)
    ctypes.memmove(address, data, len(data))
    _libc.setstate(address)


def _read_rand48() -> bytes:
    """Return the argument of lcong48(3): the value, the multiplier and the addend."""
    from_zero, from_one = _Words48(0), _Words48(1)
    _libc.nrand48(from_zero)
    _libc.nrand48(from_one)
    addend = int.from_bytes(bytes(from_zero), "little")
    multiplier = (int.from_bytes(bytes(from_one), "little") - addend) % 2**48
    value = ctypes.string_at(_libc.seed48(_Words48()), ctypes.sizeof(_Words48))
    parameters = value + multiplier.to_bytes(6, "little") + addend.to_bytes(2, "little")
    _libc.lcong48(ctypes.create_string_buffer(parameters))
    return parameters
