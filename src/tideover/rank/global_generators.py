"""The process-wide generators of NumPy and `random`, which a step may use undeclared."""

import json
import random

import numpy as np


def save_global_generators() -> str:
    """Return the state of both generators as JSON."""
    states = [np.random.get_state(legacy=False), random.getstate()]
    return json.dumps(states, default=np.ndarray.tolist)


def restore_global_generators(text: str) -> None:
    """Invert `save_global_generators`."""
    numpy_state, (version, words, next_gaussian) = json.loads(text)
    np.random.set_state(numpy_state)
    random.setstate((version, tuple(words), next_gaussian))
