"""Records installed code in bulk, since a program loads hundreds of its files one after another.

The names here decide when a record is made, and whether a changed file fails the read or the job.
Every byte that a rank reads is verified.
"""

import os
import re
import stat
from collections import deque
from collections.abc import Callable, Collection

from tideover.errors import ProgramError
from tideover.filesystem.inputs.records import InputDirectory
from tideover.filesystem.inputs.scanner import hash_smallest_files, scan_directory
from tideover.filesystem.layout import BYTECODE_DIRECTORY_NAME

MAX_NESTED_ENTRY_COUNT = 2000

_LIBRARY_NAME = re.compile(rb".*\.so(\.\d+)*", re.DOTALL)
# Python's bytecode, also below PYTHONPYCACHEPREFIX, and numba's index and data files.
_CACHE_PATH = re.compile(
    rb".*(\.cpython-\d+(\.opt-\d)?\.pyc|/__pycache__/[^/]*\.(pyc|nb[ic]))", re.S
)
_PACKAGE_MARKER = b"__init__.py"
# Programs rarely import the tests of a package, and need few packages of a site's directory.
_TEST_NAMES = (b"test", b"tests")
_SITE_NAMES = (b"site-packages", b"dist-packages")
_ENVIRONMENT_MARKERS = (b"conda-meta", b"pyvenv.cfg")


def is_bytecode_path(path: bytes) -> bool:
    return BYTECODE_DIRECTORY_NAME in path.split(b"/")


def is_code_cache(path: bytes) -> bool:
    """Return whether the reader of `path` compiles the source if that file is absent."""
    return _CACHE_PATH.fullmatch(path) is not None


def _is_code_name(name: bytes) -> bool:
    return name.endswith((b".py", b".pyc")) or _LIBRARY_NAME.fullmatch(name) is not None


def is_installed_code(path: bytes, *, is_shared: bool) -> bool:
    """Return whether `path` is a library or a module, and not one of the launch directory's own."""
    is_own = is_shared and not any(name in _SITE_NAMES for name in path.split(b"/"))
    return _is_code_name(path) and not is_own


def is_in_environment(path: bytes, find_record: Callable[[bytes], InputDirectory | None]) -> bool:
    """Return whether an installer has put `path` there, as far as its ancestors' records show."""
    while path != b"/":
        record = find_record(path := os.path.dirname(path))
        if os.path.basename(path) in _SITE_NAMES or (
            record and any(name in record.entries for name in _ENVIRONMENT_MARKERS)
        ):
            return True
    return False


def scan_code_tree(
    path: bytes, hidden_paths: Collection[bytes], may_nest: Callable[[bytes], bool]
) -> InputDirectory:
    """Return the record of `path`, with the digests of its code and with its Python packages.

    `may_nest` returns whether a directory's record may be part of its parent's.
    """
    directories = {path: scan_directory(path, b"", hidden_paths)}
    has_modules = any(name.endswith(b".py") for name in directories[path].entries)
    pending = deque([path] if has_modules and os.path.basename(path) not in _SITE_NAMES else [])
    entry_count = 0
    while pending:
        parent = directories[parent_path := pending.popleft()]
        for name, entry in parent.entries.items():
            if not stat.S_ISDIR(entry.mode) or entry_count >= MAX_NESTED_ENTRY_COUNT:
                continue
            child = os.path.join(parent_path, name)
            is_package = os.path.exists(os.path.join(child, _PACKAGE_MARKER))
            if not is_package or name in _TEST_NAMES or not may_nest(child):
                continue
            try:
                parent.subdirectories[name] = scan_directory(child, b"", hidden_paths)
            except ProgramError:  # That stops the job only if the program uses the directory.
                continue
            directories[child] = parent.subdirectories[name]
            entry_count += len(directories[child].entries)
            pending.append(child)
    hash_smallest_files(directories, _is_code_name, keeps_block_digests=True)
    return directories[path]
