"""Walks the program's variables: labels them after set-up, and names those that steps change.

The walk runs none of the program's code, and keeps only immutable values without parts alive, such
as dates. It cannot see native state, so its result serves only to refuse an import.
"""

import bisect
import contextlib
import enum
import functools
import gc
import io
import itertools
import marshal
import mmap
import os
import random
import sys
import types
import weakref
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import xxhash

from tideover.job import hidden_content
from tideover.state.codec import StateOrigins
from tideover.state.encoder import has_state_dict
from tideover.state.format import Array
from tideover.state.memory import find_base, get_address_range, map_memory
from tideover.state.modules import is_program_module

MAX_NAME_LENGTH = 120
# The numbers and strings of a longer container get no label.
MAX_LABELLED_ITEM_COUNT = 1000
ATOM_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})
CODE_TYPES = (types.FunctionType, types.CodeType, types.ModuleType, type)
_CONTAINER_TYPES = (np.ndarray, dict, list, tuple, deque, set, frozenset, bytearray)
# Their objects change without an effect on results. Open files continue at their positions.
_OPAQUE_PACKAGES = frozenset(
    """_abc _csv _io _thread abc asyncio concurrent ctypes _ctypes h5netcdf h5py llvmlite logging
    mpi4py netCDF4 numba pathlib re tempfile threading tqdm typing weakref _weakrefset""".split()  # noqa: SIM905
)
_OPAQUE_MODULES = ("tideover.job.", "numcodecs.", "zarr.codecs.", "xarray.backends.")
# The garbage collector lists all that their native objects refer to.
_TRANSPARENT_PACKAGES = frozenset({"builtins", "collections", "functools", "itertools", "_queue"})
BASE_KEY = ".base"
_IGNORED_NAMES = frozenset({"__builtins__", "__warningregistry__", "__slotnames__", "__loader__"})
_IGNORED_NAMES |= {"__spec__", "__annotations__", "__dict__", "__weakref__"}

Children = list[tuple[str, Any]]
Range = tuple[int, int]


class _Visit(NamedTuple):
    name: str
    label: int
    value: Any
    children: Children
    is_in_state: bool
    is_base: bool  # Only its views are reachable.


class Changes(NamedTuple):
    """What is outside the state.

    Attributes:
        names: The variables that differ from set-up's.
        scratch_arrays: Changed arrays whose memory a step has passed to `job.discard`.
        former_entries: By label, the key path of each object that was in the state after set-up.
    """

    names: list[str]
    scratch_arrays: list[Array]
    former_entries: dict[int, str]


