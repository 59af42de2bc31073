"""The run directory: one file system for the whole job, which is part of each checkpoint."""
