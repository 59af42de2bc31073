"""Finds the generators that a program uses without a seed, to explain why two jobs differ."""

import random
import sys
import traceback
from typing import Any

import numpy as np

from tideover.rank.variables import is_program_module


class UnseededSources:
    """Create this after the runtime has seeded the global generators, before the program starts."""

    def __init__(self) -> None:
        self._sources: dict[str, int] = {}
        self._initial_states = _get_global_states()
        self._get_entropy: Any = None
        self._watch_entropy()

    def compute_fingerprints(self) -> dict[str, int]:
        """Return a number for each generator used so far. Without a seed, jobs differ in it."""
        self._watch_entropy()  # The runtime replaces the function after step 0.
        for name, state in _get_global_states().items():
            if state != self._initial_states[name]:
                self._sources[f"the global generator of {name}"] = state
        return dict(self._sources)

    def _watch_entropy(self) -> None:
        namespace = vars(np.random.bit_generator)
        if namespace["randbits"] != self._draw_entropy:
            self._get_entropy, namespace["randbits"] = namespace["randbits"], self._draw_entropy

    def _draw_entropy(self, bit_count: int) -> int:
        entropy: int = self._get_entropy(bit_count)
        for frame, line_number in traceback.walk_stack(sys._getframe(1)):
            if is_program_module(frame.f_globals.get("__name__")):
                location = f"{frame.f_code.co_filename}, line {line_number}"
                self._sources[f"the generator created in {location}"] = hash(entropy)
                break
        return entropy


def _get_global_states() -> dict[str, int]:
    numpy_state: Any = np.random.get_state(legacy=False)["state"]
    words = b"".join(np.asarray(item).tobytes() for item in numpy_state.values())
    return {"numpy.random": hash(words), "random": hash(random.getstate()[1])}