class Variables:
    """The objects that `state`, `functions` and the program's modules reach after set-up.

    Attributes:
        has_state_dicts: `state` reaches an object for which `has_own_state_dict` holds.
    """

    def __init__(self, state: object, functions: dict[str, object]) -> None:
        self._state, self._functions = state, functions
        self.has_state_dicts = False
        # By id. An object that inherits a freed object's id may harmlessly inherit its label.
        self._labels: dict[int, int] = {}
        self._digests: dict[int, int] = {}
        self._entry_names: dict[int, str] = {}
        # The exception: `load_state_dict` would not give it the other object's attributes.
        self._references: dict[int, Callable[[], object]] = {}
        # These show whether an id still is that of set-up's object.
        self._identities: dict[int, Callable[[], object]] = {}
        for visit in self._walk():
            key, value = id(visit.value), visit.value
            if reference := _create_identity(visit):
                self._identities[key] = reference
            self._labels[key] = visit.label
            if type(value) not in ATOM_TYPES and not visit.is_base:
                self._digests[key] = _compute_digest(visit)
                if visit.is_in_state and is_mutable(type(value)):
                    self._entry_names[key] = visit.name
                if has_state_dict(value) or _is_mpi_object(value):
                    self._references[key] = _create_reference(value)
                    self.has_state_dicts |= visit.is_in_state and has_own_state_dict(value)
        self._tokens = {name: _get_token(value) for name, value in self._list_roots()}

    def has_object(self, value: object) -> bool:
        """Return whether a variable reaches `value`. Call it before anything has changed."""
        return id(value) in self._labels

    def get_labels(self) -> StateOrigins:
        """Return the labels, for encoding."""
        for key, reference in self._references.items():
            if reference() is None:
                self._labels.pop(key, None)
        return StateOrigins(self._labels)

    def collect_origins(self) -> StateOrigins:
        """Return the labelled objects, for decoding. Call it before anything has changed."""
        origins = StateOrigins()
        origins.record_count = 1
        for _, label, value, *_ in self._walk():
            origins.values.set_label(value, label)
            origins.constants.records[label] = origins.constants.immutables[label] = value
            if issubclass(type(value), np.ndarray):
                origins.bases.set_label(value, label)
        return origins

    def find_changes(self, discarded_ranges: Iterable[Range]) -> Changes:
        """Compare the objects outside the state with set-up's."""
        freed_ids = {key for key, reference in self._identities.items() if reference() is None}
        tokens = {name: _get_token(value, freed_ids) for name, value in self._list_roots()}
        names = [
            name for name in tokens | self._tokens if tokens.get(name) != self._tokens.get(name)
        ]
        visits = [item for item in self._walk() if type(item.value) not in ATOM_TYPES]
        is_saved = _create_range_test(
            get_address_range(item.value)
            for item in visits
            if item.is_in_state and is_plain_array(item.value) and item.value.flags.forc
        )
        is_discarded, changes = _create_range_test(discarded_ranges), Changes(names, [], {})
        for visit in visits:
            key, value = id(visit.value), visit.value
            if _is_mpi_object(value):  # An import keeps that of set-up, even in the state.
                memory = _get_window_memory(value)
                is_carried = key not in self._digests or (memory.size and is_saved(memory))
                if not is_carried and _compute_digest(visit) != self._digests[key]:
                    names.append(visit.name)
                continue
            may_be_omitted = visit.is_in_state and self.has_state_dicts and key in self._digests
            if may_be_omitted and is_plain_array(value) and is_discarded(value):
                changes.scratch_arrays.append(value)
            if visit.is_in_state or visit.is_base or (is_plain_array(value) and is_saved(value)):
                continue
            if key in self._entry_names and key in self._labels:
                changes.former_entries[self._labels[key]] = self._entry_names[key]
            if key not in self._digests:
                continue  # Its holder has changed.
            if is_plain_array(value) and is_discarded(value):
                changes.scratch_arrays.append(value)
            elif (buffer := hidden_content.get_buffer(value)) is not None and is_saved(buffer):
                continue
            elif _compute_digest(visit, freed_ids) != self._digests[key]:
                names.append(visit.name)
        return changes._replace(names=list(dict.fromkeys(names)))

    def _list_roots(self) -> Children:
        roots = list(self._functions.items())
        for module_name, module in sorted(sys.modules.copy().items()):
            if type(module) is types.ModuleType and is_program_module(module_name):
                prefix = "" if module_name == "__main__" else f"{module_name}."
                if not prefix or module is not sys.modules["__main__"]:
                    roots += [
                        (f"{prefix}{name}", value)
                        for name, value in _list_entries(vars(module))
                        if type(value) is not types.ModuleType
                    ]
        roots += [(f"os.environ[{name!r}]", value) for name, value in os.environ.items()]
        pyplot_figures = getattr(sys.modules.get("matplotlib._pylab_helpers"), "Gcf", None)
        if pyplot_figures and pyplot_figures.figs:
            roots.append(("pyplot's figures", pyplot_figures.figs))
        return [*roots, ("the current directory", os.readlink("/proc/self/cwd"))]

    def _walk(self) -> Iterator[_Visit]:
        return _walk_objects(self._state, self._list_roots())


def has_own_state_dict(value: object) -> bool:
    """The adapter for Veros is excluded, because it finds its model's changed attributes itself."""
    return has_state_dict(value) and not str(type(value).__module__).startswith("tideover.veros.")


def compute_state_digest(state: object) -> list[int]:
    """Return a value that changes whenever `state` does, as far as the walk can see."""
    return [_compute_digest(visit) for visit in _walk_objects(state, []) if visit.is_in_state]


def shares_memory(state: object, array: Array) -> bool:
    """Return whether `array` may overlap an array of `state`."""
    values = (visit.value for visit in _walk_objects(state, []) if visit.is_in_state)
    return any(is_plain_array(value) and np.may_share_memory(value, array) for value in values)


