"""The subset of the S3 protocol that the file server speaks. Each job is a bucket."""

import asyncio
import hashlib
import logging
import math
import os
import re
import time
import uuid
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager, ExitStack, nullcontext, suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime
from email.utils import formatdate
from functools import partial
from io import FileIO
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote, unquote
from xml.sax.saxutils import escape

import msgspec
from aiohttp import web

from tideover.errors import ConfigurationError, StoreError
from tideover.store.base import StoreFullError
from tideover.store.commit_log import JOB_KEY, LOG_PREFIX
from tideover.store.contents import InvalidSourceError
from tideover.store.directory import DirectoryStore, MissingRootError, get_file_identity
from tideover.store.file_server.affinity import CoreBinding
from tideover.store.file_server.commands import InstallLink, is_bulk_command
from tideover.store.file_server.link_lock import may_reach_link
from tideover.store.file_server.replies import Reply, ReplyLog
from tideover.store.file_server.signature import NONCE_HEADER, AuthenticationError, verify_signature
from tideover.store.file_server.storage import (
    MAX_PART_COUNT,
    BodyWriter,
    Bucket,
    MultipartUpload,
    RequestError,
    decode_command,
    get_etag,
    verify_digest,
)
from tideover.store.keys import JOB_LIST_BUCKET, InvalidKeyError, is_job_name
from tideover.store.s3_settings import (
    CREATE_JOB_KEY,
    DELETE_OBJECTS_KEY,
    GUARDED_COMMAND_KEY,
    MOVE_SPECIAL_FILES_KEY,
    SET_ATTRIBUTES_KEY,
    SMALL_OBJECT_SIZE,
)
from tideover.store.throttle import FairThrottle

LIST_PAGE_SIZE = 10_000  # Each page reads and sorts the whole directory.
_BODY_TIMEOUT_SECONDS = 120
_SEND_TIMEOUT_SECONDS = 600
# The client's TCP_USER_TIMEOUT ends a connection whose window stays closed for 30 s.
_MAX_READ_PAUSE_SECONDS = 5
_MAX_DOCUMENT_SIZE = 128 * MAX_PART_COUNT
_DISK_BLOCK_SIZE = 1 << 20
_COPY_HEADER = "x-amz-copy-source"
_COMMANDS = {
    DELETE_OBJECTS_KEY: Bucket.delete_objects,
    MOVE_SPECIAL_FILES_KEY: Bucket.move_special_files,
    SET_ATTRIBUTES_KEY: Bucket.set_attributes,
}

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


@dataclass
class ServerState:
    """What all requests of one server share."""

    directory: Path
    secret_key: str = field(repr=False)
    throttle: FairThrottle
    is_available: Callable[[], bool]
    replies: ReplyLog
    buckets: dict[str, Bucket] = field(default_factory=dict)
    uploads: dict[str, MultipartUpload] = field(default_factory=dict)
    binding: CoreBinding = field(default_factory=CoreBinding)

    def __post_init__(self) -> None:
        bind, exempt = self.binding.add_thread, self.binding.exempt_thread
        # Separate pools, so that a small request never queues behind bulk disk operations.
        self.small_executor = ThreadPoolExecutor(32, "store-small", bind)
        self.bulk_executor = ThreadPoolExecutor(32, "store-bulk", exempt)
        self.copy_executor = ThreadPoolExecutor(8, "store-copy", exempt)
        self.batch_executor = ThreadPoolExecutor(8, "store-batch", bind)
        # Many threads that list at once contend for the interpreter's lock, until all time out.
        self.listing_executor = ThreadPoolExecutor(4, "store-listing", bind)


class _RepeatedRequestError(Exception):
    def __init__(self, reply: Reply) -> None:
        self.reply = reply


