"""The process-wide generators of NumPy, `random` and native code, which a step may use."""

import hashlib
import os
import random
import secrets
import sys
from typing import Any

import msgspec
import numpy as np

from tideover.rank.libraries.shared_objects import SharedObject
from tideover.rank.native_generators import NativeGenerators, NativeStates
from tideover.rank.variables import is_installed, is_program_module

# JSON, because some generators have 128-bit integers.
_encoder = msgspec.json.Encoder(enc_hook=np.ndarray.tolist)
_original_seed = random.seed
_original_instance_seed = random.Random.seed
_original_urandom = os.urandom
_entropy = random.Random(0)
_is_seeded_by_job = False
_native_generators = NativeGenerators("")


def _draw_seed() -> int:
    """`verify` replaces NumPy's function, so as to name every unseeded generator."""
    seed: int = vars(np.random.bit_generator)["randbits"](128)
    return seed


def _seed(a: Any = None, version: int = 2) -> None:
    _original_seed(_draw_seed() if a is None else a, version)


def _seed_instance(self: random.Random, a: Any = None, version: int = 2) -> None:
    _original_instance_seed(self, _draw_seed() if a is None and _is_program_draw() else a, version)


def _urandom(size: int, /) -> bytes:
    if sys._getframe().f_back is None:  # One of numba's threads uses a generator without a seed.
        return _native_generators.create_numba_seed(size)
    if size < 0 or not _is_program_draw():
        return _original_urandom(size)
    return hashlib.shake_128(_draw_seed().to_bytes(16)).digest(size)


def _is_program_draw() -> bool:
    """Libraries need the system's entropy for unique names and keys, as `secrets.token_*` does."""
    frame = sys._getframe(2)
    while frame.f_globals.get("__name__") == "random" and frame.f_back is not None:
        frame = frame.f_back
    module_name = frame.f_globals.get("__name__")
    if module_name == "secrets" and frame.f_code.co_name == "randbelow" and frame.f_back:
        module_name = frame.f_back.f_globals.get("__name__")
    return _is_seeded_by_job and is_program_module(module_name) and not is_installed(module_name)


# At import, because numba registers `random.seed` by identity when the fork server preloads it.
random.seed = _seed


def seed_default_generators(seed: str, rank: int) -> None:
    """Give every process of this rank the same unseeded numbers, and other ranks and jobs others.

    Set-up runs again in each replacement, and may leave what it draws outside the state.
    """
    global _is_seeded_by_job, _native_generators
    _is_seeded_by_job = True
    _native_generators = NativeGenerators(f"{seed} {rank}")
    _entropy.seed(f"{seed} {rank}")
    # `SeedSequence` calls this when it has no seed, as in `default_rng()`.
    vars(np.random.bit_generator)["randbits"] = _entropy.getrandbits
    random.Random.seed = _seed_instance  # type: ignore[method-assign]
    os.urandom = vars(random)["_urandom"] = _urandom
    os.register_at_fork(after_in_child=_leave_job_streams)
    random.seed()
    np.random.seed()


def add_library_generators(library: SharedObject) -> None:
    """Call when `library` has been loaded."""
    _native_generators.add_library(library)


def use_system_entropy() -> None:
    """Seed the generators that are created from now on from the system."""
    global _is_seeded_by_job
    _is_seeded_by_job = False
    vars(np.random.bit_generator)["randbits"] = secrets.randbits


def _leave_job_streams() -> None:
    global _native_generators
    use_system_entropy()
    _native_generators = NativeGenerators(secrets.token_hex())


def save_global_generators() -> bytes:
    """Return the state of all generators."""
    states = np.random.get_state(legacy=False), random.getstate(), _native_generators.save()
    return _encoder.encode(states)


def restore_global_generators(data: bytes) -> None:
    """Invert `save_global_generators`."""
    states: Any = msgspec.json.decode(data)
    numpy_state, (version, words, next_gaussian), *native_states = states
    np.random.set_state(numpy_state)
    random.setstate((version, tuple(words), next_gaussian))
    if native_states:  # Version 0.1.0 did not save them.
        _native_generators.restore(msgspec.convert(native_states[0], NativeStates, str_keys=True))
