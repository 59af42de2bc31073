"""The further seccomp filters of a process that has threads, or that locks its future mappings."""

import socket

from tideover.sandbox import seccomp
from tideover.sandbox.allowlist import THREAD_CLONE_CASE
from tideover.sandbox.seccomp import ALLOW, RUNTIME_CODE_CASE, TRACE, Case, Comparison, Rule
from tideover.support.libc import PAGE_SIZE, Call
from tideover.tracing.injected_calls import AddedFilter
from tideover.tracing.interruptible_calls import THREAD_FILTER_DATA
from tideover.tracing.memory_locks import FLAG_CALLS, LOCK_FILTER_DATA, MAPPING_CALLS
from tideover.tracing.transfers import FLAG_INDICES, READ_CALLS, WRITE_CALLS

_OBSERVE = TRACE + THREAD_FILTER_DATA
_MAX_ATOMIC_RANDOM_BYTES = 256  # getrandom(2)
_OTHER_CALLS = (
    *(Call.ACCEPT, Call.ACCEPT4, Call.CONNECT),
    *(Call.COPY_FILE_RANGE, Call.SENDFILE, Call.SEMOP),
)


def create_thread_filter() -> AddedFilter:
    """It reports each call for which `transfers` has a remainder, or `waits` lists EINTR."""
    rules: dict[int, Rule] = {
        **dict.fromkeys((*READ_CALLS, *WRITE_CALLS), Rule(_OBSERVE, (RUNTIME_CODE_CASE,))),
        **dict.fromkeys(_OTHER_CALLS, Rule(_OBSERVE)),
        **{
            call: Rule(_OBSERVE, (Case(index, Comparison.HAS_ANY_BIT, socket.MSG_DONTWAIT, ALLOW),))
            for call, index in FLAG_INDICES.items()
        },
        **dict.fromkeys(
            (Call.EPOLL_WAIT, Call.EPOLL_PWAIT),
            Rule(_OBSERVE, (Case(3, Comparison.EQUAL, 0, ALLOW),)),
        ),
        Call.GETRANDOM: Rule(
            ALLOW, (Case(1, Comparison.AT_LEAST, _MAX_ATOMIC_RANDOM_BYTES + 1, _OBSERVE),)
        ),
        # The data tells the tracer that the process has this filter.
        Call.CLONE: Rule(ALLOW, (THREAD_CLONE_CASE._replace(action=_OBSERVE),)),
    }
    return _compile_added_filter(rules)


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
