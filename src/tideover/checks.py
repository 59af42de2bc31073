"""The checks that `--ignore-check` can turn off, each on its own."""

import enum


class Check(enum.StrEnum):
    """The values are those of the option."""

    ENVIRONMENT = "environment"
    FILES = "files"
    FINALIZE = "finalize"
    LOST_OUTPUT = "lost-output"
    MARKERS = "markers"
    RESTART = "restart"
    SEARCHES = "searches"
    SOFTWARE = "software"
    UPGRADE = "upgrade"
    VARIABLES = "variables"

    @property
    def option(self) -> str:
        return f"--ignore-check {self}"