def _walk_objects(state: object, roots: Children) -> Iterator[_Visit]:
    """Visit each object once, nearest first: those of `state`, the others, and arrays' bases."""
    generators = (vars(random)["_inst"], vars(np.random.mtrand)["_rand"])
    visited = {id(value): value for value in (*generators, os.environ, sys.modules)}
    labels = {0}
    others = deque((name, _hash_name(name, 0), value) for name, value in roots)
    entries, bases = deque([("state", _hash_name("state", 1), state)]), deque[Any]()
    for pending in (entries, others, bases):
        while pending:
            name, label, value = pending.popleft()
            if id(value) in visited or type(value) is types.ModuleType:
                continue
            if pending is entries and issubclass(type(value), CODE_TYPES):
                others.append((name, label, value))
                continue
            while label in labels:
                label = _hash_name("", label)
            labels.add(label)
            visited[id(value)], children = value, list_children(value)
            yield _Visit(name, label, value, children, pending is entries, pending is bases)
            for key, child in children:
                # A closure's variable has a name of its own.
                child_name = key if key.isidentifier() else name + key
                queue = bases if key is BASE_KEY else pending
                queue.append((child_name[:MAX_NAME_LENGTH], _hash_name(key, label), child))


def _is_mpi_object(value: object) -> bool:
    return type(value).__module__ == "mpi4py.MPI"


def _get_window_memory(value: Any) -> Array:
    """Return the local bytes of an MPI window, and none for any other MPI object."""
    is_window = type(value).__name__ == "Win" and bool(value)
    return np.frombuffer((is_window and value.tomemory()) or b"", np.uint8)


def is_mutable(kind: Any) -> bool:
    is_shared = kind.__module__ == "mpi4py.MPI" or issubclass(kind, enum.Enum)
    return kind.__hash__ in (None, object.__hash__) and not is_shared


def _hash_name(name: str, seed: int) -> int:
    return xxhash.xxh3_64_intdigest(name.encode(errors="surrogatepass"), seed)


def _list_entries(namespace: Any) -> Children:
    return [(str(key), item) for key, item in list(namespace.items()) if key not in _IGNORED_NAMES]


def list_children(value: Any) -> Children:
    """Return the objects that `value` refers to, each with the suffix of its name."""
    kind = type(value)
    package = str(kind.__module__).partition(".")[0]
    if kind in ATOM_TYPES or _is_opaque_type(kind):
        return []
    if package in _OPAQUE_PACKAGES:
        return [(".stream", item) for item in _list_wrapped_streams(value, package)]
    if issubclass(kind, CODE_TYPES):
        return _list_definition_children(value)
    if package == "pandas" and not _is_iterator(kind):  # Reading a table fills its caches.
        blocks = vars(value)["_mgr"].blocks if kind.__name__ in ("DataFrame", "Series") else ()
        return [("", block.values) for block in blocks]
    children = _list_items(value, package)
    if kind.__dictoffset__:
        attributes = _list_entries(object.__getattribute__(value, "__dict__"))
        is_own = is_program_module(kind.__module__)
        children += [(f".{key}", item) for key, item in attributes if is_own or key != "_cache"]
        children += [(".__class__", kind)] * is_own
    for parent in kind.__mro__:
        for key, member in vars(parent).items() if "__slots__" in vars(parent) else ():
            if type(member) is types.MemberDescriptorType and key != "_cache":
                try:
                    children.append((f".{key}", member.__get__(value)))
                except AttributeError:
                    continue
    if package == "xarray":  # A read creates these.
        return [item for item in children if item[0] not in ("._attrs", "._encoding") or item[1]]
    return children


def _list_wrapped_streams(value: Any, package: str) -> list[Any]:
    """Return what an opaque object reads from or writes to, unless that is only a descriptor."""
    kind = type(value)
    if kind in hidden_content.STREAM_LAYERS:
        streams = [hidden_content.get_inner_stream(value)]
    elif package == "_csv":  # The list is the last row.
        streams = [item for item in gc.get_referents(value) if type(item) not in (type, list)]
    elif package == "tempfile" and kind.__dictoffset__:
        streams = [vars(value).get("_file")]
    else:
        return []
    return [item for item in streams if not hidden_content.is_continued_stream(item)]


def _is_iterator(kind: type) -> bool:
    return any("__next__" in vars(item) for item in kind.__mro__)


def _is_opaque_type(kind: type) -> bool:
    is_internal = kind in (types.FrameType, types.TracebackType, types.MappingProxyType)
    return is_internal or str(kind.__module__).startswith(_OPAQUE_MODULES)


