"""Decides whether a released job's images can continue, and lists their inputs."""

import os
from collections.abc import Iterator, Sequence
from pathlib import Path

from tideover.filesystem.initial_tables import InitialFile
from tideover.filesystem.inputs.records import is_below
from tideover.filesystem.settings import OUTPUT_DIRECTORY
from tideover.forwarding.files import list_temporary_directories
from tideover.forwarding.format import (
    ANY_SIZE,
    ImageIndex,
    ImageRefusedError,
    InputState,
    ProcessImage,
)
from tideover.forwarding.requirements import check_node, list_files
from tideover.forwarding.variables import VariableSource

_LINK_MODE = 0o120777


def check_ranks(
    indexes: Sequence[ImageIndex], is_shared: bool, variables: VariableSource | None
) -> None:
    """Raise `ImageRefusedError` unless all ranks can continue exactly.

    Args:
        is_shared: The job had `--shared-directory`, in which only rank 0 has files.
        variables: None to accept values that are unknown.
    """
    names = _list_common_inputs(indexes, is_shared)
    for rank, index in enumerate(indexes):
        if (image := index.process) is None:
            continue
        try:
            check_node(image)
            _check_outside_files(image)
            if len(indexes) > 1 and not is_shared:
                _check_inputs(image, set(index.input_names), names)
            if variables:
                variables.check_values(image)
        except ImageRefusedError as error:
            raise ImageRefusedError(f"rank {rank} cannot continue: {error}") from None


def _list_common_inputs(indexes: Sequence[ImageIndex], is_shared: bool) -> set[str]:
    """An input that a rank has changed is an output file, and one that it has removed is gone."""
    owners = indexes[:1] if is_shared else indexes
    return set.intersection(*(set(index.input_names) for index in owners))


def _check_outside_files(image: ProcessImage) -> None:
    directories = list_temporary_directories()
    for tree in image.scratch_trees:
        if tree.entries and not is_below(tree.path, directories):
            raise ImageRefusedError(
                f"the model has the scratch file {os.fsdecode(tree.path)}, which is not below "
                "/tmp, /var/tmp or $TMPDIR"
            )
    for entry in image.descriptors:
        if entry.file and entry.file.size == ANY_SIZE and entry.flags & os.O_ACCMODE:
            raise ImageRefusedError(
                f"the model writes {os.fsdecode(entry.file.path)}, outside its working directory"
            )


def _check_inputs(image: ProcessImage, own_names: set[str], common_names: set[str]) -> None:
    """Each rank had its own copy of an input, and now all have one."""
    for file in list_files(image):
        if (name := os.fsdecode(file.path)) in own_names and name not in common_names:
            raise ImageRefusedError(f"its input {name!r} is open, and another rank has changed it")
    for entry in image.descriptors:
        name = os.fsdecode(entry.file.path) if entry.file else ""
        if name in own_names and any(item.is_exclusive for item in entry.locks):
            raise ImageRefusedError(f"it has an exclusive lock on its own copy of {name!r}")


def iterate_inputs(
    indexes: Sequence[ImageIndex], is_shared: bool, paths: Sequence[Path]
) -> Iterator[InitialFile]:
    """Yield the unchanged inputs, under their names in the ranks' working directory.

    Of the `paths` of `--input`, a file has its base name, and a directory's files their paths.
    """
    names = sorted(_list_common_inputs(indexes, is_shared))
    states = {name: indexes[0].input_states.get(name, InputState()) for name in names}
    files = {path.name: path for path in paths if not path.is_dir()}
    directories = [path for path in reversed(paths) if path.is_dir()]
    for name, state in states.items():
        path = os.fsencode(os.path.join(OUTPUT_DIRECTORY, name))
        originals = filter(Path.exists, (directory / name for directory in directories))
        if state.link_target:
            target, time_ns = os.fsencode(state.link_target), state.modified_ns or 0
            yield InitialFile(path, _LINK_MODE, time_ns, link_target=target, is_changed=False)
        elif state.first_path in states:
            first_path = os.fsencode(os.path.join(OUTPUT_DIRECTORY, state.first_path))
            yield InitialFile(path, 0, 0, first_path=first_path)
        elif original := files.get(name) or next(originals, None):
            status = original.stat()
            yield InitialFile(
                path,
                status.st_mode,
                status.st_mtime_ns if state.modified_ns is None else state.modified_ns,
                input_path=bytes(original.resolve()),
                input_size=status.st_size,
                is_changed=False,
            )
