"""The mutable objects that a program's variables reach, each with its content after step 0."""

import array
import contextlib
import contextvars
import functools
import gc
import io
import itertools
import logging
import mmap
import operator
import queue
import random
import sys
import tarfile
import types
from collections import deque
from collections.abc import Callable, Container, Iterable
from typing import Any, Final, NamedTuple

import numpy as np

from tideover.rank.mpi.creations import RelaunchRequiredError
from tideover.rank.outside import positions
from tideover.rank.outside.cached_results import get_cache_entries, put_cache_entries
from tideover.rank.outside.generators import (
    can_end_generator,
    get_generator_position,
    put_generator_position,
)
from tideover.rank.outside.library_contents import (
    ContentAccess,
    find_content_access,
    get_handler_settings,
    get_image_file,
    get_logger_filters,
    get_logging_setup,
    get_netcdf_settings,
    put_handler_settings,
    put_image_file,
    put_logger_filters,
    put_logging_setup,
    put_netcdf_settings,
)
from tideover.rank.outside.pandas_views import are_same_blocks, get_blocks, put_blocks
from tideover.state.converters import get_converter
from tideover.state.converters.base import ITEMS, UnsupportedValueError
from tideover.state.converters.numpy_types import create_plain_view
from tideover.state.format import Array
from tideover.state.memory import is_writeable
from tideover.state.value_digests import compute_array_digest

# The value of a variable that is not bound.
UNBOUND: Final = type("Unbound", (), {})()
# The key of a holder that is saved as a whole.
WHOLE: Final = ""
# The key of an instance's class, which a program may assign.
CLASS_KEY: Final = "__class__"

_EQUATABLE_TYPES = (int, str, bytes)


class WeakValue:
    """Stands for a value that the program must be able to release. `get` may return None."""

    __slots__ = ("get",)

    def __init__(self, get: Callable[[], Any]) -> None:
        self.get = get


def resolve_value(value: Any) -> Any:
    """Return what `value` stands for, or the `WeakValue` itself if that is gone."""
    return value if type(value) is not WeakValue or (found := value.get()) is None else found


class Holder:
    """One object. A *variable* is one of its keys.

    Attributes:
        name: An expression for the object, which is the same in every process of the rank.
        identifier: The last name in that expression that the program's source has.
        library_name: The name of the library's instance that is the object or holds it, if any.
        package: The installed package whose variables are saved together with these, if any.
    """

    library_name: str | None = None
    package: str | None = None

    def __init__(self, name: str, identifier: str, owner: Any) -> None:
        self.name, self.identifier, self._owner = name, identifier, owner

    @property
    def owner(self) -> Any:
        """The object, or a `WeakValue` if it is gone."""
        return resolve_value(self._owner)

    def weaken_references(self, weaken: Callable[[Any], Any]) -> None:
        """Replace each value that this holder retains by the result of `weaken`."""
        self._owner = weaken(self._owner)

    def list_changed_keys(self) -> Iterable[str]:
        """Return the keys whose values differ from those after step 0."""
        raise NotImplementedError

    def read(self, key: str) -> Any:
        """Return the current value."""
        raise NotImplementedError

    def write(self, key: str, value: Any) -> None:
        """Invert `read`, in place."""
        raise NotImplementedError

    def get_initial(self, key: str) -> Any:
        """Return the value after step 0."""
        raise NotImplementedError

    def record_initial(self, key: str, weaken: Callable[[Any], Any]) -> None:
        """Count the current value as unchanged. `weaken` is as for `weaken_references`."""
        raise NotImplementedError


class Variable(NamedTuple):
    """A name that can be bound, or an object whose content can change."""

    holder: Holder
    key: str

    @property
    def identifier(self) -> str:
        return self.key if self.key and not self.holder.library_name else self.holder.identifier

    @property
    def label(self) -> str:
        """Names the variable in a piece."""
        return f"{self.holder.name}\n{self.key}"

    def __str__(self) -> str:
        return format_name(".".join(filter(None, (self.holder.name, self.key))))

    def read(self) -> Any:
        return self.holder.read(self.key)

    def split_items(self, content: list[Any]) -> dict[Any, Any]:
        """Return a container's `content` by key or by index."""
        if isinstance(self.holder.owner, dict):
            return dict(zip(content[::2], content[1::2], strict=True))
        return dict(enumerate(content))

    def join_items(self, items: dict[Any, Any]) -> list[Any]:
        """Invert `split_items`, without the items that are `UNBOUND`."""
        items = {key: item for key, item in items.items() if item is not UNBOUND}
        return _get_items(items) if isinstance(self.holder.owner, dict) else list(items.values())

    @property
    def has_items(self) -> bool:
        """The variable is a dict, a sequence or a cell."""
        kinds = (dict, list, deque, types.CellType, np.ndarray)
        return isinstance(self.holder, Content) and isinstance(self.holder.owner, kinds)


