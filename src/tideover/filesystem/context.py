"""What the services of one file server share."""

import dataclasses
from typing import Protocol

from tideover.filesystem.concurrency import TaskSet
from tideover.filesystem.device import FuseDevice
from tideover.filesystem.kernel_inodes import KernelInodes
from tideover.filesystem.layout import Layout
from tideover.filesystem.peers import Peers
from tideover.filesystem.records import ExtendedAttributes, Placement
from tideover.filesystem.tables import TableSet


class HostStatus(Protocol):
    @property
    def mode(self) -> int: ...
    @property
    def size(self) -> int: ...
    @property
    def mtime_ns(self) -> int: ...
    @property
    def link_target(self) -> bytes: ...
    @property
    def is_readable(self) -> bool: ...
    @property
    def link_paths(self) -> tuple[bytes, ...]: ...
    @property
    def extended_attributes(self) -> ExtendedAttributes: ...


class HostView(Protocol):
    async def get_status(self, path: bytes) -> HostStatus | None: ...
    async def list_directory(self, path: bytes) -> list[tuple[bytes, int]]: ...
    async def read(self, path: bytes, offset: int, size: int) -> bytes: ...


class ContentStore(Protocol):
    async def read(self, inode: int, offset: int, size: int) -> bytes: ...
    async def write(self, inode: int, offset: int, data: bytes) -> None: ...
    async def truncate(self, inode: int, size: int) -> None: ...
    def adopt_input(self, inode: int, path: bytes, size: int) -> None: ...
    def get_write_capacity(self, inode: int, offset: int) -> int: ...
    def read_local(self, inode: int, offset: int, size: int) -> bytes | None: ...
    def get_shared_capacity(self) -> int: ...
    def delete(self, inode: int) -> None: ...


@dataclasses.dataclass
class ServerContext:
    placement: Placement
    layout: Layout
    tables: TableSet
    tasks: TaskSet
    peers: Peers
    device: FuseDevice
    kernel: KernelInodes
    host: HostView
    contents: ContentStore
    checks_permissions: bool  # False for root, as on any other file system.
    is_restoring: bool
