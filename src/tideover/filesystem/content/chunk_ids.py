"""The ids of chunks. See journal/chunk-collection.md.

An id is the chunk's digest, followed by its *origin* if a file server has created it: the job, and
the server's epoch. That epoch only rises, so an id is never created again after its deletion.
A chunk of an input, of an import or of format 3 has no origin, and stays until the finish.
"""

import functools

import msgspec
import xxhash

from tideover.protocol.identifiers import Epoch, format_epoch

DIGEST_BYTES = 16
_JOB_TAG_BYTES = 8

_epoch_decoder: msgspec.msgpack.Decoder[Epoch] = msgspec.msgpack.Decoder(Epoch)


def create_origin(job_id: str, epoch: Epoch) -> bytes:
    return _compute_job_tag(job_id) + msgspec.msgpack.encode(epoch)


def get_origin(chunk_id: bytes) -> bytes:
    return chunk_id[DIGEST_BYTES:]


def get_digest(chunk_id: bytes) -> bytes:
    return chunk_id[:DIGEST_BYTES]


def decode_epoch(origin: bytes) -> Epoch:
    return _epoch_decoder.decode(origin[_JOB_TAG_BYTES:])


def get_job_prefix(job_id: str) -> str:
    """Return the directory that has a directory for each origin, which is named by its epoch."""
    return f"chunks/{_compute_job_tag(job_id).hex()}"


@functools.lru_cache(1024)
def get_origin_prefix(origin: bytes) -> str:
    """Return the directory of the chunks of `origin`, which may be empty."""
    if not origin:
        return "chunks"
    return f"chunks/{origin[:_JOB_TAG_BYTES].hex()}/{format_epoch(decode_epoch(origin))}"


def _compute_job_tag(job_id: str) -> bytes:
    return xxhash.xxh3_64_digest(job_id.encode())
