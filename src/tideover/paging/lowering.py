"""Generates XXH3-128 for an input of one page, as xxHash's specification defines it.

The code has vectors of one cache line, which LLVM splits into those of the library's variant.
"""

import struct
from typing import Any

from llvmlite import ir

from tideover.native.lowering import WORD, declare_function, define_primitive
from tideover.paging.kernel import hashing
from tideover.paging.kernel.hashing import LINE_BYTES, PAGE_BYTES

_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"
    "cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
    "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
    "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
    "eac5ac8334d3ebc3c581a0fffa1363eb170ddd51b7f0da49d316552629d4689e"
    "2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
)
_PRIME32_1, _PRIME32_2, _PRIME32_3 = 0x9E3779B1, 0x85EBCA77, 0xC2B2AE3D
_PRIME64_1, _PRIME64_2, _PRIME64_3 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9
_PRIME64_4, _PRIME64_5, _PRIME_MX1 = 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5, 0x165667919E3779F9
_INITIAL_ACCUMULATORS = (
    *(_PRIME32_3, _PRIME64_1, _PRIME64_2, _PRIME64_3),
    *(_PRIME64_4, _PRIME32_2, _PRIME64_5, _PRIME32_1),
)
_STRIPES_PER_BLOCK, _LINE_COUNT = 16, PAGE_BYTES // LINE_BYTES
# Offsets in the secret.
_SCRAMBLE_OFFSET, _LAST_STRIPE_OFFSET, _LOW_MERGE_OFFSET, _HIGH_MERGE_OFFSET = 128, 121, 11, 117
# The hardware prefetcher follows one stream per page, so a core reads several pages at once faster.
_PREFETCHED_PAGE_COUNT = 8
_SECOND_LEVEL_LOCALITY = 2

_INDEX, _DOUBLE_WORD, _LINE = ir.IntType(32), ir.IntType(128), ir.VectorType(WORD, 8)
_BYTE_POINTER = ir.IntType(8).as_pointer()
_SWAPPED_LANES = ir.VectorType(_INDEX, 8)([lane ^ 1 for lane in range(8)])


def _generate_hash(
    builder: Any, address: Any, digest_address: Any, buffer: Any = None, target: Any = None
) -> None:
    def locate_line(base: Any, index: int) -> Any:
        return builder.inttoptr(builder.add(base, WORD(index * LINE_BYTES)), _LINE.as_pointer())

    accumulators = _LINE(_INITIAL_ACCUMULATORS)
    for index in range(_LINE_COUNT):
        _prefetch_line(builder, locate_line(address, _get_prefetched_line(index)))
        line = builder.load(locate_line(address, index), align=1)
        if target is not None:
            former_line = builder.load(locate_line(buffer, index), align=1)
            store = builder.store(former_line, locate_line(target, index), align=LINE_BYTES)
            store.set_metadata("nontemporal", builder.module.add_metadata([_INDEX(1)]))
        if buffer is not None:
            builder.store(line, locate_line(buffer, index), align=1)
        stripe, is_last = index % _STRIPES_PER_BLOCK, index == _LINE_COUNT - 1
        key = _read_key(_LAST_STRIPE_OFFSET if is_last else 8 * stripe)
        accumulators = builder.add(accumulators, _mix_stripe(builder, line, key))
        if stripe == _STRIPES_PER_BLOCK - 1 and not is_last:
            accumulators = _scramble_accumulators(builder, accumulators)
    halves = (
        (_HIGH_MERGE_OFFSET, ~(PAGE_BYTES * _PRIME64_2)),
        (_LOW_MERGE_OFFSET, PAGE_BYTES * _PRIME64_1),
    )
    for index, (key_offset, seed) in enumerate(halves):
        half = _merge_accumulators(builder, accumulators, key_offset, seed % (1 << 64))
        pointer = builder.inttoptr(builder.add(digest_address, WORD(8 * index)), WORD.as_pointer())
        builder.store(builder.bswap(half), pointer, align=1)


def _get_prefetched_line(index: int) -> int:
    """Return a line of a following page. Each of those gets another part from each earlier page."""
    offset, distance = divmod(index, _PREFETCHED_PAGE_COUNT)
    part = _PREFETCHED_PAGE_COUNT - 1 - distance
    return (distance + 1) * _LINE_COUNT + part * (_LINE_COUNT // _PREFETCHED_PAGE_COUNT) + offset


def _prefetch_line(builder: Any, pointer: Any) -> None:
    parameters = (_BYTE_POINTER, _INDEX, _INDEX, _INDEX)
    function = declare_function(builder.module, "llvm.prefetch.p0", ir.VoidType(), *parameters)
    options = (_INDEX(0), _INDEX(_SECOND_LEVEL_LOCALITY), _INDEX(1))  # A read of data.
    builder.call(function, (builder.bitcast(pointer, _BYTE_POINTER), *options))


def _read_key(offset: int) -> Any:
    return _LINE(struct.unpack_from("<8Q", _SECRET, offset))


def _repeat_word(value: int) -> Any:
    return _LINE([value] * 8)


def _mix_stripe(builder: Any, line: Any, key: Any) -> Any:
    keyed = builder.xor(line, key)
    low, high = (
        builder.and_(keyed, _repeat_word(0xFFFF_FFFF)),
        builder.lshr(keyed, _repeat_word(32)),
    )
    return builder.add(builder.mul(low, high), builder.shuffle_vector(line, line, _SWAPPED_LANES))


def _scramble_accumulators(builder: Any, accumulators: Any) -> Any:
    shifted = builder.xor(accumulators, builder.lshr(accumulators, _repeat_word(47)))
    return builder.mul(builder.xor(shifted, _read_key(_SCRAMBLE_OFFSET)), _repeat_word(_PRIME32_1))


def _merge_accumulators(builder: Any, accumulators: Any, key_offset: int, seed: int) -> Any:
    keyed, result = builder.xor(accumulators, _read_key(key_offset)), WORD(seed)
    lanes = [
        builder.zext(builder.extract_element(keyed, _INDEX(lane)), _DOUBLE_WORD)
        for lane in range(8)
    ]
    for left, right in zip(lanes[::2], lanes[1::2], strict=True):
        product = builder.mul(left, right)
        folded = builder.xor(product, builder.lshr(product, _DOUBLE_WORD(64)))
        result = builder.add(result, builder.trunc(folded, WORD))
    result = builder.mul(builder.xor(result, builder.lshr(result, WORD(37))), WORD(_PRIME_MX1))
    return builder.xor(result, builder.lshr(result, WORD(32)))


for _primitive in (hashing.compute_digest, hashing.load_page, hashing.exchange_page):
    define_primitive(_primitive, _generate_hash)
