"""A whole cluster on one machine: the launcher and fault injection."""
