"""Retries of a write that an S3 service denies, since one denial does not show a wrong permission.

MinIO keeps a directory for each part of a key, and a deletion removes the empty ones. If that
happens while a write creates its directories, the write gets `403 AccessDenied` and has no effect.
"""

import time
from collections.abc import Callable
from typing import TypeVar

_DELAYS_SECONDS = (0.01, 0.02, 0.05, 0.1, 0.2, 0.4)
_Reply = TypeVar("_Reply")


def retry_denied_write(
    send: Callable[[], _Reply], get_error_code: Callable[[Exception], str | None]
) -> _Reply:
    """Return the reply of `send`. A denial is raised only if every attempt gets it."""
    for delay_seconds in _DELAYS_SECONDS:
        try:
            return send()
        except Exception as error:
            if get_error_code(error) != "AccessDenied":
                raise
        time.sleep(delay_seconds)
    return send()
