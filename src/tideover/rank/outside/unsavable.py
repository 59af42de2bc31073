"""Decides what a checkpoint holds in place of each changed value that it cannot hold.

The default is a `LostValue`, which stops the job if the restored program uses it. The source shows
where a stop should come at once, and where the program computes the value again.
"""

import ast
import contextlib
import functools
import inspect
import io
import pickle
import re
import types
from collections import defaultdict, deque
from collections.abc import Callable, Container, Iterable
from typing import Any, NamedTuple

import xxhash

from tideover.rank.mpi.communicator import Comm
from tideover.rank.outside.caches import Guard, StepCode
from tideover.rank.outside.holders import (
    CLASS_KEY,
    UNBOUND,
    WHOLE,
    Namespace,
    Variable,
    WeakValue,
    resolve_value,
)
from tideover.rank.outside.own_instances import (
    compute_attribute_digest,
    has_artist,
    is_numeric,
    list_own_instances,
)
from tideover.rank.outside.placeholders import (
    STALE_KEY_TYPES,
    LostKey,
    LostProperty,
    StaleKey,
    create_lost_value,
)
from tideover.rank.outside.plots import is_plot_type
from tideover.rank.outside.search import LOGGING_NAME, Search
from tideover.state.encoder import has_state_dict
from tideover.state.value_digests import compute_value_digest

_PASSIVE_PACKAGES = ("_blake2", "_hashlib", "builtins", "collections", "rich", "tqdm")


class Location(NamedTuple):
    """A variable, or the item of its container whose key or index is `path[0]`."""

    variable: Variable
    path: tuple[Any, ...] = ()

    def __str__(self) -> str:
        is_named = self.path and isinstance(self.variable.holder.owner, dict)
        return f"{str(self.variable)[:-1]}[{self.path[0]!r}]`" if is_named else str(self.variable)

    def read(self) -> Any:
        owner = self.variable.holder.owner
        if self.path and isinstance(owner, dict):
            return dict.get(owner, self.path[0], UNBOUND)
        return self._select_item(self.variable.read())

    def get_initial(self) -> Any:
        return self._select_item(self.variable.holder.get_initial(self.variable.key))

    def _select_item(self, content: Any) -> Any:
        if not self.path:
            return content
        return self.variable.split_items(content).get(self.path[0], UNBOUND)


class Recomputation(NamedTuple):
    """Once the program has assigned `location`, `values` must have these digests if `keys` do.

    So must `attributes`, which has results of `compute_attribute_digest`.
    """

    location: Location
    keys: dict[Location, int | None]
    values: dict[Location, int | None]
    attributes: dict[Location, int | None]


class Invalidation(NamedTuple):
    """A restore makes `guard` assign `location`. Its condition reads `keys`, with these values."""

    location: Location
    guard: Guard
    keys: dict[Location, Any]


