"""Keeps tightly coupled simulations running on preemptible machines."""

import importlib
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from tideover.archive.loading import Checkpoint, load_checkpoint
    from tideover.job.handle import Job, init

__all__ = ["Checkpoint", "Job", "init", "load_checkpoint"]


def __getattr__(name: str) -> Any:
    """Import on first use: an agent must block SIGTERM before NumPy starts its threads."""
    if name in ("Job", "init"):
        return getattr(importlib.import_module("tideover.job.handle"), name)
    if name in ("Checkpoint", "load_checkpoint"):
        return getattr(importlib.import_module("tideover.archive.loading"), name)
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
