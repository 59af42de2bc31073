"""Keeps tightly coupled simulations running on preemptible machines."""
