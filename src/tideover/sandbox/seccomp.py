"""Compiles rules for system calls into a seccomp filter, as seccomp(2) describes it."""

import ctypes
import enum
import struct
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from tideover.support.address_space import RUNTIME_ADDRESSES
from tideover.support.libc import Call, call_kernel
from tideover.tracing.arch import AUDIT_ARCHITECTURE

ALLOW = 0x7FFF0000
FAIL = 0x00050000  # Plus an error number.
TRACE = 0x7FF00000  # Plus a number below 65536 for the tracer.

_LOAD, _AND, _JUMP, _RETURN = 0x20, 0x54, 0x05, 0x06
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16  # In struct seccomp_data.
_UPPER_ADDRESS_INDEX, _UPPER_ADDRESS_OFFSET = -1, 12  # Of the instruction pointer's upper half.
_ALL_BITS = 0xFFFFFFFF
_SET_MODE_FILTER = 1
_FLAG_SPEC_ALLOW = 4  # Before Linux 5.16 a filter otherwise turns on slow speculation barriers.
INSTALL_CALL = (Call.SECCOMP, _SET_MODE_FILTER, _FLAG_SPEC_ALLOW)  # The header follows.
_INSTRUCTION = struct.Struct("HBBI")


class Comparison(enum.IntEnum):
    """The unsigned conditional jumps of classic BPF."""

    EQUAL = 0x15
    AT_LEAST = 0x35
    HAS_ANY_BIT = 0x45


class Case(NamedTuple):
    """`action` applies if the low 32 bits of an argument, after `mask`, compare so to `value`."""

    argument_index: int
    comparison: Comparison
    value: int
    action: int
    mask: int = _ALL_BITS


# Allows a call from the runtime's addresses, at which no program has code.
RUNTIME_CODE_CASE = Case(
    _UPPER_ADDRESS_INDEX,
    Comparison.EQUAL,
    RUNTIME_ADDRESSES.start >> 32,
    ALLOW,
    -(len(RUNTIME_ADDRESSES) >> 32) & _ALL_BITS,
)


class Rule(NamedTuple):
    """The action of the first case that applies, or else `default_action`."""

    default_action: int
    cases: tuple[Case, ...] = ()


def compile_filter(rules: Mapping[int, Rule], other_rule: Rule, foreign_action: int) -> bytes:
    """Return a binary search over the numbers in `rules`.

    Args:
        other_rule: For any other number.
        foreign_action: For a call in the convention of another architecture.
    """
    ranges: list[tuple[int, Rule]] = []  # The first number of each run with the same rule.
    for number in range(max(rules) + 2):
        if not ranges or ranges[-1][1] != rules.get(number, other_rule):
            ranges.append((number, rules.get(number, other_rule)))
    return b"".join(
        [
            _encode(_LOAD, _ARCHITECTURE_OFFSET),
            _encode(Comparison.EQUAL, AUDIT_ARCHITECTURE, skip_if_true=1),
            _encode(_RETURN, foreign_action),
            _encode(_LOAD, _NUMBER_OFFSET),
            *_compile_search(ranges),
        ]
    )


def install_filter(program: bytes) -> None:
    """Apply `program` to this thread and all its descendants."""
    buffer = ctypes.create_string_buffer(program, len(program))
    call_kernel(*INSTALL_CALL, encode_header(program, ctypes.addressof(buffer)))


def encode_header(program: bytes, address: int) -> bytes:
    """Return the `struct sock_fprog` of a copy of `program` at `address`."""
    return struct.pack("HP", len(program) // _INSTRUCTION.size, address)


def _compile_search(ranges: Sequence[tuple[int, Rule]]) -> list[bytes]:
    if len(ranges) == 1:
        return _compile_rule(ranges[0][1])
    middle = len(ranges) // 2
    lower = _compile_search(ranges[:middle])
    return [
        _encode(Comparison.AT_LEAST, ranges[middle][0], skip_if_false=1),
        _encode(_JUMP, len(lower)),
        *lower,
        *_compile_search(ranges[middle:]),
    ]


def _compile_rule(rule: Rule) -> list[bytes]:
    instructions = []
    for case in rule.cases:
        is_address = case.argument_index == _UPPER_ADDRESS_INDEX
        offset = (
            _UPPER_ADDRESS_OFFSET if is_address else _ARGUMENTS_OFFSET + 8 * case.argument_index
        )
        instructions.append(_encode(_LOAD, offset))
        if case.mask != _ALL_BITS:
            instructions.append(_encode(_AND, case.mask))
        instructions.append(_encode(case.comparison, case.value & _ALL_BITS, skip_if_false=1))
        instructions.append(_encode(_RETURN, case.action))
    return [*instructions, _encode(_RETURN, rule.default_action)]


def _encode(code: int, operand: int, skip_if_true: int = 0, skip_if_false: int = 0) -> bytes:
    return _INSTRUCTION.pack(code, skip_if_true, skip_if_false, operand)
