"""Decides whether a released job's images can continue, and lists what their ranks need."""

import hashlib
import hmac
import os
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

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
    SealedVariable,
)
from tideover.forwarding.requirements import check_node, list_files
from tideover.sandbox.environment import create_rank_environment

_LINK_MODE = 0o120777
_UNKNOWN_BYTE = b"\x01"  # The client stops a model that uses a variable of these bytes.


class Preparation(NamedTuple):
    """Attributes:
    inputs: The unchanged inputs, under their names in the ranks' working directory.
    variables: For each rank, the content of its file "variables".
    """

    inputs: list[InitialFile]
    variables: list[bytes]


def prepare_ranks(
    indexes: Sequence[ImageIndex],
    input_paths: Sequence[str],
    token: str,
    passed_variables: Collection[str],
    is_shared: bool,
) -> Preparation:
    """Change nothing. Raise `ImageRefusedError` unless all ranks can continue exactly.

    Args:
        indexes: By rank.
        input_paths: The absolute paths of `--input`.
        passed_variables: The names of `-x`.
        is_shared: The job had `--shared-directory`, in which only rank 0 has files.
    """
    key = hmac.digest(os.fsencode(token), b"tideover process image", "sha256")
    owners = indexes[:1] if is_shared else indexes
    # An input that a rank has changed is an output file, and one that it has removed is gone.
    names = set.intersection(*(set(index.input_names) for index in owners))
    variables = []
    for rank, index in enumerate(indexes):
        values = []
        if image := index.process:
            try:
                check_node(image)
                _check_outside_files(image)
                _check_inputs(image, set(index.input_names), names, len(owners))
            except ImageRefusedError as error:
                raise ImageRefusedError(f"rank {rank} cannot continue: {error}") from None
            values = [_unseal_value(item, key, passed_variables) for item in image.sealed_variables]
        variables.append(msgspec.msgpack.encode(values))
    states = {name: indexes[0].input_states.get(name, InputState()) for name in sorted(names)}
    return Preparation(list(_list_inputs(states, list(map(Path, input_paths)))), variables)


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


def _check_inputs(
    image: ProcessImage, own_names: set[str], common_names: set[str], copy_count: int
) -> None:
    """Each rank had its own copy of an input, and now all have one."""
    for file in list_files(image):
        if (name := os.fsdecode(file.path)) in own_names and name not in common_names:
            raise ImageRefusedError(f"its input {name!r} is open, and another rank has changed it")
    for entry in image.descriptors:
        name = os.fsdecode(entry.file.path) if entry.file else ""
        if copy_count > 1 and name in own_names and any(item.is_exclusive for item in entry.locks):
            raise ImageRefusedError(f"it has an exclusive lock on its own copy of {name!r}")


def _list_inputs(states: dict[str, InputState], paths: Sequence[Path]) -> Iterator[InitialFile]:
    """A file of `paths` appears under its base name, and a directory's files under their paths."""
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


def _unseal_value(entry: SealedVariable, key: bytes, passed_variables: Collection[str]) -> bytes:
    """Return bytes of the original length. A credential becomes a placeholder, as in a new job."""
    name, size = os.fsdecode(entry.name), len(entry.ciphertext)
    stream = hashlib.shake_256(key + entry.nonce).digest(size)
    decrypted = (int.from_bytes(entry.ciphertext) ^ int.from_bytes(stream)).to_bytes(size)
    for value in (decrypted, os.environb.get(entry.name, b"")):
        if hashlib.blake2b(value, digest_size=8, salt=entry.nonce).digest() == entry.digest:
            visible = create_rank_environment({name: os.fsdecode(value)}, passed_variables)[name]
            return os.fsencode(visible)[:size].ljust(size, b"\0")
    return _UNKNOWN_BYTE * size
