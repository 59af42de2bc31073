"""Replaces a released job's record 0 and its newest checkpoint, under the same name and id.

Ordering: the converted checkpoint is durable before `job.json` changes, which makes every earlier
release refuse the job. One record then commits it. Until that record exists the upgrade is
incomplete, and the next command repeats it. The released checkpoint is never deleted by the job.
All that is written depends only on the log's tail and on objects that are created once, so any
number of nodes may take part.
"""

import random
import threading
import time
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from tideover.archive.initial_commit import write_initial_commit
from tideover.archive.leases import Leases
from tideover.archive.migration.converter import Converter, RankResult
from tideover.archive.released.jobs import is_released_checkpoint
from tideover.archive.released.receipts import ReceiptLog, get_key_scope
from tideover.errors import CorruptDataError
from tideover.filesystem.content.stored_records import read_or_create_record, read_record
from tideover.filesystem.publication.receipts import ANNOUNCED, append_receipt
from tideover.protocol.identifiers import format_epoch
from tideover.protocol.records import (
    UPGRADE_COUNTER,
    Commit,
    EarlierCommit,
    JobDescription,
    Record,
)
from tideover.store.base import Store
from tideover.store.commit_log import CommitLog

# Not that of an import, whose leases count as a running job.
LEASE_DIRECTORY = "claims/upgrade-leases"


def is_upgraded(log: CommitLog, job: JobDescription) -> bool:
    """Return whether `job` has a complete upgrade."""
    if (upgrade := job.upgrade) is None or upgrade.index < 0:
        return False
    record = log.read(upgrade.index)
    return upgrade.source is None or (
        record is not None and record.checkpoint_id == upgrade.checkpoint_id
    )


def get_released_job(job: JobDescription, tail: Record) -> JobDescription:
    """Return the description that `job` has, or had, in its released format."""
    if (upgrade := job.upgrade) is None:
        return replace(job, identity=tail.identity or job.identity)
    return replace(
        job,
        format_version=upgrade.format_version,
        identity=upgrade.identity,
        cpu_features=upgrade.cpu_features,
        upgrade=None,
    )


def find_source(log: CommitLog, job: JobDescription, tail: Record) -> tuple[Commit, int] | None:
    """Return the newest released store commit, and the index of a record that has it."""
    commit, source = tail.newest_store_commit, job.upgrade.source if job.upgrade else None
    if commit and is_released_checkpoint(job, commit.checkpoint_id):
        return commit, tail.index
    if source is None:
        return None
    record = log.read(source.index)
    for commit in record.commits if record else ():
        if commit.checkpoint_id == source.checkpoint_id:
            return commit, source.index
    raise CorruptDataError(f"record {source.index} lacks the checkpoint of step {source.step}")


def get_checkpoint_id(tail: Record) -> str:
    """Return the id of an upgrade that follows `tail`: above all earlier ids, below all later."""
    return format_epoch((*tail.ballot, UPGRADE_COUNTER + tail.index))


