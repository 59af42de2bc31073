"""Saves and restores the temporary files that steps leave for the code after `job.run`.

A root is a path that `tempfile` has named, or one in the temporary directory that the rank creates.
So is any other directory of set-up whose name has a number, such as a process id, but a piece only
names its files. Only the files that the rank itself has written are changed, since other ranks may
use a root too.
"""

import collections
import contextlib
import difflib
import glob
import os
import re
import stat
import tempfile
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

import msgspec
import xxhash

from tideover.errors import ProgramError
from tideover.rank.files.file_origins import FileOrigins
from tideover.rank.files.offsets.native_streams import has_random_access_format
from tideover.rank.files.renamed_files import mark_earlier_path, read_current_path, remove_mark
from tideover.rank.files.scope import FileScope
from tideover.rank.files.setup_identifiers import (
    Identifiers,
    replace_identifiers,
    select_identifiers,
)
from tideover.rank.files.temporary_merges import TemporaryMerges, has_current_time
from tideover.system_calls import list_descriptor_paths, read_descriptor_flags

# Per rank. Larger files are usually scratch, and the use of one that a fault has lost is an error.
MAX_SAVED_BYTES = 16 << 20
_DELETED_SUFFIX = b" (deleted)"
# A process id, a time or a UUID.
_NUMBER = re.compile(rb"[0-9a-f-]*[0-9][0-9a-f-]*")


class _SavedFile(msgspec.Struct, array_like=True):
    """`content` is None if it was not saved. A `size` of -1 matches no file."""

    mode: int
    size: int
    modified_ns: int
    content: bytes | None = None

    def matches(self, other: "_SavedFile | None") -> bool:
        if other is None or stat.S_ISDIR(self.mode):
            return other is not None
        return (self.size, self.modified_ns) == (other.size, other.modified_ns)


class SavedRoot(msgspec.Struct):
    """The changes below `path` since step 0. A name is a path without that prefix.

    Attributes:
        key: Identifies a root of set-up, which has another `path` in each process.
        is_shared: `path` is not from `tempfile`, so another process may have newer contents there.
        files: None for a file of set-up that has been removed.
        foreign_path: A file in the root that the rank has not written.
        earlier_paths: Those of the root in the rank's earlier processes.
        pid: That of the process that saved it, unless it equals the rank.
        path_identifiers: Those of that process which `path` has.
        inode: That of a root of set-up.
    """

    path: bytes
    key: str = ""
    is_shared: bool = False
    files: dict[bytes, _SavedFile | None] = {}
    foreign_path: bytes = b""
    earlier_paths: list[bytes] = []
    pid: int = 0
    path_identifiers: Identifiers = {}
    inode: int = 0


@dataclass
class _Root:
    """`names` were written at any time, and `setup_files` existed after step 0.

    Attributes:
        aliases: For a name, the earlier process's path through which this one has written it.
    """

    saved: SavedRoot
    names: set[bytes] = field(default_factory=lambda: {b""})
    setup_files: dict[bytes, _SavedFile] = field(default_factory=dict)
    lost_names: set[bytes] = field(default_factory=set)
    aliases: dict[bytes, bytes] = field(default_factory=dict)
    saves_contents: bool = True
    listing_error: str | None = None  # For the next read.
    missing_path: bytes = b""  # A `foreign_path` that this process lacks.
    descriptor_target: bytes = b""  # For a file without a name.


