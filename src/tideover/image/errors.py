"""The refusals of a capture and of a restore."""

from typing import NoReturn

from tideover.errors import ProgramError


class RestoreError(ProgramError):
    """This node cannot continue the image exactly."""


def refuse_object(owner: str, kind: str) -> NoReturn:
    """Stop the job, since `owner` has a kernel object of a `kind` that no image can hold."""
    raise ProgramError(
        f"{owner} has {kind}, which a checkpoint cannot hold;"
        " docs/programs.md lists the kinds of objects that it can"
    )
