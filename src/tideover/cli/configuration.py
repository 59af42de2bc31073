"""Gives options their values from TIDEOVER_* variables and tideover.toml.

An option overrides a variable, which overrides the file. An option of `run` or `agent` has its
name as its key. Other commands share the keys that both have, and prefix the rest with their own
name: `store-serve-listen` is not the agent's `listen`.
"""

import difflib
import os
import tomllib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import typer
from typer.core import TyperGroup, TyperOption

from tideover.errors import ConfigurationError
from tideover.support.job_token import TOKEN_VARIABLE

CONFIGURATION_FILE = Path("tideover.toml")
_VARIABLE_PREFIX = "TIDEOVER_"
_JOB_COMMANDS = (("run",), ("agent",))
# The option of each key whose lasting value would destroy data in every later invocation.
_COMMAND_LINE_OPTIONS = {
    "fresh": "--fresh",
    "clean-delete-job": "--delete-job",
    "clean-final-state": "--final-state",
}
# Schedulers and users' scripts set other variables with the prefix, so only near misses are errors.
_MIN_VARIABLE_SIMILARITY = 0.8

_option_variables: set[str] = set()


@dataclass(frozen=True)
class _Binding:
    """One option of one command."""

    command_path: tuple[str, ...]
    key: str
    option: TyperOption

    @property
    def variable(self) -> str:
        return _VARIABLE_PREFIX + self.key.upper().replace("-", "_")


def bind_variables(group: TyperGroup) -> None:
    """Give each configurable option its variable."""
    for binding in _list_bindings(group):
        binding.option.envvar = binding.variable
        binding.option.show_envvar = False
        _extend_conversion(binding)
        _option_variables.add(binding.variable)


def list_option_variables() -> frozenset[str]:
    """Return the variables that `bind_variables` has given to options."""
    return frozenset(_option_variables)


def read_defaults(group: TyperGroup, path: Path = CONFIGURATION_FILE) -> dict[str, Any]:
    """Check the variables' names, and return the file's values as Typer's `default_map`."""
    bindings = _list_bindings(group)
    _check_variable_names({TOKEN_VARIABLE, *(binding.variable for binding in bindings)})
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except FileNotFoundError:
        return {}
    except RecursionError:
        raise ConfigurationError(f"cannot read {path}: its values are nested too deeply") from None
    except (OSError, ValueError) as error:  # Also an integer with too many digits.
        raise ConfigurationError(f"cannot read {path}: {error}") from error
    defaults: dict[str, Any] = {}
    for written_key, value in table.items():
        key = written_key.replace("_", "-")
        if key != written_key and key in table:
            raise ConfigurationError(f"{path}: {key!r} and {written_key!r} are the same key")
        matches = [binding for binding in bindings if binding.key == key]
        if not matches:
            hint = _create_key_hint(key, value, (binding.key for binding in bindings))
            raise ConfigurationError(f"{path}: unknown key {written_key!r}{hint}")
        for binding in matches:
            command_defaults = defaults
            for name in binding.command_path:
                command_defaults = command_defaults.setdefault(name, {})
            command_defaults[str(binding.option.name)] = _convert_file_value(
                value, binding.option, f"{path}: {written_key!r}"
            )
    return defaults


def _convert_file_value(value: Any, option: TyperOption, label: str) -> bool | str | list[str]:
    """Return the value as it would be typed, so that one parser serves all sources."""
    if option.is_flag:
        if not isinstance(value, bool):
            raise ConfigurationError(f"{label} must be true or false, not {_format_value(value)}")
        return value
    items = value if option.multiple and isinstance(value, list) else [value]
    if any(type(item) not in (str, int, float) for item in items):
        raise ConfigurationError(
            f"{label} must be a string or a number, not {_format_value(value)}"
        )
    if any(isinstance(item, int) and item.bit_length() > 63 for item in items):
        raise ConfigurationError(f"{label} exceeds TOML's limit of 64 bits for an integer")
    if any(isinstance(item, str) and "\0" in item for item in items):
        raise ConfigurationError(f"{label} must not contain a NUL character")
    return list(map(str, items)) if option.multiple else str(value)


def _format_value(value: Any) -> str:
    try:
        return repr(value)
    except (RecursionError, ValueError):
        return "a value of this size"


def _create_key_hint(key: str, value: Any, known_keys: Iterable[str]) -> str:
    if key in _COMMAND_LINE_OPTIONS:
        return "; it is accepted only on the command line"
    if key == "token":
        return f"; the token comes from {TOKEN_VARIABLE} or from the file that 'token-file' names"
    if isinstance(value, dict):
        return "; the file has no tables, so put every key at its top level"
    similar = difflib.get_close_matches(key.lower(), known_keys, n=1)
    return f"; did you mean {similar[0]!r}?" if similar else ""


def _check_variable_names(known_variables: set[str]) -> None:
    suffixes = [name.removeprefix(_VARIABLE_PREFIX) for name in known_variables]
    for name in sorted(os.environ.keys() - known_variables):
        if not name.startswith(_VARIABLE_PREFIX):
            continue
        suffix = name.removeprefix(_VARIABLE_PREFIX).upper()
        if option := _COMMAND_LINE_OPTIONS.get(suffix.lower().replace("_", "-")):
            raise ConfigurationError(
                f"{name} is set, but {option} is accepted only on the command line"
            )
        if similar := difflib.get_close_matches(suffix, suffixes, 1, _MIN_VARIABLE_SIMILARITY):
            raise ConfigurationError(
                f"unknown variable {name}; did you mean {_VARIABLE_PREFIX}{similar[0]}?"
            )


def _extend_conversion(binding: _Binding) -> None:
    """Name the source of an invalid value, and expand the `~` that no shell has seen."""
    option, process_value = binding.option, binding.option.process_value
    sources = {"ENVIRONMENT": binding.variable, "DEFAULT_MAP": CONFIGURATION_FILE}

    def convert(context: typer.Context, value: Any) -> Any:
        try:
            return _expand_home(process_value(context, value))
        except typer.BadParameter as error:
            source = context.get_parameter_source(str(option.name))
            if source is not None and source.name in sources:
                error.message += f" (set in {sources[source.name]})"
            raise

    option.process_value = convert  # type: ignore[method-assign,assignment]


def _expand_home(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return type(value)(map(_expand_home, value))
    return Path(os.path.expanduser(value)) if isinstance(value, Path) else value


def _list_bindings(group: TyperGroup) -> list[_Binding]:
    options = list(_walk_options(group, ()))
    shared_names = set.intersection(
        *({name for path, name, _ in options if path == command} for command in _JOB_COMMANDS)
    )
    return [
        _Binding(
            path,
            name if path in _JOB_COMMANDS or name in shared_names else "-".join([*path, name]),
            option,
        )
        for path, name, option in options
        if f"--{name}" not in _COMMAND_LINE_OPTIONS.values()
    ]


def _walk_options(
    group: TyperGroup, group_path: tuple[str, ...]
) -> Iterator[tuple[tuple[str, ...], str, TyperOption]]:
    """Yield (command path, long name, option) for the options of all commands below `group`."""
    for command_name, command in group.commands.items():
        path = (*group_path, command_name)
        if isinstance(command, TyperGroup):
            yield from _walk_options(command, path)
        for option in command.params:
            long_name = next((name for name in option.opts if name.startswith("--")), None)
            if long_name and isinstance(option, TyperOption):
                yield path, long_name.removeprefix("--"), option