class Substitution:
    """The decisions for one checkpoint. `refuse` receives the message that stops the job.

    Attributes:
        values: What the checkpoint holds in place of the current values.
        omitted: The variables that a restore leaves alone.
        recomputations: What a restored process must verify.
        invalidations: The blocks that a restored process repeats.
    """

    def __init__(
        self,
        search: Search,
        changed: list[Variable],
        list_state_names: Callable[[], set[str]],
        known_ids: Container[int],
        refuse: Callable[[str], None],
    ) -> None:
        self.values: dict[Location, Any] = {}
        self.omitted: list[Variable] = []
        self.recomputations: list[Recomputation] = []
        self.invalidations: list[Invalidation] = []
        self._search, self._code, self._changed = search, search.code, changed
        self._list_state_names, self._known_ids, self._refuse = list_state_names, known_ids, refuse

    def replace_value(self, location: Location, obstacle: Any) -> None:
        """Decide on `location`, whose value is or contains the unsavable `obstacle`."""
        variable, name = location.variable, get_source_name(location, self._code)
        if variable.holder.library_name and variable in self.omitted:
            return
        holder, type_name = variable.holder, type(obstacle).__qualname__
        remedy = (
            "its position" if hasattr(obstacle, "__next__") else "the data, in supported types,"
        )
        message = (
            f"steps change {location}, which is outside the state, and no checkpoint can hold "
            f"a value of the type {type_name}. Keep {remedy} in the state"
        )
        if holder.name == LOGGING_NAME:
            self._refuse(
                "a step has added a file handler to a logger, and no checkpoint can hold a value "
                f"of the type {type_name}. Add the handler before job.run"
            )
        elif variable.key == CLASS_KEY:
            self._refuse(f"a step has assigned a new class to {location}. Define it in set-up")
        elif cache := self._list_library_cache(variable):
            self.omitted += cache
            return
        elif is_saved_elsewhere(obstacle) or not (
            holder.library_name or self._may_affect_results(location)
        ):
            if location.path:
                self.values[location] = CurrentItem()
                return
        elif not (variable.key or location.path):
            self._refuse(message)
        else:
            values = self._invalidate_cache(location, name, obstacle)
            if values and isinstance(obstacle, Comm):  # See `mpi.creations`.
                self.omitted += (item.variable for item in (location, *values))
                return
            if values or not self._is_certain_loss(location, name):
                self.values |= {location: create_lost_value(location.read(), message)} | values
                return
            self._refuse(message)
        self.omitted.append(variable)

    def _list_library_cache(self, variable: Variable) -> list[Variable]:
        """Return the changed variables of a cache inside a library's object, if it has `variable`.

        Each process keeps its own. All changes of an object that is hashed by value are caches.
        """
        if not variable.holder.library_name:
            return []
        objects, path = self._search.objects, _get_path(variable)
        names = {item.library_name for item in self._search.holders} & objects.keys()
        roots = [x for x in names if x and path.startswith((f"{x}.", f"{x}["))]
        for root in sorted(roots, key=len):
            kind: Any = type(resolve_value(objects[root]))
            is_mutable = kind.__hash__ in (None, object.__hash__)
            suffix = ".*?(?i:cache|memo(?!ry))" if is_mutable else r"\."
            if match := re.match(re.escape(root) + suffix, path):
                return [item for item in self._changed if _get_path(item).startswith(match[0])]
        return []

    def _may_affect_results(self, location: Location) -> bool:
        """A call such as `append` or `update` has no other effect only on some types."""
        variable, usage = location.variable, self._search.usage
        kind = type(location.read() if variable.key or location.path else variable.holder.owner)
        is_passive = str(kind.__module__).partition(".")[0] in _PASSIVE_PACKAGES
        return usage.may_affect_results(variable.identifier) or (
            not is_passive and variable.identifier in usage.receivers
        )

    def invalidate_library_caches(self, identifiers: Iterable[str]) -> None:
        """Make the program repeat each block that only passes a new key to one of `identifiers`."""
        for identifier in sorted(identifiers):
            for guard in self._code.list_guards(identifier):
                names = guard.compared & self._code.assigned if guard.is_optional else set()
                if (
                    names
                    and guard.assigned <= names
                    and guard.only_calls(identifier)
                    and not guard.has_communication
                    and not self._is_evolving(guard)
                    and self._are_repeatable(guard, names)
                ):
                    keys = (
                        key
                        for name in sorted(names)
                        for key in self._list_locations(name)
                        if not _is_in_state_dict(key)
                    )
                    self.values |= {key: create_stale_key(key, key.read()) for key in keys}

    def _invalidate_cache(
        self, location: Location, name: str, obstacle: Any
    ) -> dict[Location, Any]:
        """Return the values that make the program compute `location` again, if there are any."""
        variable, code = location.variable, self._code
        owner = variable.holder.owner
        if name in code.mutated or any(hasattr(obstacle, key) for key in ("__next__", "digest")):
            return {}
        descriptor = inspect.getattr_static(type(owner), variable.key or "_", None)
        is_memoized = bool(location.path) and isinstance(owner, dict)
        if isinstance(descriptor, functools.cached_property) or (
            is_memoized and variable.identifier in code.memoized
        ):
            guards = code.list_property_guards(name) or code.list_guards(name)
            is_verifiable = all(self._verify_later(location, name, item, []) for item in guards)
            message = f"no checkpoint can hold {location}. Read it through its property"
            value = UNBOUND if location.path else LostProperty(message, [])
            return {location: value} if is_verifiable or isinstance(obstacle, Comm) else {}
        for guard in () if variable.holder.library_name else code.list_guards(name):
            if name not in guard.assigned:
                continue
            keys = {
                key: key_name
                for key_name in sorted(guard.tested - {name})
                if key_name in guard.assigned | (guard.compared & self._locations.keys())
                for key in self._find_locations(key_name, location)
                if not _is_in_state_dict(key)
            }
            values: dict[Location, Any] = {
                trigger: UNBOUND if value is ... else value
                for trigger_name, value in guard.list_triggers(name).items()
                for trigger in self._find_locations(trigger_name, location)
                if trigger == location or value in (None, ...) or type(trigger.read()) is bool
            }
            stale_names = set() if values else guard.compared.intersection(keys.values())
            if stale_names:
                stale_keys = (key for key in keys if keys[key] in stale_names)
                values = {key: create_stale_key(key, key.read()) for key in stale_keys}
            elif keys and not values:
                for member in sorted({*keys.values(), *guard.catching_up}):
                    values |= {x: x.get_initial() for x in self._find_locations(member, location)}
            if (
                values
                and all(_can_assign(*item) for item in values.items())
                and self._are_repeatable(guard, stale_names)
                and (isinstance(obstacle, Comm) or not guard.has_communication)
                and (isinstance(obstacle, Comm) or self._verify_later(location, name, guard, keys))
            ):
                is_observed = type(guard.statement) is ast.If and not isinstance(obstacle, Comm)
                if is_observed and not self._is_reset(name, guard):
                    saved = {
                        key: key.read()
                        for key in (*keys, *values)
                        if key != location
                        if key.variable.key or key.path
                    }
                    self.invalidations.append(Invalidation(location, guard, saved))
                return values
        return {}

    def _is_reset(self, name: str, guard: Guard) -> bool:
        return self._code.is_reset({name, *guard.list_triggers(name)}, guard)

    def _are_repeatable(self, guard: Guard, stale_names: set[str]) -> bool:
        """A stale key also repeats every other block that compares it."""
        others = [item for name in stale_names for item in self._code.list_comparisons(name)]
        return all(
            item.is_repeatable and not item.assigned & self._state_names - item.tested
            for item in (guard, *others)
        )

    def _verify_later(
        self, location: Location, name: str, guard: Guard, keys: Iterable[Location]
    ) -> bool:
        """Return False if `guard` may compute another value, and no digest would show that."""
        instances = list_own_instances(location.read(), self._known_ids)
        evolving_names = self._code.accumulated | self._code.mutated
        if any(evolving_names.intersection(vars(item)) for item in instances):
            return False  # A new instance would lack a sum or a count.
        assigned = [x.read() for key in guard.assigned for x in self._locations.get(key, ())]
        if has_artist([location.read(), assigned], self._known_ids):
            return False  # A new figure would lack what steps have drawn.
        # `if best is None or cost < best.cost` is no cache.
        if not keys and self._is_reset(name, guard) and not guard.has_inequality:
            return True  # A difference could as well come from the program's own invalidation.
        digest = compute_attribute_digest(location.read(), self._known_ids)
        attributes: dict[Location, int | None] = {location: digest} if instances else {}
        members = [
            item
            for member in sorted(guard.assigned & self._locations.keys() - guard.tested - {name})
            for item in self._find_locations(member, location)
        ]
        compute_digest = functools.partial(compute_number_digest, known_ids=self._known_ids)
        values = {item: compute_digest(item.read()) for item in members if is_numeric(item.read())}
        # Also without changing inputs, since the object may have a position of its own.
        if (digest_of_value := compute_digest(location.read())) is not None:
            values[location] = digest_of_value
        elif self._is_evolving(guard):
            return False
        if values or attributes:
            key_digests = {key: compute_digest(key.read()) for key in keys}
            self.recomputations.append(Recomputation(location, key_digests, values, attributes))
        return True

    def _is_evolving(self, guard: Guard) -> bool:
        inputs = guard.inputs - guard.assigned
        return not (inputs.isdisjoint(self._locations) and inputs.isdisjoint(self._state_names))

    def _is_certain_loss(self, location: Location, name: str) -> bool:
        """Return whether a restored program would use the value."""
        variable, code = location.variable, self._code
        if variable.holder.library_name:
            return False
        if location.path and name == variable.identifier and location.get_initial() is UNBOUND:
            return isinstance(variable.holder.owner, list | deque | dict)
        return name in code.accumulated or (
            name in code.carried
            and any(
                guard.is_optional and name in guard.assigned for guard in code.list_guards(name)
            )
        )

    def _find_locations(self, name: str, neighbor: Location) -> list[Location]:
        """Return what `name` may refer to. The object that has `neighbor` takes precedence."""
        holder = neighbor.variable.holder
        if name == get_source_name(neighbor, self._code):
            return [neighbor]
        if neighbor.variable.key and holder.read(name) is not UNBOUND:
            own = Location(Variable(holder, name))
            changed = self._locations.get(name, [])
            return [x for x in changed if x.variable.holder.owner is own.read()] or [own]
        if isinstance(holder.owner, dict) and name in holder.owner:
            return [Location(neighbor.variable, (name,))]
        return self._list_locations(name)

    def _list_locations(self, name: str) -> list[Location]:
        """Return the changed variables called `name`, or else the unchanged ones."""
        if name in self._locations:
            return self._locations[name]
        locations = []
        for holder in self._search.holders:
            if holder.identifier == name and type(holder.owner) is types.CellType:
                locations.append(Location(Variable(holder, WHOLE), (0,)))
            elif isinstance(holder, Namespace) and holder.get_initial(name) is not UNBOUND:
                locations += [] if holder.library_name else [Location(Variable(holder, name))]
        return locations

    @functools.cached_property
    def _state_names(self) -> set[str]:
        return self._list_state_names()

    @functools.cached_property
    def _locations(self) -> dict[str, list[Location]]:
        """What steps have changed, by its name in the source."""
        locations = defaultdict(list)
        for variable in self._changed:
            owner = variable.holder.owner
            path = (0,) if type(owner) is types.CellType else ()
            locations[variable.identifier].append(Location(variable, path))
            if isinstance(owner, dict) and not variable.key:
                for key in self._code.item_keys.intersection(dict.keys(owner)):
                    locations[key].append(Location(variable, (key,)))
        return dict(locations)


