"""The global generators of NumPy, `random` and numba's main thread."""

import ctypes
import importlib
import random
import sys
from typing import Any

import msgspec
import numpy as np

# numba/_random.c: `rnd_state_t` without its last field, `is_initialized`.
NUMBA_STATE_BYTES = 2512
_NUMBA_GETTERS = ("get_np_random_state", "get_py_random_state", "get_internal_random_state")
NUMBA_HELPERS = "numba._helperlib"


def encode_generators() -> bytes:
    """Return their states as JSON, since some have 128-bit integers."""
    addresses = list_numba_addresses() if NUMBA_HELPERS in sys.modules else []
    numba_states = [ctypes.string_at(address, NUMBA_STATE_BYTES).hex() for address in addresses]
    states = np.random.get_state(legacy=False), random.getstate(), numba_states
    return msgspec.json.encode(states, enc_hook=np.ndarray.tolist)


def restore_generators(data: bytes) -> None:
    """Invert `encode_generators`."""
    numpy_state, (version, words, next_gaussian), numba_states = msgspec.json.decode(data)
    np.random.set_state(numpy_state)
    random.setstate((version, tuple(words), next_gaussian))
    for address, text in zip(numba_states and list_numba_addresses(), numba_states, strict=True):
        ctypes.memmove(address, bytes.fromhex(text), NUMBA_STATE_BYTES)


def list_numba_addresses() -> list[int]:
    """Return this thread's states. An unused one is seeded from `os.urandom`, as by a draw."""
    helpers: Any = importlib.import_module(NUMBA_HELPERS)
    getter_type = ctypes.PYFUNCTYPE(ctypes.c_void_p)
    return [getter_type(helpers.c_helpers[name])() for name in _NUMBA_GETTERS]
