"""The listings of directories that programs are reading.

A directory offset is a listing's id and an index. The listing is part of the snapshot, so the
offset stays valid in the new handle of a restored process, and yields the same entries.
"""

import stat

import msgspec

from tideover.filesystem.concurrency import BatchedReads
from tideover.filesystem.context import ServerContext
from tideover.filesystem.directories import Directories, Listing
from tideover.filesystem.inodes import Inodes
from tideover.filesystem.kernel_protocol import pack_directory_entry
from tideover.filesystem.records import Entry
from tideover.filesystem.tables import Table

_INDEX_BITS = 32
_MAX_LISTING_ID = (1 << 31) - 1


class _SavedListing(msgspec.Struct, array_like=True):
    directory: int
    entries: Listing


class Listings:
    def __init__(self, context: ServerContext, inodes: Inodes, directories: Directories) -> None:
        self._context, self._inodes, self._directories = context, inodes, directories
        self._listings: Table[int, _SavedListing] = context.tables.open_table(
            "listings", int, _SavedListing
        )
        self._ids_by_handle: dict[int, int] = {}
        self._reads: BatchedReads[Listing] = BatchedReads()

    async def read_entries(self, directory: int, handle: int, offset: int, size: int) -> bytes:
        """Return at most `size` bytes of the kernel's directory entries, from `offset` on."""
        listing_id, start = divmod(offset, 1 << _INDEX_BITS)
        listing = self._listings.get(listing_id)
        if listing is None or listing.directory != directory:
            listing = await self._create_listing(directory)
            listing_id = self._inodes.increment_counter("listings") % _MAX_LISTING_ID + 1
            self._listings[listing_id] = listing
        if self._ids_by_handle.get(handle) != listing_id:
            self.release_handle(handle)
            self._ids_by_handle[handle] = listing_id
        reply = bytearray()
        for index in range(start, len(listing.entries)):
            name, entry = listing.entries[index]
            record = pack_directory_entry(name, entry, listing_id << _INDEX_BITS | index + 1)
            if len(reply) + len(record) > size:
                break
            reply += record
        return bytes(reply)

    def release_handle(self, handle: int) -> None:
        self._listings.pop(self._ids_by_handle.pop(handle, 0), None)

    def drop_unreferenced(self, referenced_inodes: set[int]) -> None:
        """Drop the restored listings whose directories were closed without another read."""
        for listing_id in self._listings.keys() - self._ids_by_handle.values():
            if self._listings[listing_id].directory not in referenced_inodes:
                del self._listings[listing_id]

    async def _create_listing(self, directory: int) -> _SavedListing:
        known = self._context.kernel[directory]
        parent = known.names[-1][0] if known.names else directory
        if known.attributes.host_path is not None:
            await self._context.host.load_directory(known.attributes.host_path)
        entries = await self._reads.read(
            directory, lambda: self._directories.list_entries(directory, known.attributes.host_path)
        )
        dots = [(b".", Entry(directory, stat.S_IFDIR)), (b"..", Entry(parent, stat.S_IFDIR))]
        return _SavedListing(directory, dots + entries)
