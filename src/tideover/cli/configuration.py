"""Gives options their values from TIDEOVER_* variables and tideover.toml.

An option overrides a variable, which overrides the file.
"""

import difflib
import tomllib
from pathlib import Path
from typing import Any

from typer.core import TyperGroup, TyperOption

from tideover.errors import ConfigurationError

CONFIGURATION_FILE = Path("tideover.toml")
_JOB_COMMANDS = ("run", "agent")
# A lasting `fresh` would discard the job each time that it should resume.
_COMMAND_LINE_KEYS = ("fresh",)


class FileValue(str):
    """An option's text that comes from the configuration file."""


def bind_variables(group: TyperGroup) -> None:
    """Give each configurable option its variable."""
    for _, key, option in _list_options(group):
        option.envvar = "TIDEOVER_" + key.upper().replace("-", "_")
        option.show_envvar = False


def read_defaults(group: TyperGroup, path: Path = CONFIGURATION_FILE) -> dict[str, dict[str, Any]]:
    """Return the file's values by command and parameter name, as Typer's `default_map`."""
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except FileNotFoundError:
        return {}
    except (OSError, UnicodeDecodeError, tomllib.TOMLDecodeError) as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from error
    options = _list_options(group)
    defaults: dict[str, dict[str, Any]] = {}
    for written_key, value in table.items():
        key = written_key.replace("_", "-")
        matches = [(name, option) for name, option_key, option in options if option_key == key]
        if key in _COMMAND_LINE_KEYS:
            raise ConfigurationError(f"{path}: {key!r} is accepted only on the command line")
        if not matches:
            similar = difflib.get_close_matches(key, {known for _, known, _ in options}, n=1)
            hint = f"; did you mean {similar[0]!r}?" if similar else ""
            raise ConfigurationError(f"{path}: unknown key {written_key!r}{hint}")
        for command_name, option in matches:
            items = value if option.multiple and isinstance(value, list) else [value]
            if any(type(item) not in (str, int, float) for item in items):
                raise ConfigurationError(
                    f"{path}: {written_key!r} must be a string or a number, not {value!r}"
                )
            texts = [FileValue(item) for item in items]
            defaults.setdefault(command_name, {})[str(option.name)] = (
                texts if option.multiple else texts[0]
            )
    return defaults


def _list_options(group: TyperGroup) -> list[tuple[str, str, TyperOption]]:
    """Return (command name, key, option) for each use of an option of `run` or `agent`."""
    options = [
        (command_name, name.removeprefix("--"), parameter)
        for command_name, command in group.commands.items()
        for parameter in command.params
        if isinstance(parameter, TyperOption)
        for name in parameter.opts
        if name.startswith("--")
    ]
    keys = {key for command_name, key, _ in options if command_name in _JOB_COMMANDS}
    return [item for item in options if item[1] in keys and item[1] not in _COMMAND_LINE_KEYS]