def format_name(name: str) -> str:
    """Return the expression for a holder's name, as the program's author would write it."""
    name = name.replace("\0", "").removeprefix("__main__.").removeprefix("package ")
    return "`" + name.rstrip("'") + "`"


def format_names(names: Iterable[str], max_count: int = 8) -> str:
    """Join the first distinct names."""
    distinct = list(dict.fromkeys(names))
    rest = f" and {len(distinct) - max_count} more" if len(distinct) > max_count else ""
    return ", ".join(distinct[:max_count]) + rest


class Namespace(Holder):
    """The attributes of a module, class, function or instance for which `is_tracked` is true."""

    def __init__(
        self, name: str, identifier: str, owner: Any, is_tracked: Callable[[str], bool]
    ) -> None:
        super().__init__(name, identifier, owner)
        self._is_tracked = is_tracked
        kind: Any = type(owner)
        self._initial_class, self._slots = kind, find_slots(kind)
        self._initial = dict(self._read_all())
        self._key_count = len(self._initial)

    def list_items(self) -> list[tuple[str, Any]]:
        """Return the tracked attributes after step 0."""
        return [item for item in self._initial.items() if self._is_tracked(item[0])]

    def weaken_references(self, weaken: Callable[[Any], Any]) -> None:
        super().weaken_references(weaken)
        self._key_count = len(self._initial)
        self._initial = {key: weaken(value) for key, value in self.list_items()}

    def list_changed_keys(self) -> Iterable[str]:
        keys, kind = self._list_changed_attributes(), type(self.owner)
        # A lazy module changes its class when it loads, which each process does itself.
        if kind is self._initial_class or self.library_name or issubclass(kind, types.ModuleType):
            return keys
        return [*keys, CLASS_KEY]

    def _list_changed_attributes(self) -> Iterable[str]:
        current, initial = self._read_all(), self._initial
        values = map(current.get, initial, itertools.repeat(UNBOUND))
        if len(current) == self._key_count and all(map(operator.is_, values, initial.values())):
            return ()
        return [
            key
            for key in {**initial, **current}
            if not is_same_value(current.get(key, UNBOUND), initial.get(key, UNBOUND))
            and self._is_tracked(key)
        ]

    def read(self, key: str) -> Any:
        return type(self.owner) if key == CLASS_KEY else self._read_all().get(key, UNBOUND)

    def write(self, key: str, value: Any) -> None:
        kind = type if isinstance(self.owner, type) else object
        if value is UNBOUND:
            if self.read(key) is not UNBOUND:
                kind.__delattr__(self.owner, key)
        elif kind is type or key in self._slots or key == CLASS_KEY:
            kind.__setattr__(self.owner, key, value)
        else:
            self._read_dictionary()[key] = value

    def get_initial(self, key: str) -> Any:
        if key == CLASS_KEY:
            return self._initial_class
        return resolve_value(self._initial.get(key, UNBOUND))

    def record_initial(self, key: str, weaken: Callable[[Any], Any]) -> None:
        self._initial[key] = weaken(self.read(key))

    def _read_dictionary(self) -> Any:
        if isinstance(self.owner, type):
            return vars(self.owner)
        try:
            return object.__getattribute__(self.owner, "__dict__")
        except AttributeError:
            return {}

    def _read_all(self) -> Any:
        values = self._read_dictionary()
        for key, member in self._slots.items():
            try:
                values = {**values, key: member.__get__(self.owner)}
            except AttributeError:
                continue
        return values


@functools.lru_cache(maxsize=1024)
def find_slots(kind: type) -> dict[str, Any]:
    """Return the descriptors of the `__slots__` of `kind` and its bases."""
    return {
        key: member
        for parent in reversed(kind.__mro__)
        if "__slots__" in vars(parent)
        for key, member in vars(parent).items()
        if type(member) is types.MemberDescriptorType
    }


