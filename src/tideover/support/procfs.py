"""Reads /proc. The formats are those of proc(5). A process that has ended raises `OSError`."""

import contextlib
import functools
import os
import re
from dataclasses import dataclass
from typing import Literal

_READ_BYTES = 16 << 10
_ESCAPE = re.compile(rb"\\([0-7]{3})")
_MAPPING_LINE = re.compile(
    rb"^([0-9a-f]+)-([0-9a-f]+) (\S{4}) ([0-9a-f]+) ([0-9a-f]+):([0-9a-f]+) (\d+) *(.*)$",
    re.MULTILINE,
)
_DETAIL_LINES = re.compile(rb"\nAnonymous: +(\d+).*?\nSwap: +(\d+).*?\nVmFlags:([^\n]*)", re.DOTALL)


@dataclass(frozen=True, slots=True)
class Mapping:
    """One entry of /proc/PID/maps.

    Attributes:
        permissions: Four characters, such as `rw-p`.
        name: A path, a name such as `[heap]`, or empty. The kernel writes a newline as `\\012`.
        flags: The two-letter `VmFlags`, if they were requested.
        anonymous_bytes: With the flags, the size of its private pages, resident or swapped.
    """

    start: int
    end: int
    permissions: str
    offset: int
    device: int
    inode: int
    name: bytes
    flags: frozenset[str] = frozenset()
    anonymous_bytes: int = 0


def read_file(path: str | bytes) -> bytes:
    descriptor, blocks = os.open(path, os.O_RDONLY), []
    try:
        while block := os.read(descriptor, _READ_BYTES):
            blocks.append(block)
    finally:
        os.close(descriptor)
    return b"".join(blocks)


def write_file(path: str, text: str) -> None:
    """Write `text` with one system call, as the kernel's settings require."""
    descriptor = os.open(path, os.O_WRONLY)
    try:
        os.write(descriptor, text.encode())
    finally:
        os.close(descriptor)


def read_mappings(pid: int | Literal["self"], has_flags: bool = False) -> list[Mapping]:
    """Return the mappings in address order. `has_flags` makes the kernel walk the page tables."""
    text = read_file(f"/proc/{pid}/{'smaps' if has_flags else 'maps'}")
    details = iter(_DETAIL_LINES.findall(text))
    return [
        parse_mapping(match[0], *(next(details) if has_flags else ()))
        for match in _MAPPING_LINE.finditer(text)
    ]


def parse_mapping(
    line: bytes, anonymous_kib: bytes = b"0", swap_kib: bytes = b"0", flags: bytes = b""
) -> Mapping:
    """`line` is of /proc/PID/maps, and the other arguments are values of /proc/PID/smaps."""
    match = _MAPPING_LINE.match(line)
    assert match is not None, line
    start, end, permissions, offset, major, minor, inode, name = match.groups()
    return Mapping(
        int(start, 16),
        int(end, 16),
        permissions.decode(),
        int(offset, 16),
        os.makedev(int(major, 16), int(minor, 16)),
        int(inode),
        name,
        frozenset(flags.decode().split()),
        (int(anonymous_kib) + int(swap_kib)) << 10,
    )


def find_vdso(pid: int) -> range:
    """Return the addresses of the vDSO, which are none if the process has unmapped it."""
    text = read_file(f"/proc/{pid}/maps")
    for match in re.finditer(rb" \[vdso\]\n", text):
        line = _MAPPING_LINE.match(text, text.rfind(b"\n", 0, match.start()) + 1)
        if line and line[8] == b"[vdso]":
            return range(int(line[1], 16), int(line[2], 16))
    return range(0)


def read_cpu_flags() -> set[str]:
    """Return the x86 feature flags that the kernel reports; none on another architecture."""
    match = re.search(rb"^flags\s*:(.*)", read_file("/proc/cpuinfo"), re.MULTILINE)
    return set(match[1].decode().split()) if match else set()


@functools.cache
def read_boot_id() -> bytes:
    """Return the line that identifies this boot of the machine."""
    return read_file("/proc/sys/kernel/random/boot_id")


def list_mount_points() -> list[bytes]:
    """Return the mount points below this process's root directory."""
    paths = (line.split(b" ")[4] for line in read_file("/proc/self/mountinfo").splitlines())
    return [_ESCAPE.sub(lambda match: bytes([int(match[1], 8)]), path) for path in paths]


def read_stat_fields(pid: int, tid: int | None = None) -> list[bytes]:
    """Return the fields of the process's `stat`, or of its thread's, indexed as in proc(5)."""
    text = read_file(f"/proc/{pid}/stat" if tid is None else f"/proc/{pid}/task/{tid}/stat")
    head, _, tail = text.rpartition(b") ")
    return [b"", *head.split(b" (", 1), *tail.split()]


def read_status(tid: int, proc_path: str = "/proc") -> dict[str, str]:
    """Return the entries of the `status` of a process or thread."""
    return _parse_entries(read_file(f"{proc_path}/{tid}/status"))


def read_descriptor_text(pid: int, descriptor: int) -> str:
    """Return the `fdinfo` of `descriptor`, in which a key can repeat."""
    return os.fsdecode(read_file(f"/proc/{pid}/fdinfo/{descriptor}"))


def read_descriptor_info(pid: int, descriptor: int) -> dict[str, str]:
    """Return the last value of each key in the `fdinfo` of `descriptor`."""
    return _parse_entries(read_file(f"/proc/{pid}/fdinfo/{descriptor}"))


def list_descriptors(pid: int | Literal["self"]) -> list[int]:
    return sorted(map(int, os.listdir(f"/proc/{pid}/fd")))


def list_threads(pid: int) -> list[int]:
    return [int(name) for name in os.listdir(f"/proc/{pid}/task")]


def list_children(pid: int) -> list[int]:
    """Return the children of all threads of `pid`, zombies included. Exact if `pid` is stopped."""
    pids: list[int] = []
    for tid in list_threads(pid):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pids += map(int, read_file(f"/proc/{pid}/task/{tid}/children").split())
    return pids


def _parse_entries(text: bytes) -> dict[str, str]:
    lines = (line.partition(":") for line in os.fsdecode(text).split("\n"))
    return {key: value.strip() for key, separator, value in lines if separator}
