"""Shows where the time of a job on several machines goes."""
