"""Keeps a replacement's set-up and step 0 from overwriting the scratch files of the original.

The original is still running steps then, and a shared file would silently change its results.
"""

import os
import sys
from collections.abc import Callable, Collection
from typing import Any, NoReturn

from tideover.errors import ProgramError
from tideover.rank.global_generators import get_generator_states


class ScratchFiles:
    """Watches the files that Python code opens outside `output_directory`, until `close`.

    A scratch file is one that is overwritten and then read, or whose name may have been drawn from
    a generator: every process of a rank draws the same numbers.

    Args:
        original_paths: What `close` returned in the rank's original process, if this is another.
        fail: Ends the process before it overwrites one of `original_paths`.
    """

    def __init__(
        self,
        output_directory: str,
        original_paths: Collection[bytes],
        fail: Callable[[BaseException], NoReturn],
    ) -> None:
        self._output_prefix = os.fsencode(os.path.join(os.path.realpath(output_directory), ""))
        self._original_paths = frozenset(original_paths)
        self._fail = fail
        self._initial_states = get_generator_states()
        self._overwritten_paths: set[bytes] = set()
        self._scratch_paths: set[bytes] = set()
        self._watched_pid: int | None = os.getpid()

        def observe_event(name: str, arguments: tuple[Any, ...]) -> None:
            if name == "open" and self._watched_pid == os.getpid():
                self._observe_open(arguments[0], arguments[2])

        sys.addaudithook(observe_event)

    def close(self) -> list[bytes]:
        """Stop watching. Return the paths of the scratch files."""
        self._watched_pid = None
        return sorted(self._scratch_paths)

    def _observe_open(self, file: int | str | bytes | os.PathLike[str], flags: int) -> None:
        access_mode = flags & os.O_ACCMODE
        is_overwrite = access_mode != os.O_RDONLY and not flags & (os.O_APPEND | os.O_EXCL)
        if isinstance(file, int) or not (is_overwrite or self._overwritten_paths):
            return
        path = os.fsencode(os.path.realpath(file))
        if is_overwrite:
            is_special = os.path.exists(file) and not os.path.isfile(file)
            if is_special or path.startswith(self._output_prefix):
                return
            if path in self._original_paths:
                self._fail(_create_conflict_error(os.fsdecode(path)))
            self._overwritten_paths.add(path)
        if path in self._overwritten_paths and (
            access_mode != os.O_WRONLY or get_generator_states() != self._initial_states
        ):
            self._scratch_paths.add(path)


def _create_conflict_error(path: str) -> ProgramError:
    return ProgramError(
        f"it would overwrite {path!r}, which the rank's original process may be using. Name "
        "scratch files with the tempfile module, since every process of a rank draws the same "
        "random numbers in set-up, and write results to job.output_directory"
    )
