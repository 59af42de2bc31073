"""The ids by which the kernel names inodes in its requests.

An id is normally the inode's number. But the kernel keeps one entry for each directory, and fails
with ESTALE or ELOOP if it cannot move a stale one to where another group has moved the directory.
So a directory that appears below another parent gets a new id, and the old one stays valid.
"""

import itertools

from tideover.filesystem.kernel_protocol import ROOT_NODE_ID

_FIRST_ALIAS = 1 << 63


class NodeIds:
    def __init__(self, root_inode: int) -> None:
        self._inodes = {ROOT_NODE_ID: root_inode}  # For the ids that differ from their inodes.
        self._aliases = {root_inode: [ROOT_NODE_ID]}
        self._ids_by_parent: dict[int, dict[int, int]] = {}  # By directory, then the parent's id.
        self._new_aliases = itertools.count(_FIRST_ALIAS)

    def get_inode(self, node_id: int) -> int:
        return self._inodes.get(node_id, node_id)

    def list_ids(self, inode: int) -> list[int]:
        return [inode, *self._aliases.get(inode, ())]

    def assign_directory_id(self, inode: int, parent_id: int) -> int:
        ids = self._ids_by_parent.setdefault(inode, {parent_id: inode})
        if parent_id not in ids:
            alias = ids[parent_id] = next(self._new_aliases)
            self._inodes[alias] = inode
            self._aliases.setdefault(inode, []).append(alias)
        return ids[parent_id]

    def move_directory(self, inode: int, old_parent_id: int, new_parent_id: int) -> None:
        """Follow a rename by this kernel. Any other kind of inode is ignored."""
        if old_parent_id in (ids := self._ids_by_parent.get(inode, {})):
            ids[new_parent_id] = ids.pop(old_parent_id)

    def forget_inode(self, inode: int) -> None:
        self._ids_by_parent.pop(inode, None)
        for alias in self._aliases.pop(inode, ()):
            del self._inodes[alias]
