"""The random number generators of a released Python rank: their seeds, and their saved states."""

import base64
import ctypes
import hashlib
import importlib
import os
import random
import sys
import threading
from collections import Counter
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np

from tideover.job.generators import NUMBA_HELPERS, NUMBA_STATE_BYTES, list_numba_addresses
from tideover.state.modules import is_program_module

_NUMBA_THREADS = "numba.np.ufunc.parallel"
# These threading layers give each thread the same iterations in every call. TBB does not.
_STATIC_LAYERS = {"omp": "numba.np.ufunc.omppool", "workqueue": "numba.np.ufunc.workqueue"}
_MAIN_THREAD = -1
# The size of the table of random(3) for each type. Its first word modulo 5 is the type.
_TABLE_BYTES = (8, 32, 64, 128, 256)
_Kernel = ctypes.CFUNCTYPE(None, *[ctypes.c_void_p] * 4)
_ParallelFor = ctypes.CFUNCTYPE(
    None, _Kernel, *[ctypes.c_void_p] * 4, ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
)
_tables = [ctypes.create_string_buffer(_TABLE_BYTES[-1]) for _ in range(2)]


class ReleasedSeeds:
    """Gives set-up and step 0 the unseeded numbers that they had under the release.

    A program may have left them outside its state. Create this before the program's first line.
    """

    def __init__(self, seed: str, rank: int) -> None:
        self._text = f"{seed} {rank}"
        self._entropy: random.Random | None = random.Random(self._text)
        self._seed_counts = Counter[int]()
        seed_global, seed_instance, self._urandom = random.seed, random.Random.seed, os.urandom
        bit_generator = vars(np.random.bit_generator)
        self._randbits = bit_generator["randbits"]

        def seed_module(a: Any = None, version: int = 2) -> None:
            seed_global(self._draw_bits(128) if a is None else a, version)

        def seed_object(generator: random.Random, a: Any = None, version: int = 2) -> None:
            is_drawn = a is None and self._is_program_draw()
            seed_instance(generator, self._draw_bits(128) if is_drawn else a, version)

        def read_bytes(size: int, /) -> bytes:
            if self._entropy and sys._getframe().f_back is None:  # One of numba's threads.
                return self._create_numba_seed(size, _get_numba_thread())
            if size < 0 or not self._is_program_draw():
                return self._urandom(size)
            return hashlib.shake_128(self._draw_bits(128).to_bytes(16)).digest(size)

        # `SeedSequence` calls this when it has no seed, as in `default_rng()`.
        bit_generator["randbits"], random.seed = self._draw_bits, seed_module
        random.Random.seed = seed_object  # type: ignore[method-assign,assignment]
        os.urandom = vars(random)["_urandom"] = read_bytes
        os.register_at_fork(after_in_child=self.stop)
        random.seed()
        np.random.seed()

    def seed_numba(self) -> None:
        """Seed numba's unused generators, as the later releases did at the start of `job.run`."""
        urandom = os.urandom

        def seed_thread(thread: int) -> None:
            os.urandom = lambda size: self._create_numba_seed(size, _get_numba_thread())
            list_numba_addresses()

        _visit_numba_threads(seed_thread)
        os.urandom = urandom

    def stop(self) -> None:
        """Seed the generators that are created from now on from the system."""
        self._entropy = None

    def _draw_bits(self, count: int) -> int:
        return self._entropy.getrandbits(count) if self._entropy else int(self._randbits(count))

    def _is_program_draw(self) -> bool:
        """Libraries got the system's entropy, as `secrets.token_*` did."""
        frame = sys._getframe(2)
        while frame.f_globals.get("__name__") == "random" and frame.f_back is not None:
            frame = frame.f_back
        name = frame.f_globals.get("__name__")
        if name == "secrets" and frame.f_code.co_name == "randbelow" and frame.f_back:
            name = frame.f_back.f_globals.get("__name__")
        return bool(self._entropy and is_program_module(name))

    def _create_numba_seed(self, size: int, thread: int) -> bytes:
        self._seed_counts[thread] += 1
        text = f"{self._text} numba {thread} {self._seed_counts[thread]}"
        return hashlib.shake_128(text.encode()).digest(size)


def has_native_states(data: bytes) -> bool:
    """Return whether a piece's `global_generators` has those of the C library and of numba."""
    return len(msgspec.json.decode(data)) > 2


def restore_generators(data: bytes) -> None:
    """Load a piece's `global_generators`."""
    numpy_state, (version, words, next_gaussian), *native_states = msgspec.json.decode(data)
    np.random.set_state(numpy_state)
    random.setstate((version, tuple(words), next_gaussian))
    if not native_states:
        return
    rand_table, rand48_parameters, numba_states, *_ = native_states[0]
    libc = ctypes.CDLL(None)
    libc.initstate.restype = ctypes.c_void_p
    # setstate(3) stores the position in the table that it leaves, so another one comes between.
    address, table = libc.initstate(1, _tables[0], _TABLE_BYTES[0]), base64.b64decode(rand_table)
    if _TABLE_BYTES[ctypes.c_int32.from_address(address).value % len(_TABLE_BYTES)] != len(table):
        address = ctypes.addressof(_tables[1])
    ctypes.memmove(address, table, len(table))
    libc.setstate(ctypes.c_void_p(address))
    libc.lcong48(ctypes.create_string_buffer(base64.b64decode(rand48_parameters)))

    def write_states(thread: int) -> None:
        texts = numba_states.get(str(thread), ())
        for address, text in zip(list_numba_addresses(), texts, strict=False):
            ctypes.memmove(address, base64.b64decode(text), NUMBA_STATE_BYTES)

    # The saved process may have loaded numba, or started its threads, in a later step.
    if numba_states:
        importlib.import_module(NUMBA_HELPERS)
    if len(numba_states) > 1:
        importlib.import_module(_NUMBA_THREADS)._launch_threads()
    _visit_numba_threads(write_states)


def _get_threading_layer() -> Any:
    name = getattr(sys.modules.get(_NUMBA_THREADS), "_threading_layer", None)
    return sys.modules[_STATIC_LAYERS[name]] if name in _STATIC_LAYERS else None


def _get_numba_thread() -> int:
    layer = _get_threading_layer()
    if layer is None or threading.get_native_id() == os.getpid():
        return _MAIN_THREAD
    return int(ctypes.PYFUNCTYPE(ctypes.c_int)(layer.get_thread_id)())


def _visit_numba_threads(visit: Callable[[int], None]) -> None:
    """Call `visit` in the main thread, and in each of numba's with its id."""
    if NUMBA_HELPERS not in sys.modules:
        return
    visit(_MAIN_THREAD)
    if layer := _get_threading_layer():
        get_id = ctypes.PYFUNCTYPE(ctypes.c_int)(layer.get_thread_id)
        count = sys.modules[_NUMBA_THREADS].NUM_THREADS
        kernel, dimensions = _Kernel(lambda *_: visit(get_id())), (ctypes.c_size_t * 1)(count)
        _ParallelFor(layer.parallel_for)(kernel, None, dimensions, None, None, 0, 0, count)
