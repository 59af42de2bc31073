"""Detects output paths that two ranks use. A claim lasts as long as the job.

Each side records its claim before it reads the opposite kind, so at least one of two concurrent
ranks sees a clash between a file and a directory.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec

from tideover.errors import ProgramError
from tideover.output.chunks import run_in_threads
from tideover.output.manifest import FileEntry, compute_digest
from tideover.store.base import Store

# For this many files, one listing of all claimed directories replaces a request for each file.
MIN_LISTED_CLAIM_COUNT = 32


class Claim(NamedTuple):
    """The rank that publishes a file, and the first version that it had."""

    rank: int
    version: str


def compute_version(entry: FileEntry) -> str:
    """Return an identifier that differs between any two contents of a file."""
    return compute_digest(msgspec.msgpack.encode(entry.chunks))


EMPTY_VERSION = compute_version(FileEntry("", 0, ()))


def get_parent_paths(paths: Iterable[str]) -> set[str]:
    """Return the directories, at any depth, that contain `paths`."""
    parents: set[str] = set()
    for path in paths:
        while (path := path.rpartition("/")[0]) and path not in parents:
            parents.add(path)
    return parents


def claim_files(
    store: Store, scope: str, rank: int, versions: Mapping[str, str]
) -> dict[str, Claim]:
    """Reserve the paths as files of `rank`, and return the claims that other ranks made first.

    An empty file, such as a log that only another rank writes to, yields to any contents.
    """
    if not versions:
        return {}
    paths_by_name = {compute_digest(path.encode()): path for path in versions}
    foreign_claims: dict[str, Claim] = {}

    def claim_file(name: str) -> None:
        path = paths_by_name[name]
        data = f"{rank} {versions[path]}".encode()
        claim = _parse_claim(batch.create(f"claims/{scope}files/{name}", data))
        if claim.version == EMPTY_VERSION != versions[path]:
            claim = _parse_claim(batch.create(f"claims/{scope}contents/{name}", data))
        if claim.rank != rank:
            foreign_claims[path] = claim

    with store.batch_writes() as batch:
        run_in_threads(claim_file, paths_by_name)
    names = set(paths_by_name)
    if len(names) >= MIN_LISTED_CLAIM_COUNT:
        names.intersection_update(store.list_directories(f"claims/{scope}directories"))

    def check_directory_claims(name: str) -> None:
        for key in store.list_keys(f"claims/{scope}directories/{name}"):
            _check_same_rank(paths_by_name[name], rank, int(key.rpartition("/")[2]))

    run_in_threads(check_directory_claims, names)
    return foreign_claims


def create_conflict_error(path: str, *ranks: int) -> ProgramError:
    """Return the error for a file that two ranks have written differently, or appended to."""
    return ProgramError(
        f"output file {path!r} is written by rank {min(ranks)} and rank {max(ranks)}; write it on "
        "one rank, or put the rank in its name"
    )


def claim_directory(store: Store, scope: str, rank: int, path: str) -> None:
    """Record that `rank` has files below `path`. Any number of ranks may share a directory."""
    name = compute_digest(path.encode())
    store.put(f"claims/{scope}directories/{name}/{rank}", b"")
    if (owner := store.get(f"claims/{scope}files/{name}")) is not None:
        _check_same_rank(path, _parse_claim(owner).rank, rank)


def _parse_claim(data: bytes) -> Claim:
    rank, _, version = data.decode().partition(" ")
    return Claim(int(rank), version)


def _check_same_rank(path: str, file_rank: int, directory_rank: int) -> None:
    if file_rank != directory_rank:
        raise ProgramError(
            f"output path {path!r} is a file on rank {file_rank} and a directory on rank "
            f"{directory_rank}; rename one of them"
        )