class JobUpgrade:
    """One process's part in the upgrade that follows the record `tail`.

    Args:
        lease_seconds: A task is taken over when its lease has not changed for this long. 0 is
            for the only process that upgrades.
        check_interruption: Called often, in any thread. Its exception ends the attempt.
    """

    def __init__(
        self,
        store: Store,
        job_id: str,
        tail: Record,
        lease_seconds: float,
        check_interruption: Callable[[], None],
    ) -> None:
        self._store, self._tail, self._log = store, tail, CommitLog(store)
        self._checkpoint_id = get_checkpoint_id(tail)
        self._prefix = f"claims/{job_id}/upgrade/{self._checkpoint_id}"
        self._lease_seconds, self._check_interruption = lease_seconds, check_interruption
        self._leases = Leases(
            store, self._checkpoint_id, lease_seconds, check_interruption, LEASE_DIRECTORY
        )
        self._task: int | str = ""
        self._renewed_at, self._renewal_lock = 0.0, threading.Lock()

    def is_superseded(self) -> bool:
        """Return whether the log has another tail, for example that of the complete upgrade."""
        return not self._log.is_tail(self._tail.index)

    def run(self, job: JobDescription, converter: Converter | None) -> None:
        """Return when the job is upgraded, or the log has another tail.

        Args:
            job: The new description. That of the first process to pass the checks counts.
            converter: None if the job has no checkpoint.
        """
        if (decided := self._decide(job, converter)) is None:
            return
        if converter is None:
            self._log.replace_job(decided)
        else:
            self._convert_groups(converter)
            if self._acquire("commit", self.is_superseded):
                self._commit(decided, converter)
        if converter is None or self.is_superseded():
            self._leases.delete_all()

    def _decide(self, job: JobDescription, converter: Converter | None) -> JobDescription | None:
        key = f"{self._prefix}/job"

        def is_decided() -> bool:
            return self._has_object(key) or self.is_superseded()

        while not is_decided():
            if self._acquire("check", is_decided):
                try:
                    if converter:
                        converter.check_job(self._pace)
                except BaseException:
                    self._leases.delete_all()
                    raise
                break
        if self.is_superseded():
            return None
        if (newest := self._tail.newest_commit) and newest.level == "memory":
            self._log.append(self._tail.with_revocation())  # Its holders have exited.
            return None
        data = read_or_create_record(self._store, key, lambda: job)
        return msgspec.msgpack.decode(data, type=JobDescription)

    def _convert_groups(self, converter: Converter) -> None:
        job = converter.checkpoint.job

        def convert_group(group: int) -> list[RankResult]:
            ranks = range(group * job.group_size, (group + 1) * job.group_size)
            published_paths: set[str] = set()
            for rank in ranks:  # Without a receipt, an outdated file would count as the user's.
                receipts = ReceiptLog(self._store, rank, get_key_scope(job))
                published_paths.update(receipts.announced_paths)
                self._pace(0)
            append_receipt(self._store, job.job_id, dict.fromkeys(published_paths, ANNOUNCED))
            return [converter.convert_rank(rank, self._pace) for rank in ranks]

        while not self.is_superseded():
            keys = set(self._store.list_keys(self._prefix))
            pending = [item for item in range(job.group_count) if self._get_key(item) not in keys]
            if not pending:
                return
            free = self._leases.select_free_tasks(pending)
            key = self._get_key(group := random.choice(free or pending))
            if self._acquire(group, lambda: self._has_object(key), may_wait=not free):  # noqa: B023
                read_or_create_record(self._store, key, lambda: convert_group(group))

    def _commit(self, job: JobDescription, converter: Converter) -> None:
        results: list[RankResult] = []
        for group in range(job.group_count):
            self._pace(0)
            data = read_record(self._store, self._get_key(group)) or b""
            results += msgspec.msgpack.decode(data, type=list[RankResult])
        tail, upgrade = self._tail, job.upgrade
        assert upgrade is not None and upgrade.source is not None
        commit = write_initial_commit(
            self._store,
            job,
            converter.settings.files,
            self._checkpoint_id,
            upgrade.source.step,
            converter.combine_ranks(results),
            input_scope=tail.index,
            input_paths=converter.settings.input_paths,
            partial_lines={rank: result.partial_line for rank, result in enumerate(results)},
        )
        if self.is_superseded():
            return
        self._log.replace_job(job)
        self._log.append(_create_record(tail, job, commit))

    def _get_key(self, group: int) -> str:
        return f"{self._prefix}/{group}"

    def _has_object(self, key: str) -> bool:
        return self._store.get_size(key) is not None

    def _acquire(
        self, task: int | str, is_done: Callable[[], bool], *, may_wait: bool = True
    ) -> bool:
        is_acquired = self._leases.acquire(task, is_done, may_wait=may_wait)
        self._task, self._renewed_at = task, time.monotonic()
        return is_acquired

    def _pace(self, byte_count: int) -> None:
        self._check_interruption()
        with self._renewal_lock:
            if 0 < self._lease_seconds / 3 < time.monotonic() - self._renewed_at:
                self._renewed_at = time.monotonic()
                self._leases.renew(self._task)


def _create_record(tail: Record, job: JobDescription, commit: Commit) -> Record:
    """The ranks of this format cannot load a released commit, so those are only `earlier` now."""
    retired = [
        EarlierCommit(item.checkpoint_id, item.step, tail.index, tail.observed_seconds)
        for item in tail.commits
        if item.level == "store"
    ]
    earlier = [
        item
        for item in (*retired, *tail.earlier)
        if is_released_checkpoint(job, item.checkpoint_id)
    ]
    return replace(
        tail.with_commit(commit),
        commits=(commit,),
        earlier=tuple(earlier),
        revoked=(),
        flush=None,
        output=None,
        identity=None,
    )
