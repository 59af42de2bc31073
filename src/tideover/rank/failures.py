"""Describes the exception or the exit that ended a rank or its model."""

import os
import runpy
import traceback

from tideover.checks import Check
from tideover.errors import ProgramError, TideoverError

# The text travels in control frames, and is stored in the commit log.
MAX_FAILURE_LENGTH = 1 << 16
_PACKAGE_DIRECTORY = os.path.dirname(os.path.dirname(__file__))
_RUNTIME_PACKAGES = ("rank", "mpi", "transport", "output")
_RUNTIME_PREFIXES = (
    "<frozen runpy>",
    runpy.__file__,
    *(os.path.join(_PACKAGE_DIRECTORY, name, "") for name in _RUNTIME_PACKAGES),
)


class DivergenceError(ProgramError):
    """Two processes of a rank computed different states from the same state and messages.

    The base class is for an input that has changed, whose message names its own remedy.

    Attributes:
        option: The option that turns off the check, if there is one.
    """

    option = ""


class StateMismatchError(DivergenceError):
    """A repeated step gave another result."""

    option = "--ignore-divergence"


class InexactRestoreError(StateMismatchError):
    """A restored checkpoint gave another result, so every resume must fail too."""


class UnsavedVariableError(DivergenceError):
    """No checkpoint holds a value outside the state that the program needs."""

    option = Check.VARIABLES.option


class IncompletePieceError(DivergenceError):
    """A piece of the first release has only the state."""

    option = Check.UPGRADE.option


class EnvironmentChangeError(DivergenceError):
    """An environment variable that the program reads has another value."""

    option = Check.ENVIRONMENT.option


def describe_failure(error: BaseException) -> str:
    """Return the message, and the traceback without the runtime's own frames."""
    return _truncate_text(_format_failure(error), MAX_FAILURE_LENGTH)


def _truncate_text(text: str, max_length: int) -> str:
    if len(text) <= max_length:
        return text
    length = max_length // 2
    return f"{text[:length]} [{len(text) - 2 * length} characters omitted] {text[-length:]}"


def _format_failure(error: BaseException) -> str:
    if isinstance(error, SystemExit):
        return f"the program called sys.exit({error.code!r})"
    frame = error.__traceback__
    while frame is not None and frame.tb_frame.f_code.co_filename.startswith(_RUNTIME_PREFIXES):
        frame = frame.tb_next
    if frame is None and isinstance(error, TideoverError):
        return str(error)
    report = traceback.TracebackException(type(error), error, frame)
    if isinstance(error, TideoverError):  # Only the program's call matters.
        while report.stack and report.stack[-1].filename.startswith(_RUNTIME_PREFIXES):
            report.stack.pop()
    parts = (_truncate_text(part, MAX_FAILURE_LENGTH // 4) for part in report.format())
    text = "".join(parts).rstrip()
    return f"\n{text}".encode(errors="backslashreplace").decode()
