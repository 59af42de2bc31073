"""The working directory of `--shared-directory`."""

import contextlib
import secrets
import shutil
from pathlib import Path

from tideover.errors import ProgramError
from tideover.output.directory import OutputDirectory
from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.run_directory import RunDirectory
from tideover.rank.compiled.settings import ModelSettings, get_shared_job_directory
from tideover.rank.messages import RankSpecification


class SharedRunDirectory(RunDirectory):
    """One directory for all ranks, on a shared file system. It is rank 0's output directory.

    Each restore uses a new copy, so that a process of an earlier launch, on a node that is merely
    cut off, cannot write to it.
    """

    def __init__(
        self, specification: RankSpecification, settings: ModelSettings, link: DriverLink
    ) -> None:
        super().__init__(specification, settings, link)
        self._parent = get_shared_job_directory(
            settings.shared_directory or "", specification.job_id
        )
        self._local_path = Path(specification.output_directory)
        self._has_directory = False

    def prepare_launch(self, restart_step: int | None, environment: dict[str, str]) -> Path:
        if self._rank:
            path = self._parent / self._link.pass_fence("launch")["directory"]
            if not path.is_dir():
                raise ProgramError(
                    f"rank 0's run directory {path} does not exist on this node; "
                    "--shared-directory must be on a file system that all nodes mount"
                )
            return path
        if not self._has_directory:
            self.prepare_restore()
        path = super().prepare_launch(restart_step, environment)
        # Only a launch that all ranks join after this listing may delete what it shows.
        stale_paths = [item for item in self._parent.iterdir() if item != path]
        self._link.pass_fence("launch", {"directory": path.name})
        for stale_path in stale_paths:
            shutil.rmtree(stale_path, ignore_errors=True)
        return path

    def prepare_restore(self) -> None:
        super().prepare_restore()
        if self._rank:
            return
        previous, path = self._link.output, self._parent / secrets.token_hex(8)
        self._link.output = OutputDirectory(path)
        # The restore verifies the copy, and fetches what it lacks.
        with contextlib.suppress(OSError):
            shutil.copytree(previous.path, path, symlinks=True, dirs_exist_ok=True)
        shutil.rmtree(previous.path, ignore_errors=True)
        self._local_path.unlink(missing_ok=True)
        self._local_path.symlink_to(path)  # The agent serves a replacement from this path.
        self._has_directory = True

    def synchronize(self, key: str) -> None:
        self._link.pass_fence(key)

    def finish(self) -> None:
        if not self._rank:
            super().finish()
            self._local_path.unlink()
            shutil.move(self._link.output.path, self._local_path)
            with contextlib.suppress(OSError):
                self._parent.rmdir()
