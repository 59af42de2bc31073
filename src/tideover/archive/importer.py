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

from tideover.archive.file_copies import FileCopier
from tideover.archive.files import CheckpointFiles
from tideover.archive.indexes import RankImage
from tideover.archive.initial_commit import upload_bytes
from tideover.archive.reader import CheckpointReader
from tideover.archive.run_directory import RunDirectory, TreeFile
from tideover.archive.staged_files import HiddenInputs, StagedFiles, list_changed_paths
from tideover.checkpoint.piece import PieceLabel, PieceReader
from tideover.errors import ConfigurationError
from tideover.filesystem.initial_tables import REMOVED_MODE, InitialFile
from tideover.filesystem.inputs.records import is_below
from tideover.filesystem.layout import Layout
from tideover.filesystem.settings import IMPORT_DIRECTORY, FileServerSettings
from tideover.image.records import SavedFile
from tideover.job import records
from tideover.mpi.hosting.saved_format import SavedRank
from tideover.store.base import Store
from tideover.supervisor.pieces import GroupState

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
        pairs = _pair_directories(self._files.settings, settings)
        self._roots = sorted(pairs.items(), key=lambda pair: -len(pair[0]))

    @functools.cached_property
    def _tree(self) -> RunDirectory:
        return self._files.read_run_directory([os.fsencode(old) for old, _ in self._roots])

    @functools.cached_property
    def _staged_files(self) -> StagedFiles:
        excluded_paths = set(map(os.fsencode, self._settings.hidden_paths))
        find_span_digest = self._files.inputs.find_span_digest
        return StagedFiles(self._tree, self._map_path, find_span_digest, excluded_paths)

    def get_hidden_inputs(self) -> HiddenInputs:
        """Return the paths at which the new job does not see this machine's file."""
        return self._staged_files.hidden_inputs

    def check_source(self, group_count: int) -> None:
        """Raise the refusals that the first `group_count` groups give."""
        for group in range(group_count if self._source.has_state else 0):
            for _ in self._iterate_ranks(group):
                pass

    def copy_checkpoint(self, store: Store, consume: Callable[[int], None]) -> list[InitialFile]:
        """Make all bytes durable in `store`. `consume` is called often, and may raise."""
        import_directory, source = os.fsencode(IMPORT_DIRECTORY), self._source

        def create_file(name: str, data: bytes | memoryview) -> InitialFile:
            path = os.path.join(import_directory, os.fsencode(name))
            return InitialFile(path, stat.S_IFREG | 0o644, 0, upload_bytes(store, data, consume))

        if not source.has_state:
            removals = [
                InitialFile(path, REMOVED_MODE, 0) for path in self._staged_files.removed_paths
            ]
            return [*self._copy_files(store, consume, self._map_path), *removals]
        files = []
        for group in range(source.job.description.group_count):
            for rank, image in self._iterate_ranks(group):
                consume(0)
                state, record = image.get_state(), image.index.record
                open_files = [
                    replace(
                        file,
                        path=self._map_path(file.path) or file.path,
                        initial_path=self._map_path(file.initial_path or b"") or file.initial_path,
                    )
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
        description = self._describe_import()
        files.append(create_file(records.DESCRIPTION_NAME, msgspec.msgpack.encode(description)))
        stage_path = functools.partial(self._map_path, is_staged=True)
        return [*files, *self._copy_files(store, consume, stage_path)]

    def _describe_import(self) -> records.ImportDescription:
        tree, layout = self._tree, Layout(self._settings)
        description = records.ImportDescription(
            self._source.commit.step,
            {f"root-{index}": new for index, (_, new) in enumerate(self._roots)},
            self._staged_files.removed_paths,
            checks_set_up=not self._is_state_only,
            former_paths=list(map(self._map_path, tree.former_paths)),
            uncertain_directories=list(map(self._map_path, tree.uncertain_directories)),
        )
        for path, names, is_complete in tree.list_former_input_entries():
            if trace := layout.trace_shared_path(own_path := self._map_path(path)):
                description.former_names[trace[-1][0]] = sorted(names)
            description.uncertain_directories += [own_path] * (not is_complete)
        return description

    def describe_result(self) -> str:
        """Say what carries over."""
        paths = [
            self._map_path(path)
            for path, item in self._tree.files.items()
            if not stat.S_ISDIR(item.file.mode)
        ]
        items = f"its {len(paths)} file(s)"
        if self._source.has_state:
            items = f"state, the step, the global generators, {items} and the open files' offsets"
            text = f"at job.run, {items} carry over. Other variables and native memory do not"
        else:
            text = f"{items} carry over, and the program starts anew"
        changed_paths = list_changed_paths(self.get_hidden_inputs())
        if names := list(
            map(os.fsdecode, filter(os.path.lexists, sorted({*paths} - {*changed_paths})))
        ):
            text += f". The source's version hides this machine's {_format_names(names)}"
        if names := list(map(os.fsdecode, changed_paths)):
            text += (
                ". The source's version or its removal hides these files of this machine, which "
                f"are new or modified since the source's launch: {', '.join(names)}"
            )
        if names := list(map(os.fsdecode, self._staged_files.visible_paths)):
            text += (
                ". The program sees these new files of this machine, where the source has removed "
                f"or replaced a file or a directory: {_format_names(names)}"
            )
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
            if record.may_have_read_stdin and self._count_read_stdin_bytes(group):
                self._refuse(
                    f"the steps of rank {rank} may have read standard input from a pipe. Give it "
                    "as a file with `< FILE`, or read it to its end in set-up"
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

    def _count_read_stdin_bytes(self, group: int) -> int:
        label = PieceLabel(self._files.settings.job_id, self._source.commit.checkpoint_id, group, 0)
        section = PieceReader(self._source.download_piece(group, 0), label).sections["group"]
        return msgspec.msgpack.decode(section, type=GroupState).stdin_offset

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
        copier, first_paths = FileCopier(self._files, store, consume), dict[int, bytes]()

        def convert_file(item: TreeFile) -> InitialFile:
            file, path = item.file, map_path(item.file.path)
            if first_paths.setdefault(file.inode, path) != path:
                return InitialFile(path, file.mode, 0, first_path=first_paths[file.inode])
            return InitialFile(
                path,
                file.mode,
                file.mtime_ns,
                copier.copy_file(file) if stat.S_ISREG(file.mode) else (),
                self._map_path(file.link_target) or file.link_target,
                extended_attributes=item.extended_attributes,
            )

        files = list(map(convert_file, self._tree.files.values()))
        copier.copy_chunks()
        for path in self._staged_files.kept_directories:
            status = os.lstat(self._map_path(path))
            files.append(InitialFile(map_path(path), status.st_mode, status.st_mtime_ns))
        return files


def _pair_directories(source: FileServerSettings, own: FileServerSettings) -> dict[str, str]:
    """Return the new job's directory for each of the source's. Their order decides nothing."""
    (old_launch, *old_paths), (new_launch, *new_paths) = (
        item.shared_directories for item in (source, own)
    )
    pairs = {source.output_directory: own.output_directory, old_launch: new_launch}
    for base in (old_launch, new_launch):  # The same path, or the same from the launch directory.
        for old in old_paths:
            path = os.path.normpath(os.path.join(base, os.path.relpath(old, old_launch)))
            if old not in pairs and path in new_paths and path not in pairs.values():
                pairs[old] = path
    old_paths = [path for path in old_paths if path not in pairs]
    new_paths = [path for path in new_paths if path not in pairs.values()]
    if len(old_paths) == len(new_paths) == 1:
        pairs[old_paths.pop()] = new_paths.pop()
    if old_paths:
        raise ConfigurationError(
            f"that job has --job-directory {', '.join(old_paths)}, so this one needs as many. Give "
            "each the same path, absolute or from the launch directory; at most one may move, and "
            "then none may be added"
        )
    return pairs


def _has_unfinished_message(rank: SavedRank) -> bool:
    """A receive that nothing has matched is not one: set-up posts it again."""
    engines = [process.engine for process in rank.processes if process.engine]
    requests = (item for engine in engines for item in engine.requests if item.is_active)
    return (
        any(rank.backlogs.values())
        or (bool(rank.backlog_regions) and not rank.has_only_flow_messages)
        or any(engine.messages or engine.message_records for engine in engines)
        or any(
            item.send or item.collective or (item.receive and item.receive.is_complete)
            for item in requests
        )
    )


def _format_names(names: list[str]) -> str:
    return ", ".join(names[:MAX_LISTED_COUNT]) + " and more" * (len(names) > MAX_LISTED_COUNT)
