"""Holds a job's recorded history against the promises P1 to P6."""

from collections.abc import Sequence

from tideover.analysis import copy_checks, progress_checks, state_checks
from tideover.analysis.evidence import Evidence, Verdict
from tideover.errors import ConfigurationError
from tideover.protocol.history import Entry
from tideover.protocol.records import Record
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog
from tideover.store.event_log import read_events

DEFAULT_CLOCK_TOLERANCE_SECONDS = 0.1


def check_history(
    records: Sequence[Record],
    entries: Sequence[Entry],
    clock_tolerance_seconds: float = DEFAULT_CLOCK_TOLERANCE_SECONDS,
) -> list[Verdict]:
    """Return a verdict per promise, from all `records` and from `entries` sorted by time."""
    evidence = Evidence(records, entries, clock_tolerance_seconds)
    copies = copy_checks.Copies(evidence)
    reclaims = progress_checks.find_reclaims(evidence)
    verdicts = [
        copy_checks.check_saved_checkpoints(evidence, copies),
        state_checks.check_restores(evidence, copies),
        state_checks.check_results(evidence, copies),
        progress_checks.check_loss_bound(evidence, reclaims),
        progress_checks.check_takeovers(evidence, reclaims),
        progress_checks.check_survival(evidence),
    ]
    if not evidence.lifetimes:
        for verdict in verdicts:
            verdict.doubts.append("the event log has no entry from an agent")
    return verdicts


def check_job(
    store: Store, clock_tolerance_seconds: float = DEFAULT_CLOCK_TOLERANCE_SECONDS
) -> list[Verdict]:
    """Return a verdict per promise for the job in `store`, which may still be running."""
    # Every record that an entry depends on is in the log before the entry is written.
    entries = read_events(store)
    records = CommitLog(store).read_all()
    if not records:
        raise ConfigurationError("the store holds no such job; check --store and --job")
    return check_history(records, entries, clock_tolerance_seconds)
