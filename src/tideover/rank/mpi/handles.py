"""The base class of the MPI objects that a state can hold."""

from typing import Any, Self

from tideover.rank.mpi.setup_objects import record_setup_object

_predefined_handles: dict[str, Any] = {}


class Handle:
    """An object that is a plain value, so another process can create it without communication."""

    _predefined_name: str | None = None
    _has_source = False

    def __new__(cls, *args: Any, **kwargs: Any) -> Self:
        """Create a null object, or another reference to the first argument.

        As in mpi4py, the object is complete after `__new__`, which a subclass may override.
        """
        handle = super().__new__(cls)
        handle._initialize_null()
        Handle.__init__(handle, *args, **kwargs)
        return handle

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        source = next(iter([*args, *kwargs.values()]), None)
        if isinstance(source, Handle) and not self._has_source:
            self._copy_reference(source)
            self._has_source = True

    def _initialize_null(self) -> None:
        raise NotImplementedError

    def _copy_reference(self, source: Any) -> None:
        vars(self).update(vars(source), _predefined_name=None)

    def predefine(self, name: str) -> Self:
        """Make this the object that every restore of the constant `MPI.<name>` gives."""
        self._predefined_name = name
        _predefined_handles[name] = self
        return self

    def state_dict(self) -> dict[str, Any]:
        if self._predefined_name is not None:
            return {"predefined": self._predefined_name}
        return self._save_value()

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if "predefined" not in state:
            self._load_value(state)

    @classmethod
    def from_state_dict(cls, state: dict[str, Any]) -> Any:
        if "predefined" in state:
            return _predefined_handles[state["predefined"]]
        handle = cls()
        handle._load_value(state)
        return handle

    def __reduce__(self) -> tuple[Any, ...]:
        return self.from_state_dict, (self.state_dict(),)

    def _save_value(self) -> dict[str, Any]:
        raise NotImplementedError

    def _load_value(self, state: dict[str, Any]) -> None:
        raise NotImplementedError


class LocalHandle(Handle):
    """A datatype or a group. `Free` only makes it null, since it holds no resources."""

    _is_null: bool

    def __bool__(self) -> bool:
        return not self._is_null

    def _copy_reference(self, source: Any) -> None:
        super()._copy_reference(source)
        record_setup_object(self)

    def _save_setup_status(self) -> None:
        pass

    def _restore_setup_status(self, status: None, is_freed: bool) -> None:
        self._is_null = is_freed