class Content(Holder):
    """An object whose content `get` copies shallowly and `put` replaces."""

    def __init__(
        self,
        name: str,
        identifier: str,
        owner: Any,
        get: Callable[[Any], Any],
        put: Callable[[Any, Any], object] | None,
        is_same: Callable[[Any, Any], bool],
    ) -> None:
        super().__init__(name, identifier, owner)
        self._get, self._put, self._is_same = get, put, is_same
        self._initial = get(owner)

    @property
    def is_writable(self) -> bool:
        """False for an object whose changes can only be noticed."""
        return self._put is not None

    def weaken_references(self, weaken: Callable[[Any], Any]) -> None:
        super().weaken_references(weaken)
        initial = self._initial
        self._initial = list(map(weaken, initial)) if type(initial) is list else initial

    def list_changed_keys(self) -> Iterable[str]:
        return () if self._is_same(self._get(self.owner), self._initial) else (WHOLE,)

    def read(self, key: str) -> Any:
        return self._get(self.owner)

    def write(self, key: str, value: Any) -> None:
        assert self._put is not None
        self._put(self.owner, value)

    def get_initial(self, key: str) -> Any:
        initial = self._initial
        return list(map(resolve_value, initial)) if type(initial) is list else initial

    def record_initial(self, key: str, weaken: Callable[[Any], Any]) -> None:
        self._initial = self.read(key)
        self.weaken_references(weaken)


class CacheContent(Content):
    """The entries of a function with `functools.cache` or `lru_cache`."""

    def __init__(self, name: str, identifier: str, owner: Any) -> None:
        super().__init__(
            name, identifier, owner, get_cache_entries, put_cache_entries, _are_identical_lists
        )


class _GeneratorContent(Content):
    @property
    def is_writable(self) -> bool:
        return bool(self._initial) and can_end_generator(self.owner)


class ArrayContent(Holder):
    """An array that owns its memory.

    Attributes:
        copy: The content after step 0, if that was kept.
    """

    def __init__(self, name: str, identifier: str, owner: Array) -> None:
        super().__init__(name, identifier, owner)
        self.copy: Array | None = None
        self.initial_shape = owner.shape
        self.was_writeable = is_writeable(owner)
        self.is_recorded = False
        self._digest: int | None = None  # None once the array has changed.

    def record(self, *, is_copied: bool) -> None:
        """Remember the content. Until then the array counts as changed."""
        self.is_recorded = True
        self.copy = self.read(WHOLE).copy(order="K") if is_copied else None
        self.was_writeable = is_writeable(self.owner)
        if self.copy is not None:
            self.copy.flags.writeable = self.was_writeable
        self._digest = compute_array_digest(self.owner)

    def list_changed_keys(self) -> Iterable[str]:
        if self._digest is not None and (
            self.was_writeable != is_writeable(self.owner)
            or self._digest != compute_array_digest(self.owner)
        ):
            self._digest = None
        return (WHOLE,) if self._digest is None else ()

    def read(self, key: str) -> Any:
        return create_plain_view(self.owner)

    def write(self, key: str, value: Any) -> None:
        if not is_writeable(self.owner):
            self.owner.flags.writeable = True
        if self.owner.shape != value.shape:
            self.owner.resize(value.shape, refcheck=False)
        np.copyto(self.read(key), value, "no")
        self.owner.flags.writeable = is_writeable(value)
        self._digest = None

    def get_initial(self, key: str) -> Any:
        return UNBOUND if self.copy is None else self.copy

    def record_initial(self, key: str, weaken: Callable[[Any], Any]) -> None:
        self.initial_shape = self.owner.shape
        self.record(is_copied=False)


