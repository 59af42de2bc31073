"""Lets `--restart-from` find the saved variables in a library that has another layout."""

import re
from collections import defaultdict
from typing import Any

import numpy as np

from tideover.rank.libraries.parts import SavedPart

# That of a static variable's part, optionally followed by a pointer's offset.
_STATIC_KEY = re.compile(r"(?P<library>.+)\+(?P<address>[0-9a-f]+)(?P<extent>(?: [0-9]+){4,5})")
# Compilers number the static variables of functions.
_SYMBOL_SUFFIX = re.compile(r"(\.[0-9]+)+(?=` in )")


def relocate_parts(
    record: dict[str, Any],
    parts: dict[str, SavedPart],
    own_names: dict[str, str],
    own_digests: dict[str, int],
) -> str | None:
    """Change the keys in `parts` and `record["state"]` to this process's, or return an error.

    Args:
        own_names: The region's name for the key of each of this process's parts.
        own_digests: This process's `Roots.layout_digests`.
    """
    digests = record.get("layouts", {})
    libraries = {name for name, value in digests.items() if own_digests.get(name, value) != value}
    for library in sorted(libraries):
        if name := _find_layout_dependency(record, parts, library):
            return f"the checkpoint has {name}, and {library} was rebuilt with another layout"
    addresses = defaultdict(set)
    for key, name in own_names.items():
        if (match := _STATIC_KEY.fullmatch(key)) and name.startswith("`"):
            addresses[_SYMBOL_SUFFIX.sub("", name)].add(match["address"])
    relocated_parts: dict[str, SavedPart] = {}
    for key, part in parts.items():
        own_key, match = key, _STATIC_KEY.fullmatch(key)
        if match and match["library"] in libraries:
            candidates = addresses[_SYMBOL_SUFFIX.sub("", part.name)]
            own_key = f"{match['library']}+{min(candidates, default='')}{match['extent']}"
            is_found = len(candidates) == 1 and own_key in own_names
        else:  # A piece of an earlier version has no digests.
            is_found = not match or own_names.get(key, part.name) == part.name
        if not is_found or own_key in relocated_parts:
            return (
                f"the checkpoint has {part.name}, and the rebuilt library has no unique variable "
                "of that name and size"
            )
        relocated_parts[own_key] = part
    parts.clear()
    parts.update(relocated_parts)
    record["state"] = [key for key in record["state"] if _get_library(key) not in libraries]
    return None


def _find_layout_dependency(
    record: dict[str, Any], parts: dict[str, SavedPart], library: str
) -> str | None:
    """Describe saved data that has only an offset in `library`, and no symbol."""
    image_index = 0
    for key, _, item_count in record["targets"]:
        if key == library:
            break
        image_index += item_count
    for part in parts.values():
        if part.name == f"thread-local data of {library}":
            return part.name
        if image_index in np.frombuffer(part.pointer_table, np.int64)[1::3]:
            return f"a pointer into {library} in {part.name}"
    if image_index in np.frombuffer(record["handles"], np.int64)[1::2]:
        return f"a pointer into {library} in a variable of the program"
    if library in map(_get_library, record["foreign"]):
        return f"pointers that steps have swapped in {library}"
    return None


def _get_library(key: str) -> str | None:
    return match["library"] if (match := _STATIC_KEY.fullmatch(key)) else None
