"""The signals that announce the end of a node or of an allocation."""

import signal

# Grid Engine's -notify, LSF's run limit and Slurm's --signal send these before they end a job.
SCHEDULER_SIGNALS = (signal.SIGUSR1, signal.SIGUSR2)
NOTICE_SIGNALS = (signal.SIGTERM, *SCHEDULER_SIGNALS)


def ignore_scheduler_signals() -> None:
    """Ignore them in this process and its descendants. A scheduler may signal every process."""
    for signal_number in SCHEDULER_SIGNALS:
        signal.signal(signal_number, signal.SIG_IGN)
