"""KB-19: under a virtual CPU, the fault of a CPUID leaves SIGSEGV as the program has set it."""

import contextlib
import signal

import pytest

from tests.namespaces.harness import SandboxDriver, read_status
from tideover.tracing.virtual_cpu import VirtualCpu, has_cpuid_faulting

pytestmark = pytest.mark.skipif(not has_cpuid_faulting(), reason="needs CPUID faulting")
SET_UP = """
import mmap
code = mmap.mmap(-1, 4096, prot=7)
code.write(bytes.fromhex("5331c00fa25bc3"))  # push %rbx; xor %eax, %eax; cpuid; pop %rbx; ret
run_cpuid = ctypes.CFUNCTYPE(None)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
"""
HANDLE = "signal.signal(signal.SIGSEGV, lambda *_: None)"
IGNORE = "signal.signal(signal.SIGSEGV, signal.SIG_IGN)"
BLOCK = "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGSEGV])"
UNKNOWN_MASK = pytest.mark.xfail(strict=True, reason="KB-19: the tracer does not know the mask")


@pytest.mark.parametrize(
    "statements",
    [HANDLE, f"{HANDLE}; {BLOCK}", IGNORE, pytest.param(BLOCK, marks=UNKNOWN_MASK)],
    ids=["handled", "handled_and_blocked", "ignored", "blocked"],
)
def test_cpuid_keeps_the_action_and_the_mask(kernel_support, tmp_path, statements):
    with contextlib.closing(SandboxDriver(tmp_path)) as driver:

        def read_settings():
            status = read_status(driver.list_ranks()[0].pid)
            names = ("SigCgt", "SigIgn", "SigBlk")
            return [int(status[name], 16) >> signal.SIGSEGV - 1 & 1 for name in names]

        driver.enter(cpu=VirtualCpu("x86-64-v2")).start_expressions(SET_UP + statements)
        expected = read_settings()
        driver.evaluate("run_cpuid()")
        assert read_settings() == expected
        driver.restore()
        driver.evaluate("run_cpuid()")
        assert read_settings() == expected
