"""Completes `output/` from the listings of all groups, which each writes after its files.

A group reads the others' listings after it has written its own, so at least one group has them all.
Only such a group deletes files, writes empty ones and compares copies. Its decisions depend only on
the output commit, so they can be repeated at any time, and never remove what a rank has published.
"""

from collections.abc import Callable, Iterable
from functools import cache, partial

import msgspec

from tideover.errors import CorruptDataError, ProgramError
from tideover.output.chunks import run_in_threads
from tideover.output.claims import create_conflict_error
from tideover.output.copies import compute_contents_digest
from tideover.output.manifest import LogicalTime
from tideover.output.receipts import DELETED
from tideover.store.base import Store
from tideover.store.output_access import OUTPUT_DIRECTORY_NAME
from tideover.store.verified_reads import decode_object, encode_with_checksum, repeat_failed_read


class Copy(msgspec.Struct, frozen=True, array_like=True):
    """What `rank` has at a path that `owner` publishes. A removed file has `DELETED`."""

    path: str
    rank: int
    owner: int
    digest: str


class FinalListing(msgspec.Struct):
    """The paths of some ranks after their exit.

    Attributes:
        published_paths: The files that these ranks have written to `output/`.
        empty_paths: Empty files, which yield to another rank's contents or removal.
        created_paths: Those of `empty_paths` that were created after `job.run`, and so after any
            removal in a step.
        removed_paths: Files that the ranks no longer have, and that `output/` may still hold.
        truncated_paths: The rank of each of `empty_paths` that was opened after `job.run`.
        step_paths: The rank of each of `published_paths` that was not.
        creations: When steps opened `empty_paths`.
        removals: When steps removed `removed_paths`, or None if that is unknown.
    """

    published_paths: set[str] = set()
    empty_paths: set[str] = set()
    created_paths: set[str] = set()
    removed_paths: set[str] = set()
    copies: set[Copy] = set()
    truncated_paths: dict[str, int] = {}
    step_paths: dict[str, int] = {}
    creations: set[tuple[str, LogicalTime]] = set()
    removals: set[tuple[str, LogicalTime | None]] = set()


def get_output_key(path: str) -> str:
    """Return the store key of a published file."""
    return f"{OUTPUT_DIRECTORY_NAME}/{path}"


def list_output_paths(store: Store) -> set[str]:
    """Return the paths of the files under `output/`."""
    return {key.removeprefix(get_output_key("")) for key in store.list_keys(OUTPUT_DIRECTORY_NAME)}


def merge_listings(listings: Iterable[FinalListing]) -> FinalListing:
    """Return the union of `listings`."""
    result = FinalListing()
    for listing in listings:
        for field in FinalListing.__struct_fields__:
            getattr(result, field).update(getattr(listing, field))
    return result


def exchange_listing(
    store: Store, prefix: str, group: int, group_count: int, listing: FinalListing
) -> FinalListing | None:
    """Store the listing of `group`. Return that of the whole job, if all groups have one."""
    store.put(f"{prefix}/{group}", encode_with_checksum(listing))
    return read_job_listing(store, prefix, group_count)


def get_listing_prefix(scope: str, output_id: str) -> str:
    """Return the directory of the groups' listings for an output commit."""
    return f"claims/{scope}listings/{output_id}"


def read_job_listing(store: Store, prefix: str, group_count: int) -> FinalListing | None:
    """Return the listing of the whole job, or None if a group has none."""
    keys = {f"{prefix}/{index}" for index in range(group_count)}
    if not keys.issubset(store.list_keys(prefix)):
        return None
    listings: list[FinalListing] = []

    def read_listing(key: str) -> None:
        listings.append(decode_object(key, store.get(key), FinalListing))

    run_in_threads(repeat_failed_read, [partial(read_listing, key) for key in keys])
    return merge_listings(listings)


def _select_recreated_paths(listing: FinalListing) -> set[str]:
    """Return the empty files that a step created after the last removal by any rank."""
    last_times = dict(sorted(listing.creations))
    return last_times.keys() - {
        path
        for path, time in listing.removals
        if time is None or time >= last_times.get(path, time)
    }


def complete_output(
    store: Store,
    listing: FinalListing,
    delete_file: Callable[[str], None],
    write_empty_file: Callable[[str], None],
) -> set[str]:
    """Apply the `listing` of the whole job to `output/`, and return its other files' paths.

    Raises:
        ProgramError: Two ranks have different contents at one path.
        CorruptDataError: A published file is missing.
    """
    for path in sorted(listing.truncated_paths.keys() & listing.step_paths.keys()):
        raise ProgramError(
            f"rank {listing.truncated_paths[path]} emptied output file {path!r} of rank "
            f"{listing.step_paths[path]} after job.run; call a Barrier of all ranks before that"
        )
    removed_paths = listing.removed_paths - listing.published_paths - listing.created_paths
    removed_paths -= _select_recreated_paths(listing)
    run_in_threads(delete_file, removed_paths)
    empty_paths = listing.empty_paths - listing.published_paths - removed_paths
    run_in_threads(write_empty_file, empty_paths)

    def list_surplus_paths() -> set[str]:
        expected_paths, paths = listing.published_paths | empty_paths, list_output_paths(store)
        if missing_paths := expected_paths - paths:
            raise CorruptDataError(
                f"{get_output_key(min(missing_paths))} was published, but is missing from the "
                "store; a resume of the job publishes it again"
            )
        return paths - expected_paths

    @cache
    def read_digest(key: str) -> str:
        is_absent = store.get_size(key) is None
        return DELETED if is_absent else compute_contents_digest(store.get_stream(key))

    def compare_copy(copy: Copy) -> None:
        if read_digest(get_output_key(copy.path)) != copy.digest:
            read_digest.cache_clear()
            raise create_conflict_error(copy.path, copy.owner, copy.rank)

    surplus_paths = repeat_failed_read(list_surplus_paths)
    # S3 may have applied a stale completion after the first delete.
    run_in_threads(delete_file, surplus_paths & removed_paths)
    for copy in listing.copies:
        repeat_failed_read(partial(compare_copy, copy), (ProgramError,))
    return surplus_paths - removed_paths
