"""Replacements for the C allocator's functions, which record the blocks of the saved libraries.

They call the process's allocator, so any code may free a block. Each *shard* is a hash table with
linear probing and its own mutex, since the libraries' threads allocate too.

A `malloc` with its `free` takes about 35 ns longer, and a capture about 1 us per heap block.
"""

# mypy: disable-error-code="empty-body"

from tideover.native.functions import callback, exported, external, get_static_memory, native
from tideover.native.libc import allocate_zeros, calloc, free, malloc, memset
from tideover.native.methods import StaticMemory
from tideover.native.structures import Inline, Int32, Int64Array, Structure

SHARD_COUNT = 64
SHARD_BYTES = 128
MUTEX_OFFSET = 32
# An entry is an address, a size and a serial number. The last is odd for a library's own block.
ENTRY_WORDS = 3
# Is added to the serial number of a block that another thread allocates in set-up or step 0.
WORKER_FLAG = 1 << 62
# No block is placed below this address, where it could not be told from an integer.
MIN_ADDRESS = 1 << 32
# A library's logs get descriptors from here on, which another process has free.
FIRST_LOG_DESCRIPTOR = 960
_AT_FDCWD, _F_DUPFD, _O_APPEND = -100, 0, 0o2000
# After step 0, a larger block is not zeroed. It is likely an array that the library fills whole.
_MAX_ZEROED_BYTES = 1 << 16
_MALLOC_ALIGNMENT = 16
_ENOMEM = 12


class Shard(Structure):
    """The rest of its `SHARD_BYTES`, from `MUTEX_OFFSET` on, is a `pthread_mutex_t`."""

    capacity: int
    count: int
    serial: int
    entries: Int64Array


class Symbol(Structure):
    original: int
    replacement: int


class Allocations(Structure):
    """`shards` is 0 until a library is saved. New blocks are zeroed during set-up and step 0."""

    shards: int
    is_zeroing: bool
    serial: int
    main_thread: int
    free: Inline[Symbol]
    realloc: Inline[Symbol]


@external
def realloc(address: int, size: int) -> int: ...
@external
def memalign(alignment: int, size: int) -> int: ...
@external
def memmove(target: int, source: int, size: int) -> int: ...
@external
def openat(directory: int, path: int, flags: int, mode: int) -> Int32: ...
@external
def fcntl(descriptor: int, command: int, argument: int) -> Int32: ...
@external
def close(descriptor: int) -> Int32: ...
@external
def dlsym(handle: int, name: int) -> int: ...
@external
def pthread_self() -> int: ...
@external
def pthread_mutex_lock(mutex: int) -> Int32: ...
@external
def pthread_mutex_unlock(mutex: int) -> Int32: ...


@native
def get_allocations() -> Allocations:
    return Allocations(StaticMemory(get_static_memory()).allocations)


@native
def lock_shard(address: int) -> Shard:
    """glibc gives threads arenas of 64 MiB, so they rarely share a shard."""
    shard = get_allocations().shards + (address >> 26) % SHARD_COUNT * SHARD_BYTES
    pthread_mutex_lock(shard + MUTEX_OFFSET)
    return Shard(shard)


@native
def unlock_shard(shard: Shard) -> None:
    pthread_mutex_unlock(shard + MUTEX_OFFSET)


@native
def hash_address(shard: Shard, address: int) -> int:
    return ((address >> 4) * 0x2545F4914F6CDD1D >> 32) & (shard.capacity - 1)


@native
def find_entry(shard: Shard, address: int) -> int:
    """Return the index of the entry for `address`, or of the empty one where it belongs."""
    index = hash_address(shard, address)
    while shard.entries[index * ENTRY_WORDS] and shard.entries[index * ENTRY_WORDS] != address:
        index = (index + 1) & (shard.capacity - 1)
    return index


@native
def copy_entry(shard: Shard, index: int, entries: Int64Array, source_index: int) -> None:
    for offset in range(ENTRY_WORDS):
        shard.entries[index * ENTRY_WORDS + offset] = entries[source_index * ENTRY_WORDS + offset]


@native
def grow_shard(shard: Shard) -> None:
    entries, capacity = shard.entries, shard.capacity
    shard.capacity = max(64, 2 * capacity)
    shard.entries = Int64Array(allocate_zeros(8 * ENTRY_WORDS * shard.capacity))
    for index in range(capacity):
        if entries[index * ENTRY_WORDS]:
            copy_entry(shard, find_entry(shard, entries[index * ENTRY_WORDS]), entries, index)
    free(entries)


