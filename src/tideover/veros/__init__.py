"""Runs an unmodified Veros set-up as a protected job. Needs the extra `tideover[veros]`."""

from tideover.veros.runner import run_setup

__all__ = ["run_setup"]
