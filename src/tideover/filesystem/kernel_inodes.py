"""The server's mirror of the inodes, names and open files that its kernel knows."""

import dataclasses
import stat

import msgspec

from tideover.filesystem.node_ids import NodeIds
from tideover.filesystem.records import Attributes, Name
from tideover.filesystem.references import FileReference
from tideover.filesystem.tables import Table, TableSet


class CacheSession(msgspec.Struct, array_like=True):
    """The time from an inode's first open in this kernel to its last release."""

    token: int
    is_writable: bool = False  # A handle permits a writable shared mapping.
    registered_as_writable: bool | None = None  # None until the home knows the session.
    has_cached_writes: bool = False  # See `PageCaches.claim_cached_writes`.
    is_invalidated: bool = False
    handle_count: int = 0
    has_read_pages: bool = False
    is_copy_only: bool = False  # No mapping has used the cache, at most a call like `sendfile`.
    has_mapping: bool = False  # The tracer has announced one.
    has_append_handle: bool = False  # A handle has been opened with O_APPEND.


@dataclasses.dataclass(slots=True)
class KernelInode:
    """What this group knows of an inode.

    Attributes:
        lookup_count: The kernel's, plus the lookups that are under way.
        own_stripe_indices: Recently written stripes that another home has assigned to this group.
        may_be_cached: That home has had a session of the file, so each write must announce itself.
        extended_size: Another group has raised the kernel's size to this, since any truncation.
        page_read_count: The reads that have filled the kernel's cache.
        dropped_read_count: That count at the start of the last invalidation of the whole file.
    """

    attributes: Attributes
    lookup_count: int = 0
    names: tuple[Name, ...] = ()
    is_forwarded: bool = False
    session: CacheSession | None = None
    own_stripe_indices: tuple[int, ...] = ()
    may_be_cached: bool = False
    extended_size: int = 0
    page_read_count: int = 0
    dropped_read_count: int = 0

    def get_input_path(self) -> bytes | None:
        """Return the host's file, if this group may read it in place."""
        return None if self.is_forwarded else self.attributes.host_path


class _SavedReference(msgspec.Struct, array_like=True):
    attributes: Attributes
    names: list[Name]
    session: CacheSession | None


class KernelInodes:
    """The mirror, and the part of it that a restore needs."""

    def __init__(self, root: Attributes) -> None:
        self.node_ids = NodeIds(root.inode)
        self._root = root.inode
        self._inodes = {root.inode: KernelInode(root, lookup_count=1)}
        self._names: dict[Name, int] = {}

    def load_references(self, tables: TableSet) -> None:
        """Only anchors are known before this."""
        self._saved: Table[int, _SavedReference] = tables.open_table(
            "references", int, _SavedReference
        )
        self.restored_names = {
            name: inode for inode, saved in self._saved.items() for name in saved.names
        }

    def __getitem__(self, inode: int) -> KernelInode:
        return self._inodes[inode]

    def find_inode(self, inode: int) -> KernelInode | None:
        return self._inodes.get(inode)

    def list_inodes(self) -> list[int]:
        return list(self._inodes)

    def find_name(self, name: Name) -> int | None:
        return self._names.get(name)

    def find_saved_attributes(self, inode: int) -> Attributes | None:
        return self._saved[inode].attributes if inode in self._saved else None

    def find_saved_session(self, inode: int) -> CacheSession | None:
        saved = self._saved[inode].session if inode in self._saved else None
        return saved and msgspec.structs.replace(saved)

    def is_in_use(self, inode: int) -> bool:
        """A reference of the last snapshot counts, since a replacement may still open it."""
        return inode in self._inodes or inode in self._saved

    def add_lookup(self, attributes: Attributes) -> KernelInode:
        """Count one lookup. `attributes` apply only if the inode is new to the mirror."""
        known = self._inodes.get(attributes.inode)
        if known is None:
            known = self._inodes[attributes.inode] = KernelInode(attributes)
        known.lookup_count += 1
        return known

    def forget_lookups(self, inode: int, count: int) -> None:
        known = self._inodes[inode]
        known.lookup_count -= count
        if known.lookup_count <= 0 and inode != self._root:
            for name in known.names:
                del self._names[name]
            del self._inodes[inode]
            self.node_ids.forget_inode(inode)

    def set_name(self, name: Name, inode: int | None) -> None:
        """Record what the kernel's directory entry `name` now refers to."""
        previous = self._names.get(name)
        if previous == inode:
            return
        if previous is not None:
            known = self._inodes[previous]
            known.names = tuple(other for other in known.names if other != name)
            del self._names[name]
        if inode is not None:
            self._inodes[inode].names += (name,)
            self._names[name] = inode

    def describe_inode(self, inode: int) -> str:
        """Return the last known path of `inode`, for a message."""
        parts: list[bytes] = []
        while inode != self._root and len(parts) < 256:
            if not (known := self._inodes.get(inode)) or not known.names:
                parts.append(b"<inode %d>" % inode)
                break
            inode, name = known.names[0]
            parts.append(name)
        return (b"/" + b"/".join(reversed(parts))).decode(errors="backslashreplace")

    def save_references(self, references: list[FileReference]) -> None:
        """Save the attributes of each reference, and the directories on its path."""
        saved: dict[int, _SavedReference] = {}
        for reference in references:
            if reference.inode in self._inodes:
                for inode, name in self._resolve_path(reference):
                    known = self._inodes[inode]
                    size = max(known.attributes.size, known.extended_size)
                    attributes = msgspec.structs.replace(
                        known.attributes, size=size, host_path=known.get_input_path()
                    )
                    session = known.session and msgspec.structs.replace(
                        known.session, handle_count=0, has_read_pages=False
                    )
                    names = saved.setdefault(inode, _SavedReference(attributes, [], session)).names
                    if name and name not in names:
                        names.append(name)
        for inode in self._saved.keys() - saved.keys():
            del self._saved[inode]
        for inode, row in saved.items():
            if self._saved.get(inode) != row:
                self._saved[inode] = row

    def _resolve_path(self, reference: FileReference) -> list[tuple[int, Name | None]]:
        chain: list[tuple[int, Name | None]] = []
        if reference.ancestors:
            parent = self._root
            for text, inode in reference.list_components():
                # A name that another inode has taken is left to the references that need that one.
                is_named = text is not None and self._names.get((parent, text), inode) == inode
                chain.append((inode, (parent, text) if text and is_named else None))
                parent = inode
            return chain
        parent, names = self._root, [name for name in reference.path.split(b"/") if name]
        for name in names[:-1]:
            child = self._names.get((parent, name))
            if child is None or not stat.S_ISDIR(self._inodes[child].attributes.mode):
                return [(reference.inode, None)]
            chain.append((child, (parent, name)))
            parent = child
        return [*chain, (reference.inode, (parent, names[-1]) if names else None)]
