"""Which variables a Veros diagnostic has. A step changes that by calling its `initialize`."""

from typing import Any

from veros.state import VerosVariables
from veros.variables import Variable

from tideover.errors import ProgramError

_NO_MASK_CODE = Variable("", None).get_mask.__code__


class DiagnosticLayout:
    """The `var_meta` of `diagnostic`, and the container of its `variables`. Create after set-up."""

    def __init__(self, diagnostic: Any, state: Any) -> None:
        self._diagnostic, self._model_variables = diagnostic, state.variables
        known = (*state.var_meta.values(), *(diagnostic.var_meta or {}).values())
        self._masks = [variable.get_mask for variable in known]
        self._initial = self._describe()

    def save(self) -> dict[str, Any] | None:
        """Return None if the layout is that of set-up."""
        layout = self._describe()
        return None if repr(layout) == repr(self._initial) else layout

    def load(self, saved: dict[str, Any] | None) -> None:
        """Invert `save`. The values of the variables are undefined afterwards."""
        layout, diagnostic = saved or self._initial, self._diagnostic
        if repr(layout) == repr(self._describe()):
            return
        diagnostic.var_meta = layout["var_meta"] and {
            key: self._create_variable(attributes) for key, attributes in layout["var_meta"].items()
        }
        if layout["dimensions"] is None:
            diagnostic.variables = self._model_variables if layout["is_shared"] else None
        else:
            diagnostic.variables = VerosVariables(diagnostic.var_meta, dict(layout["dimensions"]))
            diagnostic.variables.__locked__ = False

    def _describe(self) -> dict[str, Any]:
        var_meta, variables = (
            self._diagnostic.var_meta,
            getattr(self._diagnostic, "variables", None),
        )
        is_shared = variables is self._model_variables
        is_own = variables is not None and not is_shared
        return {
            "var_meta": var_meta
            and {key: self._describe_variable(key, item) for key, item in var_meta.items()},
            "dimensions": dict(vars(variables)["__dimensions__"]) if is_own else None,
            "is_shared": is_shared,
        }

    def _describe_variable(self, key: str, variable: Any) -> dict[str, Any]:
        """Every process has the mask functions of set-up, so an index stands for one."""
        mask = variable.get_mask
        if mask in self._masks:
            mask_index = self._masks.index(mask)
        elif getattr(mask, "__code__", None) is _NO_MASK_CODE:
            mask_index = None
        else:
            raise ProgramError(
                f"a step gave the variable {key!r} of the diagnostic {self._diagnostic.name!r} a "
                "new mask function, which no checkpoint can hold; create the variable in set-up"
            )
        extra_attributes = dict(variable.extra_attributes)
        return {**vars(variable), "get_mask": mask_index, "extra_attributes": extra_attributes}

    def _create_variable(self, attributes: dict[str, Any]) -> Any:
        variable = Variable("", None)
        index = attributes["get_mask"]
        mask = variable.get_mask if index is None else self._masks[index]
        extra_attributes = dict(attributes["extra_attributes"])
        vars(variable).update(attributes, get_mask=mask, extra_attributes=extra_attributes)
        return variable
