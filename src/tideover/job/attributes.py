"""Finds the attributes that steps have changed and that an object's `state_dict()` omits.

`state_dict()` may return an attribute as a copy, in another type or under another key, and
`load_state_dict()` may compute it again. So only a load shows what is lost: the source stores a
digest of each changed value, and the import compares those with what it has loaded. A digest
depends on no address, aliasing or memory layout.
"""

import marshal
import types
from collections import deque
from typing import Any

import numpy as np
import xxhash

from tideover.job import variables
from tideover.job.records import ChangedAttribute
from tideover.job.variables import ATOM_TYPES, CODE_TYPES, has_own_state_dict
from tideover.state.memory import compute_item_spans

KeyPath = tuple[str, ...]
_ABSENT = object()
_CHUNK_BYTES = 1 << 20
# Only `repr` shows the content of their immutable values.
_NATIVE_VALUE_PACKAGES = frozenset({"cftime", "datetime", "decimal", "pandas", "pathlib"})


class Attributes:
    """The values below the objects of `state` that have `state_dict()`, after set-up."""

    def __init__(self, state: object) -> None:
        self._state = state
        self._digests = _StateTree(state).compute_digests()

    def find_changes(self) -> list[ChangedAttribute]:
        """Return the values that differ from set-up's."""
        tree = _StateTree(self._state)
        digests = tree.compute_digests()
        digests |= {path: tree.get_digest(path) for path in self._digests if path not in digests}
        return [
            ChangedAttribute(path, digest, self._count_initial_keys(path))
            for path, digest in digests.items()
            if digest != self._digests.get(path)
        ]

    def _count_initial_keys(self, path: KeyPath) -> int:
        while path and path not in self._digests:
            path = path[:-1]
        return len(path)


def list_lost_attributes(state: object, changes: list[ChangedAttribute]) -> list[str]:
    """Return the names of the outermost of the source's `changes` that the loaded `state` lacks."""
    tree, lost_paths = _StateTree(state), dict[KeyPath, None]()
    for path, digest, initial_key_count in sorted(changes, key=lambda item: len(item.path)):
        is_removed = tree.get_value(path[:initial_key_count]) is _ABSENT  # By a change of the code.
        is_listed = any(path[:count] in lost_paths for count in range(len(path)))
        if not is_removed and not is_listed and tree.get_digest(path) != digest:
            lost_paths[path] = None
    return ["state" + "".join(path) for path in lost_paths]


class _StateTree:
    """The values that `state` reaches, by key path. It is valid until one of them changes."""

    def __init__(self, state: object) -> None:
        self._state = state
        # By id. Each entry keeps its object alive.
        self._children: dict[int, tuple[object, dict[str, Any]]] = {}
        self._digests: dict[int, int] = {}

    def compute_digests(self) -> dict[KeyPath, int]:
        """Return those below an object with `state_dict()`. Each value is expanded once there."""
        digests, expanded = {}, set()
        pending: deque[tuple[KeyPath, object, bool]] = deque([((), self._state, False)])
        while pending:
            path, value, is_attribute = pending.popleft()
            if is_attribute:
                digests[path] = self._get_value_digest(value)
            if not (children := self._get_children(value)):
                continue
            is_attribute = is_attribute or has_own_state_dict(value)
            if (id(value), is_attribute) not in expanded:
                expanded.add((id(value), is_attribute))
                pending += [((*path, key), item, is_attribute) for key, item in children.items()]
        return digests

    def get_value(self, path: KeyPath) -> object:
        value = self._state
        for key in path:
            value = self._get_children(value).get(key, _ABSENT)
        return value

    def get_digest(self, path: KeyPath) -> int:
        """Return 0 if there is no value at `path`."""
        return 0 if (value := self.get_value(path)) is _ABSENT else self._get_value_digest(value)

    def _get_value_digest(self, value: object) -> int:
        if id(value) not in self._digests:
            self._digests[id(value)] = _compute_digest(value)
        return self._digests[id(value)]

    def _get_children(self, value: object) -> dict[str, Any]:
        if id(value) not in self._children:
            self._children[id(value)] = value, _list_children(value)
        return self._children[id(value)][1]


