"""Requests and releases machines through the user's commands."""