class TemporaryFiles:
    """Those of the process `pid` and its children. Paths are real paths."""

    def __init__(
        self, scope: FileScope, rank: int, pid: int, origins: FileOrigins | None = None
    ) -> None:
        self._origins, self._restored_step = origins or FileOrigins(), 0
        self.record: list[SavedRoot] = []
        self.removed_files: list[SavedRoot] = []  # Of set-up, with names not from `tempfile`.
        self.identifiers: Identifiers = {}
        self._scope, self._rank, self._pid = scope, rank, pid
        self.directory = os.path.realpath(tempfile.gettempdirb())
        self.merges = TemporaryMerges(scope)
        self._roots: dict[bytes, _Root] = {}
        self._earlier_identifiers: dict[int, Identifiers] = {}  # Those replaced, by process id.
        self._setup_paths: set[bytes] = set()
        self._own_setup_paths: dict[bytes, bytes] = {}  # By the path of an earlier set-up.
        self._pending_roots: list[SavedRoot] = []
        self._shared_setup_files: dict[bytes, _SavedFile] = {}
        self._pending_removals: list[SavedRoot] = []
        self._created_paths: set[bytes] = set()  # By this process's steps, in shared directories.
        self._lost_target = b""  # Of the rename that is being observed.
        self._unnamed_file_directories: set[bytes] = set()
        self.has_setup_copies = False  # `pair_setup_files` has marked an earlier process's file.
        self._has_started_steps = self._is_restored = self._has_returned = False

    @property
    def is_idle(self) -> bool:
        """Whether there is nothing to save."""
        return not self._roots

    @property
    def checks_listings(self) -> bool:
        """Whether `check_listing` is needed. Any thread may ask."""
        may_merge = self._has_returned and not self._scope.is_compiled
        return may_merge or (self._is_restored and bool(self._roots))

    def includes(self, path: bytes) -> bool:
        """Return whether `path` is below a root."""
        return self._find_root(path) is not None

    def is_private(self, path: bytes) -> bool:
        """Return whether `path` is below a root from `tempfile`, so that it rolls back."""
        root = self._find_root(path)
        return root is not None and not root.saved.is_shared

    def is_restored(self, path: bytes) -> bool:
        """Return whether `path` rolls back, or is an up-to-date earlier path of such a file."""
        if self.includes(path) or not (aliased := self._find_earlier_root(path)):
            return self.is_private(path)
        return not (aliased[0].saved.is_shared or _is_stale(*aliased, path))

    def add_root(self, path: bytes, *, is_shared: bool = False) -> None:
        """Observe the creation of `path`. Without `is_shared`, `tempfile` has named it."""
        saves_contents = not is_shared or self._scope.is_temporary(path)
        is_root = saves_contents or _NUMBER.search(os.path.basename(path))
        bases = (self._scope.working_prefix, self.directory + b"/")
        is_base = any(base.startswith(path + b"/") for base in bases)
        is_known = self.is_private(path) or path in self._roots
        if is_root and not (self._scope.is_compiled or is_base or is_known):
            saved = SavedRoot(path, is_shared=is_shared)
            self._roots[path] = _Root(saved, saves_contents=saves_contents)

    def add_unnamed_file(self, directory: bytes) -> None:
        """Observe an open with `O_TMPFILE`."""
        if not self._scope.is_compiled:
            self._unnamed_file_directories.add(directory)

    def observe_write(self, path: bytes, step: int, *, is_replaced: bool) -> None:
        """Observe a change. With `is_replaced`, the earlier contents no longer matter."""
        if root := self._find_root(path):
            _link_aliases(root)
            root.names.add(name := path.removeprefix(root.saved.path))
            root.lost_names -= {name} if is_replaced else set()
            if path == self._lost_target:
                root.lost_names.add(name)
                self._lost_target = b""
        elif aliased := self._find_earlier_root(path):  # The program has kept an earlier path.
            root, name = aliased
            if is_replaced or not _is_stale(root, name, path):
                root.lost_names.discard(name)
                root.aliases[name] = path
            else:
                root.lost_names.add(name)
        elif step > 0 and self._scope.is_temporary(path) and not self._scope.is_compiled:
            saved = SavedRoot(path, is_shared=True, earlier_paths=self._list_lost_copies(path))
            self._roots[path] = _Root(saved)
            for earlier_path in saved.earlier_paths:
                self.merges.add_earlier_path(earlier_path, path, is_marked=True)

    def _list_identifiers(self) -> list[bytes]:
        return [b"%d" % self._pid, *self.identifiers.values()]

    def _list_lost_copies(self, path: bytes) -> list[bytes]:
        """Return the paths at which a lost step of an earlier process has left this new file."""
        paths = set()
        for pid, identifiers in self._earlier_identifiers.items():
            earlier_path = replace_identifiers(path, self.identifiers, identifiers)
            own_pid = rb"(?<![0-9])%d(?![0-9])" % self._pid
            paths.add(re.sub(own_pid, b"%d" % pid, earlier_path) if pid else earlier_path)
        return [
            item
            for item in sorted(paths - {path})
            if os.path.isfile(item) and not (item in self._roots or self._find_earlier_root(item))
        ]

    def mark_new_file(self, path: bytes, step: int) -> None:
        """Note the `step` that creates a file which its repetition would name differently."""
        root = self._find_root(path)
        if step > 0 and root and self._scope.is_temporary(path) and not os.path.lexists(path):
            is_unique = not root.saved.is_shared and root.saved.path == path
            if is_unique or has_current_time(os.path.basename(path)):
                self._origins.add_value(path, "step", step)

    def mark_process_file(self, path: bytes, step: int, *, is_created: bool) -> None:
        """Note the `step` that creates a file in a shared directory with this process's identifier.

        Without `is_created`, the file comes from another path, and may be another process's.
        """
        if not is_created:
            self._created_paths.discard(path)
        elif step > 0 and (root := self._find_shared_directory(path)) and not os.path.lexists(path):
            self._created_paths.add(path)
            if digest := self._hash_identifiers(path.removeprefix(root.saved.path)):
                self._origins.add_value(path, _format_step_attribute(path), step)
                self._origins.add_value(path, "identifiers", digest)

    def pop_created_path(self, path: bytes) -> bool:
        """Observe the removal or renaming of `path`. Return whether a step here has created it."""
        is_created = path in self._created_paths
        self._created_paths.discard(path)
        return is_created

    def _find_shared_directory(self, path: bytes) -> _Root | None:
        """Return the root of `path` if that is a temporary directory that set-up has named."""
        root = self._find_root(path)
        is_shared = root and root.saved.key and root.saved.is_shared and root.saves_contents
        return root if is_shared and self._scope.is_temporary(path) else None

    def _hash_identifiers(self, name: bytes) -> int:
        """Return a hash of this process's id and identifiers in `name`, or 0 if it has none."""
        identifiers = sorted(select_identifiers(self.identifiers, [name])[name].values())
        if re.search(rb"(?<![0-9])0*%d(?![0-9])" % self._pid, name):
            identifiers.append(b"%d" % self._pid)
        return xxhash.xxh3_64_intdigest(b"/".join(identifiers)) if identifiers else 0

    def _remove_lost_process_files(self) -> None:
        """Remove an earlier process's files of `mark_process_file` that lost steps created."""
        for root in self._roots.values():
            is_shared = self._find_shared_directory(root.saved.path) is root
            for directory, directory_names, names in os.walk(root.saved.path) if is_shared else ():
                directory_names[:] = [
                    name for name in directory_names if directory + b"/" + name not in self._roots
                ]
                for path in (directory + b"/" + name for name in names):
                    step = self._origins.read_value(path, _format_step_attribute(path))
                    if step is None or step < self._restored_step or self._scope.is_exempt(path):
                        continue
                    digest = self._hash_identifiers(path.removeprefix(root.saved.path))
                    if digest != self._origins.read_value(path, "identifiers"):
                        with contextlib.suppress(OSError):
                            os.remove(path)

    def _remove_lost_files(self) -> None:
        """Remove those of `mark_new_file` that are newer than the piece. A shadow keeps its own."""
        roots = [*self._pending_roots, *(root.saved for root in self._roots.values())]
        directories = {root.path if root.key else os.path.dirname(root.path) for root in roots}
        for directory in {self.directory, *filter(self._scope.is_temporary, directories)}:
            for name in glob.glob(b"*", root_dir=directory):
                step = self._origins.read_value(path := directory + b"/" + name, "step")
                if step is None or step < self._restored_step or self._scope.is_exempt(path):
                    continue
                root = self._find_root(path)
                is_own = root and path.removeprefix(root.saved.path) in root.names
                if self._has_started_steps or not is_own:
                    with contextlib.suppress(OSError):
                        os.remove(path)

    def observe_rename(self, source: bytes, target: bytes) -> None:
        """Follow a lost file within its root, and the files below the directory `source`."""
        root = self._find_root(source)
        name = source.removeprefix(root.saved.path) if root else b""
        if root and root is self._find_root(target) and name in root.lost_names:
            _create_placeholders(root)
            root.lost_names.remove(name)
            self._lost_target = target
        for path in [root.saved.path + name for name in root.names] if root else ():
            if path.startswith(source + b"/") and self.includes(target):
                self.observe_write(target + path.removeprefix(source), 0, is_replaced=True)

    def diagnose_read(self, path: bytes, *, is_merge: bool = True) -> str | None:
        """Return an error message if a fault has lost `path`, or with `is_merge` a listed file."""
        is_lost = False
        if root := self._find_root(path):
            _link_aliases(root)
            is_lost = (name := path.removeprefix(root.saved.path)) in root.lost_names
            if (
                is_merge
                and root.listing_error
                and not (is_lost or name in root.setup_files or os.path.isdir(path))
            ):
                root.listing_error = self._describe_missing_file(root.saved.path, root)
                return root.listing_error
        elif (aliased := self._find_earlier_root(path)) and aliased[1] not in aliased[0].aliases:
            own, earlier = _read_status(aliased[0].saved.path + aliased[1]), _read_status(path)
            is_lost = bool(own and earlier and own.modified_ns > earlier.modified_ns)
        return self._describe_loss(path) if is_lost and not os.path.isdir(path) else None

    def check_listing(self, directory: bytes) -> None:
        """A listing may serve a clean-up, so most losses are reported only at a read."""
        self.merges.observe_listing(directory)
        if not self._is_restored:
            return
        root = self._find_root(directory)
        # Until the lost steps are repeated, an earlier directory has their files too.
        if (
            root
            and root.saves_contents
            and (self._has_returned or root.missing_path or root.lost_names)
        ):
            self.check_directory(directory)
            return
        for path, item in self._roots.items():
            if item is root or path.startswith(directory + b"/"):
                _create_placeholders(item)
        if root:
            root.listing_error = self._describe_missing_file(directory, root)

    def check_search(self, pattern: bytes) -> None:
        """Observe a glob of the temporary directory."""
        self.merges.observe_search(pattern)
        if self._is_restored and self._has_returned:
            paths = (path + name for path, root in self._roots.items() for name in root.names)
            self.merges.check_final_search(pattern, paths)

    def check_directory(self, directory: bytes) -> None:
        """Raise `ProgramError` if a fault has lost a file below `directory`."""
        for path in (key + name for key, item in self._roots.items() for name in item.lost_names):
            if path.startswith(directory + b"/"):
                raise ProgramError(self._describe_loss(path))
        if root := self._find_root(directory):
            _link_aliases(root)
            if message := self._describe_missing_file(directory, root):
                raise ProgramError(message)

    def _describe_missing_file(self, directory: bytes, root: _Root) -> str | None:
        paths = (self._find_foreign_path(path, root) for path in root.saved.earlier_paths)
        if not (path := root.missing_path or next(filter(None, paths), b"")):
            return None
        return (
            f"the program lists the temporary directory {self._scope.describe(directory)}, "
            f"which since a fault lacks {self._scope.describe(path)} of another process. "
            "Write such files below job.output_directory"
            + self._scope.describe_exemption(os.path.dirname(root.saved.path))
        )

    def list_descriptors(self) -> dict[int, bytes]:
        """Return the path of each descriptor through which the process writes a private file."""
        paths = {}
        for descriptor, target in list_descriptor_paths(self._pid).items() if self._roots else ():
            path = self._get_descriptor_path(descriptor, target)
            is_private = self.is_private(path) and os.path.isfile(path)
            if is_private and read_descriptor_flags(self._pid, descriptor) & os.O_ACCMODE:
                paths[descriptor] = path
        return paths

    def finish_setup(self, written_paths: Iterable[bytes]) -> None:
        """Note the roots and files that every process has after step 0."""
        self.merges.finish_setup()
        self._setup_paths = set(filter(self._scope.is_temporary, written_paths))
        for descriptor, target in sorted(list_descriptor_paths(self._pid).items()):
            is_known = any(root.descriptor_target == target for root in self._roots.values())
            name = target.removesuffix(_DELETED_SUFFIX)
            is_own = (
                self._find_root(name) or os.path.dirname(name) in self._unnamed_file_directories
            )
            if name != target and is_own and not is_known:
                path = self._get_descriptor_path(descriptor, target)
                self._roots[path] = _Root(SavedRoot(path), descriptor_target=target)
        self._roots = {path: root for path, root in self._roots.items() if os.path.exists(path)}
        for path in () if self._scope.is_compiled else sorted(self._setup_paths):
            is_tracked = not (self.is_private(path) or self._scope.is_exempt(path))
            if is_tracked and (file := _read_status(path)) and stat.S_ISREG(file.mode):
                self._shared_setup_files[path] = file
        counts: collections.Counter[str] = collections.Counter()
        for path, root in self._roots.items():
            name_length = 0 if root.descriptor_target else len(os.path.basename(path))
            kind = f"{os.path.isdir(path)} {name_length}"
            kind = "shared" if root.saved.is_shared else kind
            root.saved.key = f"{kind} {counts[kind]}"
            root.saved.inode = os.stat(path).st_ino
            counts[kind] += 1
            root.setup_files = dict(_iterate_files(root))
        _read_contents(
            [
                (path + name, file)
                for path, root in self._roots.items()
                for name, file in root.setup_files.items()
                if root.saves_contents
            ]
        )

    def pair_setup_files(self, original_paths: Iterable[bytes]) -> None:
        """Mark set-up's files as copies of the `original_paths` that differ only in numbers."""
        paths = set(original_paths)
        original_series = _group_series(paths - self._setup_paths)
        own_series = {} if self._has_started_steps else _group_series(self._setup_paths - paths)
        for key, own_paths in own_series.items():
            if len(own_paths) != len(original_series[key]):
                continue
            for original, path in zip(original_series[key], own_paths, strict=True):
                root = self._find_shared_directory(path)
                is_restored = self.includes(path) and not (
                    root and root is self._find_root(original)
                )
                if os.path.isfile(original) and os.path.isfile(path) and not is_restored:
                    self._own_setup_paths[original] = path
                    self.has_setup_copies = True
                    # A second mark would also hide the first original, which may have changed.
                    if not (root and read_current_path(path)):
                        mark_earlier_path(path, read_current_path(original) or original)

    def start_steps(self) -> None:
        """Note that no other process runs this rank's steps any more."""
        if self._is_restored and not self._scope.is_compiled:
            self._remove_lost_files()
            self._remove_lost_process_files()
        self._has_started_steps = True
        changed_paths = {root.path + name for root in self._pending_roots for name in root.files}
        diverged_paths = {
            path
            for original, path in self._own_setup_paths.items()
            if changed_paths & {original, read_current_path(original)}
        }
        while self._own_setup_paths:
            original, path = self._own_setup_paths.popitem()
            # Otherwise later files keep their names too, and the order of the series must hold.
            is_renamed = any(
                item in path and item not in original for item in self._list_identifiers()
            )
            if self._find_shared_directory(path) and (path in diverged_paths or not is_renamed):
                remove_mark(path)  # Each of the two files may have data that the other lacks.
            elif is_renamed:
                self.merges.add_earlier_path(original, path, is_marked=True)
        pending_roots, self._pending_roots = self._pending_roots, []
        renamed_roots = [
            msgspec.structs.replace(
                saved,
                path=replace_identifiers(saved.path, saved.path_identifiers, self.identifiers),
            )
            for saved in pending_roots
        ]
        own_paths = _replace_pids(renamed_roots, self._pid)
        for saved, renamed in zip(pending_roots, renamed_roots, strict=True):
            keeps_pid = any(  # A restored variable has it.
                item in renamed.path and b"%d" % saved.pid in item
                for item in saved.path_identifiers.values()
            )
            path = renamed.path if keeps_pid else own_paths.get(renamed.path, renamed.path)
            root = self._roots.setdefault(path, _Root(SavedRoot(path)))
            root.saved.is_shared = saved.is_shared
            _restore_root(root, saved)
            self._link_earlier_paths(root.saved)
            if path != saved.path:
                pid = saved.pid if b"%d" % saved.pid in saved.path else 0
                self._earlier_identifiers.setdefault(pid, {}).update(saved.path_identifiers)
        self._repeat_removals()

    def _repeat_removals(self) -> None:
        """Remove set-up's files that were absent at the checkpoint, unless written since step 0."""
        removals, self._pending_removals = self._pending_removals, []
        for saved in removals:
            path = replace_identifiers(saved.path, saved.path_identifiers, self.identifiers)
            if path not in self._shared_setup_files:
                renamed = msgspec.structs.replace(saved, path=path)
                path = _replace_pids([renamed], self._pid).get(path, path)
            if (file := self._shared_setup_files.get(path)) and file.matches(_read_status(path)):
                with contextlib.suppress(OSError):
                    os.remove(path)

    def _list_removed_files(self) -> list[SavedRoot]:
        paths = [path for path in self._shared_setup_files if not os.path.lexists(path)]
        pid = 0 if self._pid == self._rank else self._pid
        return [
            SavedRoot(path, is_shared=True, pid=pid, path_identifiers=identifiers)
            for path, identifiers in select_identifiers(self.identifiers, paths).items()
        ]

    def _link_earlier_paths(self, saved: SavedRoot) -> None:
        """The program's variables may hold a path of an earlier process, which had another disk."""
        for path in saved.earlier_paths:
            if os.path.lexists(saved.path) and not path.startswith(b"/proc/"):
                self.merges.add_earlier_path(path, saved.path, is_marked=not saved.key)
                with contextlib.suppress(FileExistsError, FileNotFoundError, PermissionError):
                    os.symlink(saved.path, path)

    def list_lost_open_paths(self) -> set[bytes]:
        """Return the files that a library has open, and that a fault has lost."""
        paths = {path + name for path, root in self._roots.items() for name in root.lost_names}
        open_paths = paths.intersection(self.list_descriptors().values() if paths else ())
        return set(filter(_has_library_format, open_paths))

    def finish_steps(self) -> None:
        """Make the lost files visible. Raise `ProgramError` if one is open and has no name."""
        self._has_returned = True
        for path in self.list_lost_open_paths():
            if path.startswith(b"/proc/"):
                raise ProgramError(self._describe_loss(path))
        for root in self._roots.values():
            _create_placeholders(root)

    def save(self) -> None:
        """Update `record`. Call when the process's buffers are flushed."""
        self._drop_removed_roots()
        identifiers = select_identifiers(self.identifiers, self._roots)
        open_paths, files = set(self.list_descriptors().values()), []
        for path, root in self._roots.items():
            current = dict(_iterate_files(root))
            changes: dict[bytes, _SavedFile | None]
            changes = dict.fromkeys(root.setup_files.keys() - current.keys())
            for name, file in current.items():
                if path + name in open_paths and _has_library_format(path + name):
                    if file.matches(root.setup_files.get(name)) and _is_database(path + name):
                        continue
                    changes[name] = _SavedFile(file.mode, -1, 0)
                elif _has_changed(path + name, file, root.setup_files.get(name), open_paths):
                    changes[name] = file
                    if name not in root.aliases and (
                        root.saves_contents or stat.S_ISDIR(file.mode)
                    ):
                        files.append((path + name, file))
            changes |= {name: _read_status(alias) for name, alias in root.aliases.items()}
            root.saved.files = changes | dict.fromkeys(root.lost_names, _SavedFile(0, -1, 0))
            root.saved.foreign_path = root.missing_path or self._find_foreign_path(path, root)
            root.saved.pid = 0 if self._pid == self._rank else self._pid
            root.saved.path_identifiers = identifiers[path]
        _read_contents(files)
        for path, file in files:
            if file.content is None and path in open_paths:
                self._check_growth(path, file.size)
        self.record = [*(root.saved for root in self._roots.values()), *self._pending_roots]
        self.removed_files = self._list_removed_files() + self._pending_removals

    def restore(
        self, record: list[SavedRoot], step: int, removed_files: Iterable[SavedRoot] = ()
    ) -> None:
        """Return to a piece's `record` at `step`. Call when the process's buffers are flushed."""
        self._is_restored, self._restored_step = True, step
        self._pending_removals = list(removed_files)
        self._drop_removed_roots()
        setup_roots = self._match_roots([saved for saved in record if saved.key])
        # A shadow must not yet write at the paths that the rank's running process uses.
        self._pending_roots = []
        for saved in record:
            root = setup_roots.get(saved.path)
            if root and (
                not saved.is_shared or saved.earlier_paths or root.saved.path != saved.path
            ):
                _restore_root(root, saved)
                if root.saves_contents:
                    self._link_earlier_paths(root.saved)
            elif self._scope.is_temporary(saved.path) if saved.is_shared else not saved.key:
                self._pending_roots.append(saved)
        if self._has_started_steps:
            self.start_steps()

    def _match_roots(self, record: list[SavedRoot]) -> dict[bytes, _Root]:
        """Return, by saved path, the root that this process's set-up has created in its place."""
        roots = {path: root for path, root in self._roots.items() if root.saved.key}
        matches = {saved.path: roots.pop(saved.path) for saved in record if saved.path in roots}
        # The same calls of `tempfile` pair in order, also if their prefixes have other lengths.
        saved_roots = [item for item in record if not (item.is_shared or item.path in matches)]
        own_roots = [root.saved for root in roots.values() if not root.saved.is_shared]
        if list(map(_get_file_type, saved_roots)) == list(map(_get_file_type, own_roots)):
            for saved, own in zip(saved_roots, own_roots, strict=True):
                matches[saved.path] = roots.pop(own.path)
        # Set-up does not create a directory with a fixed name again, so the order says little.
        pairs = [
            (difflib.SequenceMatcher(None, saved.path, path).ratio(), saved.path, path)
            for saved in record
            if not (saved.is_shared and self._has_fixed_name(saved))
            for path, root in roots.items()
            if _have_same_kind(saved, root.saved)
        ]
        has_same_order = len({pair[1] for pair in pairs} - set(matches)) == len(roots)
        for _, saved_path, path in pairs if has_same_order else sorted(pairs, reverse=True):
            if saved_path not in matches and path in roots:
                matches[saved_path] = roots.pop(path)
        # A prefix with a process id or a host's name may have another length.
        for saved in record:
            for path, root in list(roots.items()):
                is_private = not (saved.is_shared or root.saved.is_shared)
                has_same_type = _get_file_type(saved) == _get_file_type(root.saved)
                if saved.path not in matches and is_private and has_same_type:
                    matches[saved.path] = roots.pop(path)
        return matches

    def _has_fixed_name(self, saved: SavedRoot) -> bool:
        """Return whether this set-up uses the directory, or another rank's has created it again."""
        is_directory = os.path.isdir(saved.path) and not os.path.islink(saved.path)
        is_recreated = is_directory and os.stat(saved.path).st_ino != saved.inode
        return is_recreated or any(path.startswith(saved.path + b"/") for path in self._roots)

    def _find_foreign_path(self, root_path: bytes, root: _Root) -> bytes:
        """Below an earlier `root_path`, return only a file that `root` lacks."""
        own_path = root.saved.path
        for directory, directory_names, file_names in os.walk(root_path):
            prefix = directory.removeprefix(root_path) + b"/"
            directory_names[:] = [
                name for name in directory_names if own_path + prefix + name not in self._roots
            ]
            for name in (prefix + name for name in file_names):
                is_present = root_path != own_path and os.path.lexists(own_path + name)
                if not (name in root.names or is_present):
                    return root_path + name
        return b""

    def _check_growth(self, path: bytes, size: int) -> None:
        """No check would see the program read such a file through its descriptor."""
        root = self._find_root(path)
        initial = root.setup_files.get(path.removeprefix(root.saved.path)) if root else None
        if root and initial and size > initial.size:
            name = root.descriptor_target.removesuffix(_DELETED_SUFFIX) or path
            raise ProgramError(
                f"steps extend the open temporary file {self._scope.describe(name)}, and a "
                f"checkpoint holds only {MAX_SAVED_BYTES >> 20} MiB of such files. Write it below "
                "job.output_directory" + self._scope.describe_exemption(os.path.dirname(name))
            )

    def _drop_removed_roots(self) -> None:
        for path, root in list(self._roots.items()):
            if root.descriptor_target:
                is_present = os.path.exists(path) and os.readlink(path) == root.descriptor_target
            else:
                is_present = bool(root.saved.key or root.lost_names) or os.path.lexists(path)
            if not is_present:
                del self._roots[path]

    def _get_descriptor_path(self, descriptor: int, target: bytes) -> bytes:
        is_unnamed = target.endswith(_DELETED_SUFFIX)
        return b"/proc/%d/fd/%d" % (self._pid, descriptor) if is_unnamed else target

    def _find_root(self, path: bytes) -> _Root | None:
        while path and path not in self._roots:
            path = path.rpartition(b"/")[0]
        return self._roots.get(path)

    def _find_earlier_root(self, path: bytes) -> tuple[_Root, bytes] | None:
        """Return the root, and the name of `path` below one of its earlier paths."""
        for root in self._roots.values():
            for earlier_path in root.saved.earlier_paths:
                if (path + b"/").startswith(earlier_path + b"/"):
                    return root, path.removeprefix(earlier_path)
        return None

    def _describe_loss(self, path: bytes) -> str:
        root = self._find_root(path)  # It has another name after a resume.
        directory = os.path.dirname(root.saved.path if root else path)
        return (
            f"the program uses the temporary file {self._scope.describe(path)}, which a fault has "
            f"lost: a checkpoint holds {MAX_SAVED_BYTES >> 20} MiB of such files, and none that a "
            "library keeps open or that steps use through an earlier process's path. Write it "
            "below job.output_directory" + self._scope.describe_exemption(directory)
        )


