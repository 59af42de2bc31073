"""The native digest of a page."""

import random

import pytest
from xxhash import xxh3_128_digest

from tideover import paging
from tideover.native import build
from tideover.paging.kernel.hashing import DIGEST_BYTES, PAGE_BYTES, hash_page_range
from tideover.paging.library import get_function
from tideover.support.libc import get_address


def create_pages():
    """Return random pages, constant pages, and a page for each byte that alone is not zero."""
    generator = random.Random(1)
    pages = [generator.randbytes(PAGE_BYTES) for _ in range(200)]
    pages += [bytes([value]) * PAGE_BYTES for value in (0, 1, 0x80, 0xFF)]
    return pages + [
        (bytes(offset) + b"\1").ljust(PAGE_BYTES, b"\0") for offset in range(PAGE_BYTES)
    ]


@pytest.mark.parametrize(
    "variant", build.list_supported_paging_variants(), ids=lambda variant: variant.name
)
def test_digests_equal_those_of_the_xxhash_library(variant):
    pages = create_pages()
    memory, digests = bytearray(b"".join(pages)), bytearray(len(pages) * DIGEST_BYTES)
    get_function(hash_page_range, variant)(get_address(memory), len(pages), get_address(digests))
    assert digests == b"".join(map(xxh3_128_digest, pages))


def test_page_need_not_be_aligned():
    memory = bytearray(random.Random(2).randbytes(PAGE_BYTES + 3))
    assert paging.hash_pages(get_address(memory) + 3, 1) == xxh3_128_digest(memory[3:])
