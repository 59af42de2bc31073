"""The options and commands of earlier releases that no longer exist, with their upgrade steps."""

from tideover.errors import ConfigurationError

_MARKER_STEP = "omit it, since a checkpoint now holds the model's processes and files"
REMOVED_OPTIONS = {
    "--restart-marker": _MARKER_STEP,
    "--restart-files": _MARKER_STEP,
    "--flushed-files": _MARKER_STEP,
    "--final-step": _MARKER_STEP,
    "--restart-hook": _MARKER_STEP,
    "--restart-directory": _MARKER_STEP,
    "--shared-directory": "omit it, since all ranks now share one run directory",
    "--ignore-divergence": "omit it, since a checkpoint now holds all of a program's state",
}
REMOVED_FLAGS = ("--ignore-divergence",)
REMOVED_CHECKS = (
    *("environment", "files", "finalize", "lost-output"),
    *("markers", "restart", "searches", "variables"),
)


def describe_removal(name: str, upgrade_step: str) -> str:
    """Return the error message for the option or check `name`."""
    return (
        f"{name} was removed: {upgrade_step}. To continue a job that an earlier release has "
        "stopped, put `migrate` before `run` or `agent` in the same command"
    )


def refuse_include_directory() -> None:
    """Name the upgrade step of `include-directory`."""
    raise ConfigurationError(
        "include-directory was removed with the client: delete the program's tideover_* calls. An "
        "executable that was built with the client runs unchanged"
    )
