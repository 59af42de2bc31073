"""Keeps the real path of a model's former working directory valid.

A model can learn that path from a child process, as with `pwd -P`. Each restore of a release had
another directory, and overwrote such a path in the model's memory at its first use.
"""

import os
import re
from collections.abc import Iterable

from tideover.forwarding.files import list_temporary_directories
from tideover.forwarding.format import DIRECTORY_DESCRIPTOR, map_page_runs, read_index
from tideover.support.libc import PAGE_SIZE

_STABLE_PATH = b"/proc/self/fd/%d" % DIRECTORY_DESCRIPTOR


def redirect_former_paths(section: memoryview, job_id: str, parents: Iterable[str]) -> None:
    """Overwrite each former path in the image `section` with a stable one of the same length.

    Args:
        parents: The values of `--work-directory` and `--shared-directory`.
    """
    if (image := read_index(section).process) is None:
        return
    paths = [os.fsencode(path) for item in parents for path in (item, os.path.realpath(item))]
    alternatives = b"|".join(map(re.escape, (*paths, *list_temporary_directories())))
    # Below a work directory are those of the launcher, of the node and of the ranks' instance.
    parent_pattern = re.compile(
        rb"(?:%b)(?:/tideover-nodes?-\w+(?:/[^/\0]+){1,2})?\Z" % alternatives
    )
    name_patterns = (f"/output-{job_id[:12]}-[0-9]+", f"/tideover-{job_id}/[0-9a-f]{{16}}")

    def redirect(memory: memoryview) -> None:
        for pattern in name_patterns:
            for name in re.finditer(pattern.encode(), memory):
                if parent := parent_pattern.search(memory, name.start() - PAGE_SIZE, name.start()):
                    size = name.end() - parent.start()
                    memory[parent.start() : name.end()] = _STABLE_PATH.ljust(size, b"/")

    runs = map_page_runs(image, section)
    for start, run in runs.items():
        if following := runs.get(start + len(run)):  # A path may continue in another run.
            joined = memoryview(bytearray(run[-PAGE_SIZE:]) + following[:PAGE_SIZE])
            redirect(joined)
            run[-PAGE_SIZE:], following[:PAGE_SIZE] = joined[:PAGE_SIZE], joined[PAGE_SIZE:]
        redirect(run)