class CurrentItem:
    """Stands for the item that the restoring process has under the same key or index."""


def get_source_name(location: Location, code: StepCode) -> str:
    """Return the name by which `code` knows `location`."""
    is_named = location.path and type(location.path[0]) is str
    return (
        location.path[0]
        if is_named and location.path[0] in code.item_keys
        else location.variable.identifier
    )


def apply_items(values: dict[Location, Any]) -> dict[Variable, Any]:
    """Return the content that each variable has once `values` are assigned."""
    contents, containers = {}, dict[Variable, dict[Any, Any]]()
    for (variable, path), value in values.items():
        if not path:
            contents[variable] = value
            continue
        if variable not in containers:
            containers[variable] = variable.split_items(variable.read())
        containers[variable][path[0]] = value
    return {item: item.join_items(items) for item, items in containers.items()} | contents


def assign_values(values: dict[Location, Any]) -> None:
    for variable, content in apply_items(values).items():
        variable.holder.write(variable.key, content)


def create_stale_key(location: Location, value: Any) -> StaleKey:
    """Return a replacement for the cache key `value`."""
    if isinstance(value, StaleKey):
        return value
    if kind := STALE_KEY_TYPES.get(type(value)):
        return kind(value)  # type: ignore[no-any-return]
    message = (
        f"{location} is the key of a cache that no checkpoint can hold, and a step uses it before "
        "it fills the cache. Use an int, a float, a str or a tuple as the key"
    )
    return LostKey(message, [])


