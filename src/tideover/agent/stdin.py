"""Carries a piped standard input through the store to rank 0, wherever that runs.

The whole input is one record, which exists before rank 0 gets its first byte. So every rollback and
every resume reads the same bytes. See journal/standard-input.md.
"""

import asyncio
import os
import select
import stat

import msgspec

from tideover.agent.context import NodeContext
from tideover.agent.files.store_requests import PollDelay
from tideover.agent.settings import NodeSettings
from tideover.errors import ConfigurationError, StoreError
from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.content.stored_records import (
    get_record_prefix,
    put_record,
    read_or_create_record,
    read_record,
)
from tideover.protocol.records import JobDescription
from tideover.store.base import Store
from tideover.support.console import report_long_wait
from tideover.support.tasks import run_in_thread

MAX_STDIN_BYTES = 64 << 20
# A pipe that the command has only inherited, as under ssh, may never deliver a byte or end.
SILENT_PIPE_TIMEOUT_SECONDS = 1.0


class PipedInput(msgspec.Struct, frozen=True, array_like=True):
    """With `is_truncated`, `data` is only the first `MAX_STDIN_BYTES` of the input."""

    data: bytes = b""
    is_truncated: bool = False


async def store_stdin(store: Store, job: JobDescription, settings: NodeSettings) -> None:
    """Read this process's standard input to its end, and make it the job's unless that has one.

    Raises:
        ConfigurationError: The job has another input. That ends only this node.
    """
    own = await run_in_thread(_read_stdin) if settings.program.stdin_path is None else PipedInput()
    stored = PipedInput()
    while job.has_piped_stdin:
        try:
            key = _get_key(job.job_id)
            stored = _decode(await run_in_thread(read_or_create_record, store, key, lambda: own))
            break
        except StoreError:
            await asyncio.sleep(settings.parameters.heartbeat_seconds)
    if own.data and own != stored:
        raise ConfigurationError(
            "the standard input differs from that of the job's first start. Resume the job with "
            "that input or with `< /dev/null`, or start again with --fresh"
        )


def has_other_stdin(store: Store, job: JobDescription, settings: NodeSettings) -> bool:
    """Return whether this process's standard input has bytes, and not those of a finished job.

    If the job's pipe had bytes, wait for the end of this one. `register_job` compares two files.
    """
    path = settings.program.stdin_path
    if path == os.devnull or (path and not job.has_piped_stdin):
        return False
    digest = _read_digest(store, job)
    if digest is None and job.has_piped_stdin:
        return False  # The job has finished before its pipe, so it has not read a byte.
    has_bytes = digest not in (None, _compute_input_digest(PipedInput()))
    if not has_bytes and not select.select([0], [], [], SILENT_PIPE_TIMEOUT_SECONDS)[0]:
        return False
    with report_long_wait("the end of standard input, to compare it with the finished job's"):
        own = _read_stdin()
    if not own.data or _compute_input_digest(own) == digest:
        return False
    return job.has_piped_stdin or compute_digest(own.data).hex() != job.stdin_digest


def save_stdin_digest(store: Store, job: JobDescription) -> None:
    """Keep what `has_other_stdin` needs, before the job's records are deleted."""
    if digest := _read_digest(store, job):
        put_record(store, _get_digest_key(job.job_id), digest)


def _read_digest(store: Store, job: JobDescription) -> bytes | None:
    if data := read_record(store, _get_digest_key(job.job_id)):
        return msgspec.msgpack.decode(data, type=bytes)
    data = read_record(store, _get_key(job.job_id))
    return _compute_input_digest(_decode(data)) if data else None


def _compute_input_digest(piped_input: PipedInput) -> bytes:
    return compute_digest(msgspec.msgpack.encode(piped_input))


def _get_digest_key(job_id: str) -> str:
    return f"used-inputs/{job_id}/stdin"


async def fetch_stdin(context: NodeContext) -> PipedInput:
    """Return the job's input, once the process that reads the pipe has reached its end."""
    key, delay = _get_key(context.job_id), PollDelay(context)
    while (data := await context.call_store(read_record, context.store, key)) is None:
        await delay.sleep()
    await context.call_store(context.store.sync_keys, [key])
    return _decode(data)


def _read_stdin() -> PipedInput:
    """A regular file keeps its offset, since it may be the script of the calling shell."""
    if stat.S_ISREG(os.fstat(0).st_mode):
        data = bytearray(os.pread(0, MAX_STDIN_BYTES + 1, os.lseek(0, 0, os.SEEK_CUR)))
    else:
        data = bytearray()
        while len(data) <= MAX_STDIN_BYTES and (part := _read_available()):
            data += part
    return PipedInput(bytes(data[:MAX_STDIN_BYTES]), len(data) > MAX_STDIN_BYTES)


def _read_available() -> bytes:
    select.select([0], [], [])  # The descriptor may be non-blocking.
    return os.read(0, 1 << 20)


def _get_key(job_id: str) -> str:
    return f"{get_record_prefix(job_id)}/stdin"


def _decode(data: bytes) -> PipedInput:
    return msgspec.msgpack.decode(data, type=PipedInput)
