"""Keeps tightly coupled simulations running on preemptible machines."""

from typing import TYPE_CHECKING, Any

from tideover.rank.job import Job, init

if TYPE_CHECKING:
    from tideover.stored.loading import Checkpoint, load_checkpoint

__all__ = ["Checkpoint", "Job", "init", "load_checkpoint"]


def __getattr__(name: str) -> Any:
    """Import the store's modules on first use, since a simulation does not need them."""
    if name in ("Checkpoint", "load_checkpoint"):
        from tideover.stored import loading

        return getattr(loading, name)
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
