"""The replies to executed writes, so that a repeated request is answered and changes nothing."""

import threading
import time
from pathlib import Path

import msgspec

from tideover.store.file_server.signature import MAX_CLOCK_SKEW_SECONDS

FILE_NAME = ".replies"
# A request is valid from that long before its time until that long after it.
RETENTION_SECONDS = 2 * MAX_CLOCK_SKEW_SECONDS


class Reply(msgspec.Struct, frozen=True, array_like=True):
    """The response to the request with `signature`, at `time` since the Unix epoch."""

    signature: str
    time: float
    status: int
    headers: dict[str, str]
    body: str


class ReplyLog:
    """Keeps the replies in a file too, so that they outlast a restart of the server."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / FILE_NAME
        self._replies: dict[str, Reply] = {}
        self._lock = threading.Lock()

    def load_replies(self) -> None:
        """Read the file. The last line is incomplete if the disk was full or the server died."""
        for line in self._path.read_bytes().splitlines() if self._path.exists() else ():
            try:
                reply = msgspec.json.decode(line, type=Reply)
            except msgspec.DecodeError:
                continue
            self._replies[reply.signature] = reply

    def get_reply(self, signature: str) -> Reply | None:
        return self._replies.get(signature)

    def add_reply(self, reply: Reply) -> None:
        """Remember `reply`, even if this raises `OSError`."""
        self._replies[reply.signature] = reply
        with self._lock, self._path.open("ab") as file:
            file.write(b"\n" + msgspec.json.encode(reply))

    def delete_expired_replies(self) -> None:
        """Keep only the replies to requests that `verify_signature` could still accept."""
        with self._lock:
            earliest_time = time.time() - RETENTION_SECONDS
            replies = self._replies.copy().values()
            expired_signatures = [item.signature for item in replies if item.time < earliest_time]
            for signature in expired_signatures:
                del self._replies[signature]
            if expired_signatures:
                new_path = self._path.with_suffix(".new")
                current_replies = [item for item in replies if item.time >= earliest_time]
                new_path.write_bytes(msgspec.json.Encoder().encode_lines(current_replies))
                new_path.replace(self._path)
