"""Renders the history of a job as one self-contained HTML page."""
