"""Lets a model's test find a file of the launch directory that is no input, as under mpiexec.

Only the branch for an existing file shows whether the model needs its content. So the test finds a
sparse file of equal size and time, which the model must remove, rename or replace in that step.
"""

import contextlib
import io
import os
import shutil
import stat
from collections.abc import Callable

import msgspec

from tideover.rank.files.system_call_filter import FileRequest

_MAX_PLACEHOLDER_COUNT = 32  # Each needs a descriptor.
_MAX_COPIED_BYTES = 1 << 30
_UPDATE_FLAGS = os.O_RDWR | os.O_CREAT


class PlaceholderSettings(msgspec.Struct, frozen=True):
    """`root` is the working directory's real path. `own_names` get no placeholder."""

    root: bytes
    launch_directory: bytes
    own_names: set[bytes]


class Placeholders:
    """Those of the current step. Without `settings` there are none."""

    def __init__(self, is_exempt: Callable[[bytes], bool]) -> None:
        self.settings: PlaceholderSettings | None = None
        self._is_exempt = is_exempt
        self._files: dict[bytes, io.FileIO] = {}
        self._uncopied_paths: dict[bytes, bytes] = {}  # The originals, by name.

    def create_file(self, name: bytes, is_own_test: Callable[[], bool]) -> None:
        """Call before a query of `name`. `is_own_test` tells whether no library or tool made it."""
        if not (settings := self.settings) or name in settings.own_names or name in self._files:
            return
        path = os.path.join(settings.root, name)
        original = os.path.join(settings.launch_directory, name)
        if os.path.lexists(path):
            return
        with contextlib.suppress(OSError):  # Above all, there may be no original.
            status = os.stat(original)
            if not (stat.S_ISREG(status.st_mode) and status.st_size) or self._is_exempt(original):
                return
            self._forget_removed_files()
            is_inside = os.path.realpath(path) == path
            if is_inside and len(self._files) < _MAX_PLACEHOLDER_COUNT and is_own_test():
                self._files[name] = file = io.FileIO(path, "x")
                self._uncopied_paths[name] = original
                file.truncate(status.st_size)
                os.utime(file.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))

    def observe_call(self, request: FileRequest, path: bytes) -> bytes | None:
        """Call before `path` is opened or renamed. Return the name of a missed input."""
        if (name := self._find_name(path)) is None or request.flags & os.O_EXCL:
            return None
        flags = request.flags
        # Fortran opens a file for an update to delete it, and may read it or its size first.
        if not (flags & os.O_TRUNC or (flags & os.O_ACCMODE and self._copy_content(name))):
            return name
        is_update = flags & (_UPDATE_FLAGS | os.O_APPEND | os.O_CLOEXEC) == _UPDATE_FLAGS
        if flags & os.O_TRUNC or is_update or request.action == "replace":
            self._files.pop(name).close()
        return None

    def take_kept_names(self) -> list[bytes]:
        """End the step. Return the placeholders that the model has kept."""
        self._forget_removed_files()
        names = list(self._files)
        for name in names:
            self._files.pop(name).close()
        return names

    def _forget_removed_files(self) -> None:
        for name, file in list(self._files.items()):
            if not os.fstat(file.fileno()).st_nlink:
                self._files.pop(name).close()

    def _find_name(self, path: bytes) -> bytes | None:
        with contextlib.suppress(OSError):
            for name, file in self._files.items():
                if os.path.samefile(path, file.fileno()):
                    return name
        return None

    def _copy_content(self, name: bytes) -> bool:
        """Return whether the placeholder has received its original's bytes."""
        if (original := self._uncopied_paths.get(name)) is None:
            return True
        with contextlib.suppress(OSError):
            if os.path.getsize(original) <= _MAX_COPIED_BYTES:
                shutil.copy2(os.fsdecode(original), f"/proc/self/fd/{self._files[name].fileno()}")
                del self._uncopied_paths[name]
        return name not in self._uncopied_paths
