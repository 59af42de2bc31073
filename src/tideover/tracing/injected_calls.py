"""System calls that the tracer makes in a running thread, at one of the thread's own calls."""

import contextlib
import mmap
import os
import signal
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

from tideover.support.libc import PAGE_SIZE, Call, write_memory
from tideover.tracing import arch, ptrace
from tideover.tracing.arch import Registers
from tideover.tracing.batch import DATA_ADDRESS, CallBatch
from tideover.tracing.statuses import StatusQueue
from tideover.tracing.stopped import StoppedProcess, run_batches
from tideover.tracing.tracee import Tracee
from tideover.tracing.virtual_cpu import run_to_call_exit

_SET_MODE_FILTER, _FLAG_SYNCHRONIZE_THREADS = 1, 1
_ALL_SIGNALS = (1 << 64) - 1

RunCall = Callable[..., int]  # Gets a call's number and arguments, and returns the raw result.


@contextlib.contextmanager
def inject_calls(statuses: StatusQueue, tracee: Tracee, registers: Registers) -> Iterator[RunCall]:
    """`tracee` is in a stop of the call in `registers`. It is left behind that call, with them."""
    tid, owes_stop_signal = tracee.tid, False
    call_address = registers.instruction_pointer - len(arch.SYSTEM_CALL_INSTRUCTION)

    def run_call(number: int, *arguments: int) -> int:
        nonlocal owes_stop_signal
        arch.write_registers(tid, registers.prepare_call(call_address, number, arguments))
        owes_stop_signal |= run_to_call_exit(statuses, tid)
        return arch.read_registers(tid).result

    mask = ptrace.read_signal_mask(tid)
    ptrace.write_signal_mask(tid, _ALL_SIGNALS)
    yield run_call
    arch.write_registers(tid, registers)
    ptrace.write_signal_mask(tid, mask)
    if owes_stop_signal:
        os.kill(tracee.pid, signal.SIGSTOP)


class AddedFilter(NamedTuple):
    """A seccomp filter that only some processes get, for all their threads.

    `encode` returns the `struct sock_fprog` and its program for an address, at most a page.
    """

    flags: int
    encode: Callable[[int], bytes]

    def install_in_thread(self, tid: int, run_call: RunCall) -> int:
        """Return 0, or a negated error number."""
        protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        if (address := run_call(Call.MMAP, 0, PAGE_SIZE, protection, flags, -1, 0)) < 0:
            return address
        write_memory(tid, address, self.encode(address))
        result = run_call(Call.SECCOMP, *self._get_arguments(address))
        run_call(Call.MUNMAP, address, PAGE_SIZE)
        return result

    def install_in_restored(self, processes: Collection[StoppedProcess]) -> None:
        """Call once all processes of the image exist, since a child would inherit the filter."""
        batch = CallBatch()
        address = batch.add_data(self.encode(DATA_ADDRESS))
        batch.add_call(Call.SECCOMP, *self._get_arguments(address))
        run_batches((process.leader, batch.copy()) for process in processes)

    def _get_arguments(self, address: int) -> tuple[int, int, int]:
        return _SET_MODE_FILTER, self.flags | _FLAG_SYNCHRONIZE_THREADS, address
