"""The signals that reach all processes of a node at a shutdown or at Ctrl-C."""

import contextlib
import signal
from pathlib import Path

from tideover.rank.compiled.process_files import ENDED_PROCESS_ERRORS

STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)


def ignore_stop_signals() -> None:
    """Ignore them in this process and its descendants."""
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, signal.SIG_IGN)


def is_signal_delivered(pid: int, signal_number: int) -> bool:
    """Return whether the process `pid` exists and can get the signal, by a handler or a poll."""
    is_blocked = _is_in_mask(pid, b"SigBlk", signal_number)
    return is_blocked or _is_in_mask(pid, b"SigIgn", signal_number) is False


def is_signal_pending(pid: int, signal_number: int) -> bool:
    """Return whether the process `pid` exists, blocks the signal and has been sent it."""
    return _is_in_mask(pid, b"ShdPnd", signal_number) is True


def _is_in_mask(pid: int, field: bytes, signal_number: int) -> bool | None:
    with contextlib.suppress(*ENDED_PROCESS_ERRORS):
        mask = Path(f"/proc/{pid}/status").read_bytes().partition(b"\n%b:" % field)[2].split()[0]
        return bool(int(mask, 16) & 1 << (signal_number - 1))
    return None
