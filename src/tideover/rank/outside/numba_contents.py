"""Reads, writes and compares the content of numba's `jitclass` instances and typed containers.

An item of the content is a plain value, a list with one object that has a holder of its own, or a
dict that describes a view of memory or a container that a step has created. numba wraps its data in
a new object at each access, so the objects from step 0 are found by their addresses.
"""

import functools
import gc
import sys
from collections import defaultdict
from collections.abc import Iterable
from typing import Any

import numpy as np

from tideover.state.memory import find_base, get_address
from tideover.state.value_digests import compute_value_digest

_JITCLASS_MODULE = "numba.experimental.jitclass.boxing"
# The instances, containers and allocations from step 0, by address.
_initial_objects: dict[int, Any] = {}


def register_parts(owner: Any) -> None:
    """Call for an instance or a container from step 0, before one of the `get` functions."""
    if type(owner).__module__ == _JITCLASS_MODULE:
        items = list(list_jitclass_fields(owner).values())
    else:
        items = [owner[key] for key in owner] if hasattr(owner, "keys") else owner
    for item in items:
        if _is_numba_array(item) and len(memory := np.frombuffer(item.base, np.uint8)):
            _initial_objects.setdefault(item.base.data, memory)
        elif address := _find_address(item):
            _initial_objects.setdefault(address, item)


def list_jitclass_fields(instance: Any) -> dict[str, Any]:
    """Return the fields of an instance of a numba `jitclass`."""
    fields = {name: getattr(instance, name) for name in instance._numba_type_.struct}
    return {name: _initial_objects.get(_find_address(item), item) for name, item in fields.items()}


def list_shared_arrays(content: Any) -> list[Any]:
    """Return the objects that a result of one of the `get` functions refers to."""
    items = content.values() if type(content) is dict else content
    items = (item.get("memory") if type(item) is dict else item for item in items)
    return [item[0] for item in items if type(item) is list]


def is_same_content(first: Any, second: Any) -> bool:
    """Compare two results of one of the `get` functions."""
    ids, other_ids = (list(map(id, list_shared_arrays(item))) for item in (first, second))
    return ids == other_ids and compute_value_digest(first) == compute_value_digest(second)


def get_fields(instance: Any) -> dict[str, Any]:
    """Return the content of an instance."""
    fields = list_jitclass_fields(instance)
    return dict(zip(fields, _copy_items(fields.values()), strict=True))


def put_fields(instance: Any, fields: dict[str, Any]) -> None:
    """Invert `get_fields`."""
    _assign_fields(instance, _resolve_items(fields, list_jitclass_fields(instance)))


def _assign_fields(instance: Any, fields: dict[str, Any]) -> None:
    for name, item in fields.items():
        setattr(instance, name, _build_item(item, instance._numba_type_.struct[name]))


def get_typed_items(items: Any) -> tuple[Any, ...]:
    """Return the content of a typed list."""
    return tuple(_copy_items(items))


def put_typed_items(items: Any, content: tuple[Any, ...]) -> None:
    """Invert `get_typed_items`."""
    resolved = _resolve_items(dict(enumerate(content)), dict(enumerate(items)))
    if len(items):
        items.clear()
    for item in resolved.values():
        items.append(_build_item(item, items._typed and items._list_type.item_type))


def get_typed_pairs(mapping: Any) -> dict[Any, Any]:
    """Return the content of a typed dict."""
    return dict(zip(mapping, _copy_items(mapping[key] for key in mapping), strict=True))


def put_typed_pairs(mapping: Any, content: dict[Any, Any]) -> None:
    """Invert `get_typed_pairs`."""
    current = {key: mapping[key] for key in mapping}
    for key in current:
        del mapping[key]
    for key, item in _resolve_items(content, current).items():
        mapping[key] = _build_item(item, mapping._typed and mapping._dict_type.value_type)


def _is_numba_array(item: Any) -> bool:
    return type(item) is np.ndarray and type(item.base).__name__ == "_MemInfo"


def _describe_layout(array: Any) -> str:
    return str(array.__array_interface__)


def _find_address(item: Any) -> int:
    """Return 0 unless `item` is an instance or a typed container."""
    if (module_name := type(item).__module__) == _JITCLASS_MODULE:
        return int(sys.modules["numba.experimental.jitclass._box"].box_get_dataptr(item))
    return int(item._opaque.data) if module_name.startswith("numba.typed.") else 0


def _copy_items(values: Iterable[Any]) -> list[Any]:
    """Views of one allocation get one copy of it."""
    items, copies = list(values), dict[object, Any]()
    bases = [find_base(x)[0] for x in items if type(x) is np.ndarray and not _is_numba_array(x)]
    content: list[Any] = []
    for item in items:
        if _is_numba_array(item):
            content.append(_describe_view(item, bases, copies))
        elif (address := _find_address(item)) in _initial_objects:
            content.append([_initial_objects[address]])
        elif type(item).__module__ == _JITCLASS_MODULE:
            content.append(copies.setdefault(address, _describe_instance(item)))
        elif address:
            get_content = get_typed_pairs if hasattr(item, "keys") else get_typed_items
            content.append(copies.setdefault(address, {"items": get_content(item)}))
        else:
            content.append([item] if type(item) is np.ndarray else item)
    return content


