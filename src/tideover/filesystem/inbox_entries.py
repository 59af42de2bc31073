"""The directory entries of the inbox's files, on the owners of their names.

Each version of a file gets an inode, which has no `HOST_BIT`, so no group keeps a copy of its
entry. The program has consumed a version once that inode has lost the name.
"""

import os
import stat

import msgspec

from tideover.filesystem.context import ServerContext
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.inputs.records import InboxFile
from tideover.filesystem.records import Entry, Name, compute_host_inode
from tideover.filesystem.tables import Table


class _Delivery(msgspec.Struct, frozen=True, array_like=True):
    """The last version that has appeared under a name."""

    source_path: bytes
    inode: int
    directory: bytes


class InboxEntries:
    """`is_removed` is whether the shard hides the host's entry of that name."""

    def __init__(self, context: ServerContext, inodes: Inodes) -> None:
        self._context, self._inodes = context, inodes
        self._deliveries: Table[Name, _Delivery] = context.tables.open_table(
            "inbox_deliveries", Name, _Delivery
        )

    async def find_entry(self, name: Name, directory: bytes, is_removed: bool) -> Entry | None:
        """Let a new version replace the last one. The caller holds the entry's mutex."""
        file = await self._context.host.find_inbox_file(os.path.join(directory, name[1]))
        last = self._get_delivery(name, file, is_removed)
        if last and (file.source_path == last.source_path if file else self._is_changed(name)):
            self._deliveries.setdefault(name, last)
            return Entry(last.inode, stat.S_IFREG) if self._has_name(last, name) else None
        if last and self._has_name(last, name):
            await self._inodes.replace_name(last.inode, name, None)
        if file is None:
            self._deliveries.pop(name, None)
            return None
        serial = self._inodes.increment_counter("inodes") + 1
        inode = self._context.placement.compute_new_inode(serial, False)
        self._inodes.add_host_record(inode, (name,), file.source_path, file.entry, False)
        self._deliveries[name] = _Delivery(file.source_path, inode, directory)
        return Entry(inode, stat.S_IFREG)

    async def find_listed_inode(self, name: Name, directory: bytes, is_removed: bool) -> int | None:
        """Return the number for a listing, or None if the name is absent. Change nothing."""
        new_inode = compute_host_inode(*name, False)
        if name not in self._deliveries and not is_removed:
            return new_inode  # A listing does not wait for the copy of a new file.
        file = await self._context.host.find_inbox_file(os.path.join(directory, name[1]))
        last = self._get_delivery(name, file, is_removed)
        if file and last and file.source_path == last.source_path:
            return last.inode if self._has_name(last, name) else None
        return new_inode if file else None

    def check_blocked_name(self, name: Name, directory: bytes) -> None:
        """The program has its own file under `name`."""
        if name not in self._deliveries:
            self._context.host.check_blocked_inbox_file(os.path.join(directory, name[1]))

    async def list_entries(self, parent: int) -> list[tuple[bytes, Entry]]:
        """Return what lookups have found here. Another group's listing of the inbox may be older.

        A file that the program has changed stays if the inbox loses it.
        """
        deliveries = {name: item for name, item in self._deliveries.items() if name[0] == parent}
        if not deliveries:
            return []
        directory = next(iter(deliveries.values())).directory
        inbox_names = set(await self._context.host.list_inbox_names(directory))
        return [
            (name[1], Entry(delivery.inode, stat.S_IFREG))
            for name, delivery in self._deliveries.items()
            if name[0] == parent and self._has_name(delivery, name)
            if name[1] in inbox_names or self._is_changed(name)
        ]

    def _get_delivery(
        self, name: Name, file: InboxFile | None, is_removed: bool
    ) -> _Delivery | None:
        """Format 3 has no deliveries. Its one version has the host's inode and the name's path."""
        if name in self._deliveries or file is None:
            return self._deliveries.get(name)
        inode = compute_host_inode(*name, False)
        is_first = os.path.basename(file.source_path) == name[1]
        if is_first and (is_removed or inode in self._inodes.records):
            return _Delivery(file.source_path, inode, os.path.dirname(file.source_path))
        return None

    def _has_name(self, delivery: _Delivery, name: Name) -> bool:
        record = self._inodes.records.get(delivery.inode)
        return record is not None and name in record.names

    def _is_changed(self, name: Name) -> bool:
        delivery = self._deliveries[name]
        return self._has_name(delivery, name) and self._inodes.records[delivery.inode].is_changed
