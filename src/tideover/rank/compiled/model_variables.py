"""Compares the environment variables that a model names with those of its first launch."""

import contextlib
import os
import re
from collections.abc import Sequence
from pathlib import Path

from tideover.checks import Check
from tideover.errors import ProgramError
from tideover.rank.compiled.link import DriverLink
from tideover.rank.environment_reads import EnvironmentReads
from tideover.rank.messages import RankSpecification

VariableRecord = dict[str, str | None]
"""A keyed digest for each variable that is set, or None if the ranks' values differ."""


class ModelVariables:
    """Create it before the file monitor starts, since it reads the files of `command`."""

    def __init__(self, specification: RankSpecification, command: Sequence[str]) -> None:
        command = [*command, *_list_sibling_programs(Path(command[0]))]
        self._digests = EnvironmentReads(specification.seed).hash_command_variables(command)
        self._is_fatal = Check.ENVIRONMENT not in specification.ignored_checks

    def create_record(self, link: DriverLink) -> VariableRecord:
        """All ranks call this."""
        own_text = " ".join(f"{name}={digest}" for name, digest in sorted(self._digests.items()))
        items = [set(text.split()) for text in link.pass_fence("variables", {own_text: ""})]
        record: VariableRecord = {item.partition("=")[0]: None for item in set.union(*items)}
        return record | dict(item.split("=") for item in set.intersection(*items))

    def check_record(self, record: VariableRecord) -> None:
        """Raise `ProgramError` if this node's variables differ."""
        names = [
            name
            for name in sorted(record.keys() | self._digests)
            if record.get(name, "") not in (None, self._digests.get(name, ""))
        ]
        if names and self._is_fatal:
            raise ProgramError(
                "an environment variable that the model may read differs from its first launch: "
                f"{', '.join(names)}. Give every node the original value, or resume with "
                f"{Check.ENVIRONMENT.option}"
            )


def _list_sibling_programs(path: Path) -> list[str]:
    """A script may start a program of its own directory, as in `"$(dirname "$0")/model"`."""
    with contextlib.suppress(OSError), path.open("rb") as file:
        names = re.findall(rb"/([\w.+-]+)", file.read()) if file.read(2) == b"#!" else ()
        return [str(path.parent / os.fsdecode(name)) for name in names]
    return []
