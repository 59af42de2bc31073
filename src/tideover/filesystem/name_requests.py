"""The kernel's requests on names and attributes.

In the shared tree the kernel may cache neither. In the private tree it keeps both, since only its
own requests change them.
"""

import errno
import functools
import os
import stat

from msgspec import structs

from tideover.filesystem import kernel_protocol as fuse
from tideover.filesystem.concurrency import BatchedReads
from tideover.filesystem.context import ServerContext
from tideover.filesystem.device import Request
from tideover.filesystem.file_data import NOW, AttributeChange, FileData
from tideover.filesystem.kernel_inodes import KernelInodes
from tideover.filesystem.kernel_protocol import Opcode
from tideover.filesystem.layout import Layout
from tideover.filesystem.namespace import MAX_NAME_BYTES, Namespace, get_anchor_attributes
from tideover.filesystem.page_caches import PageCaches
from tideover.filesystem.records import Attributes, Name, is_private, raise_errno
from tideover.filesystem.references import INODE_NAME_PREFIX
from tideover.filesystem.rename_races import RenameRaces

_UNLIMITED_SECONDS = 1 << 30
_SUPERVISOR_PID = 1
# A `stat` writes back and drops the mapped pages of a file of up to this size, to fix its times.
_MAX_WRITTEN_BACK_BYTES = 128 << 10
_MAX_TIME_NS = (1 << 63) - 1


def _split_names(body: bytes, offset: int = 0) -> list[bytes]:
    return body[offset:].split(b"\0")


def answer_for_anchor(
    layout: Layout, kernel: KernelInodes, opcode: int, request: Request
) -> bytes | None:
    """Answer what the sandbox's mounts need, which precede the load. Return None for the rest."""
    if opcode == Opcode.GETATTR:
        return fuse.pack_attributes_reply(kernel[request.inode].attributes, 0)
    name = request.inode, _split_names(request.body)[0]
    if opcode != Opcode.LOOKUP or not (anchor := layout.get_anchors(name[0]).get(name[1])):
        return None
    attributes = kernel.add_lookup(get_anchor_attributes(anchor)).attributes
    kernel.set_name(name, anchor.inode)
    node_id = kernel.node_ids.assign_directory_id(anchor.inode, request.node_id)
    return fuse.pack_entry_reply(node_id, attributes, _UNLIMITED_SECONDS * is_private(name[0]), 0)


