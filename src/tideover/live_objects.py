"""Lists the objects of a rank's program, also after it has called `gc.freeze`."""

import gc
import os
from typing import Any


class _Sentinel:
    """Is younger than the objects that the fork server froze, and older than the program's."""


_sentinels = [_Sentinel()]
os.register_at_fork(after_in_child=lambda: _sentinels.append(_Sentinel()))


def list_live_objects() -> list[Any]:
    """Return the objects that the garbage collector tracks. This undoes the program's freeze."""
    objects = gc.get_objects()
    if _Sentinel not in map(type, objects):
        gc.unfreeze()
        return gc.get_objects()
    return objects
