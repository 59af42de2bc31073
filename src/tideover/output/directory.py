"""A rank's node-local output directory, which is saved and restored with the rank's state."""

import os
import stat
from collections.abc import Iterable, Set
from itertools import groupby
from pathlib import Path

import msgspec

from tideover.errors import ProgramError
from tideover.output.manifest import (
    ChunkReference,
    DirectoryEntry,
    FileEntry,
    LogicalTime,
    Manifest,
    OutputSection,
    SetupPaths,
    SymbolicLinkEntry,
    Transfers,
    compute_digest,
    encode_section_prefix,
)
from tideover.output.open_files import (
    OpenFileTracker,
    get_descriptor,
    list_file_handlers,
    list_writable_files,
)
from tideover.output.restore import RestorePlan
from tideover.output.scanner import (
    FileScanner,
    list_tree,
    open_for_reading,
    read_into,
    read_symbolic_link,
)
from tideover.output.setup_names import (
    DIRECTORY,
    FILE,
    create_alias,
    have_equal_suffixes,
    is_alias,
    match_names,
    rename_setup_path,
)
from tideover.store.keys import InvalidKeyError, validate_key


class OutputSnapshot:
    """A section of `byte_count` bytes. The directory must not change before `write_to` returns."""

    def __init__(self, root: Path, encoded_manifest: bytes, inline: list[ChunkReference]) -> None:
        self._root = root
        self._inline = inline
        self._prefix = encode_section_prefix(encoded_manifest, inline)
        self.byte_count = len(self._prefix) + sum(reference.size for reference in inline)

    def write_to(self, buffer: memoryview) -> None:
        """Write the section to the start of `buffer`."""
        view = memoryview(buffer).cast("B")
        if len(view) < self.byte_count:
            raise ValueError(f"buffer has {len(view)} bytes, the section needs {self.byte_count}")
        offset = len(self._prefix)
        view[:offset] = self._prefix
        for path, references in groupby(self._inline, lambda reference: reference.path):
            try:
                descriptor = open_for_reading(self._root, path)
            except FileNotFoundError as error:
                raise create_modification_error(path) from error
            try:
                for reference in references:
                    target = view[offset : offset + reference.size]
                    size = read_into(descriptor, target, reference.offset)
                    if compute_digest(target[:size]) != reference.digest:
                        raise create_modification_error(path)
                    offset += size
            finally:
                os.close(descriptor)


def create_modification_error(path: str) -> ProgramError:
    """Return the error for a file that changed while the rank was paused."""
    return ProgramError(
        f"output file {path!r} changed during a checkpoint; threads and child processes must "
        "finish their writes within the step"
    )


def check_path(path: str, status: os.stat_result) -> None:
    """Raise `ProgramError` unless a manifest and the store can represent this directory entry."""
    try:
        validate_key(path)
    except InvalidKeyError as error:
        raise ProgramError(f"output path {path!r} cannot be published: {error}") from error
    if stat.S_IFMT(status.st_mode) not in (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK):
        raise ProgramError(
            f"output path {path!r} is a pipe, socket or device; create it with tempfile, outside "
            "the output directory"
        )


