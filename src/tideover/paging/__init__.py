"""Native code that hashes and copies pages: in a frozen process, and in the runtime's own."""

from tideover.paging.library import hash_pages

__all__ = ["hash_pages"]
