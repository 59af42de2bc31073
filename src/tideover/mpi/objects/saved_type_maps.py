"""The saved form of type maps, in which a map that several others contain is stored once."""

from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import replace

from tideover.mpi.objects.type_maps import TypeMap


class SavedMap(Struct, array_like=True):
    """`type_map` lacks its children and its `Contents.old_type`, which precede it in the list."""

    type_map: TypeMap
    child_indices: list[int]
    old_type_index: int | None


def _replace_parts(
    type_map: TypeMap, children: tuple[TypeMap, ...], old_type: TypeMap | None
) -> TypeMap:
    contents = type_map.contents and replace(type_map.contents, old_type=old_type)
    return replace(type_map, children=children, contents=contents)


def flatten_maps(roots: Iterable[TypeMap]) -> tuple[list[SavedMap], list[int]]:
    """Return all maps that `roots` contain, and the index of each of `roots`."""
    saved: list[SavedMap] = []
    indices: dict[int, int] = {}

    def add_map(type_map: TypeMap) -> int:
        if id(type_map) not in indices:
            old_type = type_map.contents.old_type if type_map.contents else None
            parts = list(map(add_map, type_map.children)), add_map(old_type) if old_type else None
            indices[id(type_map)] = len(saved)
            saved.append(SavedMap(_replace_parts(type_map, (), None), *parts))
        return indices[id(type_map)]

    return saved, list(map(add_map, roots))


def link_maps(saved: Iterable[SavedMap]) -> list[TypeMap]:
    maps: list[TypeMap] = []
    for item in saved:
        children = tuple(maps[index] for index in item.child_indices)
        old_type = None if item.old_type_index is None else maps[item.old_type_index]
        maps.append(_replace_parts(item.type_map, children, old_type))
    return maps
