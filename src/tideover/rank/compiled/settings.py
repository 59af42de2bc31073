"""How the driver runs the executable of `--exec`."""

import os
from pathlib import Path

import msgspec

# The identity of a job has this key if and only if the job runs with `--exec`.
EXECUTABLE_KEY = "executable"
# Likewise for a job whose model is protected by process images.
IMAGE_KEY = "process images"
# Follows an error of the file monitor, which speaks of Python programs.
OUTPUT_DIRECTORY_NOTE = "Under --exec, the output directory is the model's working directory"


class ModelSettings(msgspec.Struct, frozen=True, kw_only=True):
    """Without a `restart_marker` or `uses_images`, the model uses the client.

    Attributes:
        input_files: Copied or linked into the run directory under their base names.
        restart_patterns: Glob patterns, relative to the run directory, with `{step}` and `{rank}`.
        flushed_patterns: Likewise, for open files that the model flushes itself.
        restart_marker: A regular expression whose first group is the step.
        final_step: The step of the last marker.
        restart_hook: A command, with `{step}` and `{rank}`, that precedes each restart.
        is_script: The executable is a script, which runs before each `MPI_Init`.
        signal_library: The path of the library from child_signals.c, if it can be preloaded.
        may_mount: The client's files may go to a private tmpfs.
        shared_directory: Holds one run directory for all ranks, in place of one for each.
        boundary_timeout_seconds: With images, the longest time without a step boundary.
        launch_directory: With images, the current directory of `run` or `agent`.
        stdin_path: With images, the standard input of rank 0, or None for a pipe.
    """

    input_files: tuple[str, ...] = ()
    restart_patterns: tuple[str, ...] = ()
    flushed_patterns: tuple[str, ...] = ()
    restart_marker: str | None = None
    final_step: int | None = None
    restart_hook: tuple[str, ...] = ()
    is_script: bool = False
    signal_library: str | None = None
    may_mount: bool = True
    shared_directory: str | None = None
    uses_images: bool = False
    boundary_timeout_seconds: float = 300.0
    launch_directory: str = "/"
    stdin_path: str | None = os.devnull


def get_shared_job_directory(shared_directory: str, job_id: str) -> Path:
    """Return the parent of a job's shared run directories."""
    return Path(shared_directory, f"tideover-{job_id}")
