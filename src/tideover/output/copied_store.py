"""Reconciles `output/` in a copy of a job, whose receipts may be older than its files.

Nothing tells a file whose receipt the copy lacks from one that the user has added. So the final
publication moves such a file, unless the output commit has it, and does not delete it.
"""

from collections.abc import Callable, Set
from contextlib import suppress
from functools import partial

import msgspec

from tideover.console import print_message
from tideover.errors import ConfigurationError
from tideover.output.chunks import run_in_threads
from tideover.output.final_listings import (
    get_listing_prefix,
    get_output_key,
    list_output_paths,
    read_job_listing,
)
from tideover.output.manifest import compute_digest
from tideover.output.receipts import ReceiptLog, get_key_scope
from tideover.protocol.records import JobDescription
from tideover.store.base import Store, StoreFullError
from tideover.store.commit_log import JOB_KEY
from tideover.store.keys import InvalidKeyError, validate_key
from tideover.store.verified_reads import decode_object, encode_with_checksum, repeat_failed_read

UNKNOWN_OUTPUT_DIRECTORY_NAME = "unknown-output"


class _CopyRecord(msgspec.Struct):
    """The files under `output/` that no receipt announced when the copy was first used."""

    unknown_paths: list[str]


def record_store_copy(store: Store, job: JobDescription) -> None:
    """Record the identity of `job.json` and, if the job has had another, the unknown files.

    Call this after `upgrade_job`, which replaces `job.json`.
    """
    scope, rank_count = get_key_scope(job), job.group_count * job.group_size
    prefix, name = _read_identity(store, scope)
    keys = store.list_keys(prefix)
    if f"{prefix}/{name}" in keys:
        return
    if keys:
        paths = _list_unknown_paths(store, scope, rank_count)
        store.create(f"claims/{scope}copies/{name}", encode_with_checksum(_CopyRecord(paths)))
        if paths:
            print_message(
                f"the job's directory is a copy, and the job has no record of {len(paths)} of the "
                f"files in its output/, such as {paths[0]!r}. When the job finishes, those that "
                f"are not its output move to {UNKNOWN_OUTPUT_DIRECTORY_NAME}/."
            )
    with suppress(StoreFullError):
        store.create(f"{prefix}/{name}", b"")


def is_new_copy(store: Store, job: JobDescription) -> bool:
    """Return whether the job has run in another directory, and never in this one."""
    prefix, name = _read_identity(store, get_key_scope(job))
    return bool(keys := store.list_keys(prefix)) and f"{prefix}/{name}" not in keys


def check_finished_copy(store: Store, job: JobDescription, output_id: str) -> None:
    """Raise `ConfigurationError` if a copy of a finished job lacks one of its output files."""
    scope = get_key_scope(job)
    if is_new_copy(store, job):
        listing = read_job_listing(store, get_listing_prefix(scope, output_id), job.group_count)
        if listing and (paths := listing.published_paths - list_output_paths(store)):
            raise ConfigurationError(
                f"the job has finished, but its directory is a copy whose output/ lacks "
                f"{len(paths)} of its files, such as {min(paths)!r}; nothing was changed. Copy it "
                "again, or run it again with --fresh."
            )


def list_copy_records(store: Store, scope: str) -> list[str]:
    """Return a key for each time that the job has continued in a copy of its directory."""
    return store.list_keys(f"claims/{scope}copies")


def move_unknown_files(
    store: Store, scope: str, surplus_paths: Set[str], delete_file: Callable[[str], None]
) -> None:
    """Move those of `surplus_paths` out of `output/` that a copy had without a receipt."""

    def read_paths(key: str) -> list[str]:
        return decode_object(key, store.get(key), _CopyRecord).unknown_paths

    def move_file(path: str) -> None:
        key = get_output_key(path)
        with suppress(FileNotFoundError):  # Another group has moved it.
            store.put_stream(
                f"{UNKNOWN_OUTPUT_DIRECTORY_NAME}/{path}",
                store.get_stream(key),
                byte_count=store.get_size(key) or 0,
            )
            delete_file(path)

    for record_key in list_copy_records(store, scope) if surplus_paths else ():
        unknown_paths = repeat_failed_read(partial(read_paths, record_key))
        run_in_threads(move_file, surplus_paths & set(unknown_paths))


def _read_identity(store: Store, scope: str) -> tuple[str, str]:
    """Return the directory of the job's recorded identities, and the name of the present one."""
    return f"claims/{scope}identities", compute_digest(store.get_object_identity(JOB_KEY).encode())


def _list_unknown_paths(store: Store, scope: str, rank_count: int) -> list[str]:
    """A path is announced before it is written, so the files are listed first."""
    paths = set()
    for path in list_output_paths(store):
        with suppress(InvalidKeyError):
            validate_key(path)
            paths.add(path)

    def remove_announced_paths(rank: int) -> None:
        log = ReceiptLog(store, rank, scope)
        log.refresh()
        paths.difference_update(log.announced_versions)

    run_in_threads(remove_announced_paths, range(rank_count if paths else 0))
    return sorted(paths)
