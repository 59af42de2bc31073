"""Detects a step that swaps an array of the state with a variable outside the state.

A restore does not rebind that variable, so afterwards both could name one array. The variables are
those that the step function can reach: globals, closure variables, attributes and container items.
"""

import itertools
from collections import OrderedDict, deque
from typing import Any

import numpy as np

from tideover.errors import ProgramError
from tideover.rank.variables import MAX_ITEM_COUNT, MAX_VARIABLE_COUNT, iterate_variables
from tideover.state.encoder import Mode, StateEncoder, has_state_dict
from tideover.state.format import Array
from tideover.state.origins import StateOrigins


class SwapCheck:
    """Create this before a step, and call `verify` after it. It keeps the arrays alive."""

    def __init__(self, advance: object, state: object) -> None:
        self._advance, self._state = advance, state
        self._arrays, mutables = _list_contents(state)
        self._variables = _find_array_variables(advance, state, mutables)

    def verify(self) -> None:
        """Raise `ProgramError` if the step exchanged arrays with variables outside the state."""
        arrays, mutables = _list_contents(self._state)
        departed_ids = self._arrays.keys() - arrays.keys()
        previous = self._variables
        entered_ids = (arrays.keys() - self._arrays.keys()) & set(map(id, previous.values()))
        if not departed_ids or not entered_ids:
            return
        current = _find_array_variables(self._advance, self._state, mutables)
        receivers = [
            name
            for name, array in current.items()
            if id(array) in departed_ids and previous.get(name) is not array
        ]
        for name, array in previous.items() if receivers else ():
            is_swapped = id(array) in entered_ids and current.get(name) is not array
            if is_swapped and not _is_loaded_by_copy(array, self._state, mutables):
                raise ProgramError(
                    f"step 0 moved an array from `{name}` into the state, and one from the state "
                    f"to `{receivers[0]}`, which is outside the state. A restore cannot rebind "
                    "that variable, so it could then name the same array as the state. Put both "
                    "arrays in the state, or choose the scratch array from the state in each step"
                )


def _list_contents(state: object) -> tuple[dict[int, Array], list[Any]]:
    """Return the arrays of `state` by id, and its other mutable values."""
    encoder = StateEncoder(state, StateOrigins(), Mode.ASSIGN_LABELS)
    return {id(entry.array): entry.array for entry in encoder.arrays}, encoder.mutables


def _is_loaded_by_copy(array: Array, state: object, mutables: list[Any]) -> bool:
    """Return whether `array` belongs to an object whose `load_state_dict` does not rebind it."""
    is_found = False

    def substitute_copy(value: Any) -> Any:
        nonlocal is_found
        if value is array:
            is_found = True
            return array.copy(order="K")
        if type(value) in (dict, OrderedDict):
            return type(value)((key, substitute_copy(item)) for key, item in value.items())
        if type(value) in (list, tuple):
            return type(value)(map(substitute_copy, value))
        return value

    for owner in filter(has_state_dict, mutables):
        values = substitute_copy(owner.state_dict())
        if is_found:
            owner.load_state_dict(values)
            return id(array) in _list_contents(state)[0]
    return False


def _find_array_variables(advance: object, state: object, mutables: list[Any]) -> dict[str, Array]:
    """Return the arrays by the expression that names them, without the state's own containers."""
    visited = {id(value): value for value in mutables if not has_state_dict(value)}
    pending = deque([("advance", advance), ("state", state)])
    arrays: dict[str, Array] = {}
    for _ in range(MAX_VARIABLE_COUNT):
        if not pending:
            break
        name, value = pending.popleft()
        if type(value) is np.ndarray:
            arrays.setdefault(name, value)
        elif id(value) not in visited:
            visited[id(value)] = value
            pending += itertools.islice(iterate_variables(name, value), MAX_ITEM_COUNT)
    return arrays
