"""The addresses and descriptor numbers that the runtime uses in a rank, and that an image omits."""

import resource

# Between the heap of a position-independent executable and the area that mmap(2) allocates from.
RUNTIME_ADDRESSES = range(0x6000_0000_0000, 0x6100_0000_0000)
MAX_FIRST_RUNTIME_DESCRIPTOR = 8192


def get_first_runtime_descriptor() -> int:
    """Return the lowest descriptor number that is the runtime's in a rank launched on this node."""
    return min(resource.getrlimit(resource.RLIMIT_NOFILE)[1] // 2, MAX_FIRST_RUNTIME_DESCRIPTOR)
