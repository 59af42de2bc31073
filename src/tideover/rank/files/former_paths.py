"""Keeps the real path of a model's working directory valid after a restore has moved it.

The model can learn that path from a child process, as with `pwd -P`, and keep it in its image.
"""

import contextlib
import os
import re
from collections.abc import Sequence

from tideover.rank.files.system_call_filter import FileRequest


class FormerPaths:
    """`directories` are those of the `AccessTracker`. The last is valid in every process."""

    def __init__(self, directories: Sequence[bytes], driver_pid: int) -> None:
        parent, name = os.path.split(directories[0])
        # The last component of a rank's directory, or of the shared ones' parent, has the job's id.
        if name == b"*":
            suffix = re.escape(os.path.basename(parent)) + rb"/[^/]+"
        else:
            suffix = re.escape(name)
        self._pattern = re.compile(rb"/(?:.*?/)?%b(?=/|\Z)" % suffix, re.DOTALL)
        self._stable_path, self._driver_pid = directories[-1], driver_pid

    def redirect(self, request: FileRequest) -> FileRequest:
        """Overwrite a former path in the waiting caller's memory, with one of the same length."""
        if request.thread_id == self._driver_pid:
            return request
        paths, process = list(request.paths), b"/proc/%d" % request.thread_id
        for index, (path, address) in enumerate(zip(paths, request.addresses, strict=False)):
            if not (match := self._pattern.match(path)):
                continue
            with contextlib.suppress(OSError):  # The caller has ended, or has no stable path.
                current_path = os.readlink(self._stable_path.replace(b"/proc/self", process))
                if os.path.realpath(match[0]) == current_path:
                    continue
                with open(process + b"/mem", "r+b", buffering=0) as memory:
                    # Otherwise the argument is relative to the current directory.
                    if os.pread(memory.fileno(), match.end(), address) == match[0]:
                        prefix = self._stable_path.ljust(match.end(), b"/")
                        os.pwrite(memory.fileno(), prefix, address)
                        paths[index] = self._stable_path + path[match.end() :]
        return request._replace(paths=paths)
