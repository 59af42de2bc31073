"""Plans the system calls that turn a new process into a released one."""

import bisect
import fcntl
import mmap
import os
import signal
import struct
from collections.abc import Sequence

from tideover.forwarding import format as layout
from tideover.forwarding.files import OpenFiles
from tideover.forwarding.format import FileReference, KernelState, Lock, ProcessImage
from tideover.forwarding.script import SCRIPT_ADDRESS, SCRIPT_DESCRIPTOR, Script, pack_words
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import Call

# restorer.c moves the kernel's vDSO to the middle of this range, which follows the control area.
_VDSO_RANGE = range(0x2000_0800_0000, 0x2000_0820_0000)
_SCRIPT_RANGE = range(SCRIPT_ADDRESS, SCRIPT_ADDRESS + (1 << 35))
_USER_END_ADDRESS = 0x7FFF_FFFF_F000
_READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
_MAP_FIXED, _MAP_NORESERVE = 0x10, 0x4000
_MAX_READ_BYTES = 1 << 30
_PR_SET_MM, _PR_SET_MM_MAP, _AT_SYSINFO_EHDR, _ARCH_SET_FS = 35, 14, 33, 0x1002
_MAX_AUXILIARY_VECTOR_BYTES = 368  # What Linux 5.14 accepts.
_SIGNAL_NUMBERS = sorted(set(range(1, 65)) - {signal.SIGKILL, signal.SIGSTOP})
_SLOT_BYTES, _SIGNAL_SET_BYTES, _TIMER_COUNT = 32, 8, 3
_FLOCK = struct.Struct("hhqqi4x")


def plan_process(
    script: Script, image: ProcessImage, image_path: bytes, values: Sequence[bytes]
) -> None:
    """Open the process's files, and add its restore to `script`.

    Args:
        image_path: The file with the image's pages.
        values: Those of `image.sealed_variables`.
    """
    files = OpenFiles(image)
    _plan_address_space(script, image.kernel_state)
    protections = _plan_mappings(script, image, files)
    _plan_pages(script, image, files.open_file(image_path, os.O_RDONLY))
    _plan_runtime_memory(script, image, files)
    for variable, value in zip(image.sealed_variables, values, strict=True):
        script.write_memory(variable.address, value)
    _plan_thread(script, image.kernel_state)
    for arguments in protections:
        script.add_call(Call.MPROTECT, *arguments)
    _plan_descriptors(script, image, files)
    _plan_signals(script, image.kernel_state)


def _plan_address_space(script: Script, state: KernelState) -> None:
    """Register the moved vDSO and the heap's bounds, and remove the new process's own memory."""
    entries = dict(struct.iter_unpack("QQ", procfs.read_file("/proc/self/auxv")))
    entries[_AT_SYSINFO_EHDR] = (_VDSO_RANGE.start + _VDSO_RANGE.stop) // 2
    vector = pack_words(sum(entries.items(), ()))[:_MAX_AUXILIARY_VECTOR_BYTES]
    fields = (*state.memory_bounds, script.add_data(vector), len(vector), -1)
    memory_map = struct.pack("11QQIi", *fields)
    script.add_call(Call.PRCTL, _PR_SET_MM, _PR_SET_MM_MAP, memory_map, len(memory_map))
    start = 0
    for kept in (_SCRIPT_RANGE, _VDSO_RANGE, RUNTIME_ADDRESSES, range(_USER_END_ADDRESS, 0)):
        script.add_call(Call.MUNMAP, start, kept.start - start)
        start = kept.stop


def _add_map_call(script: Script, entry: layout.MappingEntry, protection: int, source: int) -> None:
    flags = entry.flags | _MAP_FIXED | _MAP_NORESERVE | (mmap.MAP_ANONYMOUS if source < 0 else 0)
    arguments = entry.start, entry.end - entry.start, protection, flags, source, entry.offset
    script.add_call(Call.MMAP, *arguments, expected=entry.start)


def _plan_mappings(
    script: Script, image: ProcessImage, files: OpenFiles
) -> list[tuple[int, int, int]]:
    """Map those that get pages writable. Return the arguments of mprotect(2) that undo that."""
    ranges = sorted(struct.iter_unpack("<QQ", image.page_ranges))
    sources: dict[tuple[FileReference | None, int | None, bool], int] = {(None, None, False): -1}
    protections = []
    for entry in image.mappings:
        if (key := (entry.file, entry.descriptor, entry.may_write)) not in sources:
            flags = os.O_RDWR if entry.may_write else os.O_RDONLY
            sources[key] = (
                files.open_file(entry.file.path, flags)
                if entry.file
                else files.reopen_file(entry.descriptor or 0, flags)
            )
        index = bisect.bisect_left(ranges, (entry.end, 0))
        has_pages = index > 0 and sum(ranges[index - 1]) > entry.start
        protection = _READ_WRITE if has_pages else entry.protection
        _add_map_call(script, entry, protection, sources[key])
        if protection != entry.protection:
            protections.append((entry.start, entry.end - entry.start, entry.protection))
    return protections


