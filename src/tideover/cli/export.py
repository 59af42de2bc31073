"""`tideover export`."""

import itertools
import re
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal, cast

import typer

from tideover.cli.job_lookup import find_only_job
from tideover.cli.options import (
    DEFAULT_STORE,
    StoredJobOption,
    StoreOption,
    TokenFileOption,
    create_count_option,
    create_option,
)
from tideover.errors import ConfigurationError
from tideover.support.console import print_message

if TYPE_CHECKING:
    from tideover.archive.reader import CheckpointReader

PROGRESS_INTERVAL_SECONDS = 5.0


def parse_ranks(text: str) -> list[range]:
    """Return the ranges of a list such as `0-3,8`."""
    ranges = []
    for item in text.split(","):
        match = re.fullmatch(r"\s*([0-9]{1,9})\s*(?:-\s*([0-9]{1,9})\s*)?", item)
        if match is None or int(match[2] or match[1]) < int(match[1]):
            raise ConfigurationError(
                f"expected ranks and ascending ranges as in 0-3,8, not {text!r}"
            )
        ranges.append(range(int(match[1]), int(match[2] or match[1]) + 1))
    return ranges


def export_job(
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    output: Annotated[
        Path | None,
        typer.Option(
            metavar="DIRECTORY", help="A new or empty directory.", show_default="JOB-step-STEP"
        ),
    ] = None,
    step: Annotated[
        int | None,
        create_count_option(
            "STEP", 0, "The step of a store checkpoint.", show_default="the newest"
        ),
    ] = None,
    rank: Annotated[
        list[object] | None,
        create_option(
            "RANKS", parse_ranks, "Only these ranks, as in 0-3,8. Repeatable.", show_default="all"
        ),
    ] = None,
    key: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME",
            help="Only this entry of the state, such as u or ocean.u. Repeatable.",
            show_default="all",
        ),
    ] = None,
    file_format: Annotated[
        Literal["netcdf", "npz"],
        typer.Option("--format", help="NetCDF-4, or NumPy's archive.", case_sensitive=False),
    ] = "netcdf",
    token_file: TokenFileOption = None,
) -> None:
    """Write the arrays of a store checkpoint as one NetCDF-4 file per rank.

    For a program without job.run, write the files that it had created or changed.
    """
    from tideover.archive.export import (
        FileWriter,
        export_checkpoint,
        export_files,
        export_restart_files,
    )
    from tideover.archive.netcdf import write_netcdf
    from tideover.archive.npz import write_npz
    from tideover.archive.reader import StoredJob
    from tideover.archive.states import select_ranks
    from tideover.support.job_token import load_token

    formats: dict[str, tuple[FileWriter, str]] = {
        "netcdf": (write_netcdf, "nc"),
        "npz": (write_npz, "npz"),
    }
    job_name = find_only_job(store) if job is None else job
    stored_job = StoredJob(store, job_name, load_token(token_file))
    ranges = itertools.chain.from_iterable(cast(list[list[range]], rank or []))
    ranks = select_ranks(stored_job, itertools.chain.from_iterable(ranges) if rank else None)
    reported_at = time.monotonic()

    def report_progress(message: str) -> None:
        nonlocal reported_at
        if time.monotonic() - reported_at >= PROGRESS_INTERVAL_SECONDS:
            reported_at = time.monotonic()
            print_message(message)

    def write_files(checkpoint: "CheckpointReader") -> Path:
        directory = output or Path(f"{job_name}-step-{checkpoint.commit.step}")
        if checkpoint.has_state or key:
            export_checkpoint(
                checkpoint, directory, ranks, key or [], *formats[file_format], report_progress
            )
        elif checkpoint.is_released:
            export_restart_files(checkpoint, directory, ranks, report_progress)
        elif rank:
            raise ConfigurationError(
                f"the ranks of the job {job_name!r} share their files; omit --rank"
            )
        else:
            export_files(checkpoint, directory, report_progress)
        return directory

    print(stored_job.read_checkpoint(step, write_files, accepts_any_cut=True))
