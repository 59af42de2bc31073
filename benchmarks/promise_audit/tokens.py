"""Random tokens that identify one execution of a send or write."""

import os
import random
import re

TOKEN_LENGTH = 18
TOKEN_PATTERN = re.compile(rb"<[0-9a-f]{16}>")


def create_token():
    return f"<{os.urandom(8).hex()}>"


def expand_token(token, length):
    """Return `length` bytes that start with `token` and depend only on it."""
    block = random.Random(token).randbytes(min(length, 4099))
    return (token.encode() + block * (length // 4099 + 1))[:length]