def _format_step_attribute(path: bytes) -> str:
    """The name depends on `path`, so that a renamed, linked or copied file has no such value."""
    return f"step.{xxhash.xxh3_64_hexdigest(path)}"


def _get_file_type(saved: SavedRoot) -> str:
    return saved.key.partition(" ")[0]


def _have_same_kind(saved: SavedRoot, own: SavedRoot) -> bool:
    if not (saved.is_shared and own.is_shared):
        return saved.key == own.key
    (parent, name), (own_parent, own_name) = os.path.split(saved.path), os.path.split(own.path)
    return parent == own_parent or _NUMBER.sub(b"0", name) == _NUMBER.sub(b"0", own_name)


def _replace_pids(record: list[SavedRoot], pid: int) -> dict[bytes, bytes]:
    """Return this process's path for each saved path that has the id of the process that saved it.

    A number is no process id if another path of the same series has a different one in its place.
    """
    series: dict[tuple[bytes, ...], list[list[bytes]]] = collections.defaultdict(list)
    for saved in record:
        if saved.is_shared and not saved.key and saved.pid:
            parts = re.split(rb"([0-9]+)", saved.path)
            series[tuple(parts[::2])].append(parts)
    paths = {}
    for rows in series.values():
        are_pids = [
            {part.lstrip(b"0") for part in column} == {b"%d" % record[0].pid}
            for column in zip(*rows, strict=True)
        ]
        for parts in rows:
            items = zip(parts, are_pids, strict=True)
            paths[b"".join(parts)] = b"".join(
                b"%0*d" % (len(part) * part.startswith(b"0"), pid) if is_pid else part
                for part, is_pid in items
            )
    return paths


