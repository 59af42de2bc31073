"""Where a node's page store has a page.

A *slot* is the number of a page in the store's memory file, or `DISK_SLOT` plus that in its disk
file. A *location* is a slot, `MISSING` or `ZEROS`. That of a compressed page is at least
`MIN_PACKED`: a slot in memory, plus the page's offset in it and its size, each shifted.
"""

from tideover.paging.kernel.hashing import PAGE_BYTES as PAGE_BYTES

DISK_SLOT = 1 << 31
SLOT_MASK = DISK_SLOT - 1
MISSING, ZEROS = -1, -2
OFFSET_SHIFT, SIZE_SHIFT = 32, 44
MIN_PACKED = 1 << SIZE_SHIFT
MAX_EXTENT_PAGES = 512
