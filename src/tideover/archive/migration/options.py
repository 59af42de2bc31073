"""What `tideover migrate` adds to the settings of a node."""

import os
import shlex
import shutil

import msgspec

from tideover.errors import ConfigurationError


class MigrationOptions(msgspec.Struct, frozen=True):
    """`restart_hook` has the words of the removed option, with `{step}` and `{rank}`."""

    restart_hook: tuple[str, ...] = ()


def create_migration_options(hook: str | None) -> MigrationOptions | None:
    """`hook` is the text of `--restart-hook`, and None unless the command is `migrate`."""
    if hook is None:
        return None
    try:
        name, *arguments = shlex.split(hook) or [""]
    except ValueError as error:
        raise ConfigurationError(f"invalid --restart-hook {hook!r}: {error}") from error
    if not name:
        return MigrationOptions()
    if (path := shutil.which(os.path.join(".", name)) or shutil.which(name)) is None:
        raise ConfigurationError(f"--restart-hook: {name} was not found")
    return MigrationOptions((os.path.abspath(path), *arguments))
