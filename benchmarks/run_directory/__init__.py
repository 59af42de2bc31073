"""Measures the run directory beside a plain directory."""
