"""`tideover check`."""

from typing import TYPE_CHECKING, Annotated

import typer

from tideover import units
from tideover.cli.options import (
    DEFAULT_STORE,
    StoredJobOption,
    StoreOption,
    TokenFileOption,
    create_option,
)
from tideover.cli.status import find_only_job

if TYPE_CHECKING:
    from tideover.analysis.evidence import Verdict

MAX_LISTED_FINDINGS = 10


def check(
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
    from tideover.analysis.checker import DEFAULT_CLOCK_TOLERANCE_SECONDS, check_job
    from tideover.job_token import load_token
    from tideover.store.location import open_store

    job_name = find_only_job(store) if job is None else job
    verdicts = check_job(
        open_store(store, job_name, load_token(token_file)),
        DEFAULT_CLOCK_TOLERANCE_SECONDS if clock_tolerance is None else clock_tolerance,
    )
    for verdict in verdicts:
        print(format_verdict(verdict))
    if any(verdict.violations for verdict in verdicts):
        raise typer.Exit(1)


def format_verdict(verdict: "Verdict") -> str:
    """Return one line for the promise, and an indented line for each of the first findings."""
    findings = [f"violation: {message}" for message in verdict.violations]
    findings += [f"not verifiable: {message}" for message in verdict.doubts]
    if hidden_count := len(findings[MAX_LISTED_FINDINGS:]):
        findings[MAX_LISTED_FINDINGS:] = [f"and {hidden_count} more"]
    return "\n    ".join([f"{verdict.promise} {verdict.status}: {verdict.examined}", *findings])
