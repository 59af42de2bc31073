"""Only a directory store has symbolic links, so a link to a file is published as its copy."""

import os
import stat
from collections.abc import Callable, Iterable

from tideover.filesystem.inputs.records import SPAN_BYTES, InputEntry, is_below
from tideover.filesystem.manifest import PublishedFile
from tideover.filesystem.settings import OUTPUT_DIRECTORY, FileServerSettings

MAX_LINK_COUNT = 40  # As in Linux.
# Run scripts link whole data sets, so only small inputs are copied, up to this total.
MAX_LINKED_INPUT_BYTES = 256 << 20
# What `getcwd` gives for the output directory in a model that continues a released process image.
_IMAGE_ROOT = b"/proc/self/fd/1003/"


def resolve_links(
    files: Iterable[PublishedFile],
    find_input: Callable[[bytes], InputEntry | None],
    settings: FileServerSettings,
) -> tuple[dict[bytes, PublishedFile], dict[bytes, bytes | None]]:
    """Return the regular file for each path, and the resolved target of each other link."""
    by_path = {file.path: file for file in files if b"/__pycache__/" not in file.path}

    def follow_links(path: bytes) -> bytes | None:
        resolved, names, link_count = b"/", path.split(b"/")[::-1], 0
        while names and link_count <= MAX_LINK_COUNT:
            next_path = os.path.normpath(os.path.join(resolved, names.pop()))
            link = by_path.get(next_path) or find_input(next_path)
            if link and stat.S_ISLNK(link.mode):
                target = link.link_target.replace(_IMAGE_ROOT, f"{OUTPUT_DIRECTORY}/".encode())
                names += target.split(b"/")[::-1]
                resolved = b"/" if link.link_target.startswith(b"/") else resolved
                link_count += 1
            else:
                resolved = next_path
        return None if names else resolved

    sources = {path: file for path, file in by_path.items() if stat.S_ISREG(file.mode)}
    other_links, input_bytes = {}, 0
    for path in sorted(path for path, file in by_path.items() if stat.S_ISLNK(file.mode)):
        target = follow_links(path)
        entry = find_input(target) if target and target not in by_path else None
        if target in sources:
            sources[path] = sources[target]
        elif (
            target
            and entry
            and entry.is_readable
            and not _may_be_secret(target, entry, settings)
            and entry.size <= min(SPAN_BYTES, MAX_LINKED_INPUT_BYTES - input_bytes)
        ):
            input_bytes += entry.size
            attributes = entry.mode, entry.size, entry.mtime_ns
            sources[path] = PublishedFile(path, 0, *attributes, b"", 0, {}, target)
        else:
            other_links[path] = target
    return sources, other_links


def _may_be_secret(path: bytes, entry: InputEntry, settings: FileServerSettings) -> bool:
    """A copy would have the access rights of `output/`, and a link keeps those of `path`."""
    home_prefix = os.fsencode(f"{settings.home_directory}/.")
    shared_paths = list(map(os.fsencode, settings.shared_directories))
    if path.startswith(home_prefix):  # Also if the launch directory is the home directory.
        return not is_below(path, (item for item in shared_paths if item.startswith(home_prefix)))
    return not (is_below(path, shared_paths) or entry.mode & (stat.S_IRGRP | stat.S_IROTH))
