"""Keeps MCL_FUTURE of mlockall(2) from the kernel.

It would count the runtime's mappings, which a capture and the engine add at any time, against the
program's RLIMIT_MEMLOCK. The kernel can clear the flag only by locking or unlocking all mappings.
"""

import errno
import resource

from tideover.tracing.arch import Registers
from tideover.tracing.tracee import Tracee

MCL_FUTURE, _MCL_ONFAULT = 2, 4


def omit_future_flag(tracee: Tracee, registers: Registers) -> None:
    """Call at the entry of mlockall(2), whose result stays the same."""
    flags = registers.get_int_argument(0) & ~MCL_FUTURE
    tracee.replace_arguments(registers, (flags,))
    if not flags & ~_MCL_ONFAULT:  # The call now fails with EINVAL.
        may_lock = resource.prlimit(tracee.pid, resource.RLIMIT_MEMLOCK)[0] != 0
        tracee.exit_handler = lambda _: 0 if may_lock else -errno.EPERM
