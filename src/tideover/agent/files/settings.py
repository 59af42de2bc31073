"""Derives a file server's settings from the node's."""

import os

from tideover.agent.settings import NodeSettings
from tideover.filesystem.settings import (
    IMPORT_DIRECTORY,
    OUTPUT_DIRECTORY,
    PHASE_DIRECTORY,
    FileServerSettings,
)
from tideover.sandbox.settings import list_read_only_directories

# The rest is for the piece cache, and for the server of a standby.
DISK_SHARE = 0.25
# Each piece has the bytes that the store lacks. Their transfer may take this share of a notice and
# of --max-loss, on a link without a cap at 1 Gbit/s.
UNSTORED_TIME_SHARE = 1 / 6
ASSUMED_LINK_BYTES_PER_SECOND = 125e6
MIN_UNSTORED_BYTES = 4 << 20
CACHE_DIRECTORY_VARIABLES = ("XDG_CACHE_HOME", "NUMBA_CACHE_DIR", "MPLCONFIGDIR")


def create_server_settings(settings: NodeSettings, job_id: str, group: int) -> FileServerSettings:
    program = settings.program
    temporary_paths = ("/tmp", "/var/tmp", os.environ.get("TMPDIR") or "/tmp")
    temporary_directories = set(map(os.path.realpath, temporary_paths))
    cache_paths = filter(None, map(os.environ.get, CACHE_DIRECTORY_VARIABLES))
    cache_directories = set(map(os.path.realpath, cache_paths)) - temporary_directories
    seconds = UNSTORED_TIME_SHARE * min(
        settings.notice_seconds, settings.parameters.max_loss_seconds
    )
    rate = settings.link_bytes_per_second or ASSUMED_LINK_BYTES_PER_SECOND
    return FileServerSettings(
        job_id=job_id,
        group=group,
        group_count=settings.parameters.group_count,
        group_size=settings.parameters.group_size,
        shared_directories=(program.launch_directory, *program.job_directories),
        output_directory=OUTPUT_DIRECTORY,
        unpublished_directories=(IMPORT_DIRECTORY, PHASE_DIRECTORY),
        work_directory=os.path.realpath(settings.work_directory),
        private_directories=tuple(sorted(temporary_directories | cache_directories)),
        cache_directories=tuple(sorted(cache_directories)),
        read_only_directories=list_read_only_directories(),
        hidden_paths=settings.hidden_paths,
        home_directory=os.path.realpath(os.path.expanduser("~")),
        max_unstored_bytes=max(int(rate * seconds), MIN_UNSTORED_BYTES),
        disk_share=DISK_SHARE * settings.memory_share,
    )
