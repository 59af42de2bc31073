"""A storage in memory, with an agent's channel for the harness."""

import asyncio
import copy
import os
import pickle
import stat
import types
from pathlib import Path

from tests.filesystem.channel import receive_object, send_object
from tideover.errors import ProgramError
from tideover.filesystem.event_loop import ServerLoop
from tideover.filesystem.file_system import FileSystem
from tideover.filesystem.inputs.scanner import read_extended_attributes
from tideover.filesystem.waits import Waits

BLOCK_BYTES = 1 << 16


class MemoryContents:
    """Every coroutine suspends once, as a real store's may."""

    def __init__(self, blocks):
        self.blocks, self.write_error, self.write_count = blocks, None, 0

    async def read(self, inode, offset, size):
        await asyncio.sleep(0)
        return self.read_local(inode, offset, size)

    def read_local(self, inode, offset, size):
        blocks, start = self.blocks.get(inode, {}), offset % BLOCK_BYTES
        indices = range(offset // BLOCK_BYTES, -(-(offset + size) // BLOCK_BYTES))
        data = b"".join(blocks.get(index, b"").ljust(BLOCK_BYTES, b"\0") for index in indices)
        return data[start : start + size]

    async def write(self, inode, offset, data):
        self.write_count += 1
        await asyncio.sleep(0)
        if self.write_error:
            raise self.write_error
        self._store(inode, offset, data)

    async def truncate(self, inode, size):
        await asyncio.sleep(0)
        self.blocks[inode] = {
            index: block[: size - index * BLOCK_BYTES]
            for index, block in self.blocks.get(inode, {}).items()
            if index * BLOCK_BYTES < size
        }

    def list_blocks(self, inode, indices):
        written = {index * BLOCK_BYTES >> 20 for index in self.blocks.get(inode, ())}
        return [index for index in written if index in indices]

    def adopt_input(self, inode, path, size):
        with open(path, "rb") as file:
            self._store(inode, 0, file.read(size))

    def can_write_ranges(self, inode, offset):
        return not self.write_error and inode // 3 % 3 != 0

    def write_ranges(self, inode, ranges, data):
        for offset, size in zip(ranges[::2], ranges[1::2], strict=True):
            self._store(inode, offset, bytes(data[:size]))
            data = data[size:]

    def get_shared_capacity(self):
        return BLOCK_BYTES

    def delete(self, inode):
        self.blocks.pop(inode, None)

    def _store(self, inode, offset, data):
        blocks = self.blocks.setdefault(inode, {})
        while data:
            index, start = divmod(offset, BLOCK_BYTES)
            part, block = data[: BLOCK_BYTES - start], blocks.get(index, b"")
            blocks[index] = block[:start].ljust(start, b"\0") + part + block[start + len(part) :]
            offset, data = offset + len(part), data[len(part) :]


class PlainHost:
    def __init__(self, launch_directory, hidden_paths):
        self._launch_directory = Path(launch_directory)
        self._hidden_paths = [os.fsencode(path) + b"/" for path in hidden_paths]

    def _is_hidden(self, path):
        return any((path + b"/").startswith(hidden) for hidden in self._hidden_paths)

    def _list_links(self, status):
        if not stat.S_ISREG(status.st_mode) or status.st_nlink == 1:
            return ()
        paths = sorted(self._launch_directory.rglob("*"))
        return tuple(bytes(path) for path in paths if path.lstat().st_ino == status.st_ino)

    def add_private_directories(self, paths):
        pass

    def check_blocked_inbox_file(self, path):
        pass

    async def find_inbox_file(self, path):
        return None

    async def list_inbox_names(self, directory):
        return []

    async def load_directory(self, path):
        pass

    async def get_status(self, path):
        await asyncio.sleep(0)
        if self._is_hidden(path) or not os.path.lexists(path):
            return None
        status = os.lstat(path)
        target = os.readlink(path) if stat.S_ISLNK(status.st_mode) else b""
        return types.SimpleNamespace(
            mode=status.st_mode,
            size=status.st_size,
            mtime_ns=status.st_mtime_ns,
            link_target=target,
            is_readable=True,
            extended_attributes=read_extended_attributes(path),
            link_paths=self._list_links(status),
        )

    async def list_directory(self, path):
        names = os.listdir(path) if await self.get_status(path) else []
        statuses = [(name, await self.get_status(os.path.join(path, name))) for name in names]
        return [(name, status.mode) for name, status in statuses if status]

    async def read_for_program(self, path, offset, size):
        with open(path, "rb") as file:
            return os.pread(file.fileno(), size, offset)


class MemoryStorage:
    """Executes the harness's commands from `commands`, and sends its requests on `events`."""

    def __init__(self, settings, fuse_descriptors, commands, events, snapshot):
        self._commands, self._events = commands, events
        segments, blocks = snapshot or (None, {})
        self.contents, self.host = (
            MemoryContents(blocks),
            PlainHost(settings.shared_directories[0], settings.hidden_paths),
        )
        self.waits = Waits(lambda cause: None)
        self._file_system = FileSystem(settings, fuse_descriptors)
        self._file_system.connect_storage(self)
        self._file_system.load_metadata(segments)
        asyncio.get_running_loop().add_reader(commands, self._execute_command)

    def request_connection(self, group, generation):
        send_object(self._events, ("connect", group, generation))

    def report_link_lost(self, group):
        send_object(self._events, ("link_lost", group))

    def report_failure(self, message):
        send_object(self._events, ("failure", message))

    def _execute_command(self):
        try:
            (name, *arguments), descriptors = receive_object(self._commands)
        except EOFError:
            os._exit(0)
        if name == "add_connection":
            group, generation, is_outgoing = arguments
            self._file_system.add_connection(group, generation, descriptors[0], is_outgoing)
            return
        if name == "add_log_connection":
            self._file_system.add_log_connection(descriptors[0])
            return
        try:
            if name == "save":
                result = self._file_system.save_metadata(*arguments), self.contents.blocks
            elif name == "pause_requests":
                self._file_system.pause_requests(lambda: send_object(self._commands, None))
                return
            elif name == "fail_writes":
                result, self.contents.write_error = None, OSError(*arguments, "injected")
            elif name == "count_calls":
                result = next(copy.copy(self._file_system._peers._call_ids))
            elif name == "count_writes":
                result = self.contents.write_count
            elif name == "count_bytes":
                blocks = self.contents.blocks.items()
                result = {inode: sum(map(len, parts.values())) for inode, parts in blocks}
            else:
                result = getattr(self._file_system, name)(*arguments)
        except ProgramError as error:
            result = error
        send_object(self._commands, result)


def run_memory_server(settings, fuse_descriptors, commands, events, snapshot_bytes):
    async def serve():
        MemoryStorage(settings, fuse_descriptors, commands, events, pickle.loads(snapshot_bytes))
        await asyncio.Event().wait()

    ServerLoop().run_until_complete(serve())
