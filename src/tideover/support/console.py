"""Messages of the commands, and of a node that prepares, joins or leaves a job."""

import contextlib
import os
import threading
from collections.abc import Iterator

# A wait without a timeout is named after this time.
LONG_WAIT_SECONDS = 30.0


def print_message(text: str) -> None:
    """Write to standard error. A closed stream must not change the exit code."""
    with contextlib.suppress(OSError), open(os.dup(2), "w", errors="backslashreplace") as stream:
        stream.write(f"tideover: {text.rstrip()}\n")


@contextlib.contextmanager
def report_long_wait(subject: str) -> Iterator[None]:
    """Print "waiting for `subject`" if the block takes `LONG_WAIT_SECONDS`."""
    timer = threading.Timer(LONG_WAIT_SECONDS, print_message, [f"waiting for {subject}"])
    timer.daemon = True
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
