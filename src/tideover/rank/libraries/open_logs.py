"""The files that native code keeps open for appending, which another process must open again."""

import ctypes
import os

from tideover.output.open_files import list_writable_files
from tideover.output.write_errors import iterate_c_streams
from tideover.rank.libraries.allocations import FIRST_LOG_DESCRIPTOR
from tideover.rank.mpi.creations import RelaunchRequiredError

# The start of the key of a `FILE`. Its path follows, relative to the output directory if inside.
STREAM_PREFIX = "stream "

_libc = ctypes.CDLL(None, use_errno=True)
_libc.fopen.restype = ctypes.c_size_t


class OpenLogs:
    """A snapshot of this process's logs.

    Attributes:
        stream_keys: The key of each `FILE`, by address.
        descriptors: The path of each one without a `FILE` that a saved library has opened.
    """

    def __init__(self, output_directory: str) -> None:
        self.stream_keys: dict[int, str] = {}
        self.descriptors: dict[int, str] = {}
        self._output_directory, self._deleted_paths = output_directory, []
        addresses = {descriptor: address for address, descriptor in iterate_c_streams()}
        for file in list_writable_files(""):
            if not file.is_append or file.descriptor <= 2:
                continue
            path = file.path.removeprefix(f"{output_directory}/")
            is_stream = file.descriptor in addresses
            if not (is_stream or _is_library_descriptor(file.descriptor)):
                continue
            if file.is_deleted:
                self._deleted_paths.append(path)
            elif is_stream:
                self.stream_keys[addresses[file.descriptor]] = STREAM_PREFIX + path
            else:
                self.descriptors[file.descriptor] = path

    def check_rollback(self) -> None:
        """Call after the files are restored."""
        for path in self._deleted_paths:
            raise RelaunchRequiredError(f"native code has opened {path!r} since the checkpoint")

    def open_descriptors(self, paths: dict[int, str]) -> None:
        """Invert `descriptors`. The numbers are kept, since no scan can tell one from a counter."""
        for descriptor, path in paths.items() - self.descriptors.items():
            if descriptor not in self.descriptors and os.path.exists(f"/dev/fd/{descriptor}"):
                raise RelaunchRequiredError(f"the descriptor {descriptor} of {path!r} is in use")
            with open(os.path.join(self._output_directory, path), "ab") as file:
                os.dup2(file.fileno(), descriptor)

    def open_stream(self, key: str) -> int:
        """Return the address of the `FILE` for `key`."""
        for address, own_key in self.stream_keys.items():
            if own_key == key:
                return address
        path = os.path.join(self._output_directory, key.removeprefix(STREAM_PREFIX))
        if not (address := int(_libc.fopen(os.fsencode(path), b"a"))):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), path)
        return address


def _is_library_descriptor(descriptor: int) -> bool:
    """Python's own are not inheritable."""
    try:
        return descriptor >= FIRST_LOG_DESCRIPTOR and os.get_inheritable(descriptor)
    except OSError:  # Another thread has closed it.
        return False
