"""Tells a failure of this node's disk or memory from an error of the program."""

import errno
import os
import tempfile
from collections.abc import Iterable

from tideover.protocol.messages import NodeFault

DISK_ERRNOS = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS)
PROBE_BYTES = 64 << 10

_SYMPTOMS = (*map(os.strerror, (errno.ENOSPC, errno.EDQUOT, errno.EIO)), "MemoryError")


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
