"""Fault traces, and their injection into a local cluster."""
