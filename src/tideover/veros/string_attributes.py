"""Replaces the text of an HDF5 attribute as if the file had been created with the new one.

HDF5 itself would add a second string, and move the attribute. See "Global Heap" and "Version 2 Data
Object Header Prefix" in its File Format Specification.
"""

import ctypes
import mmap
import struct
from pathlib import Path

import h5py

_HEAP_HEADER = struct.Struct("<8xQ")
_OBJECT_HEADER = struct.Struct("<H6xQ")  # The index and the size. The free space has the index 0.
_REFERENCE = struct.Struct("<IQI")  # The size, the heap's offset and the index.
_SIZE = struct.Struct("<Q")
_MAX_BLOCK_BYTES = 4096

_Patches = dict[int, bytes]


def replace_string(path: Path, old_text: bytes, new_text: bytes) -> bool:
    """Return False, and change nothing, if `new_text` does not fit or the layout is unknown."""
    with path.open("r+b") as stream:
        with mmap.mmap(stream.fileno(), 0, prot=mmap.PROT_READ) as content:
            try:
                patches = _compute_patches(content, old_text, new_text)
            except (AttributeError, ValueError, struct.error):
                return False
        for offset, data in patches.items():
            stream.seek(offset)
            stream.write(data)
    return True


def _compute_patches(content: mmap.mmap, old_text: bytes, new_text: bytes) -> _Patches:
    start = content.find(_SIZE.pack(len(old_text)) + old_text) + _SIZE.size
    if (heap_start := content.rfind(b"GCOL", 0, start)) < 0:
        raise ValueError("no global heap has old_text")
    heap_end = heap_start + _HEAP_HEADER.unpack_from(content, heap_start)[0]
    data, end = _pad_object(new_text), start + len(_pad_object(old_text))
    if growth := start + len(data) - end:
        data += _move_objects(content[end:heap_end], growth)
    patches = {start - _SIZE.size: _SIZE.pack(len(new_text)) + data}
    if len(new_text) == len(old_text):
        return patches
    index = _OBJECT_HEADER.unpack_from(content, start - _OBJECT_HEADER.size)[0]
    old, new = (_REFERENCE.pack(len(text), heap_start, index) for text in (old_text, new_text))
    return patches | _replace_reference(content, old, new)


def _pad_object(data: bytes) -> bytes:
    return data + bytes(-len(data) % 8)


def _move_objects(objects: bytes, growth: int) -> bytes:
    """Return the heap's last `objects` with `growth` bytes less of free space."""
    offset = 0
    while (header := _OBJECT_HEADER.unpack_from(objects, offset))[0]:
        offset += _OBJECT_HEADER.size + header[1] + -header[1] % 8
    if (free_bytes := len(objects) - offset - growth) < _OBJECT_HEADER.size:
        raise ValueError(f"the heap lacks {growth} free bytes")
    return objects[:offset] + _OBJECT_HEADER.pack(0, free_bytes).ljust(free_bytes, b"\0")


def _replace_reference(content: mmap.mmap, old: bytes, new: bytes) -> _Patches:
    """The block of the object header ends where its checksum follows."""
    offset = max(0, content.find(old))
    start = max(content.rfind(signature, 0, offset) for signature in (b"OHDR", b"OCHK"))
    for end in range(offset + len(old), start + _MAX_BLOCK_BYTES) if start >= 0 else ():
        if _compute_checksum(content[start:end]) == content[end : end + 4]:
            block = content[start:end].replace(old, new)
            return {start: block + _compute_checksum(block)}
    raise ValueError("no object header refers to the text")


def _compute_checksum(data: bytes) -> bytes:
    function = ctypes.CDLL(h5py.h5.__file__).H5_checksum_metadata
    return struct.pack("<i", function(data, ctypes.c_size_t(len(data)), 0))