class OutputDirectory:
    """Snapshots and restores the directory `path`, which is created if it does not exist.

    Its other public attributes are saved in the `Manifest`.
    """

    def __init__(self, path: Path) -> None:
        self.path = Path(path)
        self.path.mkdir(parents=True, exist_ok=True)
        self.appended_paths: set[str] = set()
        self.change_times: dict[str, LogicalTime] = {}
        self.unannounced_directories: list[str] = []
        self.transfers: Transfers | None = None
        self._directory_creators: dict[str, int] = {}
        self._setup_paths: SetupPaths | None = None
        self._aliases: dict[str, str] = {}
        self._root = self.path.resolve()
        self._scanner = FileScanner(self._root)
        self._open_files = OpenFileTracker(self._root)
        self._stored_digests: set[str] = set()
        self._manifest = Manifest()
        self._encoded_manifest = msgspec.msgpack.encode(self._manifest)
        self._inline: list[ChunkReference] = []

    def note_foreign_directory(self, path: str, rank: int) -> None:
        """Note that the directory `path` exists because `rank` has announced it."""
        if self._setup_paths is None:
            self._directory_creators[path] = rank

    def add_appended_paths(self, absolute_paths: Iterable[bytes]) -> None:
        """Note files that were opened in append mode."""
        for path in map(os.fsdecode, absolute_paths):
            self.appended_paths.add(os.path.relpath(os.path.realpath(path), self._root))

    def finish_setup(self, job_id: str) -> None:
        """Note the paths and the open files that every process of the rank has after step 0."""
        self._open_files.finish_setup()
        kinds = {
            path: str(self._directory_creators.get(path, DIRECTORY))
            if stat.S_ISDIR(status.st_mode)
            else FILE
            for path, status in list_tree(self._root).items()
            if path.isprintable()
        }
        self._setup_paths = SetupPaths(job_id, kinds)

    def check_open_files(self) -> None:
        """Flush the open files. Raise `ProgramError` for one that a rollback could not restore.

        Save the program's variables before, since they may hold such files.
        """
        self._open_files.check_files()

    def flush_open_files(self) -> None:
        """Flush every file that this process has open for writing in the directory."""
        self._open_files.flush_files()

    def mark_stored(self, digests: Iterable[str]) -> None:
        """Record that the store holds these chunks, so that later snapshots omit their bytes."""
        self._stored_digests.update(digests)

    def snapshot(self, excluded_paths: Set[str] = frozenset()) -> OutputSnapshot:
        """Describe all but `excluded_paths`. Only files that may have changed are read."""
        try:
            manifest = self._build_manifest(excluded_paths)
        except (FileNotFoundError, PermissionError) as error:
            raise ProgramError(
                f"output path {error.filename!r} cannot be read at a checkpoint: {error.strerror}"
            ) from error
        if manifest != self._manifest:
            self._set_manifest(manifest)
        self._inline = [item for item in self._inline if item.digest not in self._stored_digests]
        return OutputSnapshot(self._root, self._encoded_manifest, self._inline)

    def find_missing_chunks(self, section: OutputSection) -> list[ChunkReference]:
        """Return the chunks that `restore` needs and that are neither inline nor in the directory.

        The result is valid until the directory changes, so call `flush_open_files` first.
        """
        return self._plan_restore(section).missing_chunks

    def restore(self, section: OutputSection, staging_directory: Path) -> None:
        """Make the directory equal to the section's manifest. Repeatable after an interruption.

        `staging_directory` holds the missing chunks in files named by digest. Chunks that move
        within the output directory are added to it.
        """
        self._plan_restore(section).apply(staging_directory)
        for path, target in self._aliases.items():
            create_alias(self._root, path, target)
        self._open_files.restore_offsets(section.manifest.offsets)
        self.adopt_section(section)

    def adopt_section(self, section: OutputSection) -> None:
        """Continue from a section that another process wrote, without changing the directory.

        Later snapshots keep its chunk boundaries and omit the chunks that it does not inline.
        """
        digests = {reference.digest for reference in section.manifest.list_chunks()}
        self.mark_stored(digests - section.inline_chunks.keys())
        self.appended_paths = set(section.manifest.appended_paths)
        self.change_times = dict(section.manifest.change_times)
        self.unannounced_directories = list(section.manifest.unannounced_directories)
        self._set_manifest(section.manifest)

    def _plan_restore(self, section: OutputSection) -> RestorePlan:
        self._root.mkdir(parents=True, exist_ok=True)
        self._adopt_setup_names(section.manifest)
        return RestorePlan(self._root, self._scanner, section)

    def _adopt_setup_names(self, manifest: Manifest) -> None:
        own, saved = self._setup_paths, manifest.setup_paths
        if own is None or saved is None:
            return
        renames = match_names(own.kinds, saved.kinds)
        if own.job_id != saved.job_id:
            self._adopt_imported_names(own, renames, manifest)
            return
        for path, target in renames.items():
            self._rename_path(path, target)
        self._setup_paths = saved

    def _adopt_imported_names(
        self, own: SetupPaths, renames: dict[str, str], manifest: Manifest
    ) -> None:
        """`manifest` is from another program, so only files that both keep open are paired."""
        kinds, source_open_paths = own.kinds, {*manifest.offsets, *manifest.appended_paths}
        for path, target in renames.items():
            is_continued = any(Path(item).is_relative_to(target) for item in source_open_paths)
            if (
                is_continued
                and have_equal_suffixes(path, target)
                and any(Path(item).is_relative_to(path) for item in self._list_open_paths())
            ):
                self._rename_path(path, target)
                kinds = {
                    target + item[len(path) :] if Path(item).is_relative_to(path) else item: kind
                    for item, kind in kinds.items()
                }
        self._setup_paths = SetupPaths(own.job_id, kinds)
        source_paths = {entry.path for entry in manifest.files}
        source_paths.update(manifest.setup_paths.kinds if manifest.setup_paths else ())
        if paths := (self._list_open_paths() & kinds.keys()) - source_paths:
            raise ProgramError(
                f"set-up keeps the output file {min(paths)!r} open, but the checkpoint from "
                "--restart-from has no file that it could continue. Use the source's file name, "
                "or open the file in append mode within each step"
            )

    def _list_open_paths(self) -> set[str]:
        """Omit the files of `logging` handlers, which reopen a file that a restore has removed."""
        descriptors = {get_descriptor(handler.stream) for handler in list_file_handlers()}
        files = list_writable_files(f"{self._root}/")
        return {file.path for file in files if file.descriptor not in descriptors}

    def _rename_path(self, path: str, target: str) -> None:
        rename_setup_path(self._root, path, target)
        self._aliases[path] = target
        self._open_files.rename_path(path, target)

    def _build_manifest(self, excluded_paths: Set[str]) -> Manifest:
        files: list[FileEntry] = []
        directories: list[DirectoryEntry] = []
        symbolic_links: list[SymbolicLinkEntry] = []
        hard_links: dict[str, str] = {}
        first_paths: dict[int, str] = {}  # By inode.
        tree = list_tree(self._root)
        for path in sorted(tree.keys() - excluded_paths):
            status = tree[path]
            if not (entry := self._scanner.get_cached_entry(path, status)):
                check_path(path, status)
            if stat.S_ISREG(status.st_mode):
                files.append(entry or self._scanner.hash_file(path))
                if status.st_nlink > 1 and first_paths.setdefault(status.st_ino, path) != path:
                    hard_links[path] = first_paths[status.st_ino]
            elif stat.S_ISDIR(status.st_mode):
                mode = stat.S_IMODE(status.st_mode)
                directories.append(DirectoryEntry(path, mode, status.st_mtime_ns))
            elif not is_alias(self._root / path):
                symbolic_links.append(read_symbolic_link(self.path, path))
        self.appended_paths &= tree.keys()
        self._prune_change_times(tree)
        return Manifest(
            tuple(files),
            tuple(directories),
            tuple(symbolic_links),
            hard_links,
            tuple(sorted(self.appended_paths)),
            tuple(self.unannounced_directories),
            self.transfers,
            self._open_files.offsets,
            self._setup_paths,
            dict(self.change_times),
        )

    def _prune_change_times(self, tree: dict[str, os.stat_result]) -> None:
        """Keep the empty files, and the removed ones that a checkpoint may have published."""
        if self.change_times:
            earlier = self._manifest
            earlier_paths = {*earlier.change_times, *(entry.path for entry in earlier.files)}
            self.change_times = {
                path: time
                for path, time in self.change_times.items()
                if (not tree[path].st_size if path in tree else path in earlier_paths)
                and path.isprintable()
            }

    def _set_manifest(self, manifest: Manifest) -> None:
        self._scanner.retain_entries(manifest.files)
        self._inline = manifest.list_chunks()
        self._encoded_manifest = msgspec.msgpack.encode(manifest)
        self._manifest = manifest
