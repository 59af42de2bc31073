"""`tideover check`."""

import functools
from collections.abc import Sequence
from typing import TYPE_CHECKING, Annotated

import typer

from tideover.cli.job_lookup import find_only_job
from tideover.cli.options import (
    DEFAULT_STORE,
    StoredJobOption,
    StoreOption,
    TokenFileOption,
    create_option,
)
from tideover.support import units

if TYPE_CHECKING:
    from tideover.analysis.checker.evidence import Verdict

MAX_LISTED_FINDINGS = 10
PROMISES = {
    "P1": "a saved checkpoint is on two nodes or in the store",
    "P2": "a restart resumes from the newest committed step",
    "P3": "no fault changed a result that the job compared",
    "P4": "a warned reclaim loses at most --max-loss of progress",
    "P5": "surviving ranks keep running during a takeover",
    "P6": "the job survives the loss of any nodes",
}


def check_promises(
    store: StoreOption = DEFAULT_STORE,
    job: StoredJobOption = None,
    clock_tolerance: Annotated[
        float | None,
        create_option(
            "DURATION",
            units.parse_duration,
            "The largest difference between two nodes' clocks.",
            show_default="0.1s",
        ),
    ] = None,
    token_file: TokenFileOption = None,
) -> None:
    """Check a job's recorded history against the promises P1 to P6. Exit with 1 on a violation."""
    from tideover.analysis.checker.promises import DEFAULT_CLOCK_TOLERANCE_SECONDS, check_job
    from tideover.store.location import open_store
    from tideover.support.job_token import load_token

    job_name = find_only_job(store) if job is None else job
    verdicts = check_job(
        functools.partial(
            open_store, store, job_name, load_token(token_file), has_long_timeouts=True
        ),
        DEFAULT_CLOCK_TOLERANCE_SECONDS if clock_tolerance is None else clock_tolerance,
    )
    for verdict in verdicts:
        print(format_verdict(verdict))
    print(f"\nVerdict: {format_overall_verdict(verdicts)}")
    if any(verdict.violations for verdict in verdicts):
        raise typer.Exit(1)


def format_overall_verdict(verdicts: "Sequence[Verdict]") -> str:
    """Return one line that names the promises that are violated or not verifiable."""
    violated, unverifiable = (
        ", ".join(verdict.promise for verdict in verdicts if verdict.status == status)
        for status in ("violated", "not verifiable")
    )
    text = f"{violated} violated" if violated else "no violation found"
    if unverifiable:
        return f"{text}; {unverifiable} not verifiable from the recorded history"
    return text if violated else "all promises kept"


def format_verdict(verdict: "Verdict") -> str:
    """Return one line for the promise, and indented lines for its evidence and first findings."""
    findings = [f"violation: {message}" for message in verdict.violations]
    findings += [f"not verifiable: {message}" for message in verdict.doubts]
    if hidden_count := len(findings[MAX_LISTED_FINDINGS:]):
        findings[MAX_LISTED_FINDINGS:] = [f"and {hidden_count} more"]
    heading = f"{verdict.promise} {verdict.status}: {PROMISES[verdict.promise]}"
    return "\n    ".join([heading, f"examined: {verdict.examined}", *findings])
