"""Runs a program with and without faults, and compares what it leaves."""
