"""Parses the commands that colons separate, as `mpiexec` does."""

import dataclasses
import re
from collections.abc import Iterator, Sequence

from tideover.errors import ConfigurationError


@dataclasses.dataclass
class CommandText:
    """A program's words and options. `variables` has the items NAME or NAME=VALUE."""

    words: list[str]
    rank_count: int = 1
    working_directory: str | None = None
    variables: list[str] = dataclasses.field(default_factory=list)


def split_commands(words: Sequence[str]) -> list[CommandText]:
    """The first command's options are tideover's own. A final colon is an argument."""
    segments: list[list[str]] = [[]]
    for index, word in enumerate(words):
        if word == ":" and 0 < index < len(words) - 1:
            segments.append([])
        else:
            segments[-1].append(word)
    return [CommandText(segments[0]), *(_parse_command(iter(item)) for item in segments[1:])]


def _parse_command(words: Iterator[str]) -> CommandText:
    def take_value(option: str) -> str:
        if (value := next(words, None)) is None:
            raise ConfigurationError(f"{option} after ':' needs a value")
        return value

    command = CommandText([])
    for word in words:
        if word in ("-n", "-np", "--np"):
            if not re.fullmatch(r"[1-9][0-9]{0,8}", count := take_value(word)):
                raise ConfigurationError(f"{word} needs an integer of at least 1, not {count!r}")
            command.rank_count = int(count)
        elif word in ("-wdir", "--wdir"):
            command.working_directory = take_value(word)
        elif word == "-env":
            command.variables.append(f"{take_value(word)}={take_value(word)}")
        elif word in ("-x", "--export"):
            command.variables.append(take_value(word))
        elif word.startswith("-"):
            raise ConfigurationError(
                f"{word} cannot follow ':'. A further program takes -n, -wdir, -env and -x; put "
                "other options before the first program"
            )
        else:
            command.words = [word, *words]
            return command
    raise ConfigurationError(
        "':' needs a program after it. If the program itself needs ':', pass it in a longer "
        "argument such as --separator=:"
    )
