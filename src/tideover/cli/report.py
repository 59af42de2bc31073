"""`tideover report`."""

import contextlib
import functools
import gc
from pathlib import Path
from typing import Annotated

import typer

from tideover.cli.job_lookup import find_only_job
from tideover.cli.options import (
    DEFAULT_STORE,
    StoredJobOption,
    StoreOption,
    TokenFileOption,
    create_option,
    parse_factor,
)
from tideover.cli.page_file import check_page_file, write_page_file
from tideover.errors import ConfigurationError


def write_report(
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    output: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE",
            help="The page to write. Only an earlier report is overwritten.",
            show_default="JOB-report.html",
        ),
    ] = None,
    token_file: TokenFileOption = None,
    spot_price: Annotated[
        float, create_option("PRICE", parse_factor, "US dollars per node-hour, for the bill.")
    ] = 1.0,
) -> None:
    """Write a job's progress, nodes, time lost and problems as one HTML page."""
    from tideover.admin.client import JobClient, query_status, read_stored_status
    from tideover.analysis.bill import Prices
    from tideover.analysis.commits import find_sample_commit
    from tideover.analysis.log_scan import read_condensed_entries
    from tideover.analysis.report.bill import estimate_bill
    from tideover.analysis.report.page import render_page
    from tideover.store.location import open_store
    from tideover.support.job_token import load_token

    token = load_token(token_file)
    job_name = find_only_job(store) if job is None else job
    open_job_store = functools.partial(open_store, store, job_name, token, has_long_timeouts=True)
    job_store = open_job_store()
    path = output or Path(f"{job_name}-report.html")
    check_page_file(path, "report")
    stored_status, live_status = read_stored_status(job_store), None
    if token is not None:
        # The default token can be another job's, and the store alone is enough for a report.
        with contextlib.suppress(ConfigurationError):
            live_status = query_status(job_store, token)
    # Entries form no cycles, and collections among millions of them take a fifth of the time.
    gc.disable()
    entries = read_condensed_entries(open_job_store, skips_corrupt=True)
    client, prices = JobClient(job_store, None), Prices(node_hour=spot_price)
    tail = client.read_tail()
    commit = find_sample_commit(client.log, tail)
    estimator = functools.partial(estimate_bill, client.job, tail, commit, prices=prices)
    status, is_live = live_status or stored_status, live_status is not None
    page = render_page(job_name, status, entries, is_live, estimator)
    write_page_file(path, page)
    print(path)
