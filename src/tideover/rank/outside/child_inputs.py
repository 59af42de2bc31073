"""Lets `--restart-from` notice that set-up's child gives another result for the same inputs."""

import ast
import contextlib
import functools
import os
import posix
import stat
import sys
from collections.abc import Iterator
from pathlib import Path, PurePath
from typing import Any

import numpy as np
import xxhash

from tideover.rank.outside.dependencies import hash_values, list_dependencies
from tideover.rank.outside.holders import Variable
from tideover.rank.outside.search import Search
from tideover.rank.outside.setup_values import SetupValues
from tideover.rank.outside.syntax import list_identifiers
from tideover.rank.state.value_digests import compute_value_digest

_MAX_DEPTH = 2


def compute_child_digests(
    variable: Variable,
    setup_values: SetupValues,
    search: Search,
    state: Any,
    output_directory: Path,
) -> tuple[int, int]:
    """Call after step 0. Hash the inputs of `variable`, and then its numbers."""
    expressions, has_local_arguments = setup_values.list_source_expressions(variable)
    names = {name for node in expressions for name in _describe_expression(node)[1]}
    names -= setup_values.process_identifiers
    roots: list[Any] = [sys.modules.get(name) for name in sorted(search.module_names)]
    roots += sorted(names)
    if not names.isdisjoint(("environ", "getenv")):  # `os.environ` would record the reads.
        keys = (name.encode(errors="replace") for name in sorted(names))
        roots += (os.fsdecode(dict.get(posix.environ, key, b"")) for key in keys)
    roots += sys.argv[1:] if has_local_arguments else ()
    values = list_dependencies(roots, names, state)
    hasher = xxhash.xxh3_64(b"".join(sorted(_describe_expression(x)[0] for x in expressions)))
    hasher.update(hash_values(values, output_directory).to_bytes(8))
    texts = {os.fspath(x) for x in values if issubclass(type(x), str | PurePath)}
    for path in sorted(texts.union(*map(str.split, texts))):
        with contextlib.suppress(OSError, ValueError):
            # `os.stat` would count as a test of the program.
            if stat.S_ISREG((status := posix.stat(path)).st_mode):
                hasher.update(b"%d %d " % (status.st_size, status.st_mtime_ns))
    value = variable.read()
    if variable.has_items:
        local_keys = set(setup_values.list_local_keys(variable))
        value = [x for key, x in variable.split_items(value).items() if key not in local_keys]
    return hasher.intdigest(), compute_value_digest(list(_iterate_numbers(value, _MAX_DEPTH)))


@functools.cache
def _describe_expression(node: ast.AST) -> tuple[bytes, set[str]]:
    return xxhash.xxh3_64_digest(ascii(ast.dump(node)).encode()), set(list_identifiers(node))


def _iterate_numbers(value: Any, depth: int) -> Iterator[Any]:
    kind = type(value)
    if kind in (dict, list, tuple):
        for item in (value.values() if kind is dict else value) if depth else ():
            yield from _iterate_numbers(item, depth - 1)
    elif kind in (bool, int, float, complex) or (
        (kind is np.ndarray or issubclass(kind, np.number)) and value.dtype.kind in "biufc"
    ):
        yield value
