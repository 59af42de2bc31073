"""`tideover logs`."""

import io
import math
import sys
import time
from collections import deque
from collections.abc import Iterator
from typing import TYPE_CHECKING, Annotated

import typer

from tideover.cli.job_lookup import open_job
from tideover.cli.options import (
    DEFAULT_STORE,
    StoredJobOption,
    StoreOption,
    TokenFileOption,
    create_count_option,
    create_option,
    parse_positive_duration,
)
from tideover.errors import ConfigurationError, StoreError
from tideover.support.console import print_message

if TYPE_CHECKING:
    from tideover.admin.client import JobClient
    from tideover.store.rank_logs import LogRecord, RankLogReader

FOLLOW_PERIOD_SECONDS = 0.5
# The nodes write their last lines after the record of the job's end.
LAST_LINES_SECONDS = 3.0


def show_logs(
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    rank: Annotated[
        list[int] | None,
        create_count_option("RANK", 0, "Show only this rank. Repeatable.", show_default="all"),
    ] = None,
    is_following: Annotated[
        bool, typer.Option("--follow", "-f", help="Show new lines until the job ends.")
    ] = False,
    since: Annotated[
        float | None,
        create_option("DURATION", parse_positive_duration, "Show only lines this recent."),
    ] = None,
    tail: Annotated[
        int | None,
        create_count_option("COUNT", 0, "Show only the last COUNT lines.", show_default="all"),
    ] = None,
    shows_times: Annotated[
        bool, typer.Option("--timestamps", help="Begin each line with its time, in UTC.")
    ] = False,
    shows_repeats: Annotated[
        bool, typer.Option("--repeats", help="Also show the lines of repeated steps.")
    ] = False,
    token_file: TokenFileOption = None,
) -> None:
    """Show what the ranks printed, with rollbacks marked."""
    from tideover.agent.logs.log_formatter import LogFormatter
    from tideover.store.rank_logs import RankLogReader, find_recent_start_time

    _, client = open_job(store, job, token_file)
    rank_count = client.job.rank_count
    if rank and max(rank) >= rank_count:
        raise ConfigurationError(f"--rank {max(rank)}: the job has the ranks 0 to {rank_count - 1}")
    start_time = 0.0 if since is None else max(0.0, time.time() - since)
    job_id, minute_count = client.job.job_id, 1
    while True:  # With `tail`, ever more of the last minutes are read until they have the lines.
        window_start = start_time
        if tail is not None:
            window_start = max(
                start_time, find_recent_start_time(client.store, job_id, minute_count)
            )
        reader = RankLogReader(
            client.store, job_id, rank or (), window_start, is_following=is_following
        )
        formatter = LogFormatter(shows_repeats=shows_repeats, shows_times=shows_times)
        last_lines: deque[bytes] = deque(maxlen=tail)
        if tail is None:
            break
        for item in reader.read_new_records():
            last_lines.extend(io.BytesIO(formatter.format_record(item)))
        if not is_following:
            last_lines.extend(io.BytesIO(formatter.format_partial_lines()))
        if len(last_lines) == tail or window_start == start_time:
            break
        # A rank that has been silent for an hour may have printed only at the job's start.
        minute_count = 4 * minute_count if last_lines or minute_count < 60 else sys.maxsize
    with open(sys.stdout.fileno(), "wb", closefd=False) as output:
        output.writelines(last_lines)
        records = reader.read_new_records() if tail is None else ()
        for record in _follow(client, reader) if is_following else records:
            if record is None:
                output.flush()
            else:
                output.write(formatter.format_record(record))
        output.write(formatter.format_partial_lines())
        if tail is None:
            output.write(formatter.format_gaps())
    reader.check_batches()


def _follow(client: "JobClient", reader: "RankLogReader") -> Iterator["LogRecord | None"]:
    """Yield the records, and None before each wait."""
    end_time = math.inf if client.read_tail().outcome is None else 0.0
    is_store_failing = False
    while True:
        try:
            is_last = time.monotonic() >= end_time
            yield from reader.read_new_records(is_last=is_last)
            if is_last:
                return
            if client.read_tail().outcome is not None:
                end_time = min(end_time, time.monotonic() + LAST_LINES_SECONDS)
            is_store_failing = False
        except StoreError as error:
            if not is_store_failing:
                print_message(f"waiting for the store: {error}")
            is_store_failing = True
        yield None
        time.sleep(FOLLOW_PERIOD_SECONDS)
