"""The digest of a page: XXH3-128, with the bytes of `xxhash.xxh3_128_digest`.

Each function prefetches the following pages. `paging.lowering` generates the primitives' code.
"""

from tideover.native.functions import callback, native
from tideover.native.structures import Structure

PAGE_BYTES, DIGEST_BYTES, LINE_BYTES = 4096, 16, 64


class Digest(Structure):
    first_word: int
    second_word: int


def compute_digest(address: int, digest_address: int) -> None:
    """The primitive of `hash_page`. Each use expands to several KiB of code."""
    raise NotImplementedError


def load_page(address: int, digest_address: int, buffer: int) -> None:
    """Copy the page into `buffer`. The digest is that of the copy, even if the page changes."""
    raise NotImplementedError


def exchange_page(address: int, digest_address: int, buffer: int, target: int) -> None:
    """Like `load_page`, but also stream the former content of `buffer` to the aligned `target`."""
    raise NotImplementedError


@native
def hash_page(address: int, digest_address: int) -> None:
    """Write the digest of the page at `address`."""
    compute_digest(address, digest_address)


@native
def is_same_digest(left: Digest, right: Digest) -> bool:
    return left.first_word == right.first_word and left.second_word == right.second_word


@callback
def hash_page_range(address: int, page_count: int, digests_address: int) -> int:
    for index in range(page_count):
        hash_page(address + index * PAGE_BYTES, digests_address + index * DIGEST_BYTES)
    return 0
