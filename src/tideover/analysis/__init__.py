"""Reads the recorded history of a job."""