def _get_package(kind: type) -> str:
    return str(kind.__module__).partition(".")[0]


def _list_children(value: Any) -> dict[str, Any]:
    kind, package = type(value), _get_package(type(value))
    if issubclass(kind, (*CODE_TYPES, set, frozenset)) or _list_scalars(value) is not None:
        return {}
    if package == "pandas" and kind.__name__ == "DataFrame":  # A copy merges the blocks.
        return {
            f".iloc[:, {index}]": block.iget(row)
            for block in vars(value)["_mgr"].blocks
            for row, index in enumerate(block.mgr_locs)
        }
    if package == "pandas" and kind.__name__.endswith(("Array", "Categorical", "Index")):
        return {".to_numpy()": np.asarray(value)}
    return {
        key or f"<{index}>": item
        for index, (key, item) in enumerate(variables.list_children(value))
        # A sparse array caches facts about its indices in flags.
        if key is not variables.BASE_KEY and not (package == "scipy" and type(item) is bool)
    }


def _convert_scalar(value: Any) -> Any:
    """Return the built-in value that equals a NumPy scalar, and any other `value` itself."""
    if not issubclass(type(value), np.generic):
        return value
    return item if type(item := value.item()) in ATOM_TYPES else repr(value)


def _list_scalars(value: Any) -> list[Any] | None:
    """Return the items of a sequence or a set, if all of them are scalars."""
    if issubclass(type(value), np.ndarray) and value.dtype.kind == "T":  # It holds pointers.
        return list(map(str, np.asarray(value).flat))
    if issubclass(type(value), dict) or (items := variables.get_sequence(value)) is None:
        return None
    if not ATOM_TYPES.issuperset(map(type, items)):
        items = list(map(_convert_scalar, items))
    return items if ATOM_TYPES.issuperset(map(type, items)) else None


def _compute_digest(value: Any) -> int:
    """Hash what the children of `value` do not show."""
    kind, hasher = type(value := _convert_scalar(value)), xxhash.xxh3_64()
    if kind in ATOM_TYPES:
        hasher.update(marshal.dumps(value, 2))
    elif issubclass(kind, CODE_TYPES):
        is_module = issubclass(kind, types.ModuleType)  # `getattr` would load a lazy one.
        hasher.update(b"" if is_module else getattr(value, "__qualname__", "").encode())
    elif issubclass(kind, set | frozenset):
        hasher.update(marshal.dumps(sorted(map(_compute_nested_digest, value)), 2))
    elif (items := _list_scalars(value)) is not None:
        hasher.update(marshal.dumps(items, 2))
    elif variables.is_plain_array(value) and not variables.is_mapped_file(value):
        _hash_array(hasher, np.asarray(value))
    elif kind.__module__ != "mpi4py.MPI":  # `Variables` compares those.
        hasher.update(b"%d" % len(variables.get_sequence(value) or ()))
        hasher.update(variables.read_content(value))
        is_immutable = not variables.is_mutable(kind)
        if kind is range or (is_immutable and _get_package(kind) in _NATIVE_VALUE_PACKAGES):
            hasher.update(repr(value).encode())
    return hasher.intdigest()


def _compute_nested_digest(value: Any) -> int:
    """Hash an item of a set, which has no key path."""
    items = value if type(value) is tuple else ()
    return hash((_compute_digest(value), *map(_compute_nested_digest, items))) % 2**63


def _hash_array(hasher: xxhash.xxh3_64, array: Any) -> None:
    """Hash the items in C order, without their padding."""
    hasher.update(repr(array.shape).encode())
    items = array.reshape(-1) if array.flags.c_contiguous else array.flat
    item_count = _CHUNK_BYTES // max(array.itemsize, 1) + 1
    for start in range(0, array.size if array.itemsize else 0, item_count):
        rows = items[start : start + item_count].view(np.uint8).reshape(-1, array.itemsize)
        for offset, size in compute_item_spans(array.dtype):
            hasher.update(np.ascontiguousarray(rows[:, offset : offset + size]).data)
