"""Turns another job's checkpoint into the files of a new job's first commit.

Without `job.run` they are the new job's run directory. With it they are in the import's directory,
next to the ranks' states, until `tideover.job.importing` moves them. The source is only read, and
every write is idempotent, so any process may repeat any part.
"""

import functools
import os
import stat
from collections.abc import Callable, Iterator

import msgspec
from msgspec.structs import replace

from tideover.archive.files import CheckpointFiles
from tideover.archive.indexes import RankImage
from tideover.archive.initial_commit import upload_bytes
from tideover.archive.reader import CheckpointReader
from tideover.errors import ConfigurationError
from tideover.filesystem.content.chunks import get_chunk_key, upload_chunk
from tideover.filesystem.initial_tables import REMOVED_MODE, ChunkRange, InitialFile
from tideover.filesystem.inputs.records import is_below
from tideover.filesystem.manifest import PublishedFile
from tideover.filesystem.publication.manifests import map_in_threads
from tideover.filesystem.publication.output_tree import Part
from tideover.filesystem.settings import IMPORT_DIRECTORY, FileServerSettings
from tideover.image.records import SavedFile
from tideover.job import records
from tideover.mpi.hosting.saved_format import SavedRank
from tideover.store.base import Store

MAX_LISTED_COUNT = 10


