"""Reads the verified pieces of a store checkpoint. It never writes to the job."""

from collections.abc import Callable
from typing import TypeVar

from tideover.archive.released.piece import PieceLabel, PieceReader
from tideover.errors import ConfigurationError, CorruptDataError, TideoverError
from tideover.protocol.records import (
    EXECUTABLE_KEY,
    SANDBOX_KEY,
    Commit,
    EarlierCommit,
    JobDescription,
)
from tideover.store.base import RejectedRequestError, Store
from tideover.store.checkpoints import CheckpointStore, Pace, PieceEntry, compute_bundle_digest
from tideover.store.commit_log import CommitLog
from tideover.store.directory import MissingRootError
from tideover.store.location import open_store

MAX_ATTEMPT_COUNT = 5

Result = TypeVar("Result")


class RetiredCheckpointError(TideoverError):
    """A running job has deleted the checkpoint while it was being read."""


class StoredJob:
    """An existing job.

    Raises:
        ConfigurationError: There is no such job, or its format version is unknown.
    """

    def __init__(self, location: str, name: str, token: str | None) -> None:
        self.name = name
        self.store: Store = open_store(location, name, token, has_long_timeouts=True)
        self._log = CommitLog(self.store)
        try:
            description = self._log.read_job()
        except MissingRootError:
            description = None
        except RejectedRequestError as error:
            raise ConfigurationError(f"cannot open the job {name!r}: {error}") from error
        if description is None:
            raise ConfigurationError(f"the store {location} holds no job named {name!r}")
        self.is_executable = EXECUTABLE_KEY in description.identity
        self.is_readable = SANDBOX_KEY not in description.identity
        self.description: JobDescription = description
        self.rank_count = description.group_count * description.group_size

    def list_existing_commits(self) -> list[Commit]:
        """Return the store commits that `tideover clean` has left, highest step first."""
        checkpoints = CheckpointStore(self.store, self.description.job_id)
        commits = map(self._read_commit, self.list_retained_commits())
        return [item for item in commits if checkpoints.list_bundles(item.checkpoint_id)]

    def list_retained_commits(self) -> list[Commit | EarlierCommit]:
        """Return the store commits that the job has not deleted, highest step first."""
        if (tail := self._log.read_tail()) is None:
            return []
        commits: list[Commit | EarlierCommit] = [
            *(commit for commit in tail.commits if commit.level == "store"),
            *tail.earlier,
        ]
        return sorted(commits, key=lambda commit: -commit.step)

    def _read_commit(self, item: Commit | EarlierCommit) -> Commit:
        if isinstance(item, Commit):
            return item
        record = self._log.read(item.index)
        for commit in record.commits if record else ():
            if commit.checkpoint_id == item.checkpoint_id:
                return commit
        raise CorruptDataError(f"record {item.index} lacks the checkpoint of step {item.step}")

    def open_checkpoint(self, step: int | None = None) -> "CheckpointReader":
        """Return the store checkpoint of `step`, or else the newest."""
        if not self.is_readable:
            raise ConfigurationError(
                f"the job {self.name!r} ran with --sandbox, so its checkpoints can only resume it: "
                "they cannot be exported, loaded or passed to --restart-from"
            )
        commits = self.list_retained_commits()
        if not commits:
            raise ConfigurationError(
                f"the job {self.name!r} has no checkpoint in the store; if it is running, "
                "`tideover checkpoint` saves one"
            )
        for commit in commits:
            if step in (None, commit.step):
                return CheckpointReader(self, self._read_commit(commit))
        *lower_steps, highest_step = map(str, sorted({commit.step for commit in commits}))
        steps = " and ".join(filter(None, [", ".join(lower_steps), highest_step]))
        raise ConfigurationError(
            f"the job {self.name!r} has no checkpoint of step {step} in the store, only of step "
            f"{steps}"
        )

    def read_checkpoint(
        self, step: int | None, read: "Callable[[CheckpointReader], Result]"
    ) -> Result:
        """Call `read`. Without `step`, repeat it if the job deletes the checkpoint meanwhile."""
        for _ in range(MAX_ATTEMPT_COUNT - 1 if step is None else 0):
            try:
                return read(self.open_checkpoint())
            except RetiredCheckpointError:
                continue
        return read(self.open_checkpoint(step))


class CheckpointReader:
    """One store checkpoint. Methods block and are thread-safe."""

    def __init__(self, job: StoredJob, commit: Commit) -> None:
        self.job = job
        self.commit = commit
        self._checkpoints = CheckpointStore(job.store, job.description.job_id)
        self._indexes: dict[int, list[PieceEntry]] = {}

    def read_entry(self, rank: int) -> PieceEntry:
        """Return a piece's size and digest, verified against the commit record."""
        group, index = divmod(rank, self.job.description.group_size)
        if group not in self._indexes:
            key = (self.commit.checkpoint_id, group)

            def verify_entries(entries: list[PieceEntry]) -> None:
                if compute_bundle_digest(key, entries) != self.commit.digests[group]:
                    raise CorruptDataError(
                        f"the index of group {group} does not match the commit record's digest"
                    )

            try:
                self._indexes[group] = self._checkpoints.read_index(key, verify_entries)
            except CorruptDataError as error:
                raise self._explain_error(error) from error
        return self._indexes[group][index]

    def read_piece(
        self, rank: int, buffer: memoryview, pace: Pace = lambda byte_count: None
    ) -> PieceReader:
        """Return a rank's verified piece in `buffer`, which has the size from `read_entry`."""
        entry, checkpoint_id = self.read_entry(rank), self.commit.checkpoint_id
        group, index = divmod(rank, self.job.description.group_size)
        try:
            self._checkpoints.download_piece(
                (checkpoint_id, group), index, buffer, entry.digest, pace
            )
            piece = PieceReader(
                buffer, PieceLabel(self.job.description.job_id, checkpoint_id, rank)
            )
            if piece.header.step != self.commit.step:
                raise CorruptDataError(f"the piece of rank {rank} has step {piece.header.step}")
        except CorruptDataError as error:
            raise self._explain_error(error) from error
        return piece

    def _explain_error(self, error: CorruptDataError) -> TideoverError:
        subject = f"the checkpoint of step {self.commit.step} of the job {self.job.name!r}"
        checkpoint_id = self.commit.checkpoint_id
        if all(
            commit.checkpoint_id != checkpoint_id for commit in self.job.list_retained_commits()
        ):
            return RetiredCheckpointError(
                f"{subject} was replaced by newer ones while it was being read; read fewer ranks, "
                "give the job a longer --store-interval or a higher --keep, or stop it"
            )
        if not self._checkpoints.list_bundles(checkpoint_id):
            return ConfigurationError(f"{subject} was deleted, for example by `tideover clean`")
        return CorruptDataError(f"{subject} is corrupt: {error}")
