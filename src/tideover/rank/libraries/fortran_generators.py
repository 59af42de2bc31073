"""The generators of gfortran's runtime library: `random_number` in the main thread, and `rand`."""

import ctypes
import hashlib
import struct

from tideover.rank.libraries.shared_objects import SharedObject

_GENERATOR_SYMBOLS = rb"_gfortran_(a?random_\w+|i?rand)"
# Version 5, from GCC 8 on, has the array descriptor below.
_RUNTIME_NAME = rb"libgfortran[-\w]*\.so\.5[.\d]*"
# The address, offset, item size, version, rank, type, attribute, span, stride and both bounds.
_DESCRIPTOR = struct.Struct("PnNibbhnnnn")
_INTEGER_TYPE = 1
# libgfortran/intrinsics/rand.c: the generator of Park and Miller.
_RAND_MULTIPLIER, _RAND_MODULUS = 16807, 2**31 - 1


def uses_fortran_generator(library: SharedObject) -> bool:
    is_runtime = library.name.startswith("libgfortran")
    return (
        not is_runtime
        and library.has_symbol(_RUNTIME_NAME)
        and library.has_symbol(_GENERATOR_SYMBOLS)
    )


class FortranGenerator:
    """The generators in the copy of the runtime library that `library` is linked with."""

    def __init__(self, library: SharedObject) -> None:
        functions = ctypes.CDLL(library.path)
        self._random_seed = functions["_gfortran_random_seed_i4"]
        self._irand, self._srand = functions["_gfortran_irand"], functions["_gfortran_srand"]
        self._random_seed(ctypes.byref(word_count := ctypes.c_int32()), None, None)
        self._words = (ctypes.c_int32 * word_count.value)()
        self._descriptor = _DESCRIPTOR.pack(
            ctypes.addressof(self._words), -1, 4, 0, 1, _INTEGER_TYPE, 0, 4, 1, 1, word_count.value
        )
        self.address = ctypes.cast(self._random_seed, ctypes.c_void_p).value

    def seed(self, text: str) -> None:
        """Replace the seed that `random_number` would take from the system."""
        self._put_seed(hashlib.shake_128(text.encode()).digest(ctypes.sizeof(self._words)))

    def save(self) -> tuple[bytes, int]:
        self._random_seed(None, None, self._descriptor)
        value = self._irand(None) * pow(_RAND_MULTIPLIER, -1, _RAND_MODULUS) % _RAND_MODULUS
        self._srand(ctypes.byref(ctypes.c_int32(value)))
        return bytes(self._words), value

    def restore(self, state: tuple[bytes, int]) -> None:
        self._put_seed(state[0])
        self._srand(ctypes.byref(ctypes.c_int32(state[1])))

    def _put_seed(self, data: bytes) -> None:
        ctypes.memmove(self._words, data, min(len(data), ctypes.sizeof(self._words)))
        self._random_seed(None, self._descriptor, None)
