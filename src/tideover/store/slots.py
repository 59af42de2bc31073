"""A sequence of objects with ascending numbers, of which the highest is in force."""

import re

from tideover.store.base import Store

_SLOT_NAME = re.compile(r"[0-9]{6}|[1-9][0-9]{6,}")


def get_slot_key(prefix: str, index: int) -> str:
    """Return the key of the object `index`. Writers use `Store.create`, so only one gets it."""
    return f"{prefix}/{index:06d}"


def read_last_slot(store: Store, prefix: str) -> tuple[int, bytes]:
    """Return the highest index and its object, or -1 and no bytes."""
    names = (key.removeprefix(f"{prefix}/") for key in store.list_keys(prefix))
    index = max(map(int, filter(_SLOT_NAME.fullmatch, names)), default=-1)
    return index, (store.get(get_slot_key(prefix, index)) or b"") if index >= 0 else b""