class RequestHandler:
    """Serves one request. All disk access runs in the server's thread pools."""

    def __init__(self, state: ServerState, request: web.BaseRequest) -> None:
        self._state = state
        self._request = request
        self._is_small = True
        self._signature = ""
        self._pending_check: Callable[[], None] | None = None
        self._hold_lock: Callable[[], AbstractAsyncContextManager[None]] = nullcontext
        self._streamed_response: web.StreamResponse | None = None

    async def respond(self) -> web.StreamResponse:
        """Return the response, which is an S3 error document if the request fails."""
        request = self._request
        try:
            self._signature = verify_signature(
                self._state.secret_key,
                request.method,
                request.raw_path,
                request.headers,
                time.time(),
            )
            self._state.binding.note_request()
            self._check_available()
            self._check_repetition()
            response = await self._dispatch()
            await self._record_reply(response)
            return response
        except _RepeatedRequestError as error:
            reply = error.reply
            return web.Response(
                status=reply.status, headers=reply.headers, body=reply.body.encode()
            )
        except AuthenticationError as error:
            failure = RequestError(403, "AccessDenied", str(error))
        except RequestError as error:
            failure = error
        except InvalidSourceError as error:
            failure = RequestError(400, "InvalidSource", str(error))
        except MissingRootError as error:
            failure = RequestError(404, "NoSuchBucket", str(error))
        except (InvalidKeyError, ConfigurationError, UnicodeDecodeError) as error:
            failure = RequestError(400, "InvalidKey", str(error))
        except (ConnectionError, TimeoutError, web.RequestPayloadError):
            failure = RequestError(400, "IncompleteBody", "the transfer was interrupted")
        except (StoreError, OSError) as error:
            _logger.warning("%s %s failed: %s", request.method, request.raw_path, error)
            if isinstance(error, StoreFullError):
                failure = RequestError(507, "InsufficientStorage", str(error))
            else:
                failure = RequestError(500, "InternalError", str(error))
        if self._streamed_response is not None:
            # The status has been sent, so only a reset can tell the client.
            if request.transport is not None:
                request.transport.abort()
            return self._streamed_response
        content = _format_elements(Code=failure.code, Message=str(failure))
        response = _create_document("Error", content, failure.status)
        if failure.status == 412:  # A repetition must not create the object after its deletion.
            await self._record_reply(response)
        return response

    def _check_repetition(self) -> None:
        if reply := self._state.replies.get_reply(self._signature):
            raise _RepeatedRequestError(reply)

    async def _record_reply(self, response: web.StreamResponse) -> None:
        """Without a nonce, as from version 0.1.0, two equal requests can share a signature."""
        if NONCE_HEADER in self._request.headers and self._request.method != "GET":
            assert isinstance(response, web.Response)
            body, headers = response.text or "", dict(response.headers)
            reply = Reply(self._signature, time.time(), response.status, headers, body)
            self._hold_lock = nullcontext
            with suppress(OSError):  # The write has succeeded, and a full disk must allow deletes.
                await self._run(partial(self._state.replies.add_reply, reply))

    async def _dispatch(self) -> web.StreamResponse:
        request = self._request
        job_name, key = _split_path(request.raw_path.partition("?")[0])
        self._is_small = _has_priority(key, request.content_length or 0)
        if (request.method, job_name, key) == ("GET", JOB_LIST_BUCKET, ""):
            names = await self._run(
                lambda: DirectoryStore(self._state.directory).list_directories("")
            )
            prefixes = "".join(_format_prefix(f"{name}/") for name in filter(is_job_name, names))
            return _create_document("ListBucketResult", prefixes)
        if job_name not in self._state.buckets:
            self._state.buckets[job_name] = Bucket(self._state.directory, job_name)
        bucket = self._state.buckets[job_name]
        bucket.note_request(request.method, key)
        if (request.method, key) == ("PUT", CREATE_JOB_KEY):
            await self._run(bucket.create_root)
            return web.Response(headers={"ETag": '"0"'})
        self._pending_check = bucket.check_root
        uses_other_keys = key in (*_COMMANDS, GUARDED_COMMAND_KEY, JOB_KEY)
        uses_other_keys |= _COPY_HEADER in request.headers
        if key == MOVE_SPECIAL_FILES_KEY:
            self._hold_lock = bucket.link_lock.hold_exclusive
        elif uses_other_keys or may_reach_link(key or request.query.get("prefix", "")):
            self._hold_lock = bucket.link_lock.hold_shared

        match request.method:
            case "GET" if not key and request.query.get("list-type") == "2":
                return await self._list_objects(bucket)
            case "GET" if key:
                return await self._get_object(bucket, key)
            case "PUT" if key in _COMMANDS:
                document = await self._receive_document()
                await self._run(lambda: _COMMANDS[key](bucket, document))
                return web.Response(headers={"ETag": '"0"'})
            case "PUT" if key == GUARDED_COMMAND_KEY:
                command, state = decode_command(await self._receive_document()), self._state
                executor = state.copy_executor if is_bulk_command(command) else state.batch_executor
                if isinstance(command, InstallLink):
                    self._hold_lock = bucket.link_lock.hold_exclusive
                result = await self._run(partial(bucket.execute_command, command), executor)
                return web.Response(headers={"ETag": msgspec.json.encode([result]).decode()})
            case "PUT" if "uploadId" in request.query:
                return await self._put_part(self._get_upload(bucket, key))
            case "PUT" if _COPY_HEADER in request.headers:
                return await self._copy_object(bucket, job_name, key)
            case "PUT" if "If-Match" not in request.headers:
                return await self._put_object(bucket, key)
            case "POST" if "uploads" in request.query:
                return await self._create_upload(bucket, key)
            case "POST" if "uploadId" in request.query:
                return await self._complete_upload(self._get_upload(bucket, key))
            case "DELETE" if "uploadId" in request.query:
                await self._run(self._get_upload(bucket, key).abort)
                self._state.uploads.pop(request.query["uploadId"], None)
                return web.Response(status=204)
            case "DELETE":
                await self._run(lambda: bucket.delete_object(key))
                return web.Response(status=204)
        raise RequestError(501, "NotImplemented", f"this {request.method} is not supported")

    async def _get_object(self, bucket: Bucket, key: str) -> web.StreamResponse:
        def open_object() -> tuple[FileIO, os.stat_result, str, bytes]:
            """A small object is read and closed at once: each call of `_run` costs 0.1 ms."""
            if (file := bucket.open_object(key)) is None:
                raise RequestError(404, "NoSuchKey", f"{key!r} does not exist")
            with ExitStack() as stack:
                stack.enter_context(file)
                status, identity = os.fstat(file.fileno()), get_file_identity(file)
                if status.st_size <= SMALL_OBJECT_SIZE:
                    return file, status, identity, file.readall()
                stack.pop_all()
                return file, status, identity, b""

        file, status, identity, content = await self._run(open_object)
        try:
            response = web.StreamResponse(
                headers={
                    "ETag": get_etag(status),
                    "Last-Modified": formatdate(status.st_mtime, usegmt=True),
                    "x-amz-version-id": identity,
                }
            )
            offset, end = 0, status.st_size
            if "Range" in self._request.headers:
                offset, end = _parse_range(self._request.headers["Range"], status.st_size)
                response.set_status(206)
                response.headers["Content-Range"] = f"bytes {offset}-{end - 1}/{status.st_size}"
            response.content_length = end - offset
            self._is_small = _has_priority(key, end - offset)
            self._streamed_response = response
            await response.prepare(self._request)
            while offset < end:
                block_size = min(end - offset, _DISK_BLOCK_SIZE)
                if file.closed:
                    block = content[offset:end]
                else:
                    block = await self._run(partial(os.pread, file.fileno(), block_size, offset))
                if not block:
                    raise StoreError(f"{key!r} was truncated while it was read")
                offset += len(block)
                view = memoryview(block)
                while view:
                    quantum = view[: self._get_quantum_size()]
                    await self._consume(len(quantum))
                    async with asyncio.timeout(_SEND_TIMEOUT_SECONDS):
                        await response.write(quantum)
                    view = view[len(quantum) :]
            return response
        finally:
            if not file.closed:
                await self._run(file.close)

    async def _put_object(self, bucket: Bucket, key: str) -> web.Response:
        is_exclusive = "If-None-Match" in self._request.headers
        if (size := self._request.content_length) is not None and size <= SMALL_OBJECT_SIZE:
            chunks = [chunk async for block in self._receive_blocks() for chunk in block]
            etag = await self._run(lambda: self._write_object(bucket, key, chunks, is_exclusive))
            return web.Response(headers={"ETag": etag})
        file = await self._run(bucket.store.create_staged_file)
        try:
            await self._receive_file(BodyWriter(file))
            etag = await self._run(
                lambda: bucket.install_file(file.path, key, is_exclusive=is_exclusive)
            )
        finally:
            await self._run(file.discard)
        return web.Response(headers={"ETag": etag})

    def _write_object(
        self, bucket: Bucket, key: str, chunks: list[bytes], is_exclusive: bool
    ) -> str:
        """Do all blocking work for a small object, and return its ETag."""
        if is_exclusive:
            self._check_repetition()
            bucket.check_absent(key)
        with bucket.store.create_staged_file() as file:
            writer = BodyWriter(file)
            writer.write(chunks)
            writer.finish(self._get_signed_digest())
            self._check_available()
            self._check_repetition()
            return bucket.install_file(file.path, key, is_exclusive=is_exclusive)

    async def _copy_object(self, bucket: Bucket, job_name: str, key: str) -> web.Response:
        source_job_name, source_key = _split_path(self._request.headers[_COPY_HEADER])
        if source_job_name != job_name:
            raise RequestError(501, "NotImplemented", "a copy must stay within one job")
        await self._run(lambda: bucket.copy_object(source_key, key))
        return _create_document("CopyObjectResult", "")

    async def _create_upload(self, bucket: Bucket, key: str) -> web.Response:
        upload_id = uuid.uuid4().hex
        self._state.uploads[upload_id] = await self._run(lambda: MultipartUpload(bucket, key))
        return _create_document(
            "InitiateMultipartUploadResult", _format_elements(UploadId=upload_id)
        )

    async def _put_part(self, upload: MultipartUpload) -> web.Response:
        part_number = self._request.query.get("partNumber", "")
        size = self._request.content_length
        if size is None or not re.fullmatch("[0-9]{1,9}", part_number):
            raise RequestError(400, "InvalidPart", "a part needs partNumber and Content-Length")
        writer = await self._run(lambda: upload.open_part(int(part_number), size))
        try:
            await self._receive_file(writer)
        finally:
            await self._run(writer.file.close)
        return web.Response(headers={"ETag": f'"{part_number}"'})

    async def _receive_document(self) -> bytes:
        document = bytearray()
        async for chunks in self._receive_blocks():
            document += b"".join(chunks)
            if len(document) > _MAX_DOCUMENT_SIZE:
                raise RequestError(400, "MalformedXML", f"over {_MAX_DOCUMENT_SIZE} bytes of XML")
        verify_digest(hashlib.sha256(document).hexdigest(), self._get_signed_digest())
        return bytes(document)

    async def _complete_upload(self, upload: MultipartUpload) -> web.Response:
        document = await self._receive_document()
        etag = await self._run(lambda: upload.complete(document.count(b"<PartNumber>")))
        self._state.uploads.pop(self._request.query["uploadId"], None)
        return _create_document("CompleteMultipartUploadResult", _format_elements(ETag=etag))

    async def _list_objects(self, bucket: Bucket) -> web.Response:
        query = self._request.query
        start_after = unquote(query.get("continuation-token", ""))
        arguments = (query.get("prefix", ""), start_after, "delimiter" not in query)

        def list_page() -> list[tuple[str, os.stat_result | None]]:
            if self._request.transport is None:
                raise ConnectionResetError("the client has timed out")
            return bucket.list_page(*arguments, LIST_PAGE_SIZE + 1)

        entries = await self._run(list_page, self._state.listing_executor)
        page = entries[:LIST_PAGE_SIZE]
        # The client's parser needs the elements of each name to be adjacent.
        elements = [_format_object(key, status) for key, status in page if status]
        elements += [_format_prefix(key) for key, status in page if not status]
        if len(entries) > len(page):
            elements.append(
                _format_elements(IsTruncated="true", NextContinuationToken=quote(page[-1][0]))
            )
        return _create_document("ListBucketResult", "".join(elements))

    async def _receive_file(self, writer: BodyWriter) -> None:
        async for chunks in self._receive_blocks():
            await self._run(partial(writer.write, chunks))
        await self._run(lambda: writer.finish(self._get_signed_digest()))
        self._check_available()
        self._check_repetition()  # Another attempt may have finished during a slow body.

    async def _receive_blocks(self) -> AsyncIterator[list[bytes]]:
        """Yield the body at the throttled rate, in blocks that are worth a disk operation.

        At a very low rate, the reads run ahead of the throttle, and the body's end waits for it.
        """
        content, uncounted_size = self._request.content, 0
        while not content.at_eof():
            chunks, block_size = [], 0
            async with asyncio.timeout(_BODY_TIMEOUT_SECONDS):
                while block_size < _DISK_BLOCK_SIZE and not content.at_eof():
                    # Unlike `read`, `readchunk` does not copy on the event loop.
                    chunks.append((await content.readchunk())[0])
                    block_size += len(chunks[-1])
            deadline = time.monotonic() + _MAX_READ_PAUSE_SECONDS
            uncounted_size = await self._consume_until(uncounted_size + block_size, deadline)
            yield chunks
        await self._consume_until(uncounted_size, math.inf)

    async def _consume_until(self, byte_count: int, deadline: float) -> int:
        """Return the part of `byte_count` that the throttle has not admitted by `deadline`."""
        while byte_count and time.monotonic() < deadline:
            quantum_size = min(byte_count, self._get_quantum_size())
            await self._consume(quantum_size)
            byte_count -= quantum_size
        return byte_count

    def _get_upload(self, bucket: Bucket, key: str) -> MultipartUpload:
        upload = self._state.uploads.get(self._request.query["uploadId"])
        if upload is None or (upload.bucket, upload.key) != (bucket, key):
            raise RequestError(404, "NoSuchUpload", f"the upload of {key!r} has ended")
        return upload

    def _get_signed_digest(self) -> str:
        return self._request.headers["x-amz-content-sha256"]

    def _get_quantum_size(self) -> int:
        return self._state.throttle.get_quantum_size(self._is_small)

    async def _consume(self, byte_count: int) -> None:
        await self._state.throttle.consume(byte_count, self._is_small)
        self._check_available()

    def _check_available(self) -> None:
        if not self._state.is_available():
            raise RequestError(503, "ServiceUnavailable", "the file server is unavailable")

    async def _run(
        self, function: Callable[[], _Result], executor: ThreadPoolExecutor | None = None
    ) -> _Result:
        """Call `function` in a thread. If cancelled, wait for it: it may be using a descriptor."""
        check, self._pending_check = self._pending_check, None

        def check_and_call() -> _Result:
            if check:
                check()
            return function()

        if executor is None:
            executor = self._state.small_executor if self._is_small else self._state.bulk_executor
        async with self._hold_lock():
            future = asyncio.get_running_loop().run_in_executor(executor, check_and_call)
            try:
                return await asyncio.shield(future)
            except asyncio.CancelledError:
                with suppress(Exception):
                    await future
                raise


