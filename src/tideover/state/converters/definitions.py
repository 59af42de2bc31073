"""Names the program's classes and functions, and finds them in another process."""

import collections
import contextlib
import functools
import gc
import importlib
import sys
from collections.abc import Iterator
from types import CellType, CodeType, FunctionType
from typing import Any

import xxhash

from tideover.errors import ProgramError
from tideover.state.converters.base import UnsupportedValueError
from tideover.state.modules import is_program_module

BUILTIN_FACTORIES: dict[str, Any] = {
    factory.__name__: factory
    for factory in (
        *(bool, int, float, complex, str, bytes, bytearray, tuple, list, dict, set),
        *(collections.Counter, collections.OrderedDict, collections.deque),
    )
} | {"None": None}


def is_defined_by_program(definition: Any) -> bool:
    """Return whether the class or function is the program's own, and not a library's."""
    return is_program_module(getattr(definition, "__module__", None))


@functools.lru_cache(maxsize=1024)
def describe_class(kind: type) -> str:
    """Return the name under which `find_class` finds `kind`."""
    name = f"{kind.__module__}:{kind.__qualname__}"
    if search_class(name) is not kind:
        raise UnsupportedValueError(f"several classes have the name {name}; define it only once")
    return name


@functools.lru_cache(maxsize=1024)
def find_class(name: str) -> Any:
    """Invert `describe_class`."""
    with contextlib.suppress(ImportError):
        importlib.import_module(name.partition(":")[0])
    if (kind := search_class(name)) is None:
        raise ProgramError(
            f"the checkpoint has an instance of {name}, but this process has no such class; "
            "define it in set-up"
        )
    return kind


def search_class(name: str) -> Any:
    """Return the class of that name, which may be local to a function, or None."""
    module_name, _, qualified_name = name.partition(":")
    found: Any = sys.modules.get(module_name)
    for part in qualified_name.split("."):
        found = getattr(found, part, None)
    if isinstance(found, type):
        return found
    # The newest, since `dataclass(slots=True)` replaces the class that it decorates.
    found, pending, visited_ids = None, collections.deque([object]), set()
    while pending:
        for kind in type.__subclasses__(pending.popleft()):
            if id(kind) not in visited_ids:
                visited_ids.add(id(kind))
                pending.append(kind)
                if kind.__qualname__ == qualified_name and kind.__module__ == module_name:
                    found = kind
    return found


def describe_factory(factory: Any) -> tuple[Any, ...]:
    """Describe the `default_factory` of a defaultdict."""
    for name, builtin in BUILTIN_FACTORIES.items():
        if factory is builtin:
            return (name,)
    if isinstance(factory, type) and is_defined_by_program(factory):
        return "class", describe_class(factory)
    if type(factory) is not FunctionType or not is_defined_by_program(factory):
        raise UnsupportedValueError(
            f"its default_factory {factory!r} is neither a built-in type nor the program's own "
            "class or function; wrap it in a lambda"
        )
    cells = tuple(cell.cell_contents for cell in factory.__closure__ or ())
    code_name = describe_code(factory.__code__)
    defaults = factory.__defaults__, factory.__kwdefaults__
    return "function", factory.__module__, code_name, *defaults, cells


def find_factory(description: tuple[Any, ...], existing: Any) -> Any:
    """Invert `describe_factory`. Prefer `existing`, whose closure is shared with the program."""
    if description[0] in BUILTIN_FACTORIES:
        return BUILTIN_FACTORIES[description[0]]
    if description[0] == "class":
        factory = find_class(description[1])
    else:
        _, module_name, code_name, defaults, keyword_defaults, cells = description
        if type(existing) is FunctionType and describe_code(existing.__code__) == code_name:
            return existing
        namespace = vars(importlib.import_module(module_name))
        closure = tuple(map(CellType, cells))
        factory = FunctionType(
            find_code(module_name, code_name), namespace, None, defaults, closure
        )
        factory.__kwdefaults__ = keyword_defaults
    if not is_defined_by_program(factory):
        raise ProgramError(f"the checkpoint's default_factory {factory!r} is not the program's")
    return factory


def describe_code(code: CodeType) -> str:
    """Lambdas have no names, and line numbers may change with `--restart-from`."""
    constants = [
        describe_code(item) if isinstance(item, CodeType) else item for item in code.co_consts
    ]
    content = ascii((code.co_code, constants, code.co_names, code.co_freevars))
    return f"{code.co_qualname} {xxhash.xxh3_64_hexdigest(content.encode())}"


@functools.cache
def find_code(module_name: str, code_name: str) -> CodeType:
    """Invert `describe_code`."""
    roots = [
        item.__code__
        for item in gc.get_objects()
        if type(item) is FunctionType and item.__module__ == module_name
    ]
    frame: Any = sys._getframe()
    while frame := frame.f_back:
        if frame.f_globals.get("__name__") == module_name:
            roots.append(frame.f_code)
    for code in _iterate_code(roots):
        if describe_code(code) == code_name:
            return code
    raise ProgramError(
        f"the checkpoint has the function {code_name.split()[0]} of {module_name}, but this "
        "process has no function with the same code"
    )


def _iterate_code(constants: Any) -> Iterator[CodeType]:
    for item in constants:
        if isinstance(item, CodeType):
            yield item
            yield from _iterate_code(item.co_consts)