def _plan_pages(script: Script, image: ProcessImage, descriptor: int) -> None:
    offset = 0
    for start, byte_count in struct.iter_unpack("<QQ", image.page_ranges):
        for address in range(start, start + byte_count, _MAX_READ_BYTES):
            size = min(_MAX_READ_BYTES, start + byte_count - address)
            script.add_call(Call.PREAD64, descriptor, address, size, offset, expected=size)
            offset += size
    # The C library keeps the addresses of the first kernel's vDSO, whose data is gone.
    for name, address in image.vdso_entry_points.items():
        call = Call.__members__.get(name.removeprefix("__vdso_").upper())
        # mov $call, %eax; syscall; ret. Or ud2 for a function that the C library does not use.
        code = struct.pack("<BI3s", 0xB8, call, b"\x0f\x05\xc3") if call else b"\x0f\x0b"
        if any(address < item < address + len(code) for item in image.vdso_entry_points.values()):
            raise layout.ImageRefusedError(f"the first kernel's {name} is too short to replace")
        script.write_memory(address, code)


def _plan_runtime_memory(script: Script, image: ProcessImage, files: OpenFiles) -> None:
    """Create the channel and the control area, which no released image holds."""
    for start, size in (
        (layout.CHANNEL_ADDRESS, layout.CHANNEL_BYTES),
        (layout.CONTROL_ADDRESS, layout.CONTROL_BYTES),
    ):
        entry = layout.MappingEntry(start, start + size, _READ_WRITE, mmap.MAP_PRIVATE)
        _add_map_call(script, entry, _READ_WRITE, -1)
    words = [image.restore_count + 1, len(image.descriptors)]
    for descriptor in image.descriptors:
        status = os.fstat(files.sources[descriptor.number])
        words += (status.st_dev, status.st_ino, *descriptor.identity)
    script.write_memory(layout.IDENTITIES_ADDRESS, pack_words(words))
    for index, name in enumerate(image.secret_names):
        text = f"{name}={os.environ.get(name, '/tmp' if name == 'TMPDIR' else '')}"
        address = layout.VARIABLES_ADDRESS + index * layout.VARIABLE_BYTES
        script.write_memory(address, os.fsencode(text))


def _plan_thread(script: Script, state: KernelState) -> None:
    fs_base, tid_address, *robust_list = struct.unpack_from("<4Q", state.structures)
    script.add_call(Call.ARCH_PRCTL, _ARCH_SET_FS, fs_base)
    script.add_call(Call.SET_TID_ADDRESS, tid_address, expected=os.getpid())
    script.add_call(Call.SET_ROBUST_LIST, *robust_list)
    # glibc keeps the thread's id there. The client updates the owner of each held mutex.
    script.write_memory(tid_address, struct.pack("<i", os.getpid()))
    script.add_call(Call.CHDIR, state.directory)


def _plan_descriptors(script: Script, image: ProcessImage, files: OpenFiles) -> None:
    inherited = {item.number for item in image.descriptors if not item.flags & os.O_CLOEXEC}
    inherited.add(layout.DIRECTORY_DESCRIPTOR)
    script.add_call(Call.CLOSE, SCRIPT_DESCRIPTOR)
    script.add_call(Call.CLOSE_RANGE, 0, files.first_number - 1)
    for number, source in files.sources.items():
        flags = 0 if number in inherited else os.O_CLOEXEC
        script.add_call(Call.DUP3, source, number, flags, expected=number)
    script.add_call(Call.CLOSE_RANGE, files.first_number, 2**32 - 1)
    for entry in image.descriptors:  # Any close would release a POSIX lock.
        for lock in entry.locks:
            _plan_lock(script, entry.number, lock)


def _plan_lock(script: Script, number: int, lock: Lock) -> None:
    if lock.kind == "FLOCK":
        operation = fcntl.LOCK_EX if lock.is_exclusive else fcntl.LOCK_SH
        script.add_call(Call.FLOCK, number, operation | fcntl.LOCK_NB)
    else:
        mode = fcntl.F_WRLCK if lock.is_exclusive else fcntl.F_RDLCK
        request = _FLOCK.pack(mode, os.SEEK_SET, lock.start, lock.length, 0)
        command = fcntl.F_SETLK if lock.kind == "POSIX" else fcntl.F_OFD_SETLK
        script.add_call(Call.FCNTL, number, command, request)


def _plan_signals(script: Script, state: KernelState) -> None:
    offsets = range(_SLOT_BYTES, len(state.structures), _SLOT_BYTES)
    stack, *slots = (state.structures[offset : offset + _SLOT_BYTES] for offset in offsets)
    script.add_call(Call.SIGALTSTACK, stack)
    for number, action in zip(_SIGNAL_NUMBERS, slots[_TIMER_COUNT:], strict=True):
        script.add_call(Call.RT_SIGACTION, number, action, 0, _SIGNAL_SET_BYTES)
    for timer, value in enumerate(slots[:_TIMER_COUNT]):
        script.add_call(Call.SETITIMER, timer, value)
