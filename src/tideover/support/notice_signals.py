"""The signals that announce the end of a node or of an allocation."""

import signal

# Grid Engine's -notify, LSF's run limit and Slurm's --signal send these before they end a job.
SCHEDULER_SIGNALS = (signal.SIGUSR1, signal.SIGUSR2)
# `nohup` ignores SIGHUP so that a job outlives its terminal. Child processes inherit that.
_HANGUP_SIGNALS = () if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN else (signal.SIGHUP,)
NOTICE_SIGNALS = (signal.SIGTERM, *_HANGUP_SIGNALS, *SCHEDULER_SIGNALS)


def ignore_scheduler_signals() -> None:
    """Ignore them in this process and its descendants. A scheduler may signal every process."""
    for signal_number in SCHEDULER_SIGNALS:
        signal.signal(signal_number, signal.SIG_IGN)
