"""Tells a failure of this node's disk, memory or descriptors from an error of the program."""

import errno
import os
import tempfile
from collections.abc import Iterable

from tideover.protocol.messages import NodeFault
from tideover.support.limits import count_spare_descriptors

DISK_ERRNOS = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS)
PROBE_BYTES = 64 << 10
MAX_RESERVED_DESCRIPTOR_COUNT = 32

_SYMPTOMS = (*map(os.strerror, (errno.ENOSPC, errno.EDQUOT, errno.EIO)), "MemoryError")


class DescriptorReserve:
    """Descriptors with which an agent can still pass its checkpoints on after a shortage."""

    def __init__(self, rank_count: int, node_count: int) -> None:
        spare_count = count_spare_descriptors(rank_count, node_count)
        count = min(MAX_RESERVED_DESCRIPTOR_COUNT, spare_count // 8)
        self._descriptors = [os.open(os.devnull, os.O_RDONLY) for _ in range(count)]

    def release(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.pop())


def find_local_fault(message: str, directories: Iterable[str]) -> NodeFault | None:
    """Return the fault that may explain a rank's failure with `message`.

    Native libraries report a full disk in any words, so the node's `directories` are tried too.
    """
    for directory in directories:
        try:
            with tempfile.TemporaryFile(dir=directory) as file:
                file.write(bytes(PROBE_BYTES))
        except OSError as error:
            if error.errno in DISK_ERRNOS:
                return NodeFault(f"cannot write to {directory}: {error.strerror}; {message}")
    is_suspected = any(symptom in message for symptom in _SYMPTOMS)
    return NodeFault(message, is_certain=False) if is_suspected else None
