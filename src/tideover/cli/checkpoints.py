"""`tideover checkpoints`."""

import json
from typing import TYPE_CHECKING, Annotated

import typer

from tideover.cli.console import format_table
from tideover.cli.job_lookup import find_only_job
from tideover.cli.options import DEFAULT_STORE, StoredJobOption, StoreOption, TokenFileOption
from tideover.support.units import format_size

if TYPE_CHECKING:
    from tideover.protocol.records import Commit


def count_commit_bytes(commit: "Commit") -> int:
    """A record of format version 1 has only the size of the largest group."""
    return sum(commit.group_bytes) or commit.largest_group_bytes * len(commit.digests)


def list_checkpoints(
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    is_json: Annotated[bool, typer.Option("--json", help="Print JSON, not a table.")] = False,
    token_file: TokenFileOption = None,
) -> None:
    """List the store checkpoints that --restart-from and `export` can read, newest first."""
    from tideover.archive.reader import StoredJob
    from tideover.support.job_token import load_token

    job_name = find_only_job(store) if job is None else job
    stored_job = StoredJob(store, job_name, load_token(token_file))
    byte_counts = {
        commit.step: count_commit_bytes(commit)
        for commit in stored_job.list_existing_commits()[::-1]
    }
    byte_counts = dict(reversed(byte_counts.items()))
    if is_json:
        items = [{"step": step, "byte_count": count} for step, count in byte_counts.items()]
        print(json.dumps(items, indent=2))
    elif byte_counts:
        rows = [
            (str(step), format_size(count), f"--restart-from {job_name}@{step}")
            for step, count in byte_counts.items()
        ]
        rows.insert(0, ("STEP", "SIZE", "START A NEW JOB WITH"))
        print(format_table(rows))
    elif commits := stored_job.list_resumable_commits():
        print(
            f"the job {job_name!r} has no checkpoint at a step boundary in the store; its last "
            f"stored one, of step {commits[0].step}, serves only to resume it"
        )
    else:
        print(f"the job {job_name!r} has no checkpoint in the store")
