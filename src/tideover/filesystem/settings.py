"""The settings of one group's file server."""

import msgspec

OUTPUT_DIRECTORY = "/tideover/output"
# Shared by all groups and never published. An initial commit has the data to import in it.
IMPORT_DIRECTORY = "/tideover/import"
# Likewise. It has the files that order the commands of `--pre` and `--post`, if the job has any.
PHASE_DIRECTORY = "/tideover/phases"
# A migrated model's rank has its working directory `RANK` below this. All merge into `output/`.
RANKS_DIRECTORY = f"{IMPORT_DIRECTORY}/ranks"
# The ranks have their own, so they reach the host's only below `uncovered_root`.
SHARED_MEMORY_DIRECTORY = "/dev/shm"


class FileServerSettings(msgspec.Struct, frozen=True, kw_only=True):
    """All paths are absolute and free of symbolic links.

    The longest listed directory that contains a path decides whether it is shared, private or
    read-only. Any other path is read-only, except for `__pycache__` and the names directly below
    `home_directory` that start with a dot, which are private. If that directory is shared,
    only its `.cache` is private. Each directory of these fields exists for the ranks even if the
    host lacks it, and the server resolves it without a peer.
    """

    job_id: str
    group: int
    group_count: int
    group_size: int = 1
    shared_directories: tuple[str, ...]  # The launch directory is the first.
    output_directory: str
    work_directory: str  # For the server's own files, on the node's disk.
    unpublished_directories: tuple[str, ...] = ()  # Shared, but absent from `output/`.
    private_directories: tuple[str, ...] = ()
    cache_directories: tuple[str, ...] = ()  # The private ones that are not stored at the finish.
    shared_memory_directories: tuple[str, ...] = ()  # Those in /dev/shm that a variable names.
    empty_directories: tuple[bytes, ...] = ()  # Those of the trees in /dev/shm that have no file.
    read_only_directories: tuple[str, ...] = ()  # Includes every mount point of the sandbox.
    hidden_paths: tuple[str, ...] = ()
    home_directory: str | None = None
    uncovered_root: str = ""  # Where the ranks have this tree without the mounts that cover it.
    max_unstored_bytes: int = 1 << 30  # Writers wait above this, or above the server's own limit.
    checks_output_writers: bool = False  # See `writer_records.py`.
    disk_share: float = 0.25  # Of the free space in `work_directory`, for cached chunks.
