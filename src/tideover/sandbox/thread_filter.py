"""The further seccomp filters of a process that has threads, or that locks its future mappings."""

import fcntl
import os
import select
import socket
from collections.abc import Mapping
from types import MappingProxyType

from tideover.sandbox import seccomp
from tideover.sandbox.allowlist import THREAD_CLONE_CASE
from tideover.sandbox.seccomp import ALLOW, RUNTIME_CODE_CASE, TRACE, Case, Comparison, Rule
from tideover.support.address_space import get_first_runtime_descriptor
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing import arch
from tideover.tracing.injected_calls import AddedFilter
from tideover.tracing.interruptible_calls import THREAD_FILTER_DATA
from tideover.tracing.memory_locks import FLAG_CALLS, LOCK_FILTER_DATA, MAPPING_CALLS
from tideover.tracing.transfers import FLAG_INDICES, READ_CALLS, WRITE_CALLS
from tideover.tracing.waits import FUTEX_OPERATION_MASK, FUTEX_WAITS
from tideover.tracing.watched_descriptors import CREATING_CALLS, REPLACING_CALLS, DescriptorKind

_OBSERVE = TRACE + THREAD_FILTER_DATA
_MAX_ATOMIC_RANDOM_BYTES = 256  # getrandom(2)
_TIMER_ABSTIME = 1
_OTHER_CALLS = (Call.COPY_FILE_RANGE, Call.SENDFILE, Call.SEMOP)


def create_thread_filter(
    descriptors: Mapping[int, DescriptorKind] | None = MappingProxyType({}), is_first: bool = True
) -> AddedFilter:
    """It reports each call for which `transfers` has a remainder, or `waits` lists EINTR.

    Args:
        descriptors: Those whose reads and writes it reports, or None for all.
        is_first: Whether the process has no such filter yet.
    """
    rules: dict[int, Rule] = {
        call: _create_transfer_rule(call, descriptors) for call in (*READ_CALLS, *WRITE_CALLS)
    }
    return _compile_added_filter(rules | _create_fixed_rules() if is_first else rules)


def _create_transfer_rule(call: Call, descriptors: Mapping[int, DescriptorKind] | None) -> Rule:
    if descriptors is None:
        return Rule(_OBSERVE, (RUNTIME_CODE_CASE,))

    def match_kinds(*kinds: DescriptorKind) -> list[Case]:
        numbers = [number for number, kind in descriptors.items() if kind in kinds]
        return [Case(0, Comparison.EQUAL, number, _OBSERVE) for number in numbers]

    cases = [RUNTIME_CODE_CASE, *match_kinds(DescriptorKind.DEVICE)]
    cases.append(Case(0, Comparison.AT_LEAST, get_first_runtime_descriptor(), _OBSERVE))
    if call not in (Call.PREAD64, Call.PREADV):
        cases += match_kinds(DescriptorKind.SOCKET)
    if call == Call.WRITE:  # Up to PIPE_BUF bytes are atomic.
        cases.append(Case(2, Comparison.EQUAL, 0, ALLOW, -select.PIPE_BUF & 0xFFFFFFFF))
        cases.append(Case(2, Comparison.EQUAL, select.PIPE_BUF, ALLOW))
    if call in WRITE_CALLS:
        cases += match_kinds(DescriptorKind.PIPE)
    return Rule(ALLOW, tuple(cases))


def _create_fixed_rules() -> dict[int, Rule]:
    duplications = (fcntl.F_DUPFD, fcntl.F_DUPFD_CLOEXEC)
    return {
        **dict.fromkeys(_OTHER_CALLS, Rule(_OBSERVE)),
        **{
            call: Rule(_OBSERVE, (Case(index, Comparison.HAS_ANY_BIT, socket.MSG_DONTWAIT, ALLOW),))
            for call, index in FLAG_INDICES.items()
        },
        **dict.fromkeys((*CREATING_CALLS, *REPLACING_CALLS), Rule(_OBSERVE, (RUNTIME_CODE_CASE,))),
        Call.OPENAT: Rule(
            _OBSERVE, (RUNTIME_CODE_CASE, Case(2, Comparison.HAS_ANY_BIT, os.O_DIRECTORY, ALLOW))
        ),
        Call.FCNTL: Rule(
            ALLOW,
            (
                RUNTIME_CODE_CASE,
                *(Case(1, Comparison.EQUAL, command, _OBSERVE) for command in duplications),
            ),
        ),
        Call.EXIT: Rule(_OBSERVE, (RUNTIME_CODE_CASE,)),  # For `main_thread_exits`.
        Call.SOCKET: Rule(_OBSERVE, (Case(0, Comparison.EQUAL, socket.AF_UNIX, ALLOW),)),
        **dict.fromkeys(
            (Call.EPOLL_WAIT, Call.EPOLL_PWAIT),
            Rule(_OBSERVE, (Case(3, Comparison.EQUAL, 0, ALLOW),)),
        ),
        Call.GETRANDOM: Rule(
            ALLOW, (Case(1, Comparison.AT_LEAST, _MAX_ATOMIC_RANDOM_BYTES + 1, _OBSERVE),)
        ),
        **(_create_sleep_rules() if arch.REPORTS_INTERRUPTIONS else {}),
        # The data tells the tracer that the process has this filter.
        Call.CLONE: Rule(ALLOW, (THREAD_CLONE_CASE._replace(action=_OBSERVE),)),
    }


def _create_sleep_rules() -> dict[int, Rule]:
    """Report the rare sleeps that `waits.identify_restarted_call` would mistake for another."""
    is_zero = Case(1, Comparison.EQUAL, 0, ALLOW)
    is_absolute = Case(1, Comparison.HAS_ANY_BIT, _TIMER_ABSTIME, ALLOW)
    futex_cases = (
        Case(1, Comparison.EQUAL, value, _OBSERVE, FUTEX_OPERATION_MASK) for value in FUTEX_WAITS
    )
    return {
        Call.NANOSLEEP: Rule(_OBSERVE),
        Call.CLOCK_NANOSLEEP: Rule(_OBSERVE, (is_zero, is_absolute)),
        Call.POLL: Rule(ALLOW, (Case(2, Comparison.EQUAL, 0, ALLOW), *futex_cases)),
        Call.FUTEX: Rule(
            ALLOW, (Case(3, Comparison.EQUAL, 0, ALLOW), is_zero._replace(action=_OBSERVE))
        ),
    }


def create_lock_filter() -> AddedFilter:
    """It reports the program's calls that `tracing.memory_locks` handles."""
    rule = Rule(TRACE + LOCK_FILTER_DATA, (RUNTIME_CODE_CASE,))
    return _compile_added_filter(dict.fromkeys((*MAPPING_CALLS, *FLAG_CALLS), rule))


def _compile_added_filter(rules: dict[int, Rule]) -> AddedFilter:
    program = seccomp.compile_filter(rules, Rule(ALLOW), ALLOW)
    header_bytes = len(seccomp.encode_header(program, 0))
    assert header_bytes + len(program) <= PAGE_SIZE
    return AddedFilter(
        seccomp.INSTALL_CALL[2],
        lambda address: seccomp.encode_header(program, address + header_bytes) + program,
    )
