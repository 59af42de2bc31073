"""Output directories: snapshots, exact restore and publication to the store."""
