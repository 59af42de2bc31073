"""Detects output paths that two ranks use. A claim lasts as long as the job.

Each side records its claim before it reads the opposite kind, so at least one of two concurrent
ranks sees a clash between a file and a directory.
"""

from collections.abc import Collection, Iterable

from tideover.errors import ProgramError
from tideover.output.chunks import run_in_threads
from tideover.output.manifest import compute_digest
from tideover.store.base import Store

# For this many files, one listing of all claimed directories replaces a request for each file.
MIN_LISTED_CLAIM_COUNT = 32


def get_parent_paths(paths: Iterable[str]) -> set[str]:
    """Return the directories, at any depth, that contain `paths`."""
    parents: set[str] = set()
    for path in paths:
        while (path := path.rpartition("/")[0]) and path not in parents:
            parents.add(path)
    return parents


def claim_files(store: Store, rank: int, paths: Collection[str]) -> None:
    """Reserve `paths` as files of `rank`. Raise `ProgramError` if another rank uses one."""
    if not paths:
        return
    paths_by_name = {compute_digest(path.encode()): path for path in paths}

    def claim_file(name: str) -> None:
        owner = int(batch.create(f"claims/files/{name}", str(rank).encode()))
        if owner != rank:
            raise ProgramError(
                f"output file {paths_by_name[name]!r} is written by rank {min(rank, owner)} and "
                f"rank {max(rank, owner)}; write it on one rank, or put the rank in its name"
            )

    with store.batch_writes() as batch:
        run_in_threads(claim_file, paths_by_name)
    names = set(paths_by_name)
    if len(names) >= MIN_LISTED_CLAIM_COUNT:
        names.intersection_update(store.list_directories("claims/directories"))

    def check_directory_claims(name: str) -> None:
        for key in store.list_keys(f"claims/directories/{name}"):
            _check_same_rank(paths_by_name[name], rank, int(key.rpartition("/")[2]))

    run_in_threads(check_directory_claims, names)


def claim_directory(store: Store, rank: int, path: str) -> None:
    """Record that `rank` has files below `path`. Any number of ranks may share a directory."""
    name = compute_digest(path.encode())
    store.put(f"claims/directories/{name}/{rank}", b"")
    if (owner := store.get(f"claims/files/{name}")) is not None:
        _check_same_rank(path, int(owner), rank)


def _check_same_rank(path: str, file_rank: int, directory_rank: int) -> None:
    if file_rank != directory_rank:
        raise ProgramError(
            f"output path {path!r} is a file on rank {file_rank} and a directory on rank "
            f"{directory_rank}; rename one of them"
        )
