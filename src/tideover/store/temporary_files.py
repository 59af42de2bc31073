"""The files that a finished job's ranks left in temporary directories."""

import contextlib

from tideover.errors import StoreError
from tideover.store.base import Store
from tideover.support.console import print_message

TEMPORARY_DIRECTORY_NAME = "temporary-files"


def report_temporary_files(store: Store, job_location: str) -> bool:
    """Print the count and the location of a finished job's files. Return whether it has any."""
    with contextlib.suppress(StoreError):
        if file_count := len(store.list_keys(TEMPORARY_DIRECTORY_NAME)):
            print_message(
                f"the ranks left {file_count} file(s) in temporary directories, which are stored "
                f"in {job_location}/{TEMPORARY_DIRECTORY_NAME}/"
            )
            return True
    return False