def _list_definition_children(value: Any) -> Children:
    if type(value) is types.CodeType:
        return [(f" {type(item) in ATOM_TYPES and item!a}", item) for item in value.co_consts]
    if type(value) is not types.FunctionType:
        is_own = issubclass(type(value), type) and is_program_module(vars(value).get("__module__"))
        return [(f".{key}", item) for key, item in _list_entries(vars(value))] if is_own else []
    children = list(zip(value.__code__.co_freevars, value.__closure__ or (), strict=True))
    if not is_program_module(value.__module__):
        return [(".__wrapped__", vars(value).get("__wrapped__"))]
    names = ("__code__", "__defaults__", "__kwdefaults__", "__dict__")
    return [*children, *((f".{name}", getattr(value, name)) for name in names)]


def _list_items(value: Any, package: str) -> Children:
    kind = type(value)
    if issubclass(kind, dict):
        children: Children = []
        if _is_bulk(get_sequence(value) or []):
            return children
        for index, (key, item) in enumerate(list(dict.items(value))):
            name = repr(key) if type(key) in (str, int) else f"#{index}"
            children += [(f"[{name}]", item), (f".keys()[{name}]", key)]
        return children
    if (items := get_sequence(value)) is not None:
        if _is_bulk(items):
            return []
        return [(f"[{index}]", item) for index, item in enumerate(items)]
    if issubclass(kind, np.ndarray):
        base = find_base(value)[0]
        return [] if base is value else [(BASE_KEY, base)]
    if kind is np.random.Generator or kind is np.random.RandomState:
        return [(".bit_generator", value._bit_generator)]
    if issubclass(kind, np.random.BitGenerator):
        return [(".seed_seq", value.seed_seq)]
    if package in _TRANSPARENT_PACKAGES:
        namespace = object.__getattribute__(value, "__dict__") if kind.__dictoffset__ else None
        referents = (item for item in gc.get_referents(value) if item is not namespace)
        return [("", item) for item in referents if type(item) is not types.FrameType]
    return []


def get_sequence(value: Any) -> list[Any] | None:
    if issubclass(type(value), dict):
        return list(itertools.chain.from_iterable(dict.items(value)))
    for base in (list, tuple, deque, set, frozenset):
        if issubclass(type(value), base):
            return list(base.__iter__(value))
    if issubclass(type(value), np.ndarray) and value.dtype.kind == "O":
        return list(np.asarray(value).flat)
    return None


def _is_bulk(items: list[Any]) -> bool:
    return len(items) > MAX_LABELLED_ITEM_COUNT and ATOM_TYPES.issuperset(map(type, items))


def _create_identity(visit: _Visit) -> Callable[[], object] | None:
    """Return a reference that is None once another object may have the value's address.

    An array or a container needs none, since its digest shows all of it. A reference would also
    keep an array from being resized, or delay the finalizers of a container's items.
    """
    value, kind = visit.value, type(visit.value)
    if kind in ATOM_TYPES or issubclass(kind, _CONTAINER_TYPES):
        return None
    if kind.__weakrefoffset__ or not (visit.children or is_mutable(kind)):
        return _create_reference(value)
    return None


def _get_token(value: Any, freed_ids: Container[int] = ()) -> int:
    """Equal tokens mean equal numbers or strings, or objects whose digests decide."""
    if type(value) in ATOM_TYPES:
        return xxhash.xxh3_64_intdigest(marshal.dumps(value, 2))
    if issubclass(type(value), np.number | np.bool_):
        return hash((value.dtype.str, value.tobytes()))
    return 0 if id(value) in freed_ids else id(value)


def _compute_digest(visit: _Visit, freed_ids: Container[int] = ()) -> int:
    """Hash an object's type and own content, and the identity of its children."""
    tokens = [(key, _get_token(child, freed_ids)) for key, child in visit.children]
    value, kind = visit.value, type(visit.value)
    layout = (value.shape, value.strides, value.dtype.str) if kind is np.ndarray else ()
    hasher = xxhash.xxh3_64(marshal.dumps((id(kind), layout, tokens), 2))
    hasher.update(content := read_content(value))
    if kind in (io.StringIO, io.BytesIO) and not value.closed:
        hasher.update(b"%d" % value.tell())
    if not (len(content) or issubclass(kind, (*_CONTAINER_TYPES, *CODE_TYPES))):
        hasher.update(_read_hidden_content(value))
    return hasher.intdigest()


