"""The process-wide generators of NumPy and `random`, which a step may use undeclared."""

import random
from typing import Any

import msgspec
import numpy as np

# JSON, because some generators have 128-bit integers.
_encoder = msgspec.json.Encoder(enc_hook=np.ndarray.tolist)


def save_global_generators() -> bytes:
    """Return the state of both generators."""
    return _encoder.encode([np.random.get_state(legacy=False), random.getstate()])


def restore_global_generators(data: bytes) -> None:
    """Invert `save_global_generators`."""
    states: Any = msgspec.json.decode(data)
    numpy_state, (version, words, next_gaussian) = states
    np.random.set_state(numpy_state)
    random.setstate((version, tuple(words), next_gaussian))
