"""The encoding of a rank's state, its exact restore, and the checks on it."""