def _is_stale(root: _Root, name: bytes, alias: bytes) -> bool:
    """Return whether the file at the earlier path `alias` differs from the root's own."""
    if name in root.aliases:
        return False
    own, earlier = _read_status(root.saved.path + name), _read_status(alias)
    return name in root.lost_names or not (own.matches(earlier) if own else earlier is None)


def _create_placeholders(root: _Root) -> None:
    """A merge would skip a lost file that is missing or empty. The read of one is an error."""
    _link_aliases(root)
    for name in root.lost_names:
        with contextlib.suppress(OSError), open(root.saved.path + name, "xb") as file:
            file.seek(MAX_SAVED_BYTES if root.saves_contents else 0)
            file.write(b"\n")


def _link_aliases(root: _Root) -> None:
    """Show below the root what the program has written through its earlier paths."""
    aliases, root.aliases = root.aliases, {}
    root.names |= aliases.keys()
    for name, alias in sorted(aliases.items(), reverse=True):
        if not _link_file(alias, root.saved.path + name):
            root.lost_names.add(name)


def _link_file(source: bytes, path: bytes) -> bool:
    """Make `path` a hard link to `source`, or remove it if that is missing. Return the success."""
    try:
        if os.path.isdir(source):
            os.makedirs(path, exist_ok=True)
            return True
        if os.path.lexists(path):
            (os.rmdir if os.path.isdir(path) else os.remove)(path)
        if os.path.lexists(source):
            os.makedirs(os.path.dirname(path), exist_ok=True)
            os.link(source, path, follow_symlinks=False)
    except OSError:
        return False
    return True


