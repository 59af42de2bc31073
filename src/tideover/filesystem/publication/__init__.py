"""Derives `output/` in the store from the snapshots of a commit."""