class _NumberHasher(pickle.Pickler):
    """Hashes the numbers that a pickle would have. Names and addresses differ between processes."""

    def __init__(self, known_ids: Container[int]) -> None:
        super().__init__(io.BytesIO())
        self.hasher, self._known_ids = xxhash.xxh3_64(), known_ids

    def persistent_id(self, value: Any) -> Any:
        kind: type = type(value)
        if id(value) in self._known_ids or isinstance(value, type | types.ModuleType):
            return ""
        if is_plot_type(kind):  # Its pickle has addresses, and the whole figure.
            return ""
        if is_numeric(value) or kind is bytes:
            self.hasher.update(compute_value_digest(value).to_bytes(8))
            return ""
        if kind is types.FunctionType:
            return [value.__defaults__, *(cell.cell_contents for cell in value.__closure__ or ())]
        return "" if kind.__module__ == "_thread" else None


def compute_number_digest(value: Any, known_ids: Container[int]) -> int | None:
    """Return None if `value` does not show its content. Objects of `known_ids` are left out."""
    if is_numeric(value) or type(value) is str:
        return compute_value_digest(value)
    with contextlib.suppress(Exception):  # Any library's `__reduce__` runs here.
        (pickler := _NumberHasher(known_ids)).dump(value)
        return pickler.hasher.intdigest()
    return None


def _get_path(variable: Variable) -> str:
    return f"{variable.holder.name}.{variable.key}"


def _can_assign(location: Location, value: Any) -> bool:
    is_container = not (location.variable.key or location.path)
    return type(value) is not WeakValue and not (is_container and value is UNBOUND)


def _is_in_state_dict(location: Location) -> bool:
    owner = location.variable.holder.owner
    return has_state_dict(owner) and location.variable.key in owner.state_dict()


def is_saved_elsewhere(value: Any) -> bool:
    """An input's position is saved with the files, and a closed file has none."""
    if isinstance(value, io.IOBase) and not isinstance(value, io.BytesIO | io.StringIO):
        return value.closed or not value.writable()
    return type(value).__module__ in ("csv", "_csv") and hasattr(value, "__next__")
