"""Allows one launcher per job among this user's processes on this machine."""

import contextlib
import fcntl
import hashlib
import os
import stat
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tideover.errors import ConfigurationError
from tideover.store.location import is_directory_location


@contextlib.contextmanager
def lock_job(store_location: str, job_name: str) -> Iterator[None]:
    """Hold the job's lock. The kernel releases it if the process dies."""
    if is_directory_location(store_location):
        store_location = os.path.realpath(os.path.expanduser(store_location))
    key = hashlib.sha256(os.fsencode(f"{store_location.rstrip('/')}/{job_name}")).hexdigest()
    path = _create_runtime_directory() / f"{key[:32]}.lock"
    while True:
        with path.open("a+") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise create_running_error(store_location, job_name) from None
            # The previous holder may have deleted this file after it was opened here.
            if os.fstat(file.fileno()).st_nlink:
                try:
                    yield
                finally:
                    path.unlink(missing_ok=True)
                return


def create_running_error(store_location: str, job_name: str) -> ConfigurationError:
    """Return the error for a second launcher."""
    return ConfigurationError(
        f"the job {job_name!r} in {store_location} is already running; nothing was changed. "
        "Watch it with `tideover status`, or choose another --job."
    )


def _create_runtime_directory() -> Path:
    parent = os.environ.get("XDG_RUNTIME_DIR", "")
    if not os.access(parent, os.W_OK):
        parent = tempfile.gettempdir()
    directory = Path(parent) / f"tideover-{os.geteuid()}"
    directory.mkdir(0o700, exist_ok=True)
    status = directory.lstat()
    if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.geteuid():
        raise ConfigurationError(
            f"{directory} is not a directory of user {os.geteuid()}; set XDG_RUNTIME_DIR to one"
        )
    return directory
