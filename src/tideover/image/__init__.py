"""Captures and restores the process trees of a group. See docs/programs.md."""

from tideover.image.capture import Capture, inspect_trees
from tideover.image.context import ImageContext
from tideover.image.errors import RestoreError
from tideover.image.records import Clocks, list_host_sockets, read_clocks
from tideover.image.restore import restore_trees
from tideover.image.sections import PageSections, SectionFile

__all__ = [
    "Capture",
    "Clocks",
    "ImageContext",
    "PageSections",
    "RestoreError",
    "SectionFile",
    "inspect_trees",
    "list_host_sockets",
    "read_clocks",
    "restore_trees",
]
