"""Refuses files that are open at a checkpoint and whose buffers the driver cannot examine."""

import shlex
from pathlib import Path

from tideover.errors import ProgramError
from tideover.rank.compiled.dataset_files import is_dataset_file
from tideover.rank.compiled.model_process import ModelFailure, ModelProcess
from tideover.rank.compiled.patterns import match_paths
from tideover.rank.compiled.process_files import list_mappings
from tideover.rank.compiled.settings import ModelSettings
from tideover.rank.compiled.stdio_buffers import list_stream_paths


def check_open_files(
    model: ModelProcess, root: Path, settings: ModelSettings, step: int, rank: int
) -> None:
    """Raise `ProgramError` for such a file below `root`, unless `--flushed-files` names it."""
    names = {str(path.relative_to(root)) for path in model.list_writable_files([root])}
    names -= match_paths(names, settings.flushed_patterns, step, rank)
    call = "the restart marker" if settings.restart_marker else "tideover_end_checkpoint"

    def create_error(kind: str, name: str, example: str) -> ProgramError:
        return ProgramError(
            f"the {kind} {name!r} is open for writing at step {step}, so a restart would lose the "
            f"data in its library's buffers; close the file before {call}. If the model always "
            f"flushes it there{example}, add --flushed-files {shlex.quote(name)}"
        )

    for name in sorted(names):
        if is_dataset_file(root / name):
            raise create_error("NetCDF or HDF5 file", name, ", as with nf_sync or H5Fflush")
    if names := {name for name in names if not model.has_flushed(root / name)}:
        stream_paths = list_stream_paths(model.pid)
        if not list_mappings(model.pid):  # A dying process loses its memory before its files.
            raise ModelFailure("ended during a checkpoint")
        for name in sorted(names):
            if (root / name).is_file() and (root / name).resolve() not in stream_paths:
                raise create_error("file", name, " or writes it without a buffer")