class NameRequests:
    def __init__(
        self,
        context: ServerContext,
        namespace: Namespace,
        data: FileData,
        caches: PageCaches,
        races: RenameRaces,
    ) -> None:
        self._context, self._namespace, self._data = context, namespace, data
        self._kernel, self._caches, self._races = context.kernel, caches, races
        self._unlinked_sockets: set[Name] = set()  # Those that a restore is binding again.
        self._directory_reads: BatchedReads[Attributes] = BatchedReads()
        context.device.handlers |= {
            Opcode.LOOKUP: self._handle_lookup,
            Opcode.FORGET: self._handle_forget,
            Opcode.BATCH_FORGET: self._handle_batch_forget,
            Opcode.GETATTR: self._handle_getattr,
            Opcode.SETATTR: self._handle_setattr,
            Opcode.ACCESS: self._handle_access,
            Opcode.READLINK: self._handle_readlink,
            Opcode.SYMLINK: self._handle_symlink,
            Opcode.MKNOD: self._handle_mknod,
            Opcode.MKDIR: self._handle_mkdir,
            Opcode.UNLINK: self._handle_unlink,
            Opcode.RMDIR: self._handle_rmdir,
            Opcode.RENAME: self._handle_rename,
            Opcode.RENAME2: self._handle_rename2,
            Opcode.LINK: self._handle_link,
            Opcode.STATFS: self._handle_statfs,
        }
        context.device.eager_handlers |= {self._handle_lookup, self._handle_getattr}

    def pack_entry(self, request: Request, name: Name, attributes: Attributes | None) -> bytes:
        """Return the reply for `name`, whose inode's lookup has been counted."""
        self._kernel.set_name(name, attributes.inode if attributes else None)
        name_timeout = 0 if name[1].startswith(INODE_NAME_PREFIX) else self._get_timeout(name[0])
        if (
            attributes
            and is_private(name[0])
            and self._namespace.is_initial(name, attributes.inode)
        ):
            name_timeout = _UNLIMITED_SECONDS  # Other names of a restore may be former ones.
        if attributes is None:
            return fuse.pack_absent_reply(name_timeout)
        self._kernel[attributes.inode].attributes = attributes
        node_id, attribute_timeout = attributes.inode, self._get_timeout(attributes.inode)
        if stat.S_ISDIR(attributes.mode):
            node_id = self._kernel.node_ids.assign_directory_id(attributes.inode, request.node_id)
            attribute_timeout = 0  # Only GETATTR brings a directory's times up to date.
        return fuse.pack_entry_reply(
            node_id, self._permit_execution(attributes), name_timeout, attribute_timeout
        )

    def _permit_execution(self, attributes: Attributes) -> Attributes:
        """A running executable may have lost its x bits, without which PR_SET_MM_MAP refuses it."""
        if self._context.is_restoring and stat.S_ISREG(attributes.mode):
            return structs.replace(attributes, mode=attributes.mode | stat.S_IXUSR)
        return attributes

    async def check_access(self, request: Request, mask: int) -> None:
        """Raise `EACCES` unless the owner's mode bits permit `mask`, as for `access`."""
        if self._is_checked(request) and self._get_missing_bits(request.inode, mask):
            await self._refresh_attributes(request.inode)  # Another group may have changed them.
            if self._get_missing_bits(request.inode, mask):
                raise_errno(errno.EACCES)

    def _is_checked(self, request: Request) -> bool:
        context = self._context
        return context.checks_permissions and not (
            context.is_restoring or request.pid == _SUPERVISOR_PID
        )

    def _get_missing_bits(self, inode: int, mask: int) -> int:
        return mask << 6 & ~self._kernel[inode].attributes.mode

    def _get_timeout(self, inode: int) -> int:
        if not is_private(inode) or self._context.is_restoring:
            return 0
        session = self._kernel[inode].session  # A mapping changes the times without a request.
        return 0 if session and session.has_mapping else _UNLIMITED_SECONDS

    async def _refresh_attributes(self, inode: int, *, needs_mtime: bool = False) -> Attributes:
        known = self._kernel[inode]
        if self._context.is_restoring and not is_private(inode):
            return known.attributes
        placement = self._context.placement
        if stat.S_ISDIR(known.attributes.mode) and placement.get_home(inode) != placement.group:
            # Python asks for the script's directory at each import, on every rank.
            read_attributes = functools.partial(self._data.get_attributes, inode)
            known.attributes = await self._directory_reads.read(inode, read_attributes)
        else:
            known.attributes = await self._data.get_attributes(inode, needs_mtime=needs_mtime)
        return known.attributes

    def _hold_referenced(self, inode: int) -> Attributes | None:
        known = self._kernel.find_inode(inode)
        attributes = known.attributes if known else self._kernel.find_saved_attributes(inode)
        return self._kernel.add_lookup(attributes).attributes if attributes else None

    async def _handle_lookup(self, request: Request) -> bytes:
        name, root = (request.inode, _split_names(request.body)[0]), self._context.layout.root
        is_restoring = self._context.is_restoring
        number = name[1].removeprefix(INODE_NAME_PREFIX)
        if (name[0] == root.inode or is_restoring) and number != name[1] and number.isdigit():
            if (attributes := self._hold_referenced(int(number))) is None:
                raise_errno(errno.ENOENT)
            # A stale size would make the kernel drop pages of a mapping.
            return self.pack_entry(request, name, await self._refresh_attributes(attributes.inode))
        if is_restoring and name in self._unlinked_sockets:
            return self.pack_entry(request, name, None)
        if is_restoring and name in self._kernel.restored_names:
            inode = self._kernel.restored_names[name]
            self._hold_referenced(inode)
            return self.pack_entry(request, name, await self._refresh_attributes(inode))
        is_anchor = name[1] in self._context.layout.get_anchors(name[0])
        if is_restoring and not is_private(name[0]) and not is_anchor:
            return self.pack_entry(request, name, None)
        await self.check_access(request, os.X_OK)
        attributes = await self._namespace.look_up(name)
        if not is_private(name[0]):
            await self._races.record_lookup(request.pid, name, attributes)
        return self.pack_entry(request, name, attributes)

    def _handle_forget(self, request: Request) -> bytes:
        self._kernel.forget_lookups(request.inode, *fuse.UINT64.unpack_from(request.body))
        return b""

    def _handle_batch_forget(self, request: Request) -> bytes:
        for node_id, count in fuse.FORGET_ONE.iter_unpack(request.body[8:]):
            self._kernel.forget_lookups(self._kernel.node_ids.get_inode(node_id), count)
        return b""

    async def _handle_getattr(self, request: Request) -> bytes:
        known = self._kernel[request.inode]
        await self._caches.wait_for_evictions(request.inode)
        # A request with a handle is for `read` or `lseek`, which need only the size.
        is_for_size = fuse.UINT32.unpack_from(request.body)[0] & fuse.GETATTR_FH
        if not is_for_size or is_private(request.inode) or known.get_input_path() is None:
            is_small = known.attributes.size <= _MAX_WRITTEN_BACK_BYTES
            needs_mtime = is_small and not is_for_size and request.pid != _SUPERVISOR_PID
            await self._refresh_attributes(request.inode, needs_mtime=needs_mtime)
        attributes = self._permit_execution(known.attributes)
        return fuse.pack_attributes_reply(attributes, self._get_timeout(request.inode))

    async def _handle_setattr(self, request: Request) -> bytes:
        valid, size, atime, mtime, atime_part, mtime_part, mode, uid, gid = (
            fuse.SETATTR_IN.unpack_from(request.body)
        )
        if (valid & fuse.FATTR_UID and uid != os.geteuid()) or (
            valid & fuse.FATTR_GID and gid != os.getegid()
        ):
            raise_errno(errno.EPERM)
        if valid & fuse.FATTR_SIZE and not valid & fuse.FATTR_FH:
            await self.check_access(request, os.W_OK)

        def get_time(bit: int, now_bit: int, seconds: int, nanoseconds: int) -> int | None:
            time_ns = max(-_MAX_TIME_NS, min(seconds * 10**9 + nanoseconds, _MAX_TIME_NS))
            return NOW if valid & now_bit else time_ns if valid & bit else None

        change = AttributeChange(
            mode=mode if valid & fuse.FATTR_MODE else None,
            size=size if valid & fuse.FATTR_SIZE else None,
            atime_ns=get_time(fuse.FATTR_ATIME, fuse.FATTR_ATIME_NOW, atime, atime_part),
            mtime_ns=get_time(fuse.FATTR_MTIME, fuse.FATTR_MTIME_NOW, mtime, mtime_part),
        )
        known = self._kernel[request.inode]
        if change == AttributeChange() or self._context.is_restoring:
            await self._refresh_attributes(request.inode)
        else:
            if change.size is not None:
                known.extended_size = 0
            known.attributes = await self._data.set_attributes(request.inode, change)
        return fuse.pack_attributes_reply(known.attributes, self._get_timeout(request.inode))

    async def _handle_access(self, request: Request) -> bytes:
        (mask,) = fuse.UINT32.unpack_from(request.body)
        await self.check_access(request, mask)
        mode = self._kernel[request.inode].attributes.mode
        if mask & os.X_OK and not stat.S_ISDIR(mode) and not mode & 0o111:
            raise_errno(errno.EACCES)
        return b""

    def _handle_readlink(self, request: Request) -> bytes:
        return self._kernel[request.inode].attributes.link_target

    async def _create_inode(
        self, request: Request, name: Name, mode: int, link_target: bytes = b""
    ) -> bytes:
        return self.pack_entry(
            request, name, (await self._namespace.create(name, mode, link_target))[0]
        )

    async def _handle_symlink(self, request: Request) -> bytes:
        name, target = _split_names(request.body)[:2]
        return await self._create_inode(
            request, (request.inode, name), stat.S_IFLNK | 0o777, target
        )

    async def _handle_mknod(self, request: Request) -> bytes:
        (mode,) = fuse.UINT32.unpack_from(request.body)
        name = request.inode, _split_names(request.body, 16)[0]
        if self._context.is_restoring and self._is_restored_socket(name):
            self._unlinked_sockets.discard(name)
            return self.pack_entry(
                request, name, self._hold_referenced(self._kernel.restored_names[name])
            )
        if stat.S_ISCHR(mode) or stat.S_ISBLK(mode):
            raise_errno(errno.EPERM)
        return await self._create_inode(request, name, mode)

    async def _handle_mkdir(self, request: Request) -> bytes:
        mode = stat.S_IMODE(*fuse.UINT32.unpack_from(request.body)) | stat.S_IFDIR
        mode |= self._kernel[request.inode].attributes.mode & stat.S_ISGID
        return await self._create_inode(
            request, (request.inode, _split_names(request.body, 8)[0]), mode
        )

    def _is_restored_socket(self, name: Name) -> bool:
        saved = self._kernel.find_saved_attributes(self._kernel.restored_names.get(name, 0))
        return saved is not None and stat.S_ISSOCK(saved.mode)

    async def _handle_unlink(self, request: Request) -> bytes:
        name = request.inode, _split_names(request.body)[0]
        if self._context.is_restoring and self._is_restored_socket(name):
            self._unlinked_sockets.add(name)
        else:
            await self._namespace.remove(name, is_directory=False)
        self._kernel.set_name(name, None)
        return b""

    async def _handle_rmdir(self, request: Request) -> bytes:
        name = request.inode, _split_names(request.body)[0]
        await self._namespace.remove(name, is_directory=True)
        self._kernel.set_name(name, None)
        return b""

    async def _handle_rename(self, request: Request) -> bytes:
        return await self._rename(request, 8, 0)

    async def _handle_rename2(self, request: Request) -> bytes:
        (flags,) = fuse.UINT32.unpack_from(request.body, 8)
        if flags & ~(fuse.RENAME_NOREPLACE | fuse.RENAME_EXCHANGE):
            raise_errno(errno.EINVAL)
        return await self._rename(request, 16, flags)

    async def _rename(self, request: Request, names_offset: int, flags: int) -> bytes:
        (new_parent_id,) = fuse.UINT64.unpack_from(request.body)
        new_parent = self._kernel.node_ids.get_inode(new_parent_id)
        old_name, new_name = _split_names(request.body, names_offset)[:2]
        old, new = (request.inode, old_name), (new_parent, new_name)
        self._races.take_race(request.pid)  # The kernel has left the decision to the server.
        await self._namespace.rename(old, new, flags)
        moved = self._kernel.find_name(old)
        returned = self._kernel.find_name(new) if flags & fuse.RENAME_EXCHANGE else None
        self._kernel.node_ids.move_directory(returned or 0, new_parent_id, request.node_id)
        self._kernel.node_ids.move_directory(moved or 0, request.node_id, new_parent_id)
        self._kernel.set_name(new, moved)
        self._kernel.set_name(old, returned)
        return b""

    async def _handle_link(self, request: Request) -> bytes:
        (inode,) = fuse.UINT64.unpack_from(request.body)
        name = request.inode, _split_names(request.body, 8)[0]
        return self.pack_entry(request, name, await self._namespace.link(inode, name))

    def _handle_statfs(self, request: Request) -> bytes:
        # The job's files are not limited by a disk, and every node must report the same.
        return fuse.STATFS_OUT.pack(*[1 << 36] * 5, 4096, MAX_NAME_BYTES, 4096)
