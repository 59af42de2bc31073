"""Reads and writes the entries of a function with `functools.cache` or `lru_cache`."""

import functools
import gc
import types
from typing import Any

_CacheWrapper = type(functools.cache(int))
# Precedes the keyword arguments in a key.
KEYWORD_MARKER = next(x for x in gc.get_referents(functools.cache(int)) if type(x) is object)


def is_cached_function(value: Any) -> bool:
    return type(value) is _CacheWrapper and type(value.__wrapped__) is types.FunctionType


def get_cache_entries(wrapper: Any) -> list[Any]:
    """Return keys and results in turns, the least recently used first."""
    referents = gc.get_referents(wrapper)
    table = next(x for x in reversed(referents) if type(x) is dict and x is not vars(wrapper))
    if wrapper.cache_parameters()["maxsize"] is None:
        # Another thread may call the function meanwhile.
        return [item for pair in table.copy().items() for item in pair]
    # The table's values are links. The wrapper refers to the key and then the result of each.
    key_ids, entries, items = set(map(id, table)), list[Any](), iter(referents)
    for item in items:
        if id(item) in key_ids:
            key_ids.remove(id(item))
            entries += item, next(items)
    return entries


def put_cache_entries(wrapper: Any, entries: list[Any]) -> None:
    """Invert `get_cache_entries`. Only a call adds an entry, so a stub replaces the function."""
    function, is_typed = wrapper.__wrapped__, wrapper.cache_parameters()["typed"]
    code, results = function.__code__, entries[1::2][::-1]
    wrapper.cache_clear()
    function.__code__ = _create_stub_code(len(code.co_freevars), results)
    try:
        for key in entries[::2]:
            arguments, keywords = _parse_key(key, is_typed=is_typed)
            wrapper(*arguments, **keywords)
            results.pop()
    finally:
        function.__code__ = code


def _parse_key(key: Any, *, is_typed: bool) -> tuple[tuple[Any, ...], dict[str, Any]]:
    if type(key) is not tuple:
        return (key,), {}
    index = next((index for index, item in enumerate(key) if item is KEYWORD_MARKER), None)
    if index is None:
        return key[: len(key) // 2] if is_typed else key, {}
    end = index + 1 + 2 * ((len(key) - 1 - 2 * index) // 3) if is_typed else len(key)
    return key[:index], dict(zip(key[index + 1 : end : 2], key[index + 2 : end : 2], strict=True))


def _create_stub_code(free_variable_count: int, results: list[Any]) -> types.CodeType:
    """Return code that returns the last of `results`. It must fit the function's closure."""
    names = ", ".join(f"cell{index}" for index in range(free_variable_count))
    source = f"lambda {names}: lambda *_, **__: (...).__getitem__(-1) if True else [{names}]"
    code = compile(source, "<cache>", "eval")
    for _ in range(2):
        code = next(item for item in code.co_consts if type(item) is types.CodeType)
    return code.replace(co_consts=tuple(results if x is ... else x for x in code.co_consts))
