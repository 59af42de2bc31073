"""The log of what a rank receives in set-up and step 0, which lets a replacement run them alone.

It has a label, the entries, a `FileRecord` as MessagePack, and the size of that record.
"""

import mmap
import os
import struct

from tideover.rank.messages import RankSpecification
from tideover.rank.output_path import reject_output_path
from tideover.store.digests import compute_piece_digest
from tideover.transport.endpoint import Endpoint
from tideover.transport.replay import ReplayMismatchError

_RECORD_SIZE = struct.Struct("<Q")


class LogReader:
    """Reads a receive log from memory."""

    def __init__(self, log: memoryview) -> None:
        self.unread = log

    def read_into(self, view: memoryview) -> None:
        """Fill `view`, or raise `EOFError`."""
        if len(view) > len(self.unread):
            raise EOFError
        view[:] = self.unread[: len(view)]
        self.unread = self.unread[len(view) :]


class BootstrapLog:
    """Records the log into `descriptor`, or replays it from there. Closes `descriptor`.

    Attributes:
        original_files: In a replay, the `FileRecord` of the process that recorded the log.
    """

    def __init__(
        self, specification: RankSpecification, descriptor: int, endpoint: Endpoint
    ) -> None:
        self.original_files = b""
        self._endpoint = endpoint
        self._job_id = specification.job_id
        self._file = None
        label = f"{specification.job_id} {specification.launch_id} {specification.rank}\n".encode()
        if specification.replay_bytes is None:
            self._file = open(descriptor, "wb")  # noqa: SIM115
            self._file.write(label)
            endpoint.start_recording(self._write)
            return
        log = memoryview(mmap.mmap(descriptor, specification.replay_bytes, prot=mmap.PROT_READ))
        os.close(descriptor)
        digest = compute_piece_digest(log)
        if digest != specification.replay_digest or log[: len(label)] != label:
            raise ReplayMismatchError(f"the bootstrap log of rank {specification.rank} is corrupt")
        end = len(log) - _RECORD_SIZE.size
        start = end - _RECORD_SIZE.unpack(log[end:])[0]
        self.original_files = bytes(log[start:end])
        self._reader = LogReader(log[len(label) : start])
        endpoint.start_replay(self._reader.read_into)

    def close(self, files: bytes = b"") -> None:
        """End the replay, or the recording with `files`."""
        if self._file is not None:
            self._endpoint.stop_recording()
            self._file.write(files + _RECORD_SIZE.pack(len(files)))
            self._file.close()
            return
        self._endpoint.stop_replay()
        unread_bytes, self._reader.unread = len(self._reader.unread), memoryview(b"")
        if unread_bytes:
            raise ReplayMismatchError(
                f"set-up made fewer communication calls than its log holds ({unread_bytes} bytes "
                "are left)"
            )

    def _write(self, data: bytes | bytearray | memoryview) -> None:
        if self._file is not None:
            reject_output_path(data, self._job_id, "a message in set-up or step 0")
            self._file.write(data)
