"""Derives a file server's settings from the node's."""

import contextlib
import os
from collections.abc import Mapping

from tideover.agent.settings import NodeSettings
from tideover.filesystem.references import UNCOVERED_ROOT
from tideover.filesystem.settings import (
    IMPORT_DIRECTORY,
    OUTPUT_DIRECTORY,
    PHASE_DIRECTORY,
    SHARED_MEMORY_DIRECTORY,
    FileServerSettings,
)
from tideover.sandbox.settings import is_below_any, list_read_only_directories
from tideover.supervisor.shared_memory_files import list_empty_tree

# The rest is for the piece cache, and for the server of a standby.
DISK_SHARE = 0.25
# Each piece has the bytes that the store lacks. Their transfer may take this share of a notice and
# of --max-loss, on a link without a cap at 1 Gbit/s.
UNSTORED_TIME_SHARE = 1 / 6
ASSUMED_LINK_BYTES_PER_SECOND = 125e6
MIN_UNSTORED_BYTES = 4 << 20
PRIVATE_DIRECTORY_VARIABLES = ("TMPDIR", "XDG_CACHE_HOME", "NUMBA_CACHE_DIR", "MPLCONFIGDIR")
# Those of the XDG specification. Another link may lead to a directory for results.
_STANDARD_HOME_NAMES = (".cache", ".config", ".local")


def _find_named_directories(variables: Mapping[str, str]) -> dict[str, str]:
    names = filter(variables.get, PRIVATE_DIRECTORY_VARIABLES)
    return {name: os.path.realpath(variables[name]) for name in names}


def _find_linked_directories(
    home_directory: str, shared_directories: tuple[str, ...]
) -> dict[str, str]:
    """Return the targets of links such as `~/.cache` by name, unless they have another role."""
    links = {name: os.path.join(home_directory, name) for name in _STANDARD_HOME_NAMES}
    paths = {name: os.path.realpath(link) for name, link in links.items() if os.path.islink(link)}
    other_directories = (*shared_directories, *list_read_only_directories())
    return {
        name: path
        for name, path in paths.items()
        if os.path.isdir(path)
        and not is_below_any(path, other_directories)
        and not any(is_below_any(item, {path}) for item in (home_directory, *shared_directories))
    }


def _list_empty_directories() -> tuple[bytes, ...]:
    """Other programs' trees may vanish, which a walk through the file server would not survive."""
    paths: list[str] = []
    with contextlib.suppress(OSError), os.scandir(SHARED_MEMORY_DIRECTORY) as entries:
        for entry in entries:
            if entry.is_dir(follow_symlinks=False):
                paths += list_empty_tree(entry.path)
    return tuple(map(os.fsencode, paths))  # A name may not be valid UTF-8.


def create_server_settings(settings: NodeSettings, job_id: str, group: int) -> FileServerSettings:
    program, home_directory = settings.program, os.path.realpath(os.path.expanduser("~"))
    shared_directories = (program.launch_directory, *program.job_directories)
    private_directories = {*map(os.path.realpath, ("/tmp", "/var/tmp")), SHARED_MEMORY_DIRECTORY}
    linked_directories = _find_linked_directories(home_directory, shared_directories)
    # Settings include credentials. But `~/.cache` may lead to a whole scratch directory.
    settings_directories = {path for name, path in linked_directories.items() if name != ".cache"}
    cache_directories = settings_directories - private_directories
    cache_directories.add(os.path.join(home_directory, ".cache"))
    private_directories.update(linked_directories.values())
    named_paths: set[str] = set()
    for variables in (os.environ, *(item.variables for item in program.list_commands())):
        named_directories = _find_named_directories(variables)
        named_paths.update(named_directories.values())
        cache_directories -= {named_directories.get("TMPDIR", "")}
    seconds = UNSTORED_TIME_SHARE * min(
        settings.notice_seconds, settings.parameters.max_loss_seconds
    )
    rate = settings.link_bytes_per_second or ASSUMED_LINK_BYTES_PER_SECOND
    return FileServerSettings(
        job_id=job_id,
        group=group,
        group_count=settings.parameters.group_count,
        group_size=settings.parameters.group_size,
        shared_directories=shared_directories,
        output_directory=OUTPUT_DIRECTORY,
        unpublished_directories=(IMPORT_DIRECTORY, PHASE_DIRECTORY),
        work_directory=os.path.realpath(settings.work_directory),
        private_directories=tuple(sorted(private_directories | named_paths)),
        shared_memory_directories=tuple(
            path for path in sorted(named_paths) if is_below_any(path, {SHARED_MEMORY_DIRECTORY})
        ),
        empty_directories=_list_empty_directories(),
        cache_directories=tuple(sorted(cache_directories)),
        read_only_directories=list_read_only_directories(),
        hidden_paths=settings.hidden_paths,
        home_directory=home_directory,
        uncovered_root=UNCOVERED_ROOT,
        max_unstored_bytes=max(int(rate * seconds), MIN_UNSTORED_BYTES),
        checks_output_writers=settings.checks_output_writers,
        disk_share=DISK_SHARE * settings.memory_share,
    )
