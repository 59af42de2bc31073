"""Log entries, progress and the ranks' printed lines."""
