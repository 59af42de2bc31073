"""Measures how the costs of a job grow with its node count."""
