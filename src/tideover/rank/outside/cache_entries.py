"""Decides which entries of a `functools.cache` a checkpoint holds, and which are recomputed."""

from typing import Any

from tideover.rank.mpi.communicator import Comm
from tideover.rank.outside.caches import StepCode
from tideover.rank.outside.holders import Variable
from tideover.rank.outside.own_instances import list_own_instances
from tideover.rank.outside.placeholders import UnsavableError, create_lost_value
from tideover.rank.outside.unsavable import CurrentItem
from tideover.rank.outside.values import ValueEncoder


def select_cache_entries(variable: Variable, encoder: ValueEncoder, code: StepCode) -> list[Any]:
    """Return the savable keys and results of the `CacheContent` of `variable`."""
    # A function without a result is called for its effect, which may be inside a library.
    guards = code.list_property_guards(variable.holder.owner.__name__)
    is_setup = all(
        guard.is_repeatable and guard.assigns_only_in_libraries and not guard.has_communication
        for guard in guards
    )
    entries, selected = variable.read(), list[Any]()
    for key, result in zip(entries[::2], entries[1::2], strict=True):
        if _find_obstacle(key, encoder) is not None:
            continue
        obstacle = _find_obstacle(result, encoder)
        if isinstance(obstacle, Comm) or (result is None and is_setup):
            selected += key, CurrentItem()  # For communicators, see `mpi.creations`.
        elif obstacle is None:
            selected += key, result
        elif _is_evolving(result, encoder, code) or any(x.has_saved_effect for x in guards):
            message = (
                f"a restore cannot compute a result of {variable} again, since steps change it or "
                "the function has another effect, and no checkpoint can hold a value of the type "
                f"{type(obstacle).__qualname__}. Keep the data, in supported types, in the state"
            )
            selected += key, create_lost_value(result, message)
    return selected


def resolve_cache_entries(variable: Variable, entries: list[Any]) -> list[Any]:
    """Replace each `CurrentItem` by this process's result, or remove its entry."""
    own_entries, resolved = variable.read(), list[Any]()
    results = dict(zip(own_entries[::2], own_entries[1::2], strict=True))
    for key, result in zip(entries[::2], entries[1::2], strict=True):
        if type(result) is not CurrentItem:
            resolved += key, result
        elif key in results:
            resolved += key, results[key]
    return resolved


def _find_obstacle(value: Any, encoder: ValueEncoder) -> Any:
    try:
        encoder.encode(value)
    except UnsavableError as error:
        return error.value
    return None


def _is_evolving(result: Any, encoder: ValueEncoder, code: StepCode) -> bool:
    """Return whether a new result would lack a position, a sum or a count."""
    names = code.accumulated | code.mutated
    return hasattr(type(result), "__next__") or any(
        names.intersection(vars(item)) for item in list_own_instances(result, encoder)
    )
