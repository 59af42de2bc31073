"""Predicts what a job costs on a fleet, and recommends its settings."""
