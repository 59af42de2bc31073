"""What a model would get from the command that started it: its directory and standard input."""

import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import BinaryIO

from tideover.errors import ProgramError
from tideover.log_paths import list_log_paths
from tideover.rank.compiled.inputs import list_input_entries
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.files.accesses import Access
from tideover.rank.messages import RankSpecification
from tideover.system_calls import create_memory_file


class LaunchInputs:
    """Stops a model that misses an input, since it might go on with its defaults."""

    def __init__(
        self,
        specification: RankSpecification,
        settings: ModelSettings,
        is_exempt: Callable[[bytes], bool],
    ) -> None:
        self._directory = Path(settings.launch_directory)
        self._input_names = set(list_input_entries(settings.input_files, specification.input_names))
        self._is_exempt = is_exempt
        # A directory among the inputs is the run directory, so its listings are complete.
        self._compares_listings = not any(map(os.path.isdir, settings.input_files))
        self._stdin_path = os.devnull if specification.rank else settings.stdin_path

    def open_stdin(self) -> BinaryIO:
        """A pipe cannot be read again. One byte takes its place, and the offset shows a read."""
        if self._stdin_path is not None:
            return open(self._stdin_path, "rb")
        descriptor = create_memory_file("tideover-stdin")
        os.pwrite(descriptor, b"\n", 0)
        return open(descriptor, "rb")

    def check_stdin(self, pid: int) -> None:
        """Call at each boundary."""
        if self._stdin_path is not None:
            return
        try:
            status = os.stat(f"/proc/{pid}/fd/0")
            offset = Path(f"/proc/{pid}/fdinfo/0").read_text().split()[1]
        except OSError:  # The model has closed it.
            return
        if (status.st_nlink, status.st_size, offset) == (0, 1, "1"):
            raise ProgramError(
                "the model reads its standard input, which is a pipe or a here-document. Redirect "
                "it from a file that every node has (< FILE), or from /dev/null"
            )

    def find_missed_names(self, accesses: Sequence[Access], directory: Path) -> list[str]:
        """Return the paths that a step looked for in vain. `directory` is the model's."""
        changed_names = {os.fsdecode(name) for name, use in accesses if use == "change"}
        for name in changed_names:
            if name.startswith("../") and not (directory / name).is_dir():
                raise ProgramError(
                    f"the model writes {name!r}, which is outside its working directory and would "
                    "be lost. Give it a path without '..'"
                )
        names = {os.fsdecode(name) for name, _ in accesses}
        names |= {str(parent) for name in changed_names for parent in Path(name).parents}
        missed_names = sorted(
            name for name in names - changed_names if not os.path.lexists(directory / name)
        )
        for name in missed_names:
            self._check_missed_name(name, f"looks for {name!r}")
        for name, use in ((os.fsdecode(name), use) for name, use in accesses):
            path = self._directory / name
            if use == "empty read" and os.path.isfile(path) and path.stat().st_size:
                self._check_missed_name(name, f"reads {name!r}")
            elif use == "listing" and name == "." and self._compares_listings:
                self._check_listing(directory, names)
        return missed_names

    def _check_listing(self, directory: Path, used_names: set[str]) -> None:
        """The pattern is unknown, so any file but a program or a log may match."""
        self._compares_listings, log_paths = False, list_log_paths()
        for path in sorted(filter(Path.is_file, self._directory.glob("[!.]*"))):
            is_present = path.name in used_names or os.path.lexists(directory / path.name)
            if not (is_present or os.access(path, os.X_OK) or path.resolve() in log_paths):
                self._check_missed_name(path.name, "lists its working directory")

    def _check_missed_name(self, name: str, action: str) -> None:
        path = self._directory / name
        # The model may have removed its copy of an input.
        if name in self._input_names or not os.path.exists(path) or self._is_exempt(bytes(path)):
            return
        advice = "Add `--input .`" if "/" in name or path.is_dir() else "Add --input"
        advice = "Give it an absolute path" if name.startswith("../") else advice
        raise ProgramError(
            f"the model {action} and does not find {path}, since its working directory has only "
            f"the files of --input. {advice}, or move the file away if the model must not use it. "
            "--ignore-file exempts it"
        )
