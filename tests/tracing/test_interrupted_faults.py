"""EXT-10: the SIGBUS of an interrupted page fault never reaches the program.

Whether the kernel sends one depends on its retries, so a truncated file causes it here.
"""

import subprocess
import sys

import pytest

from tests.harness.commands import TIMEOUT_SECONDS

SOURCE = """
import mmap, os, signal, sys
from tideover.tracing import call_restarts, ptrace
from tideover.tracing.ptrace import Event, Request
from tideover.tracing.statuses import StatusQueue
from tideover.tracing.tracee import Tracee

statuses, (reader, writer), descriptor = StatusQueue(), os.pipe(), os.memfd_create("data")
os.ftruncate(descriptor, 1)
mapping = mmap.mmap(descriptor, 1)
os.ftruncate(descriptor, 0)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGBUS])
if not (pid := os.fork()):
    os.read(reader, 1)
    os._exit(mapping[0] + (signal.SIGBUS in signal.pthread_sigmask(signal.SIG_BLOCK, [])))
ptrace.seize_process(pid)
restarts, tracee = call_restarts.CallRestarts(statuses), Tracee(pid, pid)
call_restarts.interrupt_call = lambda call: True
assert restarts._interrupt_fault(pid)
os.write(writer, b"x")
assert (status := statuses.take_status(pid)) >> 8 == signal.SIGBUS
if sys.argv[1] == "queued":  # The freeze's stop precedes the delivery.
    ptrace.write_signal_mask(pid, 1 << signal.SIGBUS - 1)
    tracee.interrupt()
    ptrace.send_request(Request.CONT, pid, 0, signal.SIGBUS)
    assert (status := statuses.take_status(pid)) >> 16 == Event.STOP
    ptrace.write_signal_mask(pid, 0)
assert restarts.restart_call(tracee, status)
assert statuses.take_status(pid) >> 16 == Event.STOP
os.pwrite(descriptor, bytes([10]), 0)
ptrace.send_request(Request.CONT, pid)
print(os.waitstatus_to_exitcode(statuses.take_status(pid)))
"""


@pytest.mark.usefixtures("kernel_support")
@pytest.mark.parametrize("state", ["delivered", "queued"])
def test_instruction_is_repeated_and_the_signal_stays_blocked(state):
    command = [sys.executable, "-c", SOURCE, state]
    assert subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS) == "11\n"