class CheckpointImport:
    """Reads `source` for the job that has `settings`.

    Raises:
        ConfigurationError: From any method, if the import is refused.
    """

    def __init__(
        self, source: CheckpointReader, settings: FileServerSettings, *, is_state_only: bool
    ) -> None:
        self._source, self._settings, self._is_state_only = source, settings, is_state_only
        self._files = CheckpointFiles(source)
        old, new = (
            (item.output_directory, *item.shared_directories)
            for item in (self._files.settings, settings)
        )
        if len(old) > len(new):
            raise ConfigurationError(
                f"that job has {len(old) - 2} of --job-directory, so this one needs as many"
            )
        self._roots = sorted(zip(old, new, strict=False), key=lambda pair: -len(pair[0]))

    def check_source(self, group_count: int) -> None:
        """Raise the refusals that the first `group_count` groups give."""
        for file in self._files.list_files():
            if stat.S_ISDIR(file.mode) and file.host_path not in (None, file.path):
                raise ConfigurationError(
                    f"that job has renamed an input directory to {os.fsdecode(file.path)}, which "
                    "an import cannot repeat"
                )
        for group in range(group_count if self._source.has_state else 0):
            for _ in self._iterate_ranks(group):
                pass

    def copy_checkpoint(self, store: Store, consume: Callable[[int], None]) -> list[InitialFile]:
        """Make all bytes durable in `store`. `consume` is called often, and may raise."""
        import_directory, source = os.fsencode(IMPORT_DIRECTORY), self._source

        def create_file(name: str, data: bytes | memoryview) -> InitialFile:
            path = os.path.join(import_directory, os.fsencode(name))
            return InitialFile(path, stat.S_IFREG | 0o644, 0, upload_bytes(store, data, consume))

        removed_paths = list(filter(None, map(self._map_path, self._files.list_removed_paths())))
        if not source.has_state:
            removals = [InitialFile(path, REMOVED_MODE, 0) for path in removed_paths]
            return [*self._copy_files(store, consume, self._map_path), *removals]
        files = []
        for group in range(source.job.description.group_count):
            for rank, image in self._iterate_ranks(group):
                consume(0)
                state, record = image.get_state(), image.index.record
                open_files = [
                    replace(file, path=self._map_path(file.path) or file.path)
                    for file in record.open_files
                ]
                record = replace(record, identities=state.identities, open_files=open_files)
                if self._is_state_only:
                    record.changed_attributes = []
                contents = {
                    records.STATE_NAME: image.read_value(state),
                    records.RECORD_NAME: memoryview(msgspec.msgpack.encode(record)),
                }
                if image.index.scratch:
                    contents[records.SCRATCH_NAME] = image.read_value(image.index.scratch)
                files += [
                    create_file(key.format(rank=rank), item) for key, item in contents.items()
                ]
        names = {f"root-{index}": new for index, (_, new) in enumerate(self._roots)}
        description = records.ImportDescription(source.commit.step, names, removed_paths)
        files.append(create_file(records.DESCRIPTION_NAME, msgspec.msgpack.encode(description)))
        stage_path = functools.partial(self._map_path, is_staged=True)
        return [*files, *self._copy_files(store, consume, stage_path)]

    def describe_result(self) -> str:
        """Say what carries over."""
        paths = [
            self._map_path(file.path)
            for file in self._files.list_files()
            if not stat.S_ISDIR(file.mode) and b"/__pycache__/" not in file.path
        ]
        items = f"its {len(paths)} file(s)"
        if self._source.has_state:
            items = f"state, the step, the global generators, {items} and the open files' offsets"
            text = f"at job.run, {items} carry over. Other variables and native memory do not"
        else:
            text = f"{items} carry over, and the program starts anew"
        if hidden_paths := [os.fsdecode(path) for path in paths if os.path.lexists(path)]:
            text += f". The source's version hides this machine's {_format_names(hidden_paths)}"
        return text

    def _iterate_ranks(self, group: int) -> Iterator[tuple[int, RankImage]]:
        """Yield each rank that can be imported. The group's files are checked after the last."""
        start_time_ns = 0
        for rank in self._source.list_ranks(group):
            image = self._source.open_image(rank)
            image.get_state()
            record = image.index.record
            if record.obstacle:
                raise ConfigurationError(f"rank {rank} cannot be imported: {record.obstacle}")
            if record.changed_names:
                self._refuse(
                    f"the steps of rank {rank} have changed variables outside the state: "
                    f"{_format_names(record.changed_names)}. Keep such values in the state and "
                    "close such files within the step"
                )
            start_time_ns = max(start_time_ns, record.start_time_ns)
            yield rank, image
        saved = self._source.read_mpi_state(group)
        for rank, item in enumerate(saved.ranks, saved.first_rank):
            if _has_unfinished_message(item):
                self._refuse(
                    f"rank {rank} has messages that are sent and not received at the end of the "
                    "step. Complete them within their step"
                )
        paths = [
            os.fsdecode(path) or "an unlinked file"
            for path in self._files.list_private_files(group, start_time_ns)
            if not self._is_cache(path)
        ]
        for path, index in image.image.links:
            file = image.image.files[index]
            is_file = isinstance(file, SavedFile) and stat.S_ISREG(file.mode)
            times_ns = file.times_ns if isinstance(file, SavedFile) and is_file else None
            if path.startswith(b"/dev/shm/") and times_ns and times_ns[1] > start_time_ns:
                paths.append(os.fsdecode(path))
        if paths:
            self._refuse(
                f"its steps have left temporary files: {_format_names(sorted(paths))}. Write them "
                "to the output directory"
            )

    def _is_cache(self, path: bytes) -> bool:
        is_in_home = path.startswith(os.fsencode(f"{self._settings.home_directory}/."))
        temporary_directories = [
            os.fsencode(item)
            for item in self._settings.private_directories
            if item.startswith(f"{self._settings.home_directory}/.")
        ]
        return b"/__pycache__/" in path or (
            is_in_home and not is_below(path, temporary_directories)
        )

    def _refuse(self, reason: str) -> None:
        if not self._is_state_only:
            raise ConfigurationError(f"{reason}, or pass --state-only to go on without them")

    def _map_path(self, path: bytes, *, is_staged: bool = False) -> bytes:
        """Return the new job's path for one of the source's, or b"" outside its directories."""
        for index, (old, new) in enumerate(self._roots):
            if is_below(path, [prefix := os.fsencode(old)]):
                root = f"{IMPORT_DIRECTORY}/root-{index}" if is_staged else new
                return os.fsencode(root) + path.removeprefix(prefix)
        return b""

    def _copy_files(
        self, store: Store, consume: Callable[[int], None], map_path: Callable[[bytes], bytes]
    ) -> list[InitialFile]:
        contents, digests = self._files.open_contents(), set[bytes]()
        first_paths: dict[int, bytes] = {}

        def convert_part(part: Part) -> Iterator[ChunkRange]:
            if part.input_path:  # The job has changed only a part of an input.
                yield from upload_bytes(store, contents.read_part(part), consume)
            else:
                digests.add(part.digest)
                yield ChunkRange(part.size, part.digest, part.offset)

        def convert_file(file: PublishedFile, path: bytes) -> InitialFile:
            if first_paths.setdefault(file.inode, path) != path:
                return InitialFile(path, file.mode, 0, first_path=first_paths[file.inode])
            parts = contents.describe_file(file).parts if stat.S_ISREG(file.mode) else []
            ranges = tuple(item for part in parts for item in convert_part(part))
            link_target = self._map_path(file.link_target) or file.link_target
            return InitialFile(path, file.mode, file.mtime_ns, ranges, link_target)

        def copy_chunk(digest: bytes) -> None:
            consume(0)
            if store.get_size(key := get_chunk_key(digest)) is None:
                upload_chunk(store, digest, self._files.read_chunk(digest), consume)
            else:
                store.sync_keys([key])

        files = [
            convert_file(file, path)
            for file in self._files.list_files()
            # A cached module would be used if the changed program had its time and size.
            if (path := map_path(file.path)) and b"__pycache__" not in path.split(b"/")
        ]
        map_in_threads(copy_chunk, digests - {b""})
        return files


def _has_unfinished_message(rank: SavedRank) -> bool:
    """A receive that nothing has matched is not one: set-up posts it again."""
    engines = [process.engine for process in rank.processes if process.engine]
    requests = (item for engine in engines for item in engine.requests if item.is_active)
    return (
        any(rank.backlogs.values())
        or any(engine.messages for engine in engines)
        or any(
            item.send or item.collective or (item.receive and item.receive.is_complete)
            for item in requests
        )
    )


def _format_names(names: list[str]) -> str:
    return ", ".join(names[:MAX_LISTED_COUNT]) + " and more" * (len(names) > MAX_LISTED_COUNT)
