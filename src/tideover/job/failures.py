"""Stops the job with a rank's exception. Otherwise the rank would wait in MPI_Finalize."""

import contextlib
import faulthandler
import os
import sys
import traceback
from pathlib import Path
from types import TracebackType

from tideover.job.open_files import flush_files
from tideover.sandbox.settings import FAILURE_PATH

MAX_MESSAGE_LENGTH = 16_000


def install_failure_handlers() -> None:
    """Report an uncaught exception of this process, and the stack of a crash."""
    pid, previous_hook = os.getpid(), sys.excepthook

    def handle_exception(
        kind: type[BaseException], error: BaseException, frames: TracebackType | None
    ) -> None:
        if os.getpid() != pid or previous_hook is not sys.__excepthook__:
            previous_hook(kind, error, frames)
        if os.getpid() == pid:
            stop_job("".join(traceback.format_exception(kind, error, frames)).rstrip())

    sys.excepthook = handle_exception
    if not faulthandler.is_enabled():
        faulthandler.enable(2)


def stop_job(message: str) -> None:
    """Make `message` the job's error. This does not return."""
    if len(message) > MAX_MESSAGE_LENGTH:
        message = (
            f"{message[: MAX_MESSAGE_LENGTH // 2]}\n...\n{message[-MAX_MESSAGE_LENGTH // 2 :]}"
        )
    with contextlib.suppress(Exception):
        flush_files()
    path = FAILURE_PATH.format(rank=os.environ.get("TIDEOVER_MPI_RANK"))
    try:
        Path(path).write_text(message, errors="backslashreplace")
    except OSError:  # The process may have no free descriptor.
        os.write(2, f"{message}\n".encode(errors="backslashreplace"))
    finally:
        os._exit(1)