def _has_priority(key: str, byte_count: int) -> bool:
    """A record of the commit log exceeds `SMALL_OBJECT_SIZE` from about 500 nodes on."""
    return byte_count <= SMALL_OBJECT_SIZE or key.startswith(LOG_PREFIX)


def _split_path(raw_path: str) -> tuple[str, str]:
    job_name, _, key = unquote(raw_path, errors="strict").removeprefix("/").partition("/")
    return job_name, key


def _parse_range(header: str, size: int) -> tuple[int, int]:
    match = re.fullmatch(r"bytes=([0-9]{1,19})-([0-9]{0,19})", header)
    if match:
        start, end = int(match[1]), min(int(match[2] or size) + 1, size)
        if start < end:
            return start, end
    raise RequestError(416, "InvalidRange", f"{header!r} is not a range within {size} bytes")


def _format_prefix(key: str) -> str:
    return f"<CommonPrefixes>{_format_elements(Prefix=key)}</CommonPrefixes>"


def _format_elements(**texts: object) -> str:
    return "".join(f"<{name}>{escape(str(text))}</{name}>" for name, text in texts.items())


def _format_object(key: str, status: os.stat_result) -> str:
    modification_time = datetime.fromtimestamp(status.st_mtime, UTC).isoformat()
    content = _format_elements(Key=key, Size=status.st_size, LastModified=modification_time)
    return f"<Contents>{content}</Contents>"


def _create_document(root_name: str, content: str, status: int = 200) -> web.Response:
    text = f'<?xml version="1.0" encoding="UTF-8"?><{root_name}>{content}</{root_name}>'
    return web.Response(
        status=status, body=text.encode(errors="backslashreplace"), content_type="application/xml"
    )
