"""The entry point of `tideover` and `python -m tideover`."""

import os
import signal
import sys

from tideover.support.notice_signals import NOTICE_SIGNALS


def main() -> None:
    """Run the command line."""
    if sys.argv[1:2] == ["agent"]:
        # A notice stays pending until the agent can handle it. Threads and `execve` keep the mask.
        signal.pthread_sigmask(signal.SIG_BLOCK, NOTICE_SIGNALS)
    if os.getpid() == 1:
        from tideover.cli.init_process import fork_from_init

        fork_from_init()
    from tideover.cli import main as command_line

    command_line.main()


if __name__ == "__main__":
    main()
