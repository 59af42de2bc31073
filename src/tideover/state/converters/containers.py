"""The standard library's containers other than list and dict, and its random generator."""

import array
import dataclasses
import random
import sys
from collections import Counter, defaultdict, deque
from typing import Any

from tideover.state.converters import definitions
from tideover.state.converters.base import (
    ITEMS,
    Converter,
    Identity,
    Parts,
    UnsupportedValueError,
)
from tideover.state.converters.set_layout import (
    SetLayout,
    apply_layout,
    list_stable_slots,
    read_layout,
)


def _split_set(value: Any) -> Parts:
    if not any(map(_is_hashed_by_address, value)) or _has_only_stable_none(value):
        return {ITEMS: tuple(value), "layout": tuple(read_layout(value))}
    # The order differs between processes, also without a restore.
    if any(item is not None and _has_default_hash(item) for item in value):
        raise UnsupportedValueError("its items are ordered by their addresses; use a list")
    return {ITEMS: tuple(sorted(value, key=repr)), "layout": None}


def _has_only_stable_none(value: Any) -> bool:
    """Return whether `None` alone is hashed by address, and has its slot in every process.

    Before Python 3.12, only the bits of its hash that come from the offset in a page are constant.
    """
    if any(item is not None and _is_hashed_by_address(item) for item in value):
        return False
    if sys.version_info >= (3, 12):
        return True
    slots = read_layout(value).slots
    item_slots = [index for index, kind in enumerate(slots) if kind == 1]
    slot = next(index for index, item in zip(item_slots, value, strict=True) if item is None)
    return slot in list_stable_slots(hash(None), len(slots))


def _has_default_hash(item: Any) -> bool:
    kind: Any = type(item)
    return kind.__hash__ is object.__hash__


def _is_hashed_by_address(item: Any) -> bool:
    if type(item) in (int, str):
        return False
    if isinstance(item, tuple | frozenset):
        return any(map(_is_hashed_by_address, item))
    if _has_default_hash(item) or item is None:
        return True
    if dataclasses.is_dataclass(item):
        return any(_is_hashed_by_address(getattr(item, f.name)) for f in dataclasses.fields(item))
    return isinstance(item, float) and item != item


def _build_set(parts: Parts, existing: Any) -> set[Any]:
    value = existing if type(existing) is set else set()
    value.clear()
    value.update(parts[ITEMS])
    return _arrange_set(value, parts)  # type: ignore[no-any-return]


def _arrange_set(value: Any, parts: Parts) -> Any:
    if parts["layout"]:
        apply_layout(value, parts[ITEMS], SetLayout(*parts["layout"]))
    return value


def _build_deque(parts: Parts, existing: Any) -> deque[Any]:
    is_reusable = type(existing) is deque and existing.maxlen == parts["maxlen"]
    value: deque[Any] = existing if is_reusable else deque(maxlen=parts["maxlen"])
    value.clear()
    value.extend(parts[ITEMS])
    return value


def _refill_mapping(kind: Any, parts: Parts, existing: Any) -> Any:
    value = existing if type(existing) is kind else kind()
    value.clear()
    dict.update(value, parts[ITEMS])
    return value


def _build_defaultdict(parts: Parts, existing: Any) -> Any:
    value = _refill_mapping(defaultdict, parts, existing)
    value.default_factory = definitions.find_factory(
        parts["default_factory"], value.default_factory
    )
    return value


def _build_array(parts: Parts, existing: Any) -> Any:
    value = array.array(parts["typecode"], parts["data"])
    if type(existing) is not array.array or existing.typecode != value.typecode:
        return value
    existing[:] = value
    return existing


def _split_generator(generator: random.Random) -> Parts:
    version, words, gauss_next = generator.getstate()
    return {"version": version, "words": array.array("I", words).tobytes(), "gauss": gauss_next}


def _build_generator(parts: Parts, existing: Any) -> random.Random:
    generator = existing if type(existing) is random.Random else random.Random(0)
    generator.setstate((parts["version"], tuple(array.array("I", parts["words"])), parts["gauss"]))
    return generator


CONVERTERS = [
    Converter(
        "builtins.set",
        _split_set,
        _build_set,
        Identity.CONTAINER,
        lambda parts: set(parts[ITEMS]),
    ),
    Converter(
        "builtins.frozenset",
        _split_set,
        lambda parts, _: _arrange_set(frozenset(parts[ITEMS]), parts),
        read=lambda parts: frozenset(parts[ITEMS]),
    ),
    Converter(
        "collections.deque",
        lambda value: {ITEMS: tuple(value), "maxlen": value.maxlen},
        _build_deque,
        Identity.CONTAINER,
    ),
    Converter(
        "collections.Counter",
        lambda value: {ITEMS: dict(value)},
        lambda parts, existing: _refill_mapping(Counter, parts, existing),
        Identity.CONTAINER,
    ),
    Converter(
        "collections.defaultdict",
        lambda value: {
            ITEMS: dict(value),
            "default_factory": definitions.describe_factory(value.default_factory),
        },
        _build_defaultdict,
        Identity.CONTAINER,
        lambda parts: defaultdict(
            definitions.BUILTIN_FACTORIES.get(parts["default_factory"][0]), parts[ITEMS]
        ),
    ),
    Converter(
        "array.array",
        lambda value: {"typecode": value.typecode, "data": value.tobytes()},
        _build_array,
        Identity.CONTAINER,
    ),
    Converter("random.Random", _split_generator, _build_generator, Identity.OBJECT),
]
