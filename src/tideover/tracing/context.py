"""The stored state of a stopped thread."""

import msgspec


class InterruptedWait(msgspec.Struct, frozen=True):
    """A system call that a stop has interrupted.

    Attributes:
        deadline_ns: When its relative timeout ends, on the sandbox's monotonic clock, or None.
    """

    deadline_ns: int | None


class ThreadContext(msgspec.Struct, frozen=True, kw_only=True):
    """A thread as the program knows it: with no register or signal mask of the tracer's.

    A shortened transfer needs no field: the registers hold its arguments and its count so far.

    Attributes:
        registers: The general registers, by their names in `arch.Registers`.
        extended_state: The other registers, in the layout of the CPU that saved them.
        signal_mask: Bit n - 1 is set if signal n is blocked.
    """

    instruction_pointer: int
    registers: dict[str, int]
    extended_state: bytes
    signal_mask: int
    wait: InterruptedWait | None = None
