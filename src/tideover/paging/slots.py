"""Where a node's page store has a page.

A *slot* is the number of a page in the store's memory file, or `DISK_SLOT` plus that in its disk
file. A *location* is a slot, `MISSING` or `ZEROS`.
"""

from tideover.paging.kernel.hashing import PAGE_BYTES

__all__ = ["DISK_SLOT", "MAX_EXTENT_PAGES", "MISSING", "PAGE_BYTES", "SLOT_MASK", "ZEROS"]

DISK_SLOT = 1 << 31
SLOT_MASK = DISK_SLOT - 1
MISSING, ZEROS = -1, -2
MAX_EXTENT_PAGES = 512
