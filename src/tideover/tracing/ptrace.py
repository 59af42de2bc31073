"""The requests of ptrace(2). Each raises `ProcessLookupError` if the thread has been killed."""

import ctypes
import enum
import signal
import struct

from tideover.support.libc import Call, call_kernel

WAIT_ALL = 0x40000000  # __WALL
SYSTEM_CALL_SIGNAL = 0x85  # SIGTRAP | 0x80, with PTRACE_O_TRACESYSGOOD
SIGNAL_INFO_BYTES = 128
GENERAL_REGISTERS_NOTE = 1  # NT_PRSTATUS
# The kernel's own results for a call that it restarts unless a handler runs.
ERESTARTSYS, ERESTARTNOINTR, ERESTARTNOHAND, ERESTART_RESTARTBLOCK = 512, 513, 514, 516
RESTART_RESULTS = (-ERESTARTSYS, -ERESTARTNOINTR, -ERESTARTNOHAND, -ERESTART_RESTARTBLOCK)

_MAX_REGISTER_SET_BYTES = 1 << 15
_SYSTEM_CALL_INFO = struct.Struct("B23xi4xq")  # op, entry.nr and entry.args[0]
_PEEK_COUNT = 64
# A tracer has one thread, so all requests share these.
_buffer = ctypes.create_string_buffer(_MAX_REGISTER_SET_BYTES)
_view, _vector = memoryview(_buffer).cast("B"), (ctypes.c_uint64 * 2)(ctypes.addressof(_buffer), 0)


class Request(enum.IntEnum):
    PEEKDATA = 2
    CONT = 7
    SINGLESTEP = 9
    DETACH = 17
    SYSCALL = 24
    GETEVENTMSG = 0x4201
    GETSIGINFO = 0x4202
    SETSIGINFO = 0x4203
    GETREGSET = 0x4204
    SETREGSET = 0x4205
    SEIZE = 0x4206
    INTERRUPT = 0x4207
    LISTEN = 0x4208
    PEEKSIGINFO = 0x4209
    GETSIGMASK = 0x420A
    SETSIGMASK = 0x420B
    GET_SYSCALL_INFO = 0x420E
    GET_RSEQ_CONFIGURATION = 0x420F


class Event(enum.IntEnum):
    """The bits of a stop's wait status from 16 on."""

    NONE = 0
    FORK = 1
    VFORK = 2
    CLONE = 3
    EXEC = 4
    VFORK_DONE = 5
    SECCOMP = 7
    STOP = 128


class CallStop(enum.IntEnum):
    """Where in a system call a thread is stopped."""

    NONE = 0
    ENTRY = 1
    EXIT = 2
    SECCOMP = 3


_SECCOMP_STOP_INFO = struct.pack("iii116x", signal.SIGTRAP, 0, Event.SECCOMP << 8 | signal.SIGTRAP)
# PTRACE_O_TRACESYSGOOD, PTRACE_O_EXITKILL, and the option of each event, which is 1 << event.
_OPTIONS = 1 | 1 << 20 | sum(1 << event for event in Event if Event.NONE < event < Event.STOP)


def send_request(request: Request, tid: int, address: object = 0, data: object = 0) -> int:
    return call_kernel(Call.PTRACE, request, tid, address, data)


def seize_process(pid: int) -> None:
    """Trace `pid` and all its later threads and descendants, which die with the tracer."""
    send_request(Request.SEIZE, pid, 0, _OPTIONS)


def read_signal_mask(tid: int) -> int:
    """Return the blocked signals. During a call such as ppoll, those from before the call."""
    return int.from_bytes(_read_data(Request.GETSIGMASK, tid, 8, 8), "little")


def write_signal_mask(tid: int, mask: int) -> None:
    send_request(Request.SETSIGMASK, tid, 8, mask.to_bytes(8, "little"))


def read_word(tid: int, address: int) -> int:
    """Unlike process_vm_readv(2), this fails if another thread's exec has taken over `tid`."""
    return int.from_bytes(_read_data(Request.PEEKDATA, tid, address, 8), "little")


def read_event_message(tid: int) -> int:
    return int.from_bytes(_read_data(Request.GETEVENTMSG, tid, 0, 8), "little")


def read_signal_info(tid: int) -> bytes:
    """Return the siginfo_t of a signal-delivery stop."""
    return _read_data(Request.GETSIGINFO, tid, 0, SIGNAL_INFO_BYTES)


def read_queued_signals(tid: int, is_shared: bool) -> list[bytes]:
    """Return each siginfo_t in the queue of the thread, or of its process if `is_shared`."""
    entries: list[bytes] = []
    while count := send_request(
        Request.PEEKSIGINFO, tid, struct.pack("QIi", len(entries), is_shared, _PEEK_COUNT), _buffer
    ):
        data = _view[: count * SIGNAL_INFO_BYTES]
        entries += (entry for (entry,) in struct.iter_unpack(f"{SIGNAL_INFO_BYTES}s", data))
    return entries


def read_rseq_address(tid: int) -> int:
    """Return the address of the thread's struct rseq, or 0."""
    return int.from_bytes(_read_data(Request.GET_RSEQ_CONFIGURATION, tid, 24, 24)[:8], "little")


def read_call_stop(tid: int) -> int:
    """Return the `CallStop` of the thread."""
    return _read_data(Request.GET_SYSCALL_INFO, tid, 1, 1)[0]


def is_system_call_exit(tid: int) -> bool:
    """Return whether a system call stop follows the call."""
    return read_call_stop(tid) == CallStop.EXIT


def read_call_entry(tid: int) -> tuple[int, int]:
    """Return the number and the first argument that the kernel has kept from a call's entry.

    It reports them only in a stop at an entry, and takes the kind of stop from the siginfo_t.
    """
    info, size = read_signal_info(tid), _SYSTEM_CALL_INFO.size
    send_request(Request.SETSIGINFO, tid, 0, _SECCOMP_STOP_INFO)
    data = _read_data(Request.GET_SYSCALL_INFO, tid, size, size)
    send_request(Request.SETSIGINFO, tid, 0, info)
    stop, number, argument = _SYSTEM_CALL_INFO.unpack(data)
    if stop != CallStop.SECCOMP:
        raise OSError(f"ptrace does not report the arguments of thread {tid}'s last system call")
    return number, argument


def _read_data(request: Request, tid: int, address: int, size: int) -> bytes:
    send_request(request, tid, address, _buffer)
    return bytes(_view[:size])


def read_register_set(tid: int, note: int, max_size: int = _MAX_REGISTER_SET_BYTES) -> bytes:
    _vector[1] = max_size
    send_request(Request.GETREGSET, tid, note, _vector)
    return bytes(_view[: _vector[1]])


def write_register_set(tid: int, note: int, data: bytes) -> None:
    _view[: len(data)], _vector[1] = data, len(data)
    send_request(Request.SETREGSET, tid, note, _vector)
