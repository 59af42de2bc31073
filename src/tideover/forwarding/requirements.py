"""What a released image needs from a node. The upgrade checks it, and then each rank's node."""

import functools
import os
import re
import resource
from pathlib import Path

from elftools.elf.elffile import ELFFile
from elftools.elf.sections import SymbolTableSection

from tideover.forwarding.format import ANY_SIZE, FileReference, ImageRefusedError, ProcessImage
from tideover.support import procfs
from tideover.support.address_space import RUNTIME_ADDRESSES, get_first_runtime_descriptor
from tideover.support.comparison import compute_file_digest

_LOADER_LIBRARY = re.compile(rb"lib(c|dl)(-[\d.]+)?\.so[.\d]*")


def check_node(image: ProcessImage) -> None:
    """Raise `ImageRefusedError` unless this node can continue `image`."""
    if missing := set(image.instruction_sets).difference(procfs.read_cpu_flags()):
        raise ImageRefusedError(f"this node's CPU lacks {', '.join(sorted(missing))}")
    limit, node_limit = image.kernel_state.stack_limit, resource.getrlimit(resource.RLIMIT_STACK)[1]
    if limit % 2**64 > node_limit % 2**64:  # No limit is -1.
        expected = "unlimited" if limit < 0 else f"{limit} bytes"
        raise ImageRefusedError(
            f"the stack limit was {expected}, and this node allows {node_limit} bytes (ulimit -Hs)"
        )
    for entry in image.descriptors:
        if entry.number >= get_first_runtime_descriptor() - 1:
            raise ImageRefusedError(f"the model has descriptor {entry.number}, which is reserved")
    for mapping in image.mappings:
        if mapping.start < RUNTIME_ADDRESSES.stop and mapping.end > RUNTIME_ADDRESSES.start:
            raise ImageRefusedError(
                f"the model has memory at {mapping.start:#x}, which is reserved"
            )
    scratch_paths = [tree.path + b"/" for tree in image.scratch_trees]
    for file in list_files(image):
        if os.path.isabs(file.path) and not (file.path + b"/").startswith((*scratch_paths,)):
            _check_file(file)
    find_dlopen(image)


def list_files(image: ProcessImage) -> set[FileReference]:
    """Return the named files that the process has open or mapped."""
    files = {item.file for item in image.mappings} | {item.file for item in image.descriptors}
    return {file for file in files if file}


def find_dlopen(image: ProcessImage) -> int:
    """Return the address of `dlopen` in the process. Before glibc 2.34 it is in libdl."""
    for mapping in image.mappings:
        if mapping.file and not mapping.offset and mapping.file.digest:
            path = mapping.file.path
            if _LOADER_LIBRARY.fullmatch(os.path.basename(path)) and (value := _find_symbol(path)):
                return mapping.start + value
    raise ImageRefusedError("the model's C library was replaced while the model ran")


@functools.cache
def _find_symbol(path: bytes) -> int:
    with open(path, "rb") as file:
        table = ELFFile(file).get_section_by_name(".dynsym")
        assert isinstance(table, SymbolTableSection)
        return max(
            (item["st_value"] for item in table.get_symbol_by_name("dlopen") or ()), default=0
        )


@functools.cache
def _check_file(file: FileReference) -> None:
    path = Path(os.fsdecode(file.path))
    if not path.exists():
        problem = "is missing"
    elif file.digest is None:
        size = path.stat().st_size if path.is_file() else 0
        problem = "" if file.size in (size, ANY_SIZE) else f"has {size} bytes, expected {file.size}"
    else:
        problem = "" if compute_file_digest(path) == file.digest else "has changed"
    if problem:
        raise ImageRefusedError(f"{path}, which the model has open or loaded, {problem}")
