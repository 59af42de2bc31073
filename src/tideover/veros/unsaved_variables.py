"""Notices a step's change to a class attribute or a module-level variable, which is not saved."""

import contextlib
import sys
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from tideover.errors import ProgramError
from tideover.rank.state.codec import StateOrigins, encode_state

# A class attribute of a set-up or a diagnostic: the names of values that no step changes.
CONSTANTS_ATTRIBUTE = "tideover_constants"
SCALAR_TYPES = (type(None), bool, int, float, str, np.bool_, np.number)


def get_constant_names(owner: object) -> Sequence[str]:
    """Return the names that `owner` lists in `CONSTANTS_ATTRIBUTE`."""
    names = getattr(owner, CONSTANTS_ATTRIBUTE, ())
    return (names,) if isinstance(names, str) else names


class UnsavedVariables:
    """The values in the user's classes of `owners` and in their modules, of any supported type."""

    def __init__(self, owners: Sequence[object]) -> None:
        self._owners = owners
        self._digests: dict[str, str] | None = None

    def record(self) -> None:
        """Call after step 0, which every process runs."""
        self._digests = self._compute_digests()

    def check(self) -> None:
        """Raise `ProgramError` if a value has changed since `record`."""
        if self._digests is None:
            return
        for name, digest in self._compute_digests().items():
            if self._digests.get(name) != digest:
                raise ProgramError(
                    f"a step changed {name}, which no checkpoint saves; keep the value in an "
                    "attribute of the set-up's instance. If it cannot affect the results, add "
                    f"`{CONSTANTS_ATTRIBUTE} = [{name.rpartition('.')[2]!r}]` to the class"
                )

    def _compute_digests(self) -> dict[str, str]:
        digests = {}
        for name, value in dict(self._iterate_variables()).items():
            with contextlib.suppress(ProgramError):  # A function, a module or a similar object.
                digests[name] = encode_state({"value": value}, StateOrigins()).compute_digest()
        return digests

    def _iterate_variables(self) -> Iterator[tuple[str, Any]]:
        excluded_names = {name for owner in self._owners for name in get_constant_names(owner)}
        # A restore reuses these objects, so another name for one of them stays valid.
        saved_ids = {
            id(value)
            for owner in self._owners
            for value in vars(owner).values()
            if not isinstance(value, SCALAR_TYPES)
        }
        for kind in (kind for owner in self._owners for kind in type(owner).__mro__):
            if kind.__module__.partition(".")[0] in ("veros", *sys.stdlib_module_names):
                continue
            module = sys.modules[kind.__module__]
            for prefix, namespace in ((kind.__qualname__, kind), (kind.__module__, module)):
                for name, value in vars(namespace).items():
                    is_excluded = name.startswith("__") or name in excluded_names
                    if not (is_excluded or id(value) in saved_ids):
                        yield f"{prefix}.{name}", value
