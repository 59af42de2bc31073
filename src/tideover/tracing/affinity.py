"""Binds threads to CPUs, and keeps that from the program. See journal/core-binding.md."""

import contextlib
import os

from tideover.support.libc import Call
from tideover.tracing.tracee import Tracee

_SETTING_CALLS = (Call.SCHED_SETAFFINITY, Call.SCHED_SETSCHEDULER, Call.SCHED_SETATTR)
AFFINITY_CALLS = (
    *_SETTING_CALLS,
    *(Call.SCHED_GETAFFINITY, Call.SCHED_GETSCHEDULER, Call.SCHED_GETATTR),
)


class HiddenAffinities:
    """To the program every thread has all CPUs, until it sets an affinity itself.

    So a binding ends before a call reads or sets an affinity, and no new thread inherits it.
    The same holds for a bound thread's policy, SCHED_BATCH. With that it does not preempt the file
    server when its reply arrives, while the other ranks wait for theirs.

    Attributes:
        cpus: The CPUs of the sandbox.
        bound_cpus: The CPU of each bound thread.
    """

    def __init__(self, tracees: dict[int, Tracee]) -> None:
        self.cpus = os.sched_getaffinity(0)
        self.bound_cpus: dict[int, int] = {}
        self._tracees = tracees
        self._policy = os.sched_getscheduler(0)
        self._bound_policy = os.SCHED_BATCH if self._policy == os.SCHED_OTHER else self._policy
        self._has_program_chosen = self._has_bound = False

    def bind_thread(self, tid: int, cpu: int) -> bool:
        """Return False if the program has set an affinity, or `tid` is in an observed call."""
        tracee = self._tracees.get(tid)
        if not self._has_bound:  # A restored thread may have an affinity.
            self._has_program_chosen |= any(map(self._has_own_affinity, self._tracees))
        if self._has_program_chosen or tracee is None or tracee.exit_handler is not None:
            return False
        self._has_bound = True
        self.bound_cpus[tid] = cpu
        self._set_affinity(tid, {cpu}, self._bound_policy)
        return True

    def release_thread(self, tid: int) -> None:
        """Give `tid` all CPUs, if it is bound."""
        if self.bound_cpus.pop(tid, None) is not None:
            self._set_affinity(tid, self.cpus, self._policy)

    def read_settings(self, tid: int) -> tuple[set[int], int]:
        """Return the CPUs and the policy of `tid`, as the program would see them."""
        if tid in self.bound_cpus:
            return self.cpus, self._policy
        return os.sched_getaffinity(tid), os.sched_getscheduler(tid)

    def add_thread(self, tid: int) -> None:
        """Call before the first instruction of a new thread or process."""
        if self._has_bound and not self._has_program_chosen:
            self._set_affinity(tid, self.cpus, self._policy)

    def begin_call(self, tracee: Tracee, number: int, target_tid: int) -> None:
        """Prepare one of `AFFINITY_CALLS`."""
        is_choice = number in _SETTING_CALLS
        for tid in (
            self._tracees if is_choice else {target_tid or tracee.tid} & self._tracees.keys()
        ):
            self.release_thread(tid)
            self.add_thread(tid)
        self._has_program_chosen |= is_choice
        tracee.exit_handler = lambda registers: registers.result  # It delays `bind_thread`.

    def _has_own_affinity(self, tid: int) -> bool:
        try:
            return (os.sched_getaffinity(tid), os.sched_getscheduler(tid)) != (
                self.cpus,
                self._policy,
            )
        except ProcessLookupError:
            return False

    def _set_affinity(self, tid: int, cpus: set[int], policy: int) -> None:
        # The thread may have ended, or the CPU may have left the node's set.
        with contextlib.suppress(OSError):
            if self._bound_policy != self._policy:
                os.sched_setscheduler(tid, policy, os.sched_param(0))
            os.sched_setaffinity(tid, cpus)
