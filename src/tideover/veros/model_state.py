"""What a step can change in a Veros model, as the state for `export` and `--restart-from`."""

from collections.abc import Collection, Mapping
from typing import Any

import numpy as np
from veros import runtime_settings

from tideover.errors import ProgramError
from tideover.veros.diagnostic_layouts import DiagnosticLayout

# A class attribute of a set-up or a diagnostic: the names of values that no step changes.
CONSTANTS_ATTRIBUTE = "tideover_constants"
SCALAR_TYPES = (type(None), bool, int, float, str, np.bool_, np.number)
_SETUP_INTERNALS = ("state", "override_settings", "_plugin_interfaces", "_setup_done")
_DIAGNOSTIC_INTERNALS = ("variables", "var_meta")
# These affect the results, and Veros reads most of them from each node's environment.
_RUNTIME_SETTING_NAMES = ("num_proc", "float_type", "pyom_compatibility_mode", "diskless_mode")


class ModelState:
    """The variables, settings and attributes of a `VerosSetup` whose `setup()` has returned.

    A setting or a scalar attribute is saved only while it differs from its value after set-up. A
    job that starts from another job's checkpoint therefore keeps its own `runlen`.
    """

    def __init__(self, setup: Any) -> None:
        self._state = setup.state
        self._variables = setup.state.variables
        self._initial_settings = setup.state.settings.todict()
        self._attributes = _Attributes(setup, _SETUP_INTERNALS)
        self._diagnostics = dict(setup.state.diagnostics)
        self._diagnostic_attributes = {
            name: _Attributes(diagnostic, _DIAGNOSTIC_INTERNALS)
            for name, diagnostic in self._diagnostics.items()
        }
        self._initial_output_variables = self._list_output_variables()
        self._layouts = {
            name: DiagnosticLayout(diagnostic, setup.state)
            for name, diagnostic in self._diagnostics.items()
        }

    def state_dict(self) -> dict[str, Any]:
        if self._state.diagnostics != self._diagnostics:
            raise ProgramError(
                "a step added, removed or replaced an entry of state.diagnostics; create all "
                "diagnostics in set_diagnostics(), and change their frequencies instead"
            )
        layouts = {name: saved for name, item in self._layouts.items() if (saved := item.save())}
        return {
            "variables": self._variables.todict(),
            "diagnostics": {
                name: variables.todict()
                for name, variables in self._get_diagnostic_variables().items()
            },
            "settings": _omit_initial(self._state.settings.todict(), self._initial_settings),
            "attributes": self._attributes.save_values(),
            "diagnostic_attributes": {
                name: attributes.save_values()
                for name, attributes in self._diagnostic_attributes.items()
            },
            "runtime_settings": _get_runtime_settings(),
            **({"diagnostic_layouts": layouts} if layouts else {}),
        }

    def load_state_dict(self, values: dict[str, Any]) -> None:
        _check_runtime_settings(values["runtime_settings"])
        _load_variables(self._variables, values["variables"], "state.variables")
        for name, layout in self._layouts.items():
            layout.load(values.get("diagnostic_layouts", {}).get(name))
        diagnostic_variables = self._get_diagnostic_variables()
        _check_names(diagnostic_variables, values["diagnostics"], "state.diagnostics")
        for name, variables in diagnostic_variables.items():
            _load_variables(variables, values["diagnostics"][name], f"diagnostic {name!r}")
        with self._state.settings.unlock():
            self._state.settings.update({**self._initial_settings, **values["settings"]})
        self._attributes.load_values(values["attributes"])
        for name, attributes in self._diagnostic_attributes.items():
            attributes.load_values(values["diagnostic_attributes"][name])
        if names := self._initial_output_variables - self._list_output_variables():
            raise ProgramError(
                f"the checkpoint from --restart-from lacks the output_variables {sorted(names)}; "
                "to add variables, start from a Veros restart file"
            )

    def _list_output_variables(self) -> set[str]:
        return {
            f"{name}.{variable}"
            for name, diagnostic in self._diagnostics.items()
            for variable in diagnostic.output_variables or ()
        }

    def _get_diagnostic_variables(self) -> dict[str, Any]:
        """The snapshot diagnostic shares the model's variables, and the CFL monitor has none."""
        return {
            name: diagnostic.variables
            for name, diagnostic in self._diagnostics.items()
            if getattr(diagnostic, "variables", None) not in (None, self._variables)
        }


class _Attributes:
    """The instance attributes of a set-up or a diagnostic, without `internal_names`."""

    def __init__(self, owner: object, internal_names: Collection[str]) -> None:
        names = getattr(owner, CONSTANTS_ATTRIBUTE, ())
        constant_names = (names,) if isinstance(names, str) else names
        self._owner = owner
        self._excluded_names = {*internal_names, *constant_names}
        self._constants = {name: getattr(owner, name, None) for name in constant_names}
        self._initial_scalars = {
            name: value
            for name, value in self._get_values().items()
            if isinstance(value, SCALAR_TYPES)
        }

    def save_values(self) -> dict[str, Any]:
        for name, value in self._constants.items():
            if getattr(self._owner, name, None) is not value:
                raise ProgramError(
                    f"a step assigned {self._format_name(name)}, which is listed in "
                    f"{CONSTANTS_ATTRIBUTE}; remove it from that list, or assign it in set-up only"
                )
        values = self._get_values()
        return {
            "values": _omit_initial(values, self._initial_scalars),
            "deleted_names": [name for name in self._initial_scalars if name not in values],
        }

    def load_values(self, saved: dict[str, Any]) -> None:
        namespace = vars(self._owner)
        for name in self._get_values():
            del namespace[name]
        namespace.update(self._initial_scalars, **saved["values"])
        for name in saved["deleted_names"]:
            namespace.pop(name, None)

    def _get_values(self) -> dict[str, Any]:
        namespace = vars(self._owner)
        return {name: namespace[name] for name in sorted(namespace.keys() - self._excluded_names)}

    def _format_name(self, name: str) -> str:
        return f"{type(self._owner).__qualname__}.{name}"


def _omit_initial(values: Mapping[str, Any], initial: Mapping[str, Any]) -> dict[str, Any]:
    """Compare representations, which tell 1 from 1.0 and -0.0 from 0.0, and match NaN."""
    return {
        name: value
        for name, value in values.items()
        if not (isinstance(value, SCALAR_TYPES) and name in initial)
        or repr(value) != repr(initial[name])
    }


def _load_variables(variables: Any, values: dict[str, Any], description: str) -> None:
    _check_names(variables.fields(), values, description)
    with variables.unlock():
        variables.update(values)


def _check_names(names: Collection[str], saved_names: Collection[str], description: str) -> None:
    if different_names := sorted(set(names) ^ set(saved_names)):
        raise ProgramError(
            f"the checkpoint and this set-up differ in the entries {different_names} of "
            f"{description}; to change the model, start from a Veros restart file"
        )


def _get_runtime_settings() -> dict[str, Any]:
    return {name: getattr(runtime_settings, name) for name in _RUNTIME_SETTING_NAMES}


def _check_runtime_settings(saved: dict[str, Any]) -> None:
    for name, value in _get_runtime_settings().items():
        if value != saved[name]:
            raise ProgramError(
                f"Veros's runtime setting {name} is {value!r}, but the checkpoint was computed "
                f"with {saved[name]!r}; check the script and the VEROS_* variables of this node"
            )
