"""A piece's digest: the xxh3-128 of its parts' xxh3-128 digests.

Parts can therefore be hashed in any order and by several threads, and compared between checkpoints.
"""

from collections.abc import Iterable

import xxhash

# Each part costs several hand-offs of the interpreter's lock, which are slow on busy cores.
PART_BYTES = 2 << 20
PART_DIGEST_BYTES = 16

compute_part_digest = xxhash.xxh3_128_digest


def count_parts(byte_count: int) -> int:
    """Return the number of parts of a piece."""
    return -(-byte_count // PART_BYTES)


def get_part(piece: memoryview, part_index: int) -> memoryview:
    """Return the bytes of one part."""
    return piece[part_index * PART_BYTES : (part_index + 1) * PART_BYTES]


def combine_part_digests(part_digests: Iterable[bytes]) -> str:
    """Return the piece's digest."""
    return xxhash.xxh3_128_hexdigest(b"".join(part_digests))


def compute_piece_digest(piece: memoryview) -> str:
    """Hash a whole piece."""
    parts = (get_part(piece, index) for index in range(count_parts(len(piece))))
    return combine_part_digests(map(compute_part_digest, parts))
