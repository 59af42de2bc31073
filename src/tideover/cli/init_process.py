"""The duties of process 1, which a command has as a container's entry point."""

import contextlib
import os
import signal

from tideover.support.notice_signals import NOTICE_SIGNALS

_FORWARDED_SIGNALS = {*NOTICE_SIGNALS, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT}
# A terminal sends its signals to the whole foreground process group, the child included.
_SI_KERNEL = 0x80


def fork_from_init() -> None:
    """Return in a child. This process forwards signals, reaps orphans, and exits with the child."""
    awaited_signals = {*_FORWARDED_SIGNALS, signal.SIGCHLD}
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, awaited_signals)
    if (child_pid := os.fork()) == 0:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)
        return
    while True:
        received = signal.sigwaitinfo(awaited_signals)
        if received.si_signo != signal.SIGCHLD and received.si_code != _SI_KERNEL:
            with contextlib.suppress(ProcessLookupError):
                os.kill(child_pid, received.si_signo)
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            if result[0] == child_pid:
                exit_code = os.waitstatus_to_exitcode(result[1])
                os._exit(exit_code if exit_code >= 0 else 128 - exit_code)
