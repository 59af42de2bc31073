"""The checks that `--ignore-check` can turn off, each on its own."""

import enum


class Check(enum.StrEnum):
    """The values are those of the option."""

    SOFTWARE = "software"
    UPGRADE = "upgrade"

    @property
    def option(self) -> str:
        return f"--ignore-check {self}"
