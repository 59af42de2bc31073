"""Reads the stored formats 1 and 2."""
