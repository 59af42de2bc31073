"""Saves the objects that installed extension modules implement, or notices that they change.

Their memory is opaque, so only their own protocols show their content. A checkpoint holds an
object's buffer or the result of its `__getstate__`, if a trial on a copy shows that this suffices.
"""

import ast
import contextlib
import gc
import io
import pickle
import sys
from collections import deque
from collections.abc import Iterator
from typing import Any

import numpy as np
import xxhash

from tideover.rank.libraries.packages import GENERAL_PACKAGES
from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.outside.holders import WHOLE, Content
from tideover.rank.outside.library_objects import is_python_class
from tideover.rank.outside.search import Search, is_own_module
from tideover.rank.outside.syntax import get_identifier, list_identifiers
from tideover.rank.variables import is_program_module
from tideover.state.encoder import has_state_dict

_CONTAINER_TYPES = (deque, dict, list, tuple)


def create_extension_contents(search: Search) -> Iterator[Content]:
    """Yield holders for the objects that the program holds, also inside a package's wrappers."""
    visited_ids = {id(item.owner) for item in search.holders if isinstance(item, Content)}
    for name, root in search.objects.items():
        members, count = [root] if _is_package_instance(root) else [], 0
        for value in members:  # The list grows.
            if id(value) in visited_ids:
                continue
            visited_ids.add(id(value))
            if type(value) in _CONTAINER_TYPES or is_python_class(type(value)):
                members += (
                    item
                    for item in gc.get_referents(value)
                    if type(item) in _CONTAINER_TYPES or _is_package_instance(item)
                )
            elif (digest := _compute_digest(value)) and digest == _compute_digest(value):
                label = name if value is root else f"the native object #{count} of {name}"
                count += 1
                is_assigned = _is_assigned(search, identifier := search.identifiers[name])
                yield _ExtensionContent(label, identifier, value, is_assigned=is_assigned)


def _is_assigned(search: Search, identifier: str) -> bool:
    """Return whether steps overwrite items or attributes of `identifier`."""
    return any(
        isinstance(target, ast.Attribute | ast.Subscript)
        and get_identifier(target.value) == identifier
        and identifier not in list_identifiers(node.value)
        for node in search.code.step_nodes
        if isinstance(node, ast.Assign)
        for target in node.targets
    )


class _ExtensionContent(Content):
    """The content is the object's digest, and the arguments of `_write_content`.

    An object that cannot be restored, `is_assigned` and keeps its size is left to the rehearsal.
    """

    def __init__(self, name: str, identifier: str, owner: Any, *, is_assigned: bool) -> None:
        self._is_assigned = is_assigned
        self._pickle = _pickle_object(owner)  # It never leaves this process.
        super().__init__(name, identifier, owner, _read_content, None, lambda *_: False)

    @property
    def is_writable(self) -> bool:
        return not self.list_changed_keys() or bool(self.read(WHOLE))

    def list_changed_keys(self) -> tuple[str, ...]:
        if _compute_digest(self.owner) == self.get_initial(WHOLE)[0]:
            return ()
        may_be_scratch = self._is_assigned and len(_pickle_object(self.owner)) == len(self._pickle)
        return () if may_be_scratch and not self.read(WHOLE) else (WHOLE,)

    def read(self, key: str) -> Any:
        """Return an empty tuple if no content would turn step 0's object into the present one."""
        digest, buffer, state = _read_content(self.owner)
        if buffer is not None and not self._pickle:
            return digest, buffer, None
        for arguments in ((buffer, None), (None, state)):
            with contextlib.suppress(Exception):  # The package's own methods run here.
                _write_content(duplicate := pickle.loads(self._pickle), *arguments)
                if _compute_digest(duplicate) == digest:
                    return digest, *arguments
        return (digest, None, None) if digest == self.get_initial(WHOLE)[0] else ()

    def write(self, key: str, value: Any) -> None:
        digest, buffer, state = value
        for arguments in ((None, None), (buffer, None), (None, state)):
            with contextlib.suppress(Exception):
                _write_content(self.owner, *arguments)
            if _compute_digest(self.owner) == digest:
                return
        raise RelaunchRequiredError(f"a step has changed {self.name} since the checkpoint")


def _is_package_instance(value: Any) -> bool:
    """Unpickling an object that can be closed might open its file again."""
    kind = type(value)
    if kind.__module__ == "builtins" or issubclass(kind, type | np.ndarray) or callable(value):
        return False
    packages = (str(parent.__module__).partition(".")[0] for parent in kind.__mro__)
    return any(
        is_program_module(name) and name not in GENERAL_PACKAGES and not is_own_module(name)
        for name in packages
        if name in sys.modules
    ) and not (hasattr(kind, "close") or has_state_dict(value))


def _pickle_object(value: Any) -> bytes:
    """Return b"" if it has no pickle. Without a memo, equal values give equal bytes."""
    pickler = pickle.Pickler(stream := io.BytesIO(), 4)
    pickler.fast = True
    with contextlib.suppress(Exception):
        pickler.dump(value)
        return stream.getvalue()
    return b""


def _compute_digest(value: Any) -> bytes:
    """Return b"" if `value` shows no content."""
    data = _pickle_object(value) or _read_buffer(value)
    if data is None and hasattr(type(value), "hexdigest"):
        with contextlib.suppress(Exception):
            data = value.copy().hexdigest().encode()
    return b"" if data is None else xxhash.xxh3_128_digest(data)


def _view_buffer(value: Any) -> memoryview:
    """The buffer of Boost's histogram lacks its overflow bins."""
    is_histogram = type(value).__module__ == "boost_histogram._core.hist"
    return memoryview(value.view(True) if is_histogram else value)


def _read_buffer(value: Any) -> bytes | None:
    with contextlib.suppress(Exception), _view_buffer(value) as view:
        return None if view.readonly or view.format == "O" else view.tobytes()
    return None


def _read_content(value: Any) -> tuple[bytes, bytes | None, Any]:
    state = None
    if hasattr(type(value), "__setstate__"):
        with contextlib.suppress(Exception):
            state = pickle.loads(pickle.dumps(value.__reduce_ex__(4)[2]))
    return _compute_digest(value), _read_buffer(value), state


def _write_content(value: Any, buffer: bytes | None, state: Any) -> None:
    if buffer is not None:
        target = np.asarray(_view_buffer(value))
        target[...] = np.frombuffer(buffer, target.dtype).reshape(target.shape)
    if state is not None:
        value.__setstate__(pickle.loads(pickle.dumps(state)))
