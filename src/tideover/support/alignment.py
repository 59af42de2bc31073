"""Byte alignment."""


def round_up(byte_count: int, alignment: int) -> int:
    """Return the smallest multiple of `alignment` that is at least `byte_count`."""
    return -(-byte_count // alignment) * alignment
