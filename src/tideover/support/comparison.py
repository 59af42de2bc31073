"""Compares the results of two runs."""

import hashlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import xxhash


def compute_file_digest(path: Path) -> str:
    """Hash a file of any size."""
    create_hasher: Any = xxhash.xxh3_128
    with path.open("rb") as file:
        return str(hashlib.file_digest(file, create_hasher).hexdigest())


def compare_contents(
    expected: Mapping[str, object], actual: Mapping[str, object]
) -> dict[str, str]:
    """Return a predicate, such as "is missing", for each name whose contents differ."""
    problems = {}
    for name in {**expected, **actual}:
        if name not in actual:
            problems[name] = "is missing"
        elif name not in expected:
            problems[name] = "is unexpected"
        elif actual[name] != expected[name]:
            problems[name] = "has different contents"
    return problems
