"""Saves SciPy's `SuperLU` objects, which cannot be built from their factors, by their input."""

import importlib
import sys
import weakref
from typing import Any

import numpy as np

_SUPERLU_MODULE = "scipy.sparse.linalg._dsolve._superlu"


class _Input:
    """Wraps the matrix constructor that a `SuperLU` retains, and so lives as long as that."""

    def __init__(self, parts: tuple[Any, ...], construct: Any) -> None:
        self.parts, self._construct = parts, construct

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        return self._construct(*arguments, **keywords)


_inputs: weakref.WeakValueDictionary[int, _Input] = weakref.WeakValueDictionary()


def record_factorizations() -> None:
    """Let later factorizations keep a copy of their input. This imports no library."""
    module: Any = sys.modules.get(_SUPERLU_MODULE)
    if module is None or hasattr(factorize := module.gstrf, "__wrapped__"):
        return

    def record_input(*arguments: Any, csc_construct_func: Any, **options: Any) -> Any:
        copies = tuple(item.copy() if isinstance(item, np.ndarray) else item for item in arguments)
        is_matrix = getattr(csc_construct_func, "__name__", "") == "csc_matrix"
        recorded = _Input((copies, options, is_matrix), csc_construct_func)
        factors = factorize(*arguments, csc_construct_func=recorded, **options)
        _inputs[id(factors)] = recorded
        return factors

    vars(record_input)["__wrapped__"] = factorize
    module.gstrf = record_input


def split_factors(value: object) -> tuple[Any, ...] | None:
    """Return the arguments of `build_factors`, or None if `value` is no recorded factorization."""
    recorded = _inputs.get(id(value))
    return recorded.parts if recorded else None


def build_factors(arguments: tuple[Any, ...], options: dict[str, Any], is_matrix: bool) -> Any:
    """Repeat a factorization."""
    module, sparse = map(importlib.import_module, (_SUPERLU_MODULE, "scipy.sparse"))
    record_factorizations()
    kind = sparse.csc_matrix if is_matrix else sparse.csc_array
    return module.gstrf(*arguments, csc_construct_func=kind, **options)