def _read_hidden_content(value: Any) -> Any:
    """Return a buffer for an object that `read_content` does not know. Its C structure counts."""
    kind = type(value)
    package = str(kind.__module__).partition(".")[0]
    if _is_mpi_object(value):  # A step may leave a persistent request started for the next one.
        is_request = any(item.__name__ == "Request" for item in kind.__mro__)
        return bytes([bool(value), not value or value.Get_status()]) if is_request else b""
    if (buffer := hidden_content.get_buffer(value)) is not None:
        position = value.tell() if issubclass(kind, mmap.mmap) else 0
        return b"%d %d" % (position, xxhash.xxh3_64_intdigest(buffer.data))
    if issubclass(kind, mmap.mmap):
        return b"closed" if value.closed else b"%d" % value.tell()
    if hidden_content.is_typed_container(kind):
        return hidden_content.hash_typed_container(value)
    if package == "pandas" and not _is_iterator(kind):
        return marshal.dumps(hidden_content.describe_pandas_value(value, _get_token), 2)
    if issubclass(kind, hidden_content.STREAM_LAYERS):
        is_compared = not hidden_content.is_continued_stream(value)
    elif package in _OPAQUE_PACKAGES or _is_opaque_type(kind):
        is_compared = False
    else:  # The children of a transparent object omit only an iterator's position.
        is_compared = _is_iterator(kind) if package in _TRANSPARENT_PACKAGES else is_mutable(kind)
    return hidden_content.read_structure(value) if is_compared else b""


def read_content(value: Any) -> Any:
    """Return a buffer with what the children of `value` do not show."""
    kind = type(value)
    if _is_mpi_object(value):
        if kind.__name__ == "File" and value:
            is_first_rank = (group := value.Get_group()).rank == 0
            group.Free()
            # Any other rank would ask that one for the shared pointer.
            return b"%d %d" % (value.Get_position(), is_first_rank and value.Get_position_shared())
        return _get_window_memory(value)
    if kind.__module__ == "sqlite3" and kind.__name__ == "Connection":
        with contextlib.suppress(Exception):  # It is closed.
            return b"%d" % value.total_changes
    if (items := get_sequence(value)) is not None:
        return marshal.dumps(items, 2) if _is_bulk(items) else b""
    if issubclass(kind, np.ndarray):
        if not value.size or is_mapped_file(value):
            return b""
        start, end = get_address_range(value)
        return map_memory(start, end - start) if value.flags.forc else np.ndarray.tobytes(value)
    if kind is np.random.RandomState:
        return marshal.dumps(value.get_state(legacy=False)["gauss"], 2)
    if issubclass(kind, np.random.BitGenerator | np.random.SeedSequence):
        return repr(value.state).encode()
    if issubclass(kind, random.Random):
        return repr(random.Random.__mro__[1].getstate(value)).encode()  # type: ignore[attr-defined]
    if kind is types.GeneratorType:
        return repr(value.gi_frame and value.gi_frame.f_lasti).encode()
    if kind.__module__ in ("_hashlib", "_blake2") and hasattr(kind, "digest"):
        return value.copy().digest(*[16] * (value.digest_size == 0))
    if kind is bytearray or (kind.__module__, kind.__name__) == ("array", "array"):
        return value
    if kind.__module__ == "_io" and hasattr(kind, "getvalue") and not value.closed:
        return marshal.dumps(value.getvalue(), 2)
    if kind.__module__ == "builtins" and hasattr(kind, "__length_hint__"):
        return b"%d" % value.__length_hint__()
    if kind is enumerate:
        return b"%d" % value.__reduce__()[1][1]
    return (
        repr(value).encode() if kind.__name__ == "count" and kind.__module__ == "itertools" else b""
    )


def is_mapped_file(array: Array) -> bool:
    """A shared mapping is part of the job's files, and reading a large input would take long."""
    base = find_base(array)[0]
    if type(base) is not np.memmap or base.mode == "c":
        return False
    return base.mode == "r" or hidden_content.is_job_file_memory(base)


def is_plain_array(value: Any) -> bool:
    return issubclass(type(value), np.ndarray) and value.size and not value.dtype.hasobject


def _create_range_test(ranges: Iterable[Range]) -> Callable[[Array], bool]:
    """Return a function that tells whether the union of `ranges` contains an array."""
    merged: list[Range] = []
    for start, end in sorted(ranges):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        else:
            merged.append((start, end))

    def contains_array(array: Array) -> bool:
        start, end = get_address_range(array)
        index = bisect.bisect_right(merged, (start, sys.maxsize))
        return index > 0 and end <= merged[index - 1][1]

    return contains_array


def _create_reference(value: object) -> Callable[[], object]:
    try:
        return weakref.ref(value)
    except TypeError:
        return functools.partial(lambda kept: kept, value)
