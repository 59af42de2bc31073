"""The job summary, computed from the event log."""

from collections import Counter
from collections.abc import Sequence

import msgspec

from tideover.analysis.event_index import EventIndex
from tideover.analysis.lifetimes import estimate_lifetimes
from tideover.analysis.losses import Interruption, Losses, compute_losses
from tideover.protocol.history import (
    Entry,
    FaultInjected,
    FaultSkipped,
    RecordAppended,
    RecoveryFinished,
    TakeoverFinished,
)


class LostSeconds(msgspec.Struct, frozen=True, kw_only=True):
    """Time without lasting progress, by cause. No second is counted twice.

    Attributes:
        checkpoints: The captures, and the slower steps until each commit.
        flushes: Slower steps during uploads to the store.
        transfers: Slower steps during a takeover, and while lost copies are replaced.
    """

    checkpoints: float = 0.0
    flushes: float = 0.0
    transfers: float = 0.0
    takeovers: float = 0.0
    recovery: float = 0.0
    recomputation: float = 0.0
    capacity: float = 0.0


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    """What happened to a job.

    Attributes:
        elapsed_seconds: From the first entry to the last, without the time between a stop and the
            next run.
        startup_seconds: From the start of each run until its ranks go on after set-up.
        finish_seconds: From the capture of the last step to the end.
        checkpoint_count: Committed checkpoints. A flush to the store is not a new checkpoint.
        takeover_count: Groups of ranks that moved to another node with no repeated step.
        rollback_count: Recoveries that restored the surviving ranks in place.
        relaunch_count: Recoveries that restarted surviving ranks. In formats 1 and 2, so did each
            takeover and rollback of a model that restarted from its files.
        unknown_costs: Those of "startup", "checkpoints", "flushes" and "transfers" whose figure
            may be wrong by over 30%.
        interruptions: The progress lost to each takeover and recovery.
    """

    state: str
    elapsed_seconds: float = 0.0
    startup_seconds: float = 0.0
    finish_seconds: float = 0.0
    node_seconds: float = 0.0
    checkpoint_count: int = 0
    takeover_count: int = 0
    rollback_count: int = 0
    relaunch_count: int = 0
    revocation_count: int = 0
    recomputed_step_count: int = 0
    injected_fault_count: int = 0
    skipped_fault_count: int = 0
    lost_seconds: LostSeconds = LostSeconds()
    unknown_costs: tuple[str, ...] = ()
    interruptions: tuple[Interruption, ...] = ()


def summarize(entries: Sequence[Entry], state: str) -> Summary:
    """Summarize `entries`, which are sorted by time, for a job that is in `state`."""
    if not entries:
        return Summary(state=state)
    index = EventIndex(entries)
    return summarize_index(index, compute_losses(index), state)


def summarize_index(index: EventIndex, losses: Losses, state: str) -> Summary:
    """Like `summarize`, for a caller that has a non-empty `index` and its `losses`."""
    records = index.select(RecordAppended)
    recovery_counts = Counter(entry.kind for entry in index.select(RecoveryFinished))
    takeovers = [item for item in losses.interruptions if item.kind == "takeover"]
    recoveries = [item for item in losses.interruptions if item.kind == "recovery"]
    launch_count = sum(item.launch_seconds is not None for item in losses.interruptions)
    return Summary(
        state=state,
        elapsed_seconds=index.entries[-1].time - index.entries[0].time - losses.downtime_seconds,
        startup_seconds=losses.startup_seconds,
        finish_seconds=losses.finish_seconds,
        node_seconds=sum(item.end - item.start for item in estimate_lifetimes(index).values()),
        checkpoint_count=len({entry.checkpoint_id for entry in records if entry.kind == "commit"}),
        takeover_count=len(index.select(TakeoverFinished)),
        rollback_count=recovery_counts["rollback"],
        relaunch_count=max(recovery_counts["relaunch"], launch_count),
        revocation_count=len({entry.index for entry in records if entry.kind == "revoke"}),
        recomputed_step_count=sum(item.recomputed_step_count for item in recoveries),
        injected_fault_count=len(index.select(FaultInjected)),
        skipped_fault_count=len(index.select(FaultSkipped)),
        lost_seconds=LostSeconds(
            checkpoints=losses.checkpoint_seconds,
            flushes=losses.flush_seconds,
            transfers=losses.transfer_seconds,
            takeovers=sum(item.seconds for item in takeovers),
            recovery=sum(item.seconds - item.recomputation_seconds for item in recoveries),
            recomputation=sum(item.recomputation_seconds for item in recoveries),
            capacity=losses.capacity_seconds,
        ),
        unknown_costs=losses.unknown_costs,
        interruptions=tuple(losses.interruptions),
    )
