"""Identifies the runtime's own mappings in a rank, which an image omits."""

import contextlib
import functools
import os
from typing import NoReturn

from tideover.image.errors import refuse_object
from tideover.image.files import InodeKey
from tideover.image.vdso import is_parked_part
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import read_file_identity
from tideover.tracing.batch import CONTROL_ADDRESSES, TABLE_ADDRESS

_CONTROL_RANGES = (
    (CONTROL_ADDRESSES.start, TABLE_ADDRESS),
    (TABLE_ADDRESS, CONTROL_ADDRESSES.stop),
)


def overlaps_runtime_addresses(mapping: procfs.Mapping) -> bool:
    return mapping.start < RUNTIME_ADDRESSES.stop and RUNTIME_ADDRESSES.start < mapping.end


class RuntimeMappings:
    """The control area, the parked vDSO, and the memory files that the supervisor has open."""

    def check_mapping(self, mapping: procfs.Mapping, label: str) -> None:
        """Refuse `mapping`, which overlaps `RUNTIME_ADDRESSES`, unless it is the runtime's."""
        if (mapping.start, mapping.end) in _CONTROL_RANGES or is_parked_part(mapping):
            return
        if (mapping.device, mapping.inode) not in self._supervisor_files:
            _refuse_mapping(mapping, label)

    @functools.cached_property
    def _supervisor_files(self) -> set[InodeKey]:
        keys = set()
        for number in procfs.list_descriptors("self"):
            with contextlib.suppress(FileNotFoundError):  # That of the listing is closed.
                if os.readlink(path := b"/proc/self/fd/%d" % number).startswith(b"/memfd:"):
                    keys.add(read_file_identity(path)[:2])
        return keys


def _refuse_mapping(mapping: procfs.Mapping, label: str) -> NoReturn:
    refuse_object(
        label,
        f"a mapping from {mapping.start:#x} to {mapping.end:#x}, in the runtime's addresses from"
        f" {RUNTIME_ADDRESSES.start:#x} to {RUNTIME_ADDRESSES.stop:#x} (mmap allocates there"
        " after about 25 TiB)",
    )