def _describe_instance(instance: Any) -> Any:
    """A recursive class may form cycles. No checkpoint can hold its instance, which is refused."""
    kinds, name = instance._numba_type_.struct.values(), instance._numba_type_.classname
    is_recursive = any("DeferredType" in str(kind) for kind in kinds)
    return [instance] if is_recursive else {"fields": get_fields(instance), "class": name}


def _describe_view(array: Any, bases: list[Any], copies: dict[object, Any]) -> Any:
    """`bases` are NumPy's arrays beside `array`. A view of any other of those becomes a copy."""
    address, allocation = get_address(array), np.frombuffer(array.base, np.uint8)
    memory: Any
    if len(allocation):
        start, memory = array.base.data, [_initial_objects.get(array.base.data)]
        if memory[0] is None:
            memory = copies[start] = copies[start] if start in copies else allocation.copy()
    elif owners := [x for x in bases if x.flags.forc and np.may_share_memory(x, array)]:
        start, memory = get_address(owners[0]), owners[:1]
    else:
        return copies.setdefault(_describe_layout(array), array.copy(order="K"))
    return {"memory": memory, "layout": (array.shape, array.dtype, address - start, array.strides)}


def _build_item(item: Any, numba_type: Any) -> Any:
    """Create the object that `item` describes. `numba_type` is False if it is unknown."""
    if type(item) is not dict:
        return item
    if "result" not in item:  # Several items may be one object.
        item["result"] = _create_object(item, numba_type)
    return item["result"]


def _create_object(item: dict[str, Any], numba_type: Any) -> Any:
    typed, kind = sys.modules["numba.typed"], getattr(numba_type, "type", numba_type)  # Optional.
    if "fields" in item:
        instance = _compile_allocator(kind or _find_instance_type(item["class"]))()
        _assign_fields(instance, _resolve_items(item["fields"], {}))
        return instance
    if type(content := item["items"]) is dict:
        container = typed.Dict.empty(kind.key_type, kind.value_type) if kind else typed.Dict()
        put_typed_pairs(container, content)
    else:
        container = typed.List.empty_list(kind.item_type) if kind else typed.List()
        put_typed_items(container, content)
    return container


def _find_instance_type(class_name: str) -> Any:
    """A container has no type before its first item."""
    metaclass = sys.modules["numba.experimental.jitclass.base"].JitClassType
    classes: Any = (item for item in gc.get_objects() if type(item) is metaclass)
    return next(item for item in classes if item.__name__ == class_name).class_type.instance_type


@functools.cache
def _compile_allocator(instance_type: Any) -> Any:
    """Return a function that creates an instance with zeroed fields, without its `__init__`."""
    import numba
    from numba.experimental.jitclass import base

    def generate_code(context: Any, builder: Any, *_: object) -> Any:
        data_type = context.get_data_type(instance_type.get_data_type())
        size = context.get_constant(numba.uintp, context.get_abi_sizeof(data_type))
        destructor = vars(base)["imp_dtor"](context, builder.module, instance_type)
        instance = context.make_helper(builder, instance_type)
        instance.meminfo = context.nrt.meminfo_alloc_dtor(builder, size, destructor)
        data = context.nrt.meminfo_data(builder, instance.meminfo)
        instance.data = builder.bitcast(data, data_type.as_pointer())
        builder.store(data_type(None), instance.data)
        return instance._getvalue()

    allocate = vars(numba.extending)["intrinsic"](lambda _: (instance_type(), generate_code))
    return numba.njit(lambda: allocate())


def _overwrite_array(target: Any, item: Any, restored: list[Any]) -> bool:
    """Copy `item` into `target` unless that changes a `restored` array. Return whether it did."""
    if target.shape != item.shape or not target.flags.writeable:
        return False
    overlapping = [array for array in restored if np.may_share_memory(array, target)]
    if overlapping and target.tobytes() == item.tobytes():
        return True
    backups = [(array, array.copy()) for array in overlapping]
    np.copyto(target, item, "no")
    changed = [(array, backup) for array, backup in backups if array.tobytes() != backup.tobytes()]
    for array, backup in changed:
        np.copyto(array, backup)
    return not changed


def _resolve_items(content: dict[Any, Any], current: dict[Any, Any]) -> dict[Any, Any]:
    """Write a copy into the `current` array if possible, since the program may have views of it."""
    resolved, arrays, layouts = dict(content), dict[int, Any](), set[str]()
    restored: defaultdict[int, list[Any]] = defaultdict(list)  # By the allocation's address.
    for key, item in sorted(content.items(), key=lambda pair: -getattr(pair[1], "nbytes", 0)):
        if type(item) is list:
            resolved[key] = item[0]
        elif type(item) is dict and "memory" in item:
            memory, (shape, dtype, offset, strides) = item["memory"], item["layout"]
            if id(memory) not in arrays:
                arrays[id(memory)] = memory[0] if type(memory) is list else memory.copy()
            resolved[key] = np.ndarray(shape, dtype, arrays[id(memory)], offset, strides)
        elif type(item) is dict:
            resolved[key] = arrays.setdefault(id(item), dict(item))
        elif type(item) is np.ndarray:
            if id(item) not in arrays:
                target: Any = current.get(key)
                is_reusable = _is_numba_array(target) and _describe_layout(target) not in layouts
                if not (is_reusable and _overwrite_array(target, item, restored[target.base.data])):
                    target = item.copy(order="K")
                else:
                    restored[target.base.data].append(target)
                arrays[id(item)] = target
                layouts.add(_describe_layout(target))
            resolved[key] = arrays[id(item)]
    return resolved
