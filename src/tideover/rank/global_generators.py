"""The process-wide generators of NumPy and `random`, which a step may use undeclared."""

import os
import random
import secrets
from typing import Any

import msgspec
import numpy as np

# JSON, because some generators have 128-bit integers.
_encoder = msgspec.json.Encoder(enc_hook=np.ndarray.tolist)
_original_seed = random.seed
_entropy = random.Random(0)


def _seed(a: Any = None, version: int = 2) -> None:
    _original_seed(vars(np.random.bit_generator)["randbits"](128) if a is None else a, version)


# At import, because numba registers `random.seed` by identity when the fork server preloads it.
random.seed = _seed


def seed_default_generators(seed: str, rank: int) -> None:
    """Give every process of this rank the same unseeded numbers, and other ranks and jobs others.

    Set-up runs again in each replacement, and may leave what it draws outside the state.
    """
    _entropy.seed(f"{seed} {rank}")
    # `SeedSequence` calls this when it has no seed, as in `default_rng()`.
    vars(np.random.bit_generator)["randbits"] = _entropy.getrandbits
    os.register_at_fork(after_in_child=use_system_entropy)
    random.seed()
    np.random.seed()


def use_system_entropy() -> None:
    """Seed the generators that are created from now on as NumPy does."""
    vars(np.random.bit_generator)["randbits"] = secrets.randbits


def get_generator_states() -> object:
    """Return a value that changes when the program draws a number or a missing seed."""
    return _entropy.getstate(), save_global_generators()


def save_global_generators() -> bytes:
    """Return the state of both generators."""
    return _encoder.encode([np.random.get_state(legacy=False), random.getstate()])


def restore_global_generators(data: bytes) -> None:
    """Invert `save_global_generators`."""
    states: Any = msgspec.json.decode(data)
    numpy_state, (version, words, next_gaussian) = states
    np.random.set_state(numpy_state)
    random.setstate((version, tuple(words), next_gaussian))
