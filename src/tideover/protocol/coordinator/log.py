"""The coordinator's position in the commit log."""

from msgspec.structs import replace

from tideover.protocol import history, instructions
from tideover.protocol.coordinator.environment import Environment
from tideover.protocol.records import Commit, FailedAttempts, Record


class Log:
    """Appends one record at a time, always at the slot after the last applied one.

    Attributes:
        tail: The last record known to be durable.
        stored_ids: The ids of its store-level commits.
        pending: The record whose append is undecided. It may or may not be in the log, so the
            pieces of both `tail` and `pending` must be kept.
        flush: The checkpoint that is being uploaded. It starts as that of the previous coordinator.
        failed_attempts: Those that the next record gets.
    """

    def __init__(self, environment: Environment, tail: Record) -> None:
        self.tail = tail
        self.stored_ids = _list_stored_ids(tail)
        self.pending: Record | None = None
        self.flush = tail.flush
        self.sudden_loss_count = tail.sudden_loss_count
        self.upload_seconds = tail.upload_seconds
        self.early_end_seconds = tail.early_end_seconds
        self.failed_attempts = tail.failed_attempts or FailedAttempts()
        self._environment = environment
        self._output = environment.output
        self._time_origin = environment.now - tail.observed_seconds

    @property
    def observed_seconds(self) -> float:
        """The job's running time under all coordinators."""
        return self._environment.now - self._time_origin

    def may_return(self) -> bool:
        """Return whether the state at the end of `job.run` is saved as the user asks."""
        needs_store = not self._environment.parameters.skips_final_flush
        return any(
            commit.stage == "epilogue"
            or (commit.stage == "return" and (commit.level == "store" or not needs_store))
            for commit in self.tail.commits
        )

    def count_sudden_loss(self) -> None:
        """Add a rollback to the failure statistics of the next record."""
        self.sudden_loss_count += 1

    def set_failed_attempts(self, failed_attempts: FailedAttempts) -> None:
        """Put the counts into the next records."""
        self.failed_attempts = failed_attempts

    def note_upload(self, upload_seconds: float) -> None:
        """Put the duration of a whole checkpoint's upload into the next records."""
        self.upload_seconds = max(0.001, round(upload_seconds, 3))

    def note_early_end(self, seconds: float) -> None:
        """Put the highest such time into the next records."""
        self.early_end_seconds = max(self.early_end_seconds, round(seconds, 3))

    def set_flush(self, commit: Commit | None) -> None:
        """Name the flush in the next records."""
        self.flush = commit

    def append(self, record: Record) -> None:
        """Append the successor of `tail`, with the current flush and failure statistics."""
        attempts = None if self.failed_attempts == FailedAttempts() else self.failed_attempts
        self.start_append(
            replace(
                record.with_flush(self.flush),
                observed_seconds=round(self.observed_seconds, 3),
                sudden_loss_count=self.sudden_loss_count,
                upload_seconds=self.upload_seconds,
                early_end_seconds=self.early_end_seconds,
                failed_attempts=attempts,
            )
        )

    def start_append(self, record: Record) -> None:
        """Append exactly this record, which may be a previous coordinator's undecided one."""
        if self.pending is not None or record.index != self.tail.index + 1:
            raise RuntimeError(f"record {record.index} does not follow record {self.tail.index}")
        self.pending = record
        self.flush = record.flush or self.flush
        self.note_early_end(record.early_end_seconds)
        self.failed_attempts = record.failed_attempts or FailedAttempts()
        self._output += [
            history.AppendStarted(record.index, record.kind, record.checkpoint_id),
            instructions.Append(record),
        ]

    def is_foreign(self, record: Record) -> bool:
        """Return whether another leader appended `record` after `tail`."""
        return record.index > self.tail.index and record != self.pending

    def confirm_append(self, record: Record) -> None:
        """Make `pending` the tail if an append returned it.

        A read proves nothing: a directory store shows a record before it is durable.
        """
        if record != self.pending:
            return
        candidates = (*record.commits, *record.revoked, record.output)
        subject = next(
            (item for item in candidates if item and item.checkpoint_id == record.checkpoint_id),
            None,
        )
        self.tail, self.pending, self.stored_ids = record, None, _list_stored_ids(record)
        self._output.append(
            history.RecordAppended(
                index=record.index,
                kind=record.kind,
                checkpoint_id=record.checkpoint_id,
                step=subject.step if subject else None,
                level=subject.level if subject else None,
            )
        )

    def list_cached_commits(self) -> list[Commit]:
        """Return the commits whose bundles nodes must keep and protect."""
        commits: dict[str, Commit] = {}
        for record in (self.pending, self.tail):
            for commit in (record.newest_commit, record.output) if record else ():
                if commit is not None:
                    commits[commit.checkpoint_id] = commit
        return list(commits.values())

    def get_pinned_id(self) -> str | None:
        """Return the id of the flush's checkpoint if only the flush needs its bundles."""
        cached_ids = [commit.checkpoint_id for commit in self.list_cached_commits()]
        if self.flush is None or self.flush.checkpoint_id in cached_ids:
            return None
        return self.flush.checkpoint_id

    def list_referenced_ids(self) -> list[str]:
        """Return the id of every commit that `tail` or `pending` names."""
        return [
            commit.checkpoint_id
            for record in (self.tail, self.pending)
            if record is not None
            for commit in (*record.commits, *record.revoked, record.flush, record.output)
            if commit is not None
        ]


def _list_stored_ids(record: Record) -> list[str]:
    return [commit.checkpoint_id for commit in record.commits if commit.level == "store"]
