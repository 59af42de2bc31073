"""Detects objects that a changed program put into its state and that `--restart-from` drops.

A program that reaches such an object through its own variable would go on with the values of
step 0, and no later checkpoint would save it.
"""

import gc
import struct
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import xxhash

from tideover.errors import ProgramError
from tideover.state.format import format_path
from tideover.state.origins import StateOrigins


def encode_signatures(origins: StateOrigins) -> bytes:
    """Return a 64-bit hash of the label, type and shape of each recorded object."""
    signatures = [_compute_signature(*item) for item in origins.values.objects.items()]
    return struct.pack(f"<{len(signatures)}Q", *signatures)


@contextmanager
def refuse_dropped_objects(
    state: object, origins: StateOrigins, saved_signatures: bytes
) -> Iterator[None]:
    """Enclose a process's first restore. Raise `ProgramError` if it leaves a variable stale."""
    descriptions = (
        _relabel_new_objects(state, origins, saved_signatures) if saved_signatures else {}
    )
    yield
    if descriptions:
        gc.collect()
        origins.release_unreferenced()
    for label, description in descriptions.items():
        if label in origins.values.objects:
            raise ProgramError(
                f"{description} is new, or had another type or shape in the job from "
                "--restart-from, so the checkpoint cannot be restored into it, but the program "
                "keeps a reference to it outside the state. Create or resize it in a step and "
                "reach it only through the state, then start again with --fresh"
            )


def _relabel_new_objects(
    state: object, origins: StateOrigins, saved_signatures: bytes
) -> dict[int, str]:
    """Give the objects that the saving program lacked labels that the restore does not touch."""
    saved = {signature for (signature,) in struct.iter_unpack("<Q", saved_signatures)}
    keys = {id(value): key for key, value in state.items()} if isinstance(state, dict) else {}
    descriptions = {}
    for label, value in list(origins.values.objects.items()):
        signature = _compute_signature(label, value)
        if signature not in saved and value is not state and label not in origins.outside_labels:
            origins.values.set_label(value, signature)
            location = format_path([keys[id(value)]]) if id(value) in keys else "a nested value"
            descriptions[signature] = f"{location} ({_describe_type(value)})"
    return descriptions


def _compute_signature(label: int, value: object) -> int:
    return xxhash.xxh3_64_intdigest(_describe_type(value).encode(), label)


def _describe_type(value: object) -> str:
    if isinstance(value, np.ndarray):
        return f"{value.dtype.str} {value.shape}"
    return type(value).__qualname__
