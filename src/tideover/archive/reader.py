"""Reads the verified pieces of a store checkpoint. It never writes to the job."""

import functools
import threading
from collections.abc import Callable, Iterator
from typing import TypeVar

import numpy as np

from tideover.archive.files import CheckpointFiles
from tideover.archive.indexes import RankImage
from tideover.archive.released import piece as released
from tideover.archive.released.jobs import get_released_identity, is_released_checkpoint
from tideover.archive.stored_pages import Pages, StoredPages
from tideover.checkpoint.pages import PAGE_BYTES, ZERO_DIGEST, PageReader
from tideover.checkpoint.piece import PieceLabel, PieceReader
from tideover.errors import ConfigurationError, CorruptDataError, TideoverError
from tideover.image.records import Image, decode_image
from tideover.mpi.hosting.saved_format import SavedGroup, decode_group
from tideover.protocol.records import EXECUTABLE_KEY, Commit, EarlierCommit, JobDescription
from tideover.store.base import RejectedRequestError, Store
from tideover.store.checkpoints import CheckpointStore, PieceEntry
from tideover.store.commit_log import CommitLog
from tideover.store.directory import MissingRootError
from tideover.store.location import open_store
from tideover.store.packs import Indices, PackStore, find_digests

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
        self.description: JobDescription = description
        self.rank_count = description.rank_count

    def list_existing_commits(self) -> list[Commit]:
        """Return the readable commits that `tideover clean` has left, newest first."""
        checkpoints = CheckpointStore(self.store, self.description.job_id)
        commits = self._list_readable_commits()
        return [item for item in commits if checkpoints.list_bundles(item.checkpoint_id)]

    def list_resumable_commits(self) -> list[Commit]:
        """Return the store commits of a job that has not finished, newest first."""
        if (tail := self._log.read_tail()) is None or tail.kind == "finish":
            return []
        return [commit for commit in tail.commits if commit.level == "store"]

    def _list_readable_commits(self, *, accepts_any_cut: bool = False) -> list[Commit]:
        """Return those at a step boundary, and without `job.run` the one after the ranks' exit.

        With `accepts_any_cut`, a job without `job.run` needs no boundary after its ranks' launch.
        """
        tail = self._log.read_tail()
        commits = list(
            filter(self._has_ranks, map(self._read_commit, self.list_retained_commits()))
        )
        # `tideover.init` resets the count of collectives, so a higher step can be an earlier one.
        commits.sort(key=lambda commit: commit.order, reverse=True)
        newer_commits = filter(self._has_ranks, tail.commits if tail else ())
        if not any(map(self._follows_job_run, (*commits, *newer_commits))):
            return [
                item
                for item in commits
                if item.is_final or item.is_boundary or (accepts_any_cut and item.cut_number > 1)
            ]
        return [item for item in commits if item.is_boundary and item.stage in ("steps", "return")]

    def _follows_job_run(self, commit: Commit) -> bool:
        """Formats 1 and 2 store no stage."""
        if is_released_checkpoint(self.description, commit.checkpoint_id):
            return EXECUTABLE_KEY not in get_released_identity(self.description)
        return commit.stage != "collectives"

    def _has_ranks(self, commit: Commit) -> bool:
        """The first commit of an import or an upgrade has only files."""
        is_released = is_released_checkpoint(self.description, commit.checkpoint_id)
        return is_released or commit.cut_number > 0

    def list_retained_commits(self) -> list[Commit | EarlierCommit]:
        """Return the store commits that the job has not deleted, highest step first."""
        if (tail := self._log.read_tail()) is None:
            return []
        commits: list[Commit | EarlierCommit] = [
            *(commit for commit in tail.commits if commit.level == "store"),
            *tail.earlier,
        ]
        source = self.description.upgrade and self.description.upgrade.source
        if source and all(item.checkpoint_id != source.checkpoint_id for item in commits):
            commits.append(source)
        return sorted(commits, key=lambda commit: -commit.step)

    def _read_commit(self, item: Commit | EarlierCommit) -> Commit:
        if isinstance(item, Commit):
            return item
        record = self._log.read(item.index)
        for commit in record.commits if record else ():
            if commit.checkpoint_id == item.checkpoint_id:
                return commit
        raise CorruptDataError(f"record {item.index} lacks the checkpoint of step {item.step}")

    def open_checkpoint(
        self, step: int | None = None, *, accepts_any_cut: bool = False
    ) -> "CheckpointReader":
        """Return the store checkpoint of `step`, or else the newest."""
        commits = self._list_readable_commits(accepts_any_cut=accepts_any_cut)
        if not commits:
            raise ConfigurationError(
                f"the job {self.name!r} has no checkpoint in the store that is at a step boundary; "
                "if it is running, `tideover checkpoint` saves one"
            )
        for commit in commits:
            if step in (None, commit.step):
                return CheckpointReader(self, commit)
        *lower_steps, highest_step = map(str, sorted({commit.step for commit in commits}))
        steps = " and ".join(filter(None, [", ".join(lower_steps), highest_step]))
        raise ConfigurationError(
            f"the job {self.name!r} has no checkpoint of step {step} in the store, only of step "
            f"{steps}"
        )

    def open_retained_checkpoint(self, checkpoint_id: str) -> "CheckpointReader":
        """Return one of `list_retained_commits`, at a step boundary or not."""
        commits = {item.checkpoint_id: item for item in self.list_retained_commits()}
        return CheckpointReader(self, self._read_commit(commits[checkpoint_id]))

    def read_checkpoint(
        self,
        step: int | None,
        read: "Callable[[CheckpointReader], Result]",
        *,
        accepts_any_cut: bool = False,
    ) -> Result:
        """Call `read`. Without `step`, repeat it if the job deletes the checkpoint meanwhile."""
        for _ in range(MAX_ATTEMPT_COUNT - 1 if step is None else 0):
            try:
                return self.open_checkpoint(accepts_any_cut=accepts_any_cut).call_reader(read)
            except RetiredCheckpointError:
                continue
        return self.open_checkpoint(step, accepts_any_cut=accepts_any_cut).call_reader(read)


