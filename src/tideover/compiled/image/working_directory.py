"""The working directory of a model that is protected by images."""

import os
import stat
from collections.abc import Callable, Mapping
from pathlib import Path

from tideover.compiled.image.model import Model
from tideover.compiled.image.paused_process import DIRECTORY_PATH
from tideover.errors import ProgramError
from tideover.output.directory import OutputSnapshot
from tideover.output.manifest import OutputSection
from tideover.output.scanner import list_tree, read_symbolic_link
from tideover.output.write_errors import is_disk_full
from tideover.rank.agent_link import AgentLink
from tideover.rank.compiled.hard_links import find_hard_links
from tideover.rank.compiled.inputs import (
    InputState,
    InputSupply,
    get_signature,
    record_hard_links,
    remove_inputs,
)
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.compiled.shared_directory import SharedDirectory
from tideover.rank.loading import restore_output
from tideover.rank.messages import RankSpecification
from tideover.rank.mpi.communicator import Comm


class WorkingDirectory:
    """The rank's output directory, with the inputs. One that the model changes is an output."""

    def __init__(
        self, specification: RankSpecification, settings: ModelSettings, link: AgentLink
    ) -> None:
        self._specification = specification
        self._link = link
        self._supply = InputSupply(settings.input_files, specification)
        self._inputs = self._supply.list_states(self.path)
        self._states: dict[str, InputState] = {}
        self._signatures: dict[str, tuple[int, ...]] = {}

    @property
    def path(self) -> Path:
        """The directory whose files this rank saves."""
        return self._link.output.path

    @property
    def is_model_directory(self) -> bool:
        """Whether the model works in `path`."""
        return True

    def list_roots(self) -> list[str]:
        """Return the directories that may hold the model's."""
        return [self._specification.output_directory]

    def list_names(self) -> list[str]:
        """Return the paths by which the model may name its directory. "*" matches any name."""
        path = self._specification.output_directory
        return [path, os.path.realpath(path), DIRECTORY_PATH]

    def prepare_start(self) -> None:
        """Call before `enter` in step 0."""
        self._add_inputs(self._inputs)

    def enter(self, prepare_model: Callable[[Path], Model]) -> Model:
        """Call `prepare_model` with the model's directory. All ranks do so after each boundary."""
        return prepare_model(self.path)

    def is_input(self, name: str) -> bool:
        """Return whether a new directory has the file `name`."""
        return name in self._inputs

    def is_written(self, name: str) -> bool:
        """Return whether the model has created, changed or removed the file `name`."""
        try:
            status = os.lstat(self.path / name)
        except OSError:
            return name in self._inputs
        if stat.S_ISLNK(status.st_mode) and not (
            name in self._inputs or (self.path / name).is_file()
        ):
            return False  # Like a directory, it may be created by every rank.
        return not stat.S_ISDIR(status.st_mode) and get_signature(status) != self._signatures.get(
            name
        )

    def snapshot(self) -> tuple[dict[str, InputState], OutputSnapshot]:
        """Return the unchanged inputs, and all other files."""
        if is_disk_full(self.path):  # Many models ignore write errors.
            raise ProgramError(
                f"the file system of {self.path} is full, so files there may be incomplete; see "
                "--work-directory"
            )
        names = self._list_unchanged_inputs()
        states = {name: self._states[name] for name in names}
        has_links = any((self.path / name).lstat().st_nlink > 1 for name in names)
        tree = list_tree(self.path) if has_links else {}
        states = record_hard_links(states, find_hard_links(tree, states))
        return states, self._link.output.snapshot(set(names))

    def restore(self, section: OutputSection, inputs: Mapping[str, InputState]) -> None:
        """Raise `CorruptDataError` if output data has no valid copy."""
        restore_output(self._specification, self._link, section)
        self._add_inputs(inputs)

    def finish(self) -> None:
        """Leave only what is to be published."""
        for name, status in list_tree(self.path).items():
            if stat.S_ISLNK(status.st_mode):
                self._make_link_relative(name)
        remove_inputs(self.path, self._list_unchanged_inputs())

    def _make_link_relative(self, name: str) -> None:
        link, path = read_symbolic_link(self.path, name), self.path / name
        if link.is_rooted or Path(link.target).is_relative_to(DIRECTORY_PATH):
            target = self.path / link.target.removeprefix(DIRECTORY_PATH).lstrip("/")
            path.unlink()
            path.symlink_to(os.path.relpath(target, path.parent))

    def _add_inputs(self, states: Mapping[str, InputState]) -> None:
        self._states = {
            name: self._supply.add_input(self.path, name, state) for name, state in states.items()
        }
        self._signatures = {
            name: get_signature(status)
            for name in states
            if os.path.lexists(self.path / name)
            and not stat.S_ISDIR((status := (self.path / name).lstat()).st_mode)
        }

    def _list_unchanged_inputs(self) -> tuple[str, ...]:
        return tuple(name for name in self._signatures if not self.is_written(name))


class SharedWorkingDirectory(WorkingDirectory):
    """That of `--shared-directory`. Only rank 0 has files, and the others wait while it saves."""

    def __init__(
        self,
        specification: RankSpecification,
        settings: ModelSettings,
        link: AgentLink,
        world: Comm,
    ) -> None:
        super().__init__(specification, settings, link)
        self._shared = SharedDirectory(specification, settings.shared_directory or "", link)
        self._world = world
        self._is_new = False
        if world.rank:
            self._inputs = {}

    @property
    def is_model_directory(self) -> bool:
        return not self._world.rank

    def list_roots(self) -> list[str]:
        return [*super().list_roots(), str(self._shared.parent)]

    def list_names(self) -> list[str]:
        return [f"{self._shared.parent.resolve()}/*", DIRECTORY_PATH]

    def prepare_start(self) -> None:
        if not self._shared.exists:
            self._renew()
        super().prepare_start()

    def enter(self, prepare_model: Callable[[Path], Model]) -> Model:
        stale_paths = self._shared.list_stale_copies() if self._is_new else []
        self._is_new = False
        model = prepare_model(self._shared.locate_copy(self._world.bcast(self.path.name)))
        # No model may change a name while another rank still records or reopens its files.
        self._world.Barrier()
        self._shared.delete_copies(stale_paths)
        return model

    def snapshot(self) -> tuple[dict[str, InputState], OutputSnapshot]:
        for name, status in list_tree(self.path).items():
            if stat.S_ISREG(status.st_mode):  # An open makes NFS discard its cached size and time.
                os.close(os.open(self.path.absolute() / name, os.O_RDONLY, dir_fd=-1))
        return super().snapshot()

    def restore(self, section: OutputSection, inputs: Mapping[str, InputState]) -> None:
        self._renew()
        super().restore(section, inputs)

    def finish(self) -> None:
        super().finish()
        if not self._world.rank:
            self._shared.finish()

    def _renew(self) -> None:
        if not self._world.rank:
            self._shared.renew()
            self._is_new = True
