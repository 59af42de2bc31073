"""Makes each kernel that knows a directory follow its move to another parent.

The kernel resolves `..` from its own entry, and moves that entry if a lookup under the new parent
returns the same node id.
"""

import asyncio
import stat

from tideover.filesystem.concurrency import gather_results
from tideover.filesystem.context import ServerContext
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.peers import remote

_RETRY_SECONDS = 0.001


class DirectoryMoves:
    """`rename_count` is that of the unanswered renames, which hold the kernel's rename mutex."""

    def __init__(self, context: ServerContext, inodes: Inodes) -> None:
        self._context, self._inodes = context, inodes
        self.rename_count = 0
        context.peers.register_service(self)

    async def announce_move(self, inode: int, old_parent: int, new_parent: int) -> None:
        """Call after a rename has released its locks, and before its reply."""
        context = self._context
        if not stat.S_ISDIR(context.kernel[inode].attributes.mode) or old_parent == new_parent:
            return
        holders = await context.peers.call(
            context.placement.get_home(inode), self.list_holders, inode
        )
        others = set(holders) - {context.placement.group}
        await gather_results(
            [context.peers.call(group, self.follow_move, inode, new_parent) for group in others]
        )

    @remote
    async def list_holders(self, inode: int) -> list[int]:
        return list(self._inodes.get_record(inode).holders)

    @remote
    async def follow_move(self, inode: int, new_parent: int) -> None:
        """Return before the kernel has followed if waiting for that could be a deadlock."""
        task = self._context.tasks.start_task(self._move_entry(inode, new_parent))
        while not task.done() and not self.rename_count and self._context.device.gate.is_open():
            await asyncio.wait([task], timeout=_RETRY_SECONDS)

    async def _move_entry(self, inode: int, new_parent: int) -> None:
        kernel, device = self._context.kernel, self._context.device
        while kernel.find_inode(inode):
            kernel.node_ids.reuse_directory_id(inode, new_parent)
            if await device.look_up_directory(await self._inodes.find_directory_path(inode)):
                return
            await asyncio.sleep(_RETRY_SECONDS)  # ESTALE: the kernel only tries its locks.
