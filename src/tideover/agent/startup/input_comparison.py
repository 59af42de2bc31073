"""Decides which files of an `--input` directory a node must have as the job's first node had them.

With `--input .` that directory also gets logs, and whatever the user puts there later.
"""

import contextlib
import fnmatch
import os
import re
from collections.abc import Iterable
from pathlib import Path

from tideover.agent.settings import NodeSettings
from tideover.agent.startup.program import (
    EXPORTED_KEY_FORMAT_VERSION,
    EXPORTED_KEY_PREFIX,
    INPUT_KEY_PATTERN,
    describe_differences,
    format_input_key,
    is_generated_name,
    list_input_names,
)
from tideover.protocol.records import JobDescription
from tideover.support.comparison import compute_file_digest


def list_log_names(settings: NodeSettings) -> tuple[str, ...]:
    """Return the names that the command's logs have in its `--input` directories."""
    prefixes = [os.path.join(os.path.realpath(path), "") for path in settings.input_files]
    return tuple(
        path.removeprefix(prefix)
        for path in settings.log_paths
        for prefix in prefixes
        if path.startswith(prefix)
    )


def list_unchecked_names(
    job: JobDescription, names: Iterable[str], settings: NodeSettings
) -> set[str]:
    """Return those of the inputs `names` that are logs, generated or ignored."""
    log_names = {*job.log_names, *list_log_names(settings)}
    log_patterns = set(map(_derive_log_pattern, log_names))
    directories = list(filter(os.path.isdir, settings.input_files))
    explicit_names = set(map(os.path.basename, set(settings.input_files) - set(directories)))
    matches = filter(None, map(INPUT_KEY_PATTERN.fullmatch, job.identity))
    digests = {match["name"]: job.identity[match.string] for match in matches}
    empty_digest = compute_file_digest(Path(os.devnull))

    def is_unchecked(name: str) -> bool:
        paths = [os.path.join(directory, name) for directory in directories]
        # An input may be named like a log, as with `fort.10` and `> fort.6`.
        if _derive_log_pattern(name) in log_patterns and (
            digests.get(name, empty_digest) == empty_digest or any(map(_has_message, paths))
        ):
            return True
        is_ignored = any(is_ignored_path(path, settings.ignored_files) for path in paths)
        return name in log_names or is_generated_name(name) or is_ignored

    return set(filter(is_unchecked, set(names) - explicit_names)) if directories else set()


def list_added_names(
    job: JobDescription, identity: dict[str, str], settings: NodeSettings
) -> list[str]:
    """Return the checked files that the `--input` directories lacked at the job's start."""
    names = set(list_input_names(identity)) - set(list_input_names(job.identity))
    names -= {os.path.basename(path) for path in settings.input_files if not os.path.isdir(path)}
    return sorted(names - list_unchecked_names(job, names, settings))


def compare_identities(
    job: JobDescription, identity: dict[str, str], settings: NodeSettings
) -> list[str]:
    """Return one line for each difference of a node's `identity` that can affect the job."""
    names = (*list_input_names(job.identity), *list_input_names(identity))
    # The ranks do not see a later file, so it cannot change the job.
    added_names = list_added_names(job, identity, settings)
    unchecked_names = list_unchecked_names(job, names, settings).union(added_names)

    def select_items(items: dict[str, str]) -> dict[str, str]:
        matches = filter(None, map(INPUT_KEY_PATTERN.fullmatch, items))
        selected = {key: items[key] for key in items if not INPUT_KEY_PATTERN.fullmatch(key)}
        if job.initial_format_version < EXPORTED_KEY_FORMAT_VERSION:
            selected = {
                key: items[key] for key in selected if not key.startswith(EXPORTED_KEY_PREFIX)
            }
        inputs = [match for match in matches if match["name"] not in unchecked_names]
        for index, match in enumerate(sorted(inputs, key=lambda item: int(item["index"])), start=1):
            selected[format_input_key(index, match["name"])] = items[match.string]
        return selected

    return describe_differences(select_items(job.identity), select_items(identity))


def _has_message(path: str) -> bool:
    with contextlib.suppress(OSError), open(path, "rb") as file:
        return b"tideover: " in file.read(1 << 16)
    return False


def _derive_log_pattern(name: str) -> str:
    """The logs of several agents or runs differ in a number, a host name or the stream."""
    is_log = re.search(r"(\A|[-_./])(logs?|out|err|stdout|stderr)([-_./0-9]|\Z)", name)
    return "" if is_log else re.sub(r"\d+", "0", name)


def is_ignored_path(path: str, patterns: Iterable[str]) -> bool:
    return any(
        fnmatch.fnmatchcase(f"{path}/", f"{os.path.abspath(os.path.expanduser(pattern))}/*")
        for pattern in patterns
    )
