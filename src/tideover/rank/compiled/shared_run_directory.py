"""The working directory of `--shared-directory`, for a model that writes restart files."""

from pathlib import Path

from tideover.rank.compiled.link import DriverLink
from tideover.rank.compiled.run_directory import RunDirectory
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.compiled.shared_directory import SharedDirectory
from tideover.rank.messages import RankSpecification


class SharedRunDirectory(RunDirectory):
    """Rank 0 prepares, saves and restores the directory, and the ranks meet in fences."""

    def __init__(
        self, specification: RankSpecification, settings: ModelSettings, link: DriverLink
    ) -> None:
        super().__init__(specification, settings, link)
        self._shared = SharedDirectory(specification, settings.shared_directory or "", link)

    def prepare_launch(self, restart_step: int | None, environment: dict[str, str]) -> Path:
        if self._rank:
            entries = self._link.pass_fence("launch")
            self.launch_paths = tuple(bytes.fromhex(entries["launch_paths"]).split(b"\0"))
            return self._shared.locate_copy(entries["directory"])
        if not self._shared.exists:
            self.prepare_restore()
        path = super().prepare_launch(restart_step, environment)
        stale_paths = self._shared.list_stale_copies()
        launch_paths = b"\0".join(self.launch_paths).hex()
        self._link.pass_fence("launch", {"directory": path.name, "launch_paths": launch_paths})
        self._shared.delete_copies(stale_paths)
        return path

    def prepare_restore(self) -> None:
        super().prepare_restore()
        if not self._rank:
            self._shared.renew()

    def synchronize(self, key: str) -> None:
        self._link.pass_fence(key)

    def finish(self, step: int) -> None:
        if not self._rank:
            super().finish(step)
            self._shared.finish()
