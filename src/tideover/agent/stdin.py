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
from tideover.filesystem.content.stored_records import (
    get_record_prefix,
    read_or_create_record,
    read_record,
)
from tideover.protocol.records import JobDescription
from tideover.store.base import Store
from tideover.support.tasks import run_in_thread

MAX_STDIN_BYTES = 64 << 20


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
