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
    """Return whether the process `pid` exists and does not ignore the signal."""
    with contextlib.suppress(*ENDED_PROCESS_ERRORS):
        mask = Path(f"/proc/{pid}/status").read_bytes().partition(b"\nSigIgn:")[2].split()[0]
        return not int(mask, 16) & 1 << (signal_number - 1)
    return False
