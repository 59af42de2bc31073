"""Stops an upgraded Python job whose ranks rely on output directories of their own.

Until the end of `job.run`, a released rank's write changed no other rank's file. Now all share one
directory. Only the opens that raise an audit event are seen, which native code's do not.
"""

import contextlib
import os
import sys
from typing import Any

import xxhash

from tideover.filesystem.settings import IMPORT_DIRECTORY, OUTPUT_DIRECTORY
from tideover.job.failures import stop_job
from tideover.job.handle import init

# Has symbolic links to a rank's number, named by the hash of a phase, a path and a role.
_CLAIM_DIRECTORY = f"{IMPORT_DIRECTORY}/writers"
_PREFIX = f"{OUTPUT_DIRECTORY}/"
_EVENTS = frozenset(("open", "os.remove", "os.rename", "shutil.rmtree"))


class OutputWriters:
    """Create it before the program's first line.

    Several ranks may write one file, which the releases required to have equal bytes, unless one
    of them also reads, removes or renames it. Set-up and the steps are separate phases. A second
    writer and a consumer each leave a link and then look for the other's, so one of them sees both.
    """

    def __init__(self, rank: int) -> None:
        self._rank = str(rank)
        self._written_paths: dict[str, set[str]] = {"set-up": set(), "steps": set()}
        sys.addaudithook(self._handle_event)

    def clear(self) -> None:
        """Call when the import has removed the links."""
        self._written_paths["steps"].clear()

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _EVENTS or isinstance(arguments[0], int):
            return
        job = init() if init.cache_info().currsize else None
        if job and job._has_run and job._running_step is None:
            return
        path = os.path.abspath(os.fsdecode(arguments[0]))
        if not path.startswith(_PREFIX):
            return
        phase = "steps" if job and job._has_run else "set-up"
        written_paths = self._written_paths[phase]
        access_mode = arguments[2] & os.O_ACCMODE if event == "open" else os.O_RDONLY
        if access_mode != os.O_RDONLY and path not in written_paths:
            written_paths.add(path)
            if not self._claim_role(phase, path, "first writer"):
                self._check_role(phase, path, "second writer", "consumer")
        if access_mode == os.O_WRONLY:
            return
        paths = [path] if path in written_paths else []
        if event != "open" and os.path.isdir(path):
            paths = [item for item in written_paths if item.startswith(f"{path}/")]
        for item in paths:
            self._check_role(phase, item, "consumer", "second writer")

    def _claim_role(self, phase: str, path: str, role: str) -> bool:
        """Return whether this rank is the first with `role`."""
        link_path = _get_link_path(phase, path, role)
        os.makedirs(_CLAIM_DIRECTORY, exist_ok=True)
        with contextlib.suppress(FileExistsError):
            os.symlink(self._rank, link_path)
        return os.readlink(link_path) == self._rank

    def _check_role(self, phase: str, path: str, role: str, conflicting_role: str) -> None:
        self._claim_role(phase, path, role)
        if os.path.lexists(_get_link_path(phase, path, conflicting_role)):
            stop_job(
                f"several ranks write {path.removeprefix(_PREFIX)!r} in job.output_directory, and "
                "one of them reads, removes or renames it. The job's release gave each rank its "
                "own file of that name, but now they share one"
            )


def _get_link_path(phase: str, path: str, role: str) -> str:
    digest = xxhash.xxh3_128_hexdigest(os.fsencode(f"{phase} {role} {path}"))
    return f"{_CLAIM_DIRECTORY}/{digest}"
