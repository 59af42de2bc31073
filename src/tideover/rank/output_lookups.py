"""After `job.run`, asks for other ranks' files before the calls that the file monitor does not see.

A filter on stat(2) would slow down every step, so Python's functions are wrapped instead. A child
process cannot be wrapped, and gets a placeholder for every file before it starts.
"""

import functools
import os
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from tideover.output.sharing.client import Access, OutputClient
from tideover.rank.audit_hooks import add_audit_handler

_LOOKUP_FUNCTION_NAMES = ("stat", "lstat", "access", "readlink", "chdir", "chmod")
_SPAWN_EVENTS = frozenset(("subprocess.Popen", "os.system", "os.posix_spawn", "os.exec"))
_LISTING_EVENTS = frozenset(("os.listdir", "os.scandir"))


def share_output_directory(rank: int, directory: Path, *, is_observed: bool) -> None:
    """Call when `job.run` returns. Without `is_observed`, the monitor gets no listings."""
    client = OutputClient(rank, directory)

    def prepare(access: Access, name: Any) -> None:
        path = client.locate(".", name) if isinstance(name, int) else client.locate(name)
        if path is not None:
            client.prepare_access(access, path, is_observed=is_observed)

    def handle_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event in _SPAWN_EVENTS:
            prepare("survey", directory)
        elif event == "os.utime" and not isinstance(arguments[0], int):
            prepare("read", arguments[0])  # The modification time identifies a placeholder.
        elif not is_observed and event in _LISTING_EVENTS:
            prepare("list", "." if arguments[0] is None else arguments[0])

    def look_up(name: Any, call: Callable[[], Any]) -> Any:
        prepare("stat", name)
        return call()

    add_audit_handler(handle_event)
    wrap_lookups(_LOOKUP_FUNCTION_NAMES, look_up)


def wrap_lookups(names: Iterable[str], handle: Callable[[Any, Callable[[], Any]], Any]) -> None:
    """Make these functions of `os` return `handle(path, call_original)`."""
    for name in names:
        original = getattr(os, name)
        wrapper = _create_wrapper(original, handle)
        for functions in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks):
            if original in functions:
                functions.add(wrapper)
        setattr(os, name, wrapper)


def _create_wrapper(
    original: Callable[..., Any], handle: Callable[[Any, Callable[[], Any]], Any]
) -> Callable[..., Any]:
    @functools.wraps(original)
    def look_up(path: Any, *arguments: Any, **keywords: Any) -> Any:
        call = functools.partial(original, path, *arguments, **keywords)
        # The opening of a directory's descriptor has listed it.
        is_listed = isinstance(path, int) or keywords.get("dir_fd") is not None
        return call() if is_listed else handle(path, call)

    look_up.__module__ = "os"  # Where pickle finds it.
    return look_up
