"""Keeps the identity of an object from set-up that enters the state only after step 0.

The program may go on using it through its own variable, so a restore must write into it.
"""

import itertools
import math
import sys
import types
from collections import OrderedDict, defaultdict
from collections.abc import Iterable
from typing import Any

import numpy as np
import xxhash

from tideover.errors import ProgramError
from tideover.rank.variables import MAX_ITEM_COUNT, iterate_variables, walk_own_variables
from tideover.state.constants import RECORD_KINDS, Constants
from tideover.state.converters import find_converter
from tideover.state.converters.base import Identity
from tideover.state.encoder import ArrayEntry, Mode, StateEncoder
from tideover.state.format import NO_LABEL
from tideover.state.memory import find_base
from tideover.state.origins import StateOrigins

# Each labelled object adds to the time of a capture.
MAX_OBJECT_COUNT = 1000
_MAX_CONSTANT_DEPTH, _MAX_CONSTANT_BYTES = 8, 65536
_SCALAR_TYPES = (type(None), *(kind for kind in np.ScalarType if kind not in (memoryview, np.void)))
_LABELLED_TYPES = (np.ndarray, list, dict, OrderedDict, np.random.Generator, np.random.RandomState)


class LateEntries:
    """Labels the objects outside the state by their variables. Create this after step 0."""

    def __init__(self, advance: object, state: object, origins: StateOrigins) -> None:
        self._advance, self._state, self._origins = advance, state, origins
        self._array_names: defaultdict[int, list[str]] = defaultdict(list)  # By label.
        recorded_labels = set(origins.values.objects)
        # An object's `load_state_dict` decides what becomes of its attributes and their items.
        attributes = _list_members(origins.permanent_objects)
        member_ids = set(map(id, [*attributes, *_list_members(attributes)]))
        variables = list(walk_own_variables(advance, state))
        _add_constants([("np.nan", np.nan), ("math.nan", math.nan), *variables], origins.constants)
        for module in (value for _, value in variables if type(value) is types.ModuleType):
            for key, item in list(vars(module).items()):
                if type(item) in (bytes, str, tuple) and not key.startswith("_"):
                    _add_immutables(f"{module.__name__}:{key}", item, origins.constants)
        candidates = [
            (name, value)
            for name, value in variables
            if name
            and (type(value) in _LABELLED_TYPES or _has_converted_identity(value))
            and id(value) not in member_ids
            and origins.values.get_label(value) not in recorded_labels
        ]
        # The other types must not displace an object that an older checkpoint has a label for.
        basic = [item for item in candidates if type(item[1]) in _LABELLED_TYPES]
        converted = [item for item in candidates if type(item[1]) not in _LABELLED_TYPES]
        for name, value in (*basic[:MAX_OBJECT_COUNT], *converted[:MAX_OBJECT_COUNT]):
            label = origins.values.get_label(value) or self._assign_label(value, name)
            if type(value) is np.ndarray:
                self._array_names[label].append(name)

    def check_swaps(self, entries: Iterable[ArrayEntry] | None = None) -> None:
        """Raise `ProgramError` if one of the state's arrays, `entries`, has left its variable.

        A restore would make that variable and the state name one array.
        """
        if not self._array_names:
            return
        if entries is None:
            mode = Mode.ASSIGN_LABELS_AND_SKIP_ERRORS
            entries = StateEncoder(self._state, StateOrigins(), mode).arrays
        get_label = self._origins.values.get_label
        arrays = {get_label(entry.array): entry.array for entry in entries}
        if not (entered_labels := arrays.keys() & self._array_names.keys()):
            return
        variables = dict(walk_own_variables(self._advance, self._state))
        outside_ids = {id(value) for name, value in variables.items() if name[:6] != "state["}
        for label in entered_labels:
            for name in self._array_names[label]:
                successor = variables.get(name)
                if type(successor) is not np.ndarray or successor is arrays[label]:
                    continue
                successor_label = get_label(successor)
                has_left_state = (
                    successor_label not in self._origins.outside_labels
                    and successor_label not in (NO_LABEL, *arrays)
                )
                if has_left_state or id(arrays[label]) not in outside_ids:
                    raise ProgramError(
                        f"a step moved the array of `{name}` into the state and rebound that "
                        "variable, which is outside the state. A restore cannot rebind it, so it "
                        "could then name the same array as the state. Put both arrays in the "
                        "state, or choose the scratch array from the state in each step"
                    )

    def _assign_label(self, value: Any, name: str) -> int:
        origins, name_hash = self._origins, xxhash.xxh3_64_intdigest(ascii(name).encode())
        label = origins.values.assign_label(value, name_hash)
        origins.outside_labels.add(label)
        if isinstance(value, np.ndarray):
            origins.bases.assign_label(find_base(value)[0], name_hash)
        elif type(value) is np.random.Generator:
            self._assign_label(value.bit_generator, f"{name}.bits")
        elif type(value) is np.random.RandomState:
            self._assign_label(value._bit_generator, f"{name}.bits")
        return label


def _add_constants(variables: Iterable[tuple[str, Any]], constants: Constants) -> None:
    for name, value in variables:
        kind: type = type(value)
        _add_immutables(name, value.__code__ if kind is types.FunctionType else value, constants)
        if kind is str:
            constants.strings.setdefault(value, value)
        elif not name.startswith(("state[", "state.")):
            converter = find_converter(kind)
            if converter and converter.name in RECORD_KINDS:
                constants.add_record(name, value)
                if isinstance(value, tuple):  # The walk does not enter named tuples.
                    items = ((f"{name}[{index}]", item) for index, item in enumerate(value))
                    _add_constants(items, constants)


def _add_immutables(name: str, value: Any, constants: Constants) -> bool:
    """Return whether `value` is immutable throughout. No other is kept, since it may be large."""
    kind: type = type(value)
    if kind in (tuple, dict, types.CodeType):
        items = (*value.co_consts, *value.co_names) if kind is types.CodeType else value
        results = [
            _add_immutables(f"{name}#{index}", item, constants)
            for index, item in enumerate(itertools.islice(items, MAX_ITEM_COUNT))
            if name.count("#") < _MAX_CONSTANT_DEPTH
        ]
        is_immutable = kind is tuple and sum(results) == len(value)
    elif kind in _SCALAR_TYPES or np.dtype in kind.__mro__:
        is_immutable = True
    else:
        converter = find_converter(kind) if kind.__module__ in sys.stdlib_module_names else None
        is_immutable = bool(
            converter and converter.identity is Identity.NONE and converter.name not in RECORD_KINDS
        )
    if is_immutable and sys.getsizeof(value) <= _MAX_CONSTANT_BYTES:
        constants.add_immutable(name, value)
        return True
    return False


def _has_converted_identity(value: object) -> bool:
    kind: type = type(value)
    converter = find_converter(kind)
    if converter is None or hasattr(kind, "state_dict"):
        return False
    return converter.identity is not Identity.NONE


def _list_members(owners: Iterable[object]) -> list[object]:
    return [
        member
        for owner in owners
        for _, member in itertools.islice(iterate_variables("", owner), MAX_ITEM_COUNT)
    ]
