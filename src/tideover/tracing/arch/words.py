"""The values of registers."""


def convert_to_signed(value: int, bit_count: int = 64) -> int:
    """Return the lowest `bit_count` bits of `value` as a number in two's complement."""
    sign_bit = 1 << bit_count - 1
    return (value + sign_bit & 2 * sign_bit - 1) - sign_bit
