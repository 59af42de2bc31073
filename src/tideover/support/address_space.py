"""The addresses and descriptors that the runtime uses in a rank."""

import resource

# Between the heap of a position-independent executable and the area that mmap(2) allocates from.
# With vm.mmap_rnd_bits=32, an executable lies below 0x6556 << 32 and that area above 0x6FFF << 32.
RUNTIME_ADDRESSES = range(0x6600_0000_0000, 0x6700_0000_0000)
MAX_FIRST_RUNTIME_DESCRIPTOR = 8192
# The engine marks each of its open file descriptions with this value of F_SETSIG, and an image
# omits exactly those. The C library reserves the signal, and the sandbox refuses it to programs.
RUNTIME_DESCRIPTION_MARK = 32


def get_first_runtime_descriptor() -> int:
    """Return the number from which the engine's descriptors start, unless a limit is lowered."""
    return min(resource.getrlimit(resource.RLIMIT_NOFILE)[1] // 2, MAX_FIRST_RUNTIME_DESCRIPTOR)
