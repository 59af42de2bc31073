"""`tideover jobs`."""

import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from typing import Annotated

import typer

from tideover.cli.checkpoints import count_commit_bytes
from tideover.cli.console import format_table
from tideover.cli.options import DEFAULT_STORE, StoreOption, TokenFileOption
from tideover.errors import TideoverError
from tideover.support.units import format_size

READER_THREAD_COUNT = 16


@dataclass(frozen=True)
class JobRow:
    """`byte_count` is the size of the newest checkpoint. `message` says why a job is "unknown"."""

    name: str
    state: str
    step: int | None = None
    step_count: int | None = None
    store_step: int | None = None
    rank_count: int | None = None
    byte_count: int | None = None
    message: str = ""


def list_jobs(
    store: StoreOption = DEFAULT_STORE,
    is_json: Annotated[bool, typer.Option("--json", help="Print JSON, not a table.")] = False,
    token_file: TokenFileOption = None,
) -> None:
    """List a store's jobs with their state, progress and size."""
    from tideover.store.location import list_job_names
    from tideover.support.job_token import load_token

    token = load_token(token_file)
    names = list_job_names(store, token)
    with ThreadPoolExecutor(READER_THREAD_COUNT) as executor:
        rows = list(filter(None, executor.map(lambda name: _read_row(store, name, token), names)))
    if is_json:
        print(json.dumps(list(map(asdict, rows)), indent=2))
    elif rows:
        header = ("JOB", "STATE", "STEP", "IN THE STORE", "RANKS", "CHECKPOINT", "NOTES")
        print(format_table([header, *map(_format_row, rows)]))
    else:
        print(f"the store {store} holds no job")


def _read_row(location: str, name: str, token: str | None) -> JobRow | None:
    """Return None for a directory that is no job. One unreadable job does not hide the others."""
    from tideover.admin.client import JobClient
    from tideover.store.commit_log import JOB_KEY
    from tideover.store.location import open_store

    try:
        store = open_store(location, name, token)
        if store.get_size(JOB_KEY) is None:
            return None
        client = JobClient(store, token)
        status, commit = client.read_status(), client.read_tail().newest_commit
    except TideoverError as error:
        return JobRow(name, "unknown", message=str(error))
    return JobRow(
        name,
        "interrupted" if status.is_outdated else status.state,
        status.step,
        status.step_count,
        status.store_step,
        client.job.rank_count,
        count_commit_bytes(commit) if commit else None,
        status.message,
    )


def _format_row(row: JobRow) -> tuple[str, ...]:
    total = "" if row.step_count is None else f" of {row.step_count}"
    return (
        row.name,
        row.state,
        "-" if row.step is None else f"{row.step}{total}",
        "-" if row.store_step is None else str(row.store_step),
        str(row.rank_count or "-"),
        format_size(row.byte_count) if row.byte_count else "-",
        row.message.partition("\n")[0],
    )
