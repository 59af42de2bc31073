"""What `tideover migrate` adds to the settings of a node."""

import msgspec


class MigrationOptions(msgspec.Struct, frozen=True):
    """The options that only a conversion needs.

    Attributes:
        restart_hook: The words of the removed option, with `{step}` and `{rank}`.
        release: The absolute path of `--release`.
    """

    restart_hook: tuple[str, ...] = ()
    release: str | None = None


def decode_migration_options(text: str | None) -> MigrationOptions | None:
    """`text` is JSON, or None unless the command is `migrate`."""
    return None if text is None else msgspec.json.decode(text, type=MigrationOptions)
