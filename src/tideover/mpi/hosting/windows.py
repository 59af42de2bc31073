"""Writes windows into an arena. A new window starts from the stored form, like a restored one."""

import ctypes
from array import array
from collections.abc import Sequence

from tideover.mpi.data_plane.window_state import TARGET_SIZE, WINDOW_SIZE, Window, WindowState
from tideover.mpi.hosting.arena import store_bytes
from tideover.native.structures import get_size

_STATE_SIZE = get_size(WindowState)


def encode_window(
    handle: int, context: int, base: int, sizes: Sequence[int], units: Sequence[int]
) -> bytes:
    """Return the stored form of a new window. `sizes` and `units` are those of each rank."""
    state = WindowState.create()
    state.handle, state.context, state.base = handle, context, base
    targets, stride = array("q", bytes(len(sizes) * TARGET_SIZE)), TARGET_SIZE // 8
    targets[0::stride], targets[1::stride] = array("q", sizes), array("q", units)
    return ctypes.string_at(int(state), _STATE_SIZE) + targets.tobytes()


def load_window(data: bytes) -> Window:
    """The caller sets the communicator and the datatype."""
    return Window(store_bytes(bytes(WINDOW_SIZE - _STATE_SIZE) + data))


def save_window(window: Window) -> bytes:
    size = _STATE_SIZE + window.communicator.transport.size * TARGET_SIZE
    return ctypes.string_at(int(window.state), size)