def _read_status(path: bytes) -> _SavedFile | None:
    try:
        status = os.stat(path, follow_symlinks=path.startswith(b"/proc/"))
    except OSError:
        return None
    return _SavedFile(status.st_mode, status.st_size, status.st_mtime_ns)


def _iterate_files(root: _Root) -> Iterator[tuple[bytes, _SavedFile]]:
    for name in sorted(root.names):
        if file := _read_status(root.saved.path + name):
            yield name, file


def _read_contents(files: list[tuple[bytes, _SavedFile]]) -> None:
    """Read the smallest files, up to `MAX_SAVED_BYTES`."""
    free_bytes = MAX_SAVED_BYTES
    for path, file in sorted(files, key=lambda item: item[1].size):
        if not stat.S_ISREG(file.mode):
            file.content = os.readlink(path) if stat.S_ISLNK(file.mode) else b""
        elif file.size <= free_bytes:
            with contextlib.suppress(OSError), open(path, "rb") as stream:
                file.content = stream.read()
                free_bytes -= len(file.content)


def _has_changed(
    path: bytes, file: _SavedFile, initial: _SavedFile | None, open_paths: set[bytes]
) -> bool:
    """A write through a mapping, which keeps a descriptor open, need not change the timestamp."""
    is_small = initial is not None and initial.content is not None
    return not file.matches(initial) or (is_small and path in open_paths)


