"""The bytes of the files that a job writes."""