@native
def record_block(address: int, size: int, is_own: int) -> int:
    if not address:
        return 0
    allocations, shard = get_allocations(), lock_shard(address)
    if 2 * shard.count >= shard.capacity:
        grow_shard(shard)
    # Only set-up and step 0 need one order, and threads would contend for its counter.
    is_ordered = allocations.is_zeroing and pthread_self() == allocations.main_thread
    if is_ordered:
        allocations.serial += 2
    shard.serial = max(shard.serial + 2, allocations.serial)
    serial = shard.serial
    if allocations.is_zeroing:
        serial = allocations.serial if is_ordered else serial + WORKER_FLAG
    start = find_entry(shard, address) * ENTRY_WORDS
    if not shard.entries[start]:
        shard.count += 1
    shard.entries[start] = address
    shard.entries[start + 1] = size
    shard.entries[start + 2] = serial + is_own
    unlock_shard(shard)
    return address


@native
def forget_block(address: int) -> int:
    """Return the size of the block, or -1 if it was not recorded."""
    if not (address and get_allocations().shards):
        return -1
    shard, size = lock_shard(address), -1
    hole = find_entry(shard, address) if shard.count else -1
    if hole >= 0 and shard.entries[hole * ENTRY_WORDS]:
        size, mask = shard.entries[hole * ENTRY_WORDS + 1], shard.capacity - 1
        index = (hole + 1) & mask
        while shard.entries[index * ENTRY_WORDS]:
            home = hash_address(shard, shard.entries[index * ENTRY_WORDS])
            if (index - home) & mask >= (index - hole) & mask:
                copy_entry(shard, hole, shard.entries, index)
                hole = index
            index = (index + 1) & mask
        shard.entries[hole * ENTRY_WORDS] = 0
        shard.count -= 1
    unlock_shard(shard)
    return size


@native
def allocate_block(alignment: int, size: int, is_zeroed: bool, is_own: int) -> int:
    """Old bytes could look like pointers. The low heap is finite, so its blocks are abandoned."""
    is_zeroed = is_zeroed or size <= _MAX_ZEROED_BYTES or get_allocations().is_zeroing
    address = 1
    while 0 < address < MIN_ADDRESS:
        if alignment > _MALLOC_ALIGNMENT:
            address = memalign(alignment, size)
        else:
            address = calloc(1, size) if is_zeroed else malloc(size)
    if address and is_zeroed and alignment > _MALLOC_ALIGNMENT:
        memset(address, 0, size)
    return record_block(address, size, is_own)


@exported
def create_block(alignment: int, size: int) -> int:
    return allocate_block(alignment, size, True, 1)


@callback
def replace_malloc(size: int) -> int:
    return allocate_block(0, size, False, 1)


@callback
def replace_shared_malloc(size: int) -> int:
    """The block may be the interpreter's business, so it is saved only if a saved one needs it."""
    return allocate_block(0, size, False, 0)


@callback
def replace_calloc(count: int, size: int) -> int:
    return allocate_block(0, count * size, True, 1) if count * float(size) < 2.0**62 else 0


@callback
def replace_memalign(alignment: int, size: int) -> int:
    return allocate_block(alignment, size, False, 1)


@callback
def replace_posix_memalign(result: Int64Array, alignment: int, size: int) -> Int32:
    address = allocate_block(alignment, size, False, 1)
    if address:
        result[0] = address
    return 0 if address else _ENOMEM


@callback
def replace_free(address: int) -> None:
    forget_block(address)
    free(address)


@native
def resize_block(address: int, size: int, is_own_caller: bool) -> int:
    old_size = forget_block(address)
    result = realloc(address, size)
    if old_size < 0 and not is_own_caller:
        return result
    if not result and size and old_size >= 0:
        record_block(address, old_size, 1)
    if 0 < result < MIN_ADDRESS:
        block = allocate_block(0, size, False, 1)
        return memmove(block, result, size) if block else result
    is_zeroed = size <= _MAX_ZEROED_BYTES or get_allocations().is_zeroing
    if result and is_zeroed and 0 <= old_size < size:
        memset(result + old_size, 0, size - old_size)
    return record_block(result, size, 1)


@callback
def replace_realloc(address: int, size: int) -> int:
    return resize_block(address, size, True) if address else allocate_block(0, size, False, 1)


@callback
def replace_foreign_realloc(address: int, size: int) -> int:
    return resize_block(address, size, False)


@native
def open_file(directory: int, path: int, flags: int, mode: int) -> int:
    descriptor = openat(directory, path, flags, mode)
    if descriptor >= 0 and flags & _O_APPEND:
        duplicate = fcntl(descriptor, _F_DUPFD, FIRST_LOG_DESCRIPTOR)
        if duplicate >= 0:
            close(descriptor)
            return duplicate
    return descriptor


@callback
def replace_open(path: int, flags: int, mode: int) -> Int32:
    return open_file(_AT_FDCWD, path, flags, mode)


@callback
def replace_openat(directory: int, path: int, flags: int, mode: int) -> Int32:
    return open_file(directory, path, flags, mode)


@callback
def replace_dlsym(handle: int, name: int) -> int:
    """A program may pass a library's block to `free` through ctypes or cffi."""
    address, allocations = dlsym(handle, name), get_allocations()
    if address == allocations.free.original:
        return allocations.free.replacement
    return allocations.realloc.replacement if address == allocations.realloc.original else address
