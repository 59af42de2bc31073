"""The functions and structures of the C library that native code uses."""

# mypy: disable-error-code="empty-body"

from tideover.native.functions import allocate_on_stack, call_system, external, native
from tideover.native.structures import Int32, Int32Array, Int64Array, Structure
from tideover.support.architecture import IS_AARCH64
from tideover.support.call_numbers import Call

_CLOCK_MONOTONIC = 1
_READ, _WRITE, _FCNTL, _F_SETSIG = int(Call.READ), int(Call.WRITE), int(Call.FCNTL), 10
_RECVMSG = int(Call.RECVMSG)
# `struct epoll_event` is packed on x86-64 only.
EPOLL_DATA_OFFSET = 8 if IS_AARCH64 else 4
EPOLL_EVENT_SIZE = EPOLL_DATA_OFFSET + 8
EPOLL_CTL_ADD, EPOLL_CTL_DEL, EPOLL_CTL_MOD = 1, 2, 3


class SocketMessage(Structure):
    """`struct msghdr`, followed by the two items of its `msg_iov`."""

    name: int
    name_size: int
    parts: int
    part_count: int
    control: int
    control_size: int
    flags: int
    first_address: int
    first_size: int
    second_address: int
    second_size: int


@external
def malloc(size: int) -> int: ...
@external
def calloc(count: int, size: int) -> int: ...
@external
def free(address: int) -> None: ...
@external
def memset(address: int, value: int, size: int) -> int: ...
@external
def perror(prefix: int) -> None: ...
@external
def abort() -> None: ...
@external
def write(descriptor: int, address: int, size: int) -> int: ...
@external
def send(descriptor: int, address: int, size: int, flags: int) -> int: ...
@external
def sendmsg(descriptor: int, message: SocketMessage, flags: int) -> int: ...
@external
def recv(descriptor: int, address: int, size: int, flags: int) -> int: ...
@external
def close(descriptor: int) -> Int32: ...
@external
def poll(entries: int, count: int, milliseconds: int) -> Int32: ...
@external
def mmap(address: int, size: int, access: int, flags: int, descriptor: int, offset: int) -> int: ...
@external
def madvise(address: int, size: int, advice: int) -> Int32: ...
@external
def getrlimit(resource: int, limits: Int64Array) -> Int32: ...
@external
def setrlimit(resource: int, limits: Int64Array) -> Int32: ...
@external
def pthread_mutex_lock(mutex: int) -> Int32: ...
@external
def pthread_mutex_unlock(mutex: int) -> Int32: ...
@external
def pthread_cond_wait(condition: int, mutex: int) -> Int32: ...
@external
def pthread_cond_broadcast(condition: int) -> Int32: ...
@external
def eventfd(value: int, flags: int) -> Int32: ...
@external
def epoll_create1(flags: int) -> Int32: ...
@external
def epoll_ctl(epoll_descriptor: int, action: int, descriptor: int, event: int) -> Int32: ...
@external
def epoll_wait(epoll_descriptor: int, events: int, capacity: int, milliseconds: int) -> Int32: ...
@external
def sched_yield() -> Int32: ...
@external
def clock_gettime(clock: int, time: Int64Array) -> Int32: ...
@external
def __errno_location() -> Int32Array: ...


# The seccomp filters do not report these calls if the runtime's own code makes them.
@native
def eventfd_read(descriptor: int, value_address: int) -> int:
    return call_system(_READ, descriptor, value_address, 8, 0, 0, 0)


@native
def eventfd_write(descriptor: int, value: int) -> int:
    words = Int64Array(allocate_on_stack(8))
    words[0] = value
    return call_system(_WRITE, descriptor, words, 8, 0, 0, 0)


@native
def recvmsg(descriptor: int, message: SocketMessage, flags: int) -> int:
    return call_system(_RECVMSG, descriptor, message, flags, 0, 0, 0)


@native
def fcntl(descriptor: int, command: int, argument: int) -> int:
    return call_system(_FCNTL, descriptor, command, argument, 0, 0, 0)


@native
def set_descriptor_signal(descriptor: int, signal_number: int) -> int:
    return fcntl(descriptor, _F_SETSIG, signal_number)


@native
def get_errno() -> int:
    return __errno_location()[0]


@native
def abort_with_error(message: int, error_number: int) -> None:
    """Print the C string `message` and the text of `error_number`, and end the process."""
    __errno_location()[0] = error_number
    perror(message)
    abort()


@native
def get_nanoseconds() -> int:
    time = Int64Array(allocate_on_stack(16))
    clock_gettime(_CLOCK_MONOTONIC, time)
    return time[0] * 1_000_000_000 + time[1]


@native
def check_allocation(address: int) -> int:
    """End the process if memory is exhausted, as the kernel would on the first use."""
    if not address:
        perror(0)
        abort()
    return address


@native
def allocate(size: int) -> int:
    return check_allocation(malloc(size + 1))


@native
def allocate_zeros(size: int) -> int:
    return check_allocation(calloc(1, size))
