"""One x86-64 CPU for each `--cpu-level`, which ranks see on every machine.

With CPUID faulting (arch_prctl(2)), the instruction raises SIGSEGV, and the tracer answers it. The
bits are those of Intel's Software Developer's Manual, volume 2A. See journal/virtual-cpu.md.
"""

import os
import re
import signal
import struct
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from tideover.support import procfs
from tideover.support.libc import Call, read_memory
from tideover.tracing import ptrace
from tideover.tracing.arch import x86_64
from tideover.tracing.batch import CallBatch
from tideover.tracing.signals import is_from_outside
from tideover.tracing.statuses import StatusQueue
from tideover.tracing.stopped import StoppedThread, run_batches

# The filter allows ARCH_SET_CPUID only with this unused third argument, which no program passes.
FAULTING_MARKER = 0x7469_6465
_ENABLING_ARGUMENTS = (0x1012, 0, FAULTING_MARKER)
_INSTRUCTION = bytes.fromhex("0fa2")
_FAULT_INFO = struct.pack("iii", signal.SIGSEGV, 0, 0x80)  # SI_KERNEL
_VENDOR = "GenuineIntel"
_XSAVE_BYTES = 11008  # XSAVE stores what the real CPU has, at most AMX's tiles.
_CACHE_BYTES = 8 << 20
_ALL_SIGNALS = (1 << 64) - 1

Leaf = tuple[int, int, int, int]  # eax, ebx, ecx, edx

# By leaf and register, each bit's name in /proc/cpuinfo.
_FLAG_BITS = {
    (1, 2): "pni:0 ssse3:9 fma:12 cx16:13 sse4_1:19 sse4_2:20 movbe:22 popcnt:23 xsave:26 xsave:27"
    " avx:28 f16c:29 hypervisor:31",
    (1, 3): "fpu:0 tsc:4 cx8:8 cmov:15 clflush:19 mmx:23 fxsr:24 sse:25 sse2:26",
    (7, 1): "bmi1:3 avx2:5 bmi2:8 erms:9 avx512f:16 avx512dq:17 adx:19 avx512cd:28 avx512bw:30"
    " avx512vl:31",
    (0x8000_0001, 2): "lahf_lm:0 abm:5",
    (0x8000_0001, 3): "syscall:11 nx:20 rdtscp:27 lm:29",
}
_BASE_FLAGS = "fpu tsc cx8 cmov clflush mmx fxsr sse sse2 syscall nx rdtscp lm hypervisor"
# Leaf 4: 32 KiB each for data and instructions, 256 KiB, and `_CACHE_BYTES`.
_CACHES = (
    (0x121, 0x1C0003F, 0x3F, 0),
    (0x122, 0x1C0003F, 0x3F, 0),
    (0x143, 0x1C0003F, 0x1FF, 0),
    (0x163, 0x3C0003F, 0x1FFF, 0),
)
_COMPONENTS = {2: (256, 576), 5: (64, 1088), 6: (512, 1152), 7: (1024, 1664)}  # Size and offset.
_INDEXED_LEAVES = (4, 7, 0xD)
_TOPOLOGY_FIELDS = ("processor", "cpu MHz", "physical id", "siblings", "core id", "cpu cores")


class Level(NamedTuple):
    """A microarchitecture level of the x86-64 psABI.

    Attributes:
        added_flags: What it requires beyond the previous level, as named in /proc/cpuinfo.
        model: The number of the first server CPU of family 6 that has it.
        component_mask: Its XSAVE components.
    """

    added_flags: str
    model: int
    component_mask: int


LEVELS = {
    "x86-64-v2": Level("cx16 lahf_lm pni popcnt sse4_1 sse4_2 ssse3", 0x1A, 0),
    "x86-64-v3": Level("abm avx avx2 bmi1 bmi2 f16c fma movbe xsave", 0x3F, 0x07),
    # The psABI omits ADX, which each such CPU has and Intel's compilers require.
    "x86-64-v4": Level("adx avx512bw avx512cd avx512dq avx512f avx512vl", 0x55, 0xE7),
}


def list_required_flags(level: str) -> list[str]:
    levels = (item for name, item in LEVELS.items() if name <= level)
    return [flag for item in levels for flag in item.added_flags.split()]


def has_cpuid_faulting() -> bool:
    return "cpuid_fault" in procfs.read_cpu_flags()


