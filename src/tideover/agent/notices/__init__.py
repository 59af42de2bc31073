"""Reclaim notices from a cloud's metadata service."""
