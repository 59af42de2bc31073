"""What a restore assigns in place of a value that no checkpoint can hold, and of its cache key."""

import functools
import inspect
import sys
from types import FrameType
from typing import Any, NoReturn

from tideover.rank.failures import UnsavedVariableError

_BINARY_OPERATORS = "add and floordiv matmul mod mul or pow sub truediv xor".split()  # noqa: SIM905
_OPERATIONS = (
    *"abs array bool call contains delitem enter exit float format fspath ge getitem gt index "  # noqa: SIM905
    "int iter le len lt neg next reduce_ex repr setattr setitem str".split(),
    *(prefix + name for name in _BINARY_OPERATORS for prefix in ("", "r")),
)
_INSPECTING_MODULES = ("tideover.rank.", "tideover.output.", "tideover.veros.", "tideover.live_")
_DISPATCHING_MODULES = ("abc", "collections.abc", "dataclasses", "functools", "inspect", "typing")
_RELEASING_METHODS = ("Free", "cleanup", "close", "destroy", "free", "shutdown")


class UnsavableError(Exception):
    """No checkpoint can hold `value`."""

    def __init__(self, value: object) -> None:
        super().__init__(type(value).__qualname__)
        self.value = value


class TooDeepError(UnsavableError):
    """`value` is nested too deeply for a recursive encoder."""


def _is_inspection(frame: FrameType) -> bool:
    while frame.f_back and frame.f_globals.get("__name__") in _DISPATCHING_MODULES:
        frame = frame.f_back
    return str(frame.f_globals.get("__name__")).startswith(_INSPECTING_MODULES)


class LostValue:
    """Raises `UnsavedVariableError` with `message` at any use.

    The message is also appended to `errors`, since the program may catch the exception. Only
    what follows from the value's class, `class_name` as in `module:name`, has an answer.
    """

    __slots__ = ("_class_name", "_errors", "_message")
    _class_name: str
    _errors: list[str]
    _message: str

    def __init__(self, message: str, errors: list[str], class_name: str = "") -> None:
        object.__setattr__(self, "_class_name", class_name)
        object.__setattr__(self, "_message", message)
        object.__setattr__(self, "_errors", errors)

    def __getattr__(self, name: str) -> Any:
        if _is_inspection(sys._getframe(1)):
            raise AttributeError(name)
        if name in _RELEASING_METHODS:  # This process has nothing to release.
            return lambda *arguments, **keywords: None
        if sys._getframe(1).f_globals.get("__name__") == "matplotlib.pyplot":
            if name == "int":  # `close` tests whether its argument is a UUID.
                raise AttributeError(name)
            if name == "get_label":  # A figure with a label is saved.
                return str
        self._raise_error()

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        """`isinstance` reads this."""
        return type(self) if _is_inspection(sys._getframe(1)) else self._find_class()

    def __eq__(self, other: object) -> bool:
        if self._find_class().__eq__ is not object.__eq__ or issubclass(type(other), LostValue):
            self._raise_error()
        return False

    __hash__ = object.__hash__

    def _find_class(self) -> Any:
        module_name, _, name = self._class_name.partition(":")
        kind: Any = sys.modules.get(module_name)
        for part in name.split("."):
            kind = getattr(kind, part, None)
        if not isinstance(kind, type):
            self._raise_error()
        return kind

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


class LostProperty(LostValue):
    """The value of a `cached_property`. A read computes it again, and `del` finds it."""

    __slots__ = ()


class _RecomputingDescriptor:
    """Makes a `cached_property` a data descriptor, which is asked before the instance's dict."""

    attrname: str

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        if instance is not None and type(vars(instance).get(self.attrname)) is LostProperty:
            del vars(instance)[self.attrname]
        return super().__get__(instance, owner)  # type: ignore[misc]

    def __set__(self, instance: object, value: object) -> None:
        vars(instance)[self.attrname] = value

    def __delete__(self, instance: object) -> None:
        if self.attrname not in vars(instance):
            raise AttributeError(self.attrname)
        del vars(instance)[self.attrname]


def enable_recomputation(owner: object, name: str) -> None:
    """Call when the attribute `name` of `owner` has become a `LostProperty`."""
    descriptor = inspect.getattr_static(type(owner), name, None)
    kind = type(descriptor)
    if issubclass(kind, functools.cached_property) and not issubclass(kind, _RecomputingDescriptor):
        descriptor.__class__ = type(kind.__name__, (_RecomputingDescriptor, kind), {})


def create_lost_value(value: object, message: str) -> LostValue:
    """Return the placeholder of `value`."""
    kind = type(value)
    has_truth_test = any(hasattr(kind, name) for name in ("__bool__", "__len__"))
    class_name = f"{kind.__module__}:{kind.__qualname__}"
    return (LostValue if has_truth_test else TrueLostValue)(message, [], class_name)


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
