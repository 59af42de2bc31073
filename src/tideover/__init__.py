"""Keeps tightly coupled simulations running on preemptible machines."""

from tideover.rank.job import Job, init

__all__ = ["Job", "init"]
