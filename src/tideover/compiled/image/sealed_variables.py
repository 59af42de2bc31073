"""Keeps the values of a model's environment in its image, readable only with the job's token.

Any variable may be a secret, and any may be a parameter of the model or of its child processes. So
a capture encrypts all values that are not known to be public, and a restore puts them back.

A node with another token supplies the values that it can verify. Each other value is filled with
`_UNKNOWN_BYTE`, and variables.c stops a model that uses it.
"""

import contextlib
import hashlib
import os
import re
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from tideover.compiled.image.format import SealedVariable
from tideover.compiled.image.paused_process import PausedProcess, Ranges

# Settings of the system and of runtime libraries, and the identifiers of sessions and batch jobs.
_PUBLIC_NAME = re.compile(
    rb"_|PATH|HOME|USER|LOGNAME|SHELL|SHLVL|(OLD)?PWD|TMPDIR|HOST(NAME)?|MAIL|DISPLAY|TZ|LANG(UAGE)?"
    rb"|(COLOR)?TERM|TMUX(_PANE)?|STY|LINES|COLUMNS|LD_(LIBRARY_PATH|PRELOAD)|GLIBC_TUNABLES"
    rb"|(LC|MALLOC|G?OMP|KMP|GFORTRAN|MPIR_CVAR|OMPI_COMM_WORLD|XDG_SESSION)_\w+|PMI_(RANK|SIZE)"
    rb"|TIDEOVER_(CHANNEL|CONTROL_DESCRIPTOR)|XDG_RUNTIME_DIR|SSH_(CLIENT|CONNECTION|TTY|AUTH_SOCK)"
    rb"|INVOCATION_ID|JOURNAL_STREAM|SYSTEMD_EXEC_PID|SLURMD_NODENAME|(PBS|LSB)_JOBID"
    rb"|SLURM_(JOB_?ID|(JOB_)?NODELIST|NODEID|PROCID|LOCALID|TASK_PID|STEP_?ID|RESTART_COUNT)"
)
_UNKNOWN_BYTE = b"\x01"  # As in variables.c.
_NONCE_BYTES, _DIGEST_BYTES = 16, 8
_ENVIRONMENT_START_FIELD, _FIELD_AFTER_NAME = 50, 3  # Of /proc/PID/stat.


class SealedVariables:
    """The values on one process's initial stack. `key` derives from the token.

    Args:
        is_checked: If False, a value that this node cannot supply becomes empty.

    Attributes:
        entries: The values as of the last call.
    """

    def __init__(self, key: bytes, *, is_checked: bool) -> None:
        self.entries: tuple[SealedVariable, ...] = ()
        self._key, self._is_checked = key, is_checked
        self._values: list[bytes] = []

    def locate_values(self, process: PausedProcess) -> None:
        """Call for a process that has not been restored."""
        directory = Path(process.proc_directory)
        fields = (directory / "stat").read_bytes().rpartition(b")")[2].split()
        address, entries = int(fields[_ENVIRONMENT_START_FIELD - _FIELD_AFTER_NAME]), []
        for text in (directory / "environ").read_bytes().split(b"\0"):
            name, _, value = text.partition(b"=")
            if value and not _PUBLIC_NAME.fullmatch(name):
                entries.append(self._seal(name, address + len(name) + 1, value))
                self._values.append(value)
            address += len(text) + 1
        self.entries = tuple(entries)

    @contextlib.contextmanager
    def erase_values(self, process: PausedProcess) -> Iterator[None]:
        """Update `entries`, and replace the values by zeros until the block ends."""
        ranges = self._get_ranges()
        data = memoryview(bytearray(int(ranges[:, 1].sum())))
        process.read_ranges(ranges, data)
        entries, offset = list(self.entries), 0
        for index, (entry, previous) in enumerate(zip(entries, self._values, strict=True)):
            value, offset = bytes(data[offset : offset + len(previous)]), offset + len(previous)
            if value != previous:  # As by strtok.
                entries[index] = self._seal(entry.name, entry.address, value)
                self._values[index] = value
        self.entries = tuple(entries)
        process.write_ranges(ranges, memoryview(bytes(len(data))))
        yield
        process.write_ranges(ranges, data)

    def restore_values(self, process: PausedProcess, entries: Sequence[SealedVariable]) -> None:
        """Call after the process's pages have been restored."""
        self.entries = tuple(entries)
        self._values = [self._unseal(entry) for entry in entries]
        process.write_ranges(self._get_ranges(), memoryview(b"".join(self._values)))

    def _get_ranges(self) -> Ranges:
        rows = [(entry.address, len(entry.ciphertext)) for entry in self.entries]
        return np.array(rows, np.uint64).reshape(-1, 2)

    def _seal(self, name: bytes, address: int, value: bytes) -> SealedVariable:
        nonce = os.urandom(_NONCE_BYTES)
        digest, ciphertext = _compute_digest(nonce, value), self._apply_key(nonce, value)
        return SealedVariable(name, address, nonce, digest, ciphertext)

    def _unseal(self, entry: SealedVariable) -> bytes:
        own_value, size = os.environb.get(entry.name, b""), len(entry.ciphertext)
        for value in (self._apply_key(entry.nonce, entry.ciphertext), own_value):
            if _compute_digest(entry.nonce, value) == entry.digest:
                return value
        if self._is_checked:
            return _UNKNOWN_BYTE * size
        return (own_value if len(own_value) <= size else b"").ljust(size, b"\0")

    def _apply_key(self, nonce: bytes, data: bytes) -> bytes:
        """Encrypt or decrypt, with SHAKE256 of the key and the nonce as the key stream."""
        stream = hashlib.shake_256(self._key + nonce).digest(len(data))
        return (np.frombuffer(data, np.uint8) ^ np.frombuffer(stream, np.uint8)).tobytes()


def _compute_digest(nonce: bytes, value: bytes) -> bytes:
    return hashlib.blake2b(value, digest_size=_DIGEST_BYTES, salt=nonce).digest()
