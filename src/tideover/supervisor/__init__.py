"""The first process of a sandbox, which starts, captures and restores its ranks."""