class VirtualCpu:
    """Has only what `level` requires."""

    def __init__(self, level: str) -> None:
        self._name, self._level = f"tideover {level}", LEVELS[level]
        # ERMS only says that REP MOVSB is fast.
        self._flags = [*_BASE_FLAGS.split(), *list_required_flags(level), "erms"]
        self._leaves = self._create_leaves()

    def convert_cpuinfo(self, text: str) -> str:
        """Return the machine's /proc/cpuinfo `text` with this CPU's type and flags."""
        identity = (
            f"vendor_id\t: {_VENDOR}\ncpu family\t: 6\nmodel\t\t: {self._level.model}\n"
            f"model name\t: {self._name}\nstepping\t: 4\ncache size\t: {_CACHE_BYTES >> 10} KB\n"
            f"flags\t\t: {' '.join(self._flags)}\n"
        )
        pattern = re.compile(rf"(?m)^(?:{'|'.join(_TOPOLOGY_FIELDS)})\s*:.*\n")
        blocks = filter(None, map(pattern.findall, text.split("\n\n")))
        return "".join(f"{first}{identity}{''.join(rest)}\n" for first, *rest in blocks)

    def answer_instruction(self, tid: int, info: bytes) -> bool:
        """If the signal `info` of the stopped `tid` is the fault of a CPUID, complete that."""
        if not info.startswith(_FAULT_INFO):
            return False
        registers = x86_64.read_registers(tid)
        try:
            if read_memory(tid, registers.instruction_pointer, 2) != _INSTRUCTION:
                return False
        except OSError:  # The fault is that of the address.
            return False
        leaf, index = registers.result & 0xFFFF_FFFF, registers.rcx & 0xFFFF_FFFF
        eax, ebx, ecx, edx = self._leaves.get((leaf, index * (leaf in _INDEXED_LEAVES)), (0,) * 4)
        address = registers.instruction_pointer + len(_INSTRUCTION)
        x86_64.write_registers(
            tid,
            registers._replace(result=eax, rbx=ebx, rcx=ecx, rdx=edx, instruction_pointer=address),
        )
        return True

    def _create_leaves(self) -> dict[tuple[int, int], Leaf]:
        model, mask = self._level.model, self._level.component_mask
        ebx, edx, ecx = struct.unpack("3I", _VENDOR.encode())
        leaves = {
            (0, 0): [0xD, ebx, ecx, edx],
            (1, 0): [model >> 4 << 16 | 0x604 | (model & 0xF) << 4, 0x10800, 0, 0],
            (2, 0): [0xFF01, 0, 0, 0],  # Refers to leaf 4.
            **{(4, index): list(cache) for index, cache in enumerate(_CACHES)},
            (7, 0): [0, 0, 0, 0],
            (0xD, 0): [mask, _XSAVE_BYTES, _XSAVE_BYTES, 0],
            **{(0xD, bit): [*item, 0, 0] for bit, item in _COMPONENTS.items() if mask >> bit & 1},
            (0x8000_0000, 0): [0x8000_0008, 0, 0, 0],
            (0x8000_0001, 0): [0, 0, 0, 0],
            (0x8000_0006, 0): [0, 0, 256 << 16 | 0x6040, 0],
            (0x8000_0008, 0): [0x3028, 0, 0, 0],
        }
        for index, words in enumerate(
            struct.iter_unpack("4I", self._name.encode().ljust(48, b"\0"))
        ):
            leaves[0x8000_0002 + index, 0] = list(words)
        for (leaf, register), names in _FLAG_BITS.items():
            for name, bit in re.findall(r"(\w+):(\d+)", names):
                leaves[leaf, 0][register] |= (name in self._flags) << int(bit)
        return {key: (eax, ebx, ecx, edx) for key, (eax, ebx, ecx, edx) in leaves.items()}


def enable_faulting(threads: Iterable[StoppedThread]) -> None:
    """Their threads and children inherit it."""
    pairs = [(thread, CallBatch()) for thread in threads]
    for _, batch in pairs:
        batch.add_call(Call.ARCH_PRCTL, *_ENABLING_ARGUMENTS)
    run_batches(pairs)


def enable_faulting_after_exec(statuses: StatusQueue, pid: int) -> None:
    """An exec turns it off. `pid` goes from its PTRACE_EVENT_EXEC to the exit of a call."""
    run_to_call_exit(statuses, pid)
    if error_number := -run_vdso_call(statuses, pid, Call.ARCH_PRCTL, _ENABLING_ARGUMENTS):
        raise OSError(error_number, f"cannot enable CPUID faulting: {os.strerror(error_number)}")


def run_vdso_call(statuses: StatusQueue, tid: int, number: int, arguments: Sequence[int]) -> int:
    """Return the result of a call in `tid`, which is in a signal's stop or at a call's exit."""
    registers, mask = x86_64.read_registers(tid), ptrace.read_signal_mask(tid)
    vdso = procfs.find_vdso(tid)
    offset = read_memory(tid, vdso.start, len(vdso)).index(x86_64.SYSTEM_CALL_INSTRUCTION)
    ptrace.write_signal_mask(tid, _ALL_SIGNALS)
    x86_64.write_registers(tid, registers.prepare_call(vdso.start + offset, number, arguments))
    owes_stop_signal = run_to_call_exit(statuses, tid)
    result = x86_64.read_registers(tid).result
    x86_64.write_registers(tid, registers)
    ptrace.write_signal_mask(tid, mask)
    if owes_stop_signal:
        os.kill(tid, signal.SIGSTOP)
    return result


def run_to_call_exit(statuses: StatusQueue, pid: int) -> bool:
    """Return whether that has discarded the program's SIGSTOP, which no mask holds back."""
    has_discarded = False
    while True:
        ptrace.send_request(ptrace.Request.SYSCALL, pid)
        status = statuses.take_status(pid)
        # The exec of another thread ends a main thread too, and takes over its id.
        if not os.WIFSTOPPED(status) or status >> 16 == ptrace.Event.EXEC:
            statuses.entries.append((pid, status))
            raise ProcessLookupError(f"thread {pid} ended with wait status {status:#x}")
        if status >> 8 == ptrace.SYSTEM_CALL_SIGNAL and ptrace.is_system_call_exit(pid):
            return has_discarded
        if status >> 8 == signal.SIGSTOP:
            has_discarded |= not is_from_outside(ptrace.read_signal_info(pid))
