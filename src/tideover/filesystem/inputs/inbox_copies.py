"""Copies the files of the job's inbox into chunks, once for each version. The functions block."""

import os
import stat
import time
from collections.abc import Callable

import msgspec

from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.content.extents import BLOCK_BYTES
from tideover.filesystem.content.stored_records import read_or_create_record, read_record
from tideover.filesystem.inputs.records import InboxFile, InputEntry
from tideover.filesystem.settings import FileServerSettings
from tideover.store.base import Store
from tideover.store.commit_log import JOB_KEY

INBOX_DIRECTORY_NAME = "inbox"
# An object's identity survives a write in place, so a file up to this size is also compared.
MAX_COMPARED_BYTES = 64 << 10


def list_inbox(store: Store, settings: FileServerSettings) -> list[bytes]:
    """Return the paths in the launch directory at which the inbox's files appear."""
    root = settings.shared_directories[0]
    names = (key.partition("/")[2] for key in store.list_keys(INBOX_DIRECTORY_NAME))
    return [os.fsencode(os.path.join(root, name)) for name in names]


class InboxCopies:
    """`prefix` is that of the input records. `upload_block` returns the block's digest."""

    def __init__(
        self,
        store: Store,
        settings: FileServerSettings,
        prefix: str,
        upload_block: Callable[[bytes], bytes],
    ) -> None:
        self._store, self._prefix, self._upload_block = store, prefix, upload_block
        self._launch_directory = settings.shared_directories[0]

    def read_entry(self, source_path: bytes) -> bytes | None:
        """Return the MessagePack of a version's `InputEntry`, or None if there is no such one."""
        return read_record(self._store, self._get_record_key(source_path))

    def find_file(self, path: bytes, known: InboxFile | None) -> InboxFile | None:
        """Return the present version of the file for `path`. `known` is the last result."""
        name = os.path.relpath(os.fsdecode(path), self._launch_directory)
        key = f"{INBOX_DIRECTORY_NAME}/{name}"
        while identity := self._read_identity(key):
            if known and identity == known.object_identity:
                return known
            try:
                entry = self._copy_file(key)
            except FileNotFoundError:
                break
            if self._read_identity(key) == identity:
                return self._record_file(path, identity, entry, known)
        return None

    def _record_file(
        self, path: bytes, identity: bytes, entry: InputEntry, known: InboxFile | None
    ) -> InboxFile:
        store_identity = self._store.get_object_identity(JOB_KEY)
        source_path = os.path.join(path, b"inbox-" + identity.hex().encode())
        if known is None:
            data = self.read_entry(path)  # Format 3 has one version, whose source is `path`.
            first = msgspec.msgpack.decode(data, type=InputEntry) if data else None
            if first and first.inbox_digests == entry.inbox_digests:
                source_path = path
        elif (
            known.store_identity != store_identity
            and known.entry.inbox_digests == entry.inbox_digests
        ):
            source_path = known.source_path  # In a copy of the store, every identity is new.
        data = read_or_create_record(self._store, self._get_record_key(source_path), lambda: entry)
        entry = msgspec.msgpack.decode(data, type=InputEntry)
        return InboxFile(source_path, entry, identity, store_identity)

    def _read_identity(self, key: str) -> bytes | None:
        if (size := self._store.get_size(key)) is None:
            return None
        data = self._store.get(key) if 0 < size <= MAX_COMPARED_BYTES else None
        identity = self._store.get_object_identity(key)
        return compute_digest(msgspec.msgpack.encode((identity, size, data)))

    def _copy_file(self, key: str) -> InputEntry:
        digests, size, rest = [], 0, bytearray()
        for part in self._store.get_stream(key):
            size, rest = size + len(part), rest + part
            while len(rest) >= BLOCK_BYTES:
                digests.append(self._upload_block(bytes(rest[:BLOCK_BYTES])))
                del rest[:BLOCK_BYTES]
        if rest:
            digests.append(self._upload_block(bytes(rest)))
        return InputEntry(stat.S_IFREG | 0o644, size, time.time_ns(), inbox_digests=tuple(digests))

    def _get_record_key(self, source_path: bytes) -> str:
        return f"{self._prefix}/inbox/{compute_digest(source_path).hex()}"
