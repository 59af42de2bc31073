"""Shared code of the output tests."""

import os
import stat
from collections import Counter

from tideover.errors import StoreError
from tideover.output.chunks import stage_chunks, upload_chunks
from tideover.output.manifest import OutputSection
from tideover.store.base import Store


class MemoryStore(Store):
    """Counts requests, fails on demand and can suspend guarded writes after their guard."""

    def __init__(self):
        self.objects = {}
        self.requests = []
        self.remaining_request_count = None
        self.suspends_guarded_writes = False
        self.suspended_writes = []

    def count_requests(self, method, prefix):
        return Counter(
            key for name, key in self.requests if name == method and key.startswith(prefix)
        )

    def read_output(self):
        return {
            key.removeprefix("output/"): data
            for key, data in self.objects.items()
            if key.startswith("output/")
        }

    def resume_writes(self):
        while self.suspended_writes:
            self._write(*self.suspended_writes.pop())

    def _record(self, method, key):
        if self.remaining_request_count is not None:
            self.remaining_request_count -= 1
            if self.remaining_request_count < 0:
                raise StoreError("injected failure")
        self.requests.append((method, key))

    def _write(self, key, data):
        for other in list(self.objects):
            if other.startswith(key + "/") or key.startswith(other + "/"):
                raise AssertionError(f"{key} clashes with {other}")
        self.objects[key] = data

    def get(self, key):
        self._record("get", key)
        return self.objects.get(key)

    def get_stream(self, key):
        yield self.get(key)

    def get_size(self, key):
        self._record("get_size", key)
        return len(self.objects[key]) if key in self.objects else None

    def get_object_identity(self, key):
        return str(id(self))

    def create(self, key, data):
        self._record("create", key)
        return self.objects.setdefault(key, bytes(data))

    def put_stream(self, key, parts, *, byte_count=0):
        self._record("put", key)
        self._write(key, b"".join(parts))

    def put_guarded(self, key, parts, guard, *, output_id="", byte_count=0):
        self._record("put", key)
        data = b"".join(parts)
        if not guard():
            return False
        if self.suspends_guarded_writes:
            self.suspended_writes.append((key, data))
            raise StoreError("suspended")
        self._write(key, data)
        return True

    def fence_guarded_writes(self, output_id=""):
        self.suspended_writes.clear()

    def list_keys(self, prefix):
        self._record("list", prefix)
        return sorted(key for key in list(self.objects) if key.startswith(prefix + "/"))

    def list_directories(self, prefix):
        names = [key.removeprefix(prefix + "/") for key in self.list_keys(prefix)]
        return sorted({name.partition("/")[0] for name in names if "/" in name})

    def delete(self, key):
        self._record("delete", key)
        self.objects.pop(key, None)

    def list_incomplete_writes(self):
        return []

    def delete_incomplete_writes(self, names):
        pass

    def delete_prefix(self, prefix):
        for key in self.list_keys(prefix):
            self.delete(key)


def capture_section(directory):
    snapshot = directory.snapshot()
    buffer = memoryview(bytearray(snapshot.byte_count))
    snapshot.write_to(buffer)
    return OutputSection(buffer)


def commit_section(directory, store):
    """Capture a section and store its chunks."""
    section = capture_section(directory)
    directory.mark_stored(upload_chunks(store, section))
    return section


def restore_section(directory, section, store, staging_directory):
    directory.flush_open_files()
    missing = directory.find_missing_chunks(section)
    stage_chunks(missing, staging_directory, store, lambda reference: None)
    directory.restore(section, staging_directory)


def count_inline_bytes(section):
    return sum(map(len, section.inline_chunks.values()))


def read_tree(root):
    """Return (mode, contents) by relative path. The contents of a directory are None."""
    return {
        os.path.relpath(path, root): (
            stat.S_IMODE(path.lstat().st_mode),
            None if path.is_dir() else path.read_bytes(),
        )
        for path in root.rglob("*")
    }


def get_file_contents(tree):
    return {path: data for path, (_, data) in tree.items() if data is not None}
