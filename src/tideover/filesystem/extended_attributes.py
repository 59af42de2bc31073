"""The extended attributes of the user's namespace, which an inode's home stores."""

import errno
import os

from tideover.filesystem.call_control import PATH_ATTRIBUTE
from tideover.filesystem.context import ServerContext
from tideover.filesystem.device import Request
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.kernel_protocol import XATTR_HEADER, Opcode
from tideover.filesystem.namespace import refuse_write
from tideover.filesystem.peers import remote
from tideover.filesystem.records import USER_NAME_PREFIX, raise_errno

_MAX_PATH_BYTES = 4096  # As for getcwd(2).


def _pack_reply(request: Request, data: bytes) -> bytes:
    """A request for 0 bytes asks for the size."""
    if not (size := XATTR_HEADER.unpack_from(request.body)[0]):
        return XATTR_HEADER.pack(len(data), 0)
    return data if len(data) <= size else raise_errno(errno.ERANGE)


class ExtendedAttributeRequests:
    def __init__(self, context: ServerContext, inodes: Inodes) -> None:
        self._context, self._inodes = context, inodes
        context.peers.register_service(self)
        context.device.handlers |= {
            Opcode.GETXATTR: self._handle_getxattr,
            Opcode.LISTXATTR: self._handle_listxattr,
            Opcode.SETXATTR: self._handle_setxattr,
            Opcode.REMOVEXATTR: self._handle_removexattr,
        }

    @remote
    async def read_values(self, inode: int) -> dict[bytes, bytes]:
        return dict(self._inodes.get_record(inode).extended_attributes)

    @remote
    async def write_value(self, inode: int, name: bytes, value: bytes | None, flags: int) -> None:
        """`flags` are those of setxattr(2). A `value` of None removes the attribute."""
        record = self._inodes.get_record(inode)
        values = dict(record.extended_attributes)
        if record.is_read_only:
            refuse_write(record.host_path or b"")
        if flags & (os.XATTR_CREATE if name in values else os.XATTR_REPLACE):
            raise_errno(errno.EEXIST if name in values else errno.ENODATA)
        if value is None:
            del values[name]
        else:
            values[name] = value
        self._inodes.change_record(inode).extended_attributes = tuple(values.items())

    async def _fetch_values(self, inode: int) -> dict[bytes, bytes]:
        home = self._context.placement.get_home(inode)
        return await self._context.peers.call(home, self.read_values, inode)

    async def _store_value(self, inode: int, name: bytes, value: bytes | None, flags: int) -> bytes:
        if not name.startswith(USER_NAME_PREFIX):
            raise_errno(errno.ENODATA if value is None else errno.EOPNOTSUPP)
        home = self._context.placement.get_home(inode)
        await self._context.peers.call(home, self.write_value, inode, name, value, flags)
        return b""

    async def _handle_getxattr(self, request: Request) -> bytes:
        name = request.body[XATTR_HEADER.size : -1]
        if name == PATH_ATTRIBUTE:
            path = await self._inodes.find_directory_path(request.inode) + b"\0"
            if len(path) > _MAX_PATH_BYTES:
                raise_errno(errno.ENAMETOOLONG)
            return _pack_reply(request, path)
        values = (
            await self._fetch_values(request.inode) if name.startswith(USER_NAME_PREFIX) else {}
        )
        return _pack_reply(request, values[name]) if name in values else raise_errno(errno.ENODATA)

    async def _handle_listxattr(self, request: Request) -> bytes:
        names = await self._fetch_values(request.inode)
        return _pack_reply(request, b"".join(name + b"\0" for name in names))

    async def _handle_setxattr(self, request: Request) -> bytes:
        flags = XATTR_HEADER.unpack_from(request.body)[1]
        name, _, value = request.body[XATTR_HEADER.size :].partition(b"\0")
        return await self._store_value(request.inode, name, value, flags)

    async def _handle_removexattr(self, request: Request) -> bytes:
        return await self._store_value(request.inode, request.body[:-1], None, os.XATTR_REPLACE)