def create_content(name: str, identifier: str, value: Any) -> Content | None:
    """Return the holder of a container, generator or iterator, or None for another value."""
    kind, arguments = type(value), (name, identifier, value)
    if kind is types.CellType:
        return Content(*arguments, _get_cell, _put_cell, _are_identical_lists)
    if issubclass(kind, dict):
        return Content(*arguments, _get_items, _put_items, _are_identical_lists)
    if issubclass(kind, list | deque):
        return Content(*arguments, list, _put_sequence, _are_identical_lists)
    if issubclass(kind, np.ndarray):  # Of objects.
        return Content(*arguments, _get_objects, _put_objects, _are_identical_lists)
    if issubclass(kind, queue.Queue):
        return Content(*arguments, _get_queued, _put_queued, _are_identical_lists)
    if kind is queue.SimpleQueue:
        return Content(*arguments, _get_simple_queue, _put_simple_queue, _are_identical_lists)
    if kind is contextvars.ContextVar:
        return Content(*arguments, _get_context_value, _put_context_value, _are_identical_lists)
    if kind is set:
        return Content(*arguments, _get_set, _put_set, operator.eq)
    if issubclass(kind, bytearray | array.array):
        return Content(*arguments, bytes, _put_bytes, operator.eq)
    if kind in (io.BytesIO, io.StringIO):
        return Content(*arguments, _get_stream, _put_stream, operator.eq)
    if issubclass(kind, random.Random) and not issubclass(kind, random.SystemRandom):
        return Content(*arguments, random.Random.getstate, random.Random.setstate, operator.eq)
    if issubclass(kind, np.random.BitGenerator):
        return Content(*arguments, _get_bits, _put_bits, operator.eq)
    if kind is np.random.RandomState:
        return Content(*arguments, _get_legacy_bits, kind.set_state, operator.eq)
    if kind is np.random.SeedSequence:
        return Content(*arguments, _get_bits, _put_seed_sequence, operator.eq)
    if kind is logging.Manager:
        return Content(*arguments, get_logging_setup, put_logging_setup, _are_identical_lists)
    if issubclass(kind, logging.StreamHandler):
        return Content(*arguments, get_handler_settings, put_handler_settings, _are_identical_lists)
    if kind.__module__ == "netCDF4._netCDF4" and kind.__name__ in ("Dataset", "Group", "Variable"):
        return Content(*arguments, get_netcdf_settings, put_netcdf_settings, operator.eq)
    if kind is itertools.count and "." not in repr(value) and "," not in repr(value):
        return Content(*arguments, _get_count, _put_count, operator.eq)
    if issubclass(kind, tarfile.TarFile) and positions.is_reader(value):
        get, put = positions.get_archive_position, positions.put_archive_position
        return Content(*arguments, get, put, operator.eq)
    if kind is mmap.mmap:
        return Content(*arguments, positions.get_offset, positions.put_offset, operator.eq)
    if positions.is_reader(value):
        return Content(*arguments, get_image_file, put_image_file, operator.eq)
    if access := find_content_access(value):
        return Content(*arguments, *access)
    if kind is types.GeneratorType:
        access = ContentAccess(get_generator_position, put_generator_position, _are_identical_lists)
        return _GeneratorContent(*arguments, *access)
    if positions.has_position(value):
        if not positions.has_counters(value):
            return Content(*arguments, positions.get_position, None, _are_identical_lists)
        counters = positions.Counters(value)
        return Content(*arguments, counters.get, counters.put, operator.eq)
    return None


def create_view_content(
    holder: Holder, base_ids: Container[int], held_ids: Container[int]
) -> Content:
    """Return the holder of a pandas object on arrays of `base_ids`. `held_ids` have holders."""
    get = functools.partial(get_blocks, base_ids)
    is_same = functools.partial(are_same_blocks, held_ids)
    return Content(holder.name, holder.identifier, holder.owner, get, put_blocks, is_same)


def create_filter_content(is_saved: Callable[[Any], bool]) -> Content:
    """Return the holder of the loggers' filters for which `is_saved` is true."""
    get = functools.partial(get_logger_filters, is_saved)
    put = functools.partial(put_logger_filters, is_saved)
    manager = logging.Logger.manager
    return Content("the filters of logging", "addFilter", manager, get, put, _are_identical_lists)


def create_defaults_content(name: str, identifier: str, function: types.FunctionType) -> Content:
    """Return the holder of the positional default arguments of `function`."""
    return Content(name, identifier, function, _get_defaults, _put_defaults, _are_identical_lists)


def is_same_value(first: Any, second: Any) -> bool:
    """Return whether `first` is the initial value `second`, or an equal int, str or bytes."""
    if first is second:
        return True
    kind = type(second)
    if kind is WeakValue:
        return first is resolve_value(second)
    return kind is type(first) and kind in _EQUATABLE_TYPES and bool(first == second)


def _are_identical_lists(first: list[Any], second: list[Any]) -> bool:
    return len(first) == len(second) and (
        all(map(operator.is_, first, second)) or all(map(is_same_value, first, second))
    )


def _get_cell(cell: types.CellType) -> list[Any]:
    try:
        return [cell.cell_contents]
    except ValueError:
        return []


