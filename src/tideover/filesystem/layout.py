"""Which paths are shared, private or read-only, and the directories that the settings fix."""

import enum
import os
from collections.abc import Iterable

import msgspec

from tideover.filesystem.inputs.records import is_below
from tideover.filesystem.records import Name, compute_host_inode
from tideover.filesystem.settings import FileServerSettings

BYTECODE_DIRECTORY_NAME = b"__pycache__"  # numba keeps its cache there too.


class Zone(enum.Enum):
    SHARED = enum.auto()
    PRIVATE = enum.auto()
    READ_ONLY = enum.auto()


class Anchor(msgspec.Struct, frozen=True):
    """A directory of the settings, or one above it. It cannot be removed or renamed."""

    inode: int
    name: Name
    path: bytes
    zone: Zone


def is_private_path(path: bytes, settings: FileServerSettings) -> bool:
    """Return whether each group has its own record of the host's directory `path`."""
    if is_below(path, map(os.fsencode, settings.shared_directories)):
        return False
    return (
        is_below(path, map(os.fsencode, settings.private_directories))
        or path.startswith(os.fsencode(f"{settings.home_directory}/."))
        or BYTECODE_DIRECTORY_NAME in path.split(b"/")
    )


class Layout:
    """The anchors, which every group computes alike and resolves without a call."""

    def __init__(self, settings: FileServerSettings) -> None:
        self._home = os.fsencode(settings.home_directory or "")
        self._settings = settings
        self._create_anchors(settings.private_directories)

    def add_private_directories(self, paths: Iterable[str]) -> None:
        """Keep those of the nodes that the group has run on before. Its ranks still name them."""
        self._create_anchors((*self._settings.private_directories, *paths))

    def _create_anchors(self, private_directories: Iterable[str]) -> None:
        settings = self._settings
        zones = {b"/": Zone.READ_ONLY}
        for zone, paths in (
            (Zone.PRIVATE, private_directories),
            (Zone.READ_ONLY, settings.read_only_directories),
            (Zone.SHARED, (*settings.shared_directories, settings.output_directory)),
            (Zone.SHARED, settings.unpublished_directories),
        ):
            zones.update({os.fsencode(os.path.normpath(path)): zone for path in paths})
        if any(
            zone is Zone.SHARED and (self._home + b"/").startswith(path + b"/")
            for path, zone in zones.items()
        ):
            zones.setdefault(os.path.join(self._home, b".cache"), Zone.PRIVATE)
        self.anchors: dict[int, Anchor] = {}
        self._children: dict[int, dict[bytes, Anchor]] = {}
        self.root = self._add_anchor((0, b""), b"/", zones[b"/"])
        for path in zones:
            parent = self.root
            for name in filter(None, path.split(b"/")):
                child_path = os.path.join(parent.path, name)
                zone = parent.zone
                if zone is Zone.READ_ONLY and self.is_private_name(parent.path, name):
                    zone = Zone.PRIVATE
                parent = self._add_anchor(
                    (parent.inode, name), child_path, zones.get(child_path, zone)
                )

    def get_anchors(self, parent: int) -> dict[bytes, Anchor]:
        """Return the anchors directly below `parent`, by name."""
        return self._children.get(parent, {})

    def trace_shared_path(self, path: bytes) -> list[tuple[int, Name, bytes]]:
        """Return the host inode, the name and the path of each component below the anchors.

        The list is empty unless `path` is in the shared tree.
        """
        anchor, names = self.root, path.split(b"/")[1:]
        while names and names[0] in self.get_anchors(anchor.inode):
            anchor = self.get_anchors(anchor.inode)[names.pop(0)]
        components, parent, path = [], anchor.inode, anchor.path
        for name in names if anchor.zone is Zone.SHARED else ():
            inode, path = compute_host_inode(parent, name, False), os.path.join(path, name)
            components.append((inode, (parent, name), path))
            parent = inode
        return components

    def is_private_name(self, parent_path: bytes | None, name: bytes) -> bool:
        """Return whether `name` in a read-only directory is writable and private to the group."""
        is_home_cache = parent_path == self._home and name.startswith(b".")
        return name == BYTECODE_DIRECTORY_NAME or is_home_cache

    def _add_anchor(self, name: Name, path: bytes, zone: Zone) -> Anchor:
        anchor = Anchor(compute_host_inode(*name, zone is not Zone.SHARED), name, path, zone)
        self.anchors[anchor.inode] = self._children.setdefault(name[0], {})[name[1]] = anchor
        return anchor
