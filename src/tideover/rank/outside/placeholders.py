"""What a restore assigns in place of a value that no checkpoint can hold, and of its cache key."""

import sys
from typing import Any, NoReturn

from tideover.rank.failures import UnsavedVariableError

_BINARY_OPERATORS = "add and floordiv matmul mod mul or pow sub truediv xor".split()  # noqa: SIM905
_OPERATIONS = (
    *"abs array bool call contains delitem enter eq exit float format fspath ge getitem gt index "  # noqa: SIM905
    "int iter le len lt ne neg next reduce_ex repr setattr setitem str".split(),
    *(prefix + name for name in _BINARY_OPERATORS for prefix in ("", "r")),
)
_INSPECTING_MODULES = ("tideover.rank.", "tideover.output.", "tideover.veros.")


class LostValue:
    """Raises `UnsavedVariableError` with `message` at any use.

    The message is also appended to `errors`, since the program may catch the exception.
    """

    __slots__ = ("_errors", "_message")
    _errors: list[str]
    _message: str

    def __init__(self, message: str, errors: list[str]) -> None:
        object.__setattr__(self, "_message", message)
        object.__setattr__(self, "_errors", errors)

    def __getattr__(self, name: str) -> Any:
        if str(sys._getframe(1).f_globals.get("__name__")).startswith(_INSPECTING_MODULES):
            raise AttributeError(name)
        if name in ("close", "destroy", "Free", "free"):  # This process has nothing to release.
            return lambda: None
        self._raise_error()

    def _raise_error(self, *arguments: object, **keywords: object) -> NoReturn:
        self._errors.append(self._message)
        raise UnsavedVariableError(self._message)


for _name in _OPERATIONS:
    setattr(LostValue, f"__{_name}__", LostValue._raise_error)


class TrueLostValue(LostValue):
    """Replaces a value that is true, as in `if solver: solver.close()`."""

    __slots__ = ()

    def __bool__(self) -> bool:
        return True


class StaleKey:
    """Is unequal to every value, so that the program fills its cache again."""

    __slots__ = ()
    __array_ufunc__ = None  # NumPy's scalars then leave the comparison to this class.
    __hash__ = object.__hash__

    def __eq__(self, other: object) -> bool:
        return False

    def __ne__(self, other: object) -> bool:
        return True


class LostKey(StaleKey, LostValue):
    """A stale key that supports nothing but the comparison."""

    __slots__ = ()


# These keep their value for all other uses.
STALE_KEY_TYPES = {
    kind: type(kind.__name__, (StaleKey, kind), {"__hash__": kind.__hash__})
    for kind in (int, float, str, tuple)
}