def _is_database(path: bytes) -> bool:
    """Each of SQLite's commits changes the file."""
    with open(path, "rb") as stream:
        return stream.read(6) == b"SQLite"


def _group_series(paths: set[bytes]) -> dict[bytes, list[bytes]]:
    series = collections.defaultdict(list)
    for path in sorted(paths):
        series[_NUMBER.sub(b"0", path)].append(path)
    return series


def _has_library_format(path: bytes) -> bool:
    """Such a writer keeps a part of the file in memory."""
    with open(path, "rb") as stream:
        return has_random_access_format(stream.fileno())


def _restore_root(root: _Root, saved: SavedRoot) -> None:
    own, files = root.saved, root.setup_files | saved.files
    root.names |= files.keys()
    root.lost_names, root.aliases = set(), {}
    own.earlier_paths = sorted({*saved.earlier_paths, saved.path} - {own.path})
    is_same_directory = saved.foreign_path.startswith(own.path) and os.path.lexists(own.path)
    is_present = os.path.lexists(own.path + saved.foreign_path.removeprefix(saved.path))
    keeps_files = own.is_shared and not own.earlier_paths
    root.missing_path = (
        b"" if is_same_directory or is_present or keeps_files else saved.foreign_path
    )
    if keeps_files:
        files = {name: file for name, file in files.items() if not os.path.lexists(own.path + name)}
    for name in sorted(() if keeps_files else root.names, reverse=True):
        if files.get(name) is None:
            with contextlib.suppress(OSError):
                (os.rmdir if os.path.isdir(own.path + name) else os.remove)(own.path + name)
    for name, file in sorted(files.items()):
        is_unchanged = file is None or file.matches(_read_status(own.path + name))
        if file and file.content is not None and (name in saved.files or not is_unchanged):
            _write_file(own.path + name, file, file.content)
        elif file and not is_unchanged:
            # On the same disk the file may be intact. One of set-up may be open here.
            paths = [path + name for path in own.earlier_paths if name not in root.setup_files]
            source = next((path for path in paths if file.matches(_read_status(path))), None)
            if not (source and _link_file(source, own.path + name)):
                root.lost_names.add(name)


def _write_file(path: bytes, file: _SavedFile, content: bytes) -> None:
    """Write in place, since the file may be open or mapped."""
    os.makedirs(path if stat.S_ISDIR(file.mode) else os.path.dirname(path), exist_ok=True)
    if stat.S_ISLNK(file.mode):
        with contextlib.suppress(FileNotFoundError):
            os.remove(path)
        os.symlink(content, path)
        os.utime(path, ns=(file.modified_ns, file.modified_ns), follow_symlinks=False)
        return
    if stat.S_ISREG(file.mode):
        with contextlib.suppress(FileNotFoundError):
            os.chmod(path, 0o600)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as stream:
            stream.write(content)
            stream.truncate()
    if os.path.exists(path):  # A pipe or a socket is not created again.
        os.chmod(path, stat.S_IMODE(file.mode))
        os.utime(path, ns=(file.modified_ns, file.modified_ns))
