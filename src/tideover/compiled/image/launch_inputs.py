"""What a model would get from the command that started it: its directory and standard input."""

import fnmatch
import os
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import BinaryIO

from tideover.errors import ProgramError
from tideover.rank.compiled.inputs import InputSupply, is_generated_name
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
        executable: str,
        is_exempt: Callable[[bytes], bool],
    ) -> None:
        self._directory = Path(settings.launch_directory)
        supply = InputSupply(settings.input_files, specification)
        self._input_names = supply.list_states(Path(specification.output_directory)).keys()
        self._input_directories = list(filter(os.path.isdir, settings.input_files))
        self._is_input = self._directory.resolve() in map(
            Path.resolve, map(Path, settings.input_files)
        )
        self._own_paths = {os.path.realpath(executable), *specification.log_paths}
        self._is_exempt = is_exempt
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
        names = {os.fsdecode(name) for name, use in accesses if not use.endswith("listing")}
        names |= {str(parent) for name in changed_names for parent in Path(name).parents}
        missed_names = sorted(
            name for name in names - changed_names if not os.path.lexists(directory / name)
        )
        for name in missed_names:
            self._check_missed_name(name, f"looks for {name!r}")
        for name, use in sorted((os.fsdecode(name), use) for name, use in accesses):
            if use == "listing":
                self._check_listing(*os.path.split(name), directory, names)
            elif use in ("missed read", "empty read") and _has_content(self._directory / name):
                self._check_missed_name(name, f"reads or tests for {name!r}")
        return missed_names

    def _check_listing(
        self, parent: str, pattern: str, directory: Path, used_names: set[str]
    ) -> None:
        # A directory among the inputs takes the place of the launch directory.
        if self._is_input or (not parent and self._input_directories):
            return
        if not os.path.isdir(self._directory / parent):
            return
        for entry in sorted(fnmatch.filter(os.listdir(self._directory / parent), pattern)):
            name = os.path.normpath(os.path.join(parent, entry))
            is_hidden = entry.startswith(".") and not pattern.startswith(".")
            is_own = os.path.realpath(self._directory / name) in self._own_paths
            is_present = name in used_names or os.path.lexists(directory / name)
            if not (is_hidden or is_own or is_present or is_generated_name(f"{name}/")):
                self._check_missed_name(name, f"lists the directory {parent or '.'!r}")

    def _check_missed_name(self, name: str, action: str) -> None:
        path = self._directory / name
        # The model may have removed its copy of an input.
        if name in self._input_names or not os.path.exists(path) or self._is_exempt(bytes(path)):
            return
        if name.startswith("../"):
            advice = "Give it an absolute path"
        elif self._is_input:
            advice = "A file that is newer than the job needs a new job"
        else:
            advice = "Add `--input .`" if "/" in name or path.is_dir() else "Add --input"
        raise ProgramError(
            f"the model {action} and does not find {path}, since its working directory has only "
            f"the files of --input. {advice}, or move the file away if the model must not use it. "
            "--ignore-file exempts it"
        )


def resolve_links(accesses: Iterable[Access], directory: Path) -> list[Access]:
    """Name each file as it is below `directory`, whichever symbolic links an access has passed.

    An access to a file elsewhere is left out.
    """
    root, resolved = os.path.realpath(bytes(directory)) + b"/", set[Access]()
    for name, use in accesses:
        parent, base_name = os.path.split(name)
        if name.partition(b"/")[0] == b"..":
            resolved.add((name, use))
            continue
        paths = [os.path.join(os.path.realpath(root + parent), base_name)]
        if not use.endswith("listing"):
            paths.append(os.path.realpath(paths[0]))
        for path in (path for path in paths if path.startswith(root)):
            resolved.add((path.removeprefix(root), use))
    return list(resolved)


def _has_content(path: Path) -> bool:
    return os.path.isfile(path) and os.path.getsize(path) > 0
