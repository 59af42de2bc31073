"""Decides which files of an `--input` directory a node must have as the job's first node had them.

With `--input .` that directory also gets logs, and whatever the user puts there later.
"""

import os
import re

from tideover.node.settings import NodeSettings
from tideover.node.startup.program import (
    INPUT_KEY_PATTERN,
    describe_differences,
    format_input_key,
    list_input_names,
)
from tideover.protocol.records import JobDescription
from tideover.rank.compiled.inputs import is_generated_name
from tideover.rank.files.scope import FileScope


def list_log_names(settings: NodeSettings) -> tuple[str, ...]:
    """Return the names that the command's logs have in its `--input` directories."""
    prefixes = [os.path.join(os.path.realpath(path), "") for path in settings.input_files]
    return tuple(
        path.removeprefix(prefix)
        for path in settings.log_paths
        for prefix in prefixes
        if path.startswith(prefix)
    )


def compare_identities(
    job: JobDescription, identity: dict[str, str], settings: NodeSettings
) -> list[str]:
    """Return one line for each difference of a node's `identity` that can affect the job."""
    log_names = {*job.log_names, *list_log_names(settings)}
    log_patterns = set(map(_remove_numbers, log_names))
    is_exempt = FileScope([], []).exclude([], [], settings.ignored_files).is_exempt
    directories = list(filter(os.path.isdir, settings.input_files))
    explicit_names = set(map(os.path.basename, set(settings.input_files) - set(directories)))
    job_names = set(list_input_names(job.identity))

    def is_compared(name: str) -> bool:
        if name in explicit_names or not directories:
            return True
        # A model's working directory gets only `job_names`. Logs are often numbered by run or node.
        if name not in job_names and (
            settings.program.model or _remove_numbers(name) in log_patterns
        ):
            return False
        paths = (os.fsencode(os.path.join(directory, name)) for directory in directories)
        return not (name in log_names or is_generated_name(name) or any(map(is_exempt, paths)))

    def select_items(items: dict[str, str]) -> dict[str, str]:
        matches = filter(None, map(INPUT_KEY_PATTERN.fullmatch, items))
        selected = {key: items[key] for key in items if not INPUT_KEY_PATTERN.fullmatch(key)}
        inputs = [match for match in matches if is_compared(match["name"])]
        for index, match in enumerate(sorted(inputs, key=lambda item: int(item["index"])), start=1):
            selected[format_input_key(index, match["name"])] = items[match.string]
        return selected

    return describe_differences(select_items(job.identity), select_items(identity))


def _remove_numbers(name: str) -> str:
    return re.sub(r"\d+", "0", name)