def _put_cell(cell: types.CellType, values: list[Any]) -> None:
    cell.cell_contents = values[0] if values else None
    if not values:
        del cell.cell_contents


def _get_context_value(variable: contextvars.ContextVar[Any]) -> list[Any]:
    return [] if (value := variable.get(UNBOUND)) is UNBOUND else [value]


def _put_context_value(variable: contextvars.ContextVar[Any], values: list[Any]) -> None:
    if values:
        variable.set(values[0])
    elif _get_context_value(variable):
        raise RelaunchRequiredError(f"a step has set {variable.name!r} since the checkpoint")


def _get_defaults(function: types.FunctionType) -> list[Any]:
    return list(function.__defaults__ or ())


def _put_defaults(function: types.FunctionType, values: list[Any]) -> None:
    function.__defaults__ = tuple(values) or None


def _get_items(mapping: dict[Any, Any]) -> list[Any]:
    return list(itertools.chain.from_iterable(mapping.items()))


def _put_items(mapping: dict[Any, Any], items: list[Any]) -> None:
    mapping.clear()
    for key, item in zip(items[::2], items[1::2], strict=True):
        mapping[key] = item


def _put_sequence(sequence: Any, items: list[Any]) -> None:
    sequence.clear()
    sequence.extend(items)


def _get_objects(objects: Array) -> list[Any]:
    return np.asarray(objects).ravel().tolist()  # type: ignore[no-any-return]


def _put_objects(objects: Array, items: list[Any]) -> None:
    # `fromiter` keeps an item that is a sequence whole, but crashes on `StringDType`.
    create_array: Any = np.array if objects.dtype.kind == "T" else np.fromiter
    np.asarray(objects)[...] = create_array(items, objects.dtype).reshape(objects.shape)


def _get_queued(source: Any) -> list[Any]:
    return list(source.queue)


def _put_queued(target: Any, items: list[Any]) -> None:
    with target.mutex:
        target.unfinished_tasks += len(items) - len(target.queue)
        _put_sequence(target.queue, items)
        for condition in (target.not_empty, target.not_full, target.all_tasks_done):
            condition.notify_all()


def _get_simple_queue(source: Any) -> list[Any]:
    items = [item for item in gc.get_referents(source) if item is not queue.SimpleQueue]
    items = list(items[0]) if sys.version_info < (3, 13) else items
    return items[len(items) - source.qsize() :]


def _put_simple_queue(target: Any, items: list[Any]) -> None:
    with contextlib.suppress(queue.Empty):
        while True:
            target.get_nowait()
    for item in items:
        target.put(item)


def _get_set(members: set[Any]) -> dict[str, Any]:
    try:
        return get_converter("builtins.set").split(members)
    except UnsupportedValueError:
        return {ITEMS: tuple(members), "layout": None}


def _put_set(members: set[Any], parts: dict[str, Any]) -> None:
    get_converter("builtins.set").build(parts, members)


def _put_bytes(buffer: Any, data: bytes) -> None:
    buffer[:] = array.array(buffer.typecode, data) if isinstance(buffer, array.array) else data


def _get_stream(stream: Any) -> tuple[Any, int] | None:
    return None if stream.closed else (stream.getvalue(), stream.tell())


def _put_stream(stream: Any, content: tuple[Any, int] | None) -> None:
    if content is None:
        stream.close()
    elif not stream.closed:
        stream.seek(0)
        stream.truncate()
        stream.write(content[0])
        stream.seek(content[1])


def _convert_to_lists(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _convert_to_lists(item) for key, item in value.items()}
    return value.tolist() if isinstance(value, np.ndarray) else value


def _get_bits(generator: Any) -> Any:
    return _convert_to_lists(generator.state)


def _put_bits(generator: Any, state: Any) -> None:
    generator.state = state


def _get_legacy_bits(generator: np.random.RandomState) -> Any:
    return _convert_to_lists(generator.get_state(legacy=False))


def _put_seed_sequence(sequence: Any, state: Any) -> None:
    sequence.__init__(**state)


def _get_count(counter: Any) -> int:
    return int(repr(counter).removeprefix("count(").removesuffix(")"))


def _put_count(counter: Any, value: int) -> None:
    if (distance := value - _get_count(counter)) < 0:
        raise RelaunchRequiredError("an itertools.count has advanced since the checkpoint")
    deque(itertools.islice(counter, distance), maxlen=0)
