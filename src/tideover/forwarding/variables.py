"""Recovers the environment of a released image, whose values are encrypted with the job's token."""

import hashlib
import hmac
import os
import re
import struct
from collections.abc import Collection, Mapping

import msgspec

from tideover.forwarding.format import (
    MAP_GROWSDOWN,
    ImageRefusedError,
    ProcessImage,
    SealedVariable,
    map_page_runs,
    read_index,
)
from tideover.sandbox.environment import create_rank_environment

_UNKNOWN_BYTE = b"\x01"  # The client stops a model that uses a variable of these bytes.
_HEAP_BOUNDS = slice(4, 6)


class VariableSource(msgspec.Struct, frozen=True):
    """Attributes:
    environment: That of the resuming command, which supplies what `token` does not decrypt.
    passed_names: Those of `-x`.
    """

    token: str
    environment: Mapping[str, str]
    passed_names: Collection[str]

    def check_values(self, image: ProcessImage) -> None:
        """Raise `ImageRefusedError` if a value is unknown, since no later node could supply it."""
        names = [item.name for item in image.sealed_variables if self._unseal(item) is None]
        if names:
            raise ImageRefusedError(
                f"the variables {os.fsdecode(b', '.join(names))} need their original values or the "
                "job's original token (if the model uses none, pass --ignore-check upgrade)"
            )

    def encode_values(self, section: memoryview) -> bytes:
        """Return a value for each sealed variable of the image `section`, in MessagePack.

        A credential becomes a placeholder, as in a new job, unless the model has read it.
        """
        image, values = read_index(section).process, []
        for entry in image.sealed_variables if image else ():
            name, size = os.fsdecode(entry.name), len(entry.ciphertext)
            value = self._unseal(entry) or _UNKNOWN_BYTE * size
            visible = create_rank_environment({name: os.fsdecode(value)}, self.passed_names)[name]
            if image and os.fsencode(visible) != value and not _was_read(image, section, entry):
                value = os.fsencode(visible)[:size].ljust(size, b"\0")
            values.append(value)
        return msgspec.msgpack.encode(values)

    def _unseal(self, entry: SealedVariable) -> bytes | None:
        key = hmac.digest(os.fsencode(self.token), b"tideover process image", "sha256")
        stream = hashlib.shake_256(key + entry.nonce).digest(len(entry.ciphertext))
        decrypted = bytes(a ^ b for a, b in zip(entry.ciphertext, stream, strict=True))
        for value in (decrypted, os.fsencode(self.environment.get(os.fsdecode(entry.name), ""))):
            if hashlib.blake2b(value, digest_size=8, salt=entry.nonce).digest() == entry.digest:
                return value
        return None


def _was_read(image: ProcessImage, section: memoryview, entry: SealedVariable) -> bool:
    """The client's `getenv` keeps the address in static memory. `environ` is not in that."""
    pointer = re.compile(re.escape(struct.pack("<Q", entry.address - len(entry.name) - 1)))
    excluded = [
        range(item.start, item.end) for item in image.mappings if item.flags & MAP_GROWSDOWN
    ]
    excluded.append(range(*image.kernel_state.memory_bounds[_HEAP_BOUNDS]))
    return any(
        not any(start + match.start() in addresses for addresses in excluded)
        for start, run in map_page_runs(image, section).items()
        for match in pointer.finditer(run)
    )