class CheckpointReader:
    """One store checkpoint. Methods block and are thread-safe.

    Attributes:
        is_released: It has format 1 or 2.
        has_state: It has the state of `job.run`.
    """

    def __init__(self, job: StoredJob, commit: Commit) -> None:
        self.job = job
        self.commit = commit
        description = job.description
        self._checkpoints = CheckpointStore(job.store, description.job_id)
        self.read_entries = functools.cache(self._read_entries)
        self._open_group, self._lock = functools.lru_cache(1)(self._read_group), threading.Lock()
        packs = PackStore(job.store, description.job_id)
        self._open_pages = functools.lru_cache(2)(
            lambda group: StoredPages(packs, (commit.checkpoint_id, group))
        )
        self.is_released = is_released_checkpoint(description, commit.checkpoint_id)
        if self.is_released:
            self.has_state = EXECUTABLE_KEY not in get_released_identity(description)
        else:
            self.has_state = commit.stage in ("steps", "return")

    def call_reader(self, read: "Callable[[CheckpointReader], Result]") -> Result:
        """Return `read(self)`. Chunks and released pieces vanish with a retired checkpoint too."""
        try:
            return read(self)
        except CorruptDataError as error:
            if isinstance(explained := self._explain_error(error), RetiredCheckpointError):
                raise explained from error
            raise

    def list_ranks(self, group: int) -> range:
        """Return the ranks of `group`."""
        return self.job.description.list_ranks(group)

    def get_piece_size(self, rank: int) -> int:
        """Return the bytes of a rank's piece."""
        group, index = divmod(rank, self.job.description.group_size)
        return self.read_entries(group)[index].total_bytes

    def download_piece(self, group: int, index: int) -> memoryview:
        """Return a piece that is verified against the commit record."""
        entry, key = self.read_entries(group)[index], (self.commit.checkpoint_id, group)
        buffer = np.empty(entry.byte_count, np.uint8).data
        try:
            self._checkpoints.download_piece(key, index, buffer, entry.digest, lambda _: None)
        except CorruptDataError as error:
            raise self._explain_error(error) from error
        return buffer

    def read_state(self, rank: int) -> memoryview:
        """Return a rank's encoded state, or in formats 1 and 2 a compiled model's section."""
        if not self.is_released:
            image = self.open_image(rank)
            return image.read_value(image.get_state())
        description = self.job.description
        label = released.PieceLabel(description.job_id, self.commit.checkpoint_id, rank)
        piece = released.PieceReader(
            self.download_piece(*divmod(rank, description.group_size)), label
        )
        self._check_step(piece.header.step)
        return piece.state

    def open_image(self, rank: int) -> RankImage:
        """Return a rank of a checkpoint in format 3 that `has_state`."""
        group = rank // self.job.description.group_size
        with self._lock:
            first_piece, image = self._open_group(group)

        def read_pages(index: int) -> PageReader:
            section = (self._open_piece(group, index) if index else first_piece).sections["pages"]
            return self._download_pages(group, index, section)

        def read_file(inode: int, start: int, size: int) -> Iterator[tuple[int, bytes]]:
            return self._files.iterate_written_bytes(group, inode, start, size)

        return RankImage(image, rank, read_pages, read_file)

    @functools.cached_property
    def _files(self) -> CheckpointFiles:
        return CheckpointFiles(self)

    def read_mpi_state(self, group: int) -> SavedGroup:
        """Return the requests and messages of a group of a checkpoint in format 3."""
        with self._lock:
            return decode_group(bytes(self._open_group(group)[0].sections["mpi"]))

    def _download_pages(self, group: int, index: int, section: memoryview) -> PageReader:
        reader = PageReader(section)
        if not self.read_entries(group)[index].page_count:
            return reader
        digests = np.frombuffer(reader.digests, np.int64).reshape(-1, 2)
        sources = find_digests(digests, digests)
        is_zero = (digests == np.frombuffer(ZERO_DIGEST, np.int64)).all(axis=1)
        positions = np.flatnonzero((sources == np.arange(len(digests))) & ~is_zero)
        pages, stored = np.zeros((len(digests), PAGE_BYTES), np.uint8), self._open_pages(group)

        def accept_pages(indices: Indices, buffer: Pages, rows: Indices) -> None:
            pages[positions[indices]] = buffer[rows]

        try:
            for page_range in stored.find_ranges(digests[positions]):
                stored.download_range(page_range, accept_pages, lambda _: None)
        except CorruptDataError as error:
            raise self._explain_error(error) from error
        return PageReader(
            section, lambda start, count: pages[sources[start : start + count]].ravel().data
        )

    def _read_group(self, group: int) -> tuple[PieceReader, Image]:
        piece = self._open_piece(group, 0)
        return piece, decode_image(piece.sections["image"])

    def _open_piece(self, group: int, index: int) -> PieceReader:
        label = PieceLabel(self.job.description.job_id, self.commit.checkpoint_id, group, index)
        piece = PieceReader(self.download_piece(group, index), label)
        self._check_step(piece.step)
        return piece

    def _check_step(self, step: int) -> None:
        if step != self.commit.step:
            raise self._explain_error(CorruptDataError(f"a piece has step {step}"))

    def _read_entries(self, group: int) -> list[PieceEntry]:
        """Return the pieces' sizes and digests, verified against the commit record."""
        try:
            return self._checkpoints.read_committed_index(self.commit, group)
        except CorruptDataError as error:
            raise self._explain_error(error) from error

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
