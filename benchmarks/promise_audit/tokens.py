"""Random tokens that identify one execution of a send or write."""

import os
import random
import re
import time

TOKEN_LENGTH = 23
TOKEN_PATTERN = re.compile(rb"<[0-9a-f]{21}>")


def create_token():
    return f"<{time.time_ns() // 10**6:011x}{os.urandom(5).hex()}>"


def get_token_time(token):
    return int(token[1:12], 16) / 1000


def expand_token(token, length):
    """Return `length` bytes that start with `token` and depend only on it."""
    block = random.Random(token).randbytes(min(length, 4099))
    return (token.encode() + block * (length // 4099 + 1))[:length]
