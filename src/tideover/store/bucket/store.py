"""A store in an S3 bucket.

Each multipart upload has a marker object in the staging directory, from before its first part
until it has ended. Fences and cleanups find uploads by their markers, since MinIO cannot list the
uploads below a prefix.
"""

import itertools
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from typing import Any

import msgspec

from tideover.errors import ConfigurationError, StoreError
from tideover.store.base import (
    Bytes,
    FileAttributes,
    GuardedFile,
    RejectedRequestError,
    SharedUpload,
    StoreFullError,
    UploadEndedError,
)
from tideover.store.bucket.credentials import Credentials
from tideover.store.bucket.deletions import BATCH_SIZE, ExpiringDeletions
from tideover.store.bucket.sdk import RequestFailure, SdkClient, SdkLimits
from tideover.store.bucket.uploads import MultipartUpload
from tideover.store.bucket.versions import VersionPruner
from tideover.store.contents import Content, join_content
from tideover.store.keys import STAGING_DIRECTORY_NAME, InvalidKeyError, KeyTooLongError
from tideover.store.s3 import (
    LONG_LIMITS,
    OUTAGE_LIMITS,
    SMALL_LIMITS,
    S3Store,
    put_object,
    split_into_chunks,
)
from tideover.store.s3_settings import (
    GUARDED_PART_SIZE,
    MAX_BUCKET_PART_COUNT,
    SMALL_OBJECT_SIZE,
    S3Settings,
    select_part_size,
)
from tideover.store.staging import DELETION_PREFIX, create_guarded_name

MAX_PATH_BYTES = 1024
MAX_PREFIX_BYTES = 800
"""Leaves room for the longest key that the program does not choose."""
BATCH_REQUEST_COUNT = 48
"""The concurrent requests of all calls of `put_guarded_files`."""
_MARKER_SUFFIX = ".upload"
_marker_decoder: msgspec.json.Decoder[MultipartUpload | list[MultipartUpload]] = (
    msgspec.json.Decoder(MultipartUpload | list[MultipartUpload])
)
# With some kinds of encryption, a repeated part has a new ETag, so a completion gets InvalidPart.
_REFUSAL_CODES = ("InvalidPart", "NoSuchKey", "NoSuchUpload")

UPLOAD_LIMITS = SdkLimits(timeout_seconds=30, retry_window_seconds=100, has_rate_limit=True)
# The caller uploads the bytes instead, so a service that cannot copy is not retried for long.
COPY_LIMITS = SdkLimits(timeout_seconds=30, retry_window_seconds=5, has_rate_limit=True)
CLEANUP_LIMITS = SdkLimits(timeout_seconds=5, retry_window_seconds=2, has_rate_limit=False)


class BucketStore(S3Store):
    """Objects under `prefix` in `bucket`, with the credentials that the environment names."""

    max_guarded_bytes = MAX_BUCKET_PART_COUNT * GUARDED_PART_SIZE
    has_file_attributes = False

    def __init__(self, bucket: str, prefix: str) -> None:
        if (byte_count := len(prefix.encode())) > MAX_PREFIX_BYTES:
            raise ConfigurationError(
                f"the prefix in --store and the job's name have {byte_count} bytes, and the limit "
                f"is {MAX_PREFIX_BYTES}, since a key in S3 has at most {MAX_PATH_BYTES}"
            )
        self.max_key_bytes = MAX_PATH_BYTES - len(f"{prefix}/".encode())
        self._credentials = credentials = Credentials()
        config = {
            "credential_provider": self._provide_keys,
            "region": credentials.region,
        }
        if credentials.endpoint:
            config |= {"endpoint": credentials.endpoint}
        client_options = {"allow_http": (credentials.endpoint or "").startswith("http://")}
        hint = "check the AWS_* credentials and the bucket's policy"
        super().__init__(bucket, prefix, S3Settings(config, client_options, hint))
        self._upload_client = SdkClient(bucket, credentials, UPLOAD_LIMITS)
        self._copy_client = SdkClient(bucket, credentials, COPY_LIMITS)
        self._cleanup_client = SdkClient(bucket, credentials, CLEANUP_LIMITS)
        self._listing_clients = {
            limits: SdkClient(
                bucket,
                credentials,
                SdkLimits(
                    limits.read_timeout_seconds,
                    limits.retry_window_seconds,
                    has_rate_limit=False,
                    retry_count=limits.retry_count,
                ),
            )
            for limits in (SMALL_LIMITS, LONG_LIMITS, OUTAGE_LIMITS)
        }
        self._may_have_expired = credentials.has_exported_session
        self._batch_executor = ThreadPoolExecutor(BATCH_REQUEST_COUNT, "tideover-bucket")
        self._pruner = VersionPruner(self._cleanup_client)
        self._deletions = ExpiringDeletions(
            self._upload_client,
            f"{self._prefix}{STAGING_DIRECTORY_NAME}/",
            lambda path: self._delete_paths(STAGING_DIRECTORY_NAME, [path]),
        )

    def check_access(self) -> None:
        key = f"{STAGING_DIRECTORY_NAME}/probe-{uuid.uuid4().hex}"
        path = self._prefix + key
        try:
            reply = self._try_create(key, path, b"1")
            is_replaced = bool(reply and self._try_create(key, path, b"2"))
        except StoreError as error:
            if "status code: 501" not in str(error.__cause__):
                raise
            is_replaced = True
        else:
            self._pruner.note_version(reply and reply["version"])
            self._delete_paths(key, [path])
        if is_replaced:
            raise RejectedRequestError(
                f"{self.name} has no atomic create, which the commit log needs: the service does "
                "not enforce `If-None-Match: *` on PUT. Upgrade it, or use another store."
            )

    def put_stream(self, key: str, parts: Iterable[Bytes], *, byte_count: int = 0) -> None:
        path = self._get_path(key)
        part_size = select_part_size(byte_count)
        chunks = split_into_chunks(parts, part_size)
        first_chunk = next(chunks, b"")
        previous_version = self._pruner.take_written_version(path)
        if len(first_chunk) <= SMALL_OBJECT_SIZE:
            with self._request("write", key) as client:
                version = put_object(client, path, first_chunk, use_multipart=False)["version"]
        elif len(first_chunk) < part_size:
            with self._translate_failure("write", key):
                reply = self._upload_client.call("put_object", Key=path, Body=first_chunk)
            version = reply.get("VersionId")
        else:
            chunks = itertools.chain([first_chunk], chunks)
            del first_chunk
            with self._open_upload(key, uuid.uuid4().hex) as upload:
                sent_parts = upload.send_parts(self._upload_client, chunks)
                version = upload.complete(self._upload_client, sent_parts).get("VersionId")
        self._pruner.prune_replaced(path, previous_version, version)

    def copy(self, source_key: str, key: str) -> None:
        source = {"Bucket": self._bucket, "Key": self._get_path(source_key)}
        with self._translate_failure("copy", source_key):
            reply = self._copy_client.call(
                "copy_object", Key=self._get_path(key), CopySource=source
            )
        self._pruner.note_version(reply.get("VersionId"))

    def put_guarded(
        self,
        key: str,
        parts: Iterable[Bytes],
        guard: Callable[[], bool],
        *,
        output_id: str = "",
        byte_count: int = 0,
        attributes: FileAttributes | None = None,
    ) -> bool:
        """Upload parts to `key`, evaluate `guard`, and complete the upload, which a fence aborts.

        In case an abort does not stop a completion that the service has started, the completion
        requires the ETag that `key` had before the guard. No other write restores the ETag of
        one without `output_id`, even with equal contents, since its parts have other sizes.
        """
        part_size = _select_guarded_part_size(byte_count, output_id)
        chunks = split_into_chunks(parts, part_size)
        first_chunk = next(chunks, b"")
        with suppress(_RefusedError), self._translate_failure("write", key):
            is_single_part = bool(output_id) and len(first_chunk) < part_size
            if is_single_part and "IfMatch" in (condition := self._read_condition(key)):
                # A multipart upload could restore the ETag that a stale completion requires.
                with _run_guarded(guard):
                    reply = self._upload_client.call(
                        "put_object", Key=self._get_path(key), Body=first_chunk, **condition
                    )
            else:
                chunks = itertools.chain([first_chunk], chunks)
                del first_chunk
                reply = self._upload_guarded(key, chunks, guard, create_guarded_name(output_id))
            self._pruner.prune_replaced(self._get_path(key), None, reply.get("VersionId"))
            return True
        return False

    def _upload_guarded(
        self, key: str, chunks: Iterable[Bytes], guard: Callable[[], bool], stem: str
    ) -> Any:
        with self._open_upload(key, stem) as upload:
            with _run_guarded(lambda: True):
                sent_parts = upload.send_parts(self._upload_client, chunks)
            condition = self._read_condition(key)
            with _run_guarded(guard):
                return upload.complete(self._upload_client, sent_parts, **condition)

    def put_guarded_files(
        self, files: Sequence[GuardedFile], guard: Callable[[], bool], output_id: str = ""
    ) -> list[bool]:
        """Take each step of `put_guarded` for all files. Their uploads share one marker."""
        client, name = self._upload_client, create_guarded_name(output_id) + _MARKER_SUFFIX
        conditions: dict[str, dict[str, str]] = {}
        uploads: dict[str, MultipartUpload] = {}
        tags: dict[str, str] = {}
        written_keys: set[str] = set()

        def start_write(file: GuardedFile) -> None:
            path = self._get_path(file.key)
            condition = {"IfNoneMatch": "*"} if file.is_new else self._read_condition(file.key)
            if not (output_id and "IfMatch" in condition):
                reply = client.call("create_multipart_upload", Key=path)
                uploads[file.key] = MultipartUpload(path, reply["UploadId"])
            conditions[file.key] = condition

        def send_content(file: GuardedFile) -> None:
            tags[file.key] = uploads[file.key].send_part(client, 0, join_content(file.content))

        def finish_write(file: GuardedFile) -> None:
            path, condition = self._get_path(file.key), conditions[file.key]
            if file.key in uploads:
                reply = uploads[file.key].complete(client, [tags[file.key]], **condition)
                del uploads[file.key]
            else:
                body = join_content(file.content)
                reply = client.call("put_object", Key=path, Body=body, **condition)
            self._pruner.prune_replaced(path, None, reply.get("VersionId"))
            written_keys.add(file.key)

        try:
            self._run_batch_step(start_write, files)
            with self._translate_failure("write", f"{STAGING_DIRECTORY_NAME}/{name}"):
                self._put_marker(name, list(uploads.values()))
            self._run_batch_step(send_content, [file for file in files if file.key in uploads])
            ready_keys = tags.keys() | (conditions.keys() - uploads.keys())
            if guard():
                self._run_batch_step(
                    finish_write, [file for file in files if file.key in ready_keys]
                )
        finally:
            with suppress(RequestFailure, StoreError):
                self._end_uploads(name, uploads.values())
        return [file.key in written_keys for file in files]

    def _run_batch_step(
        self, step: Callable[[GuardedFile], None], files: Sequence[GuardedFile]
    ) -> None:
        """Return once no call runs. A refusal or an invalid key skips only its file."""
        errors: list[Exception] = []

        def run_step(file: GuardedFile) -> None:
            try:
                with (
                    suppress(_RefusedError, InvalidKeyError),
                    self._translate_failure("write", file.key),
                    _run_guarded(lambda: not errors),
                ):
                    step(file)
            except Exception as error:
                errors.append(error)

        list(self._batch_executor.map(run_step, files))
        if errors:
            raise errors[0]

    def create_upload(
        self, key: str, byte_count: int, attributes: FileAttributes, output_id: str = ""
    ) -> SharedUpload:
        name = create_guarded_name(output_id) + _MARKER_SUFFIX
        with self._translate_failure("write", key):
            upload_id = self._start_upload(key, name).upload_id
        part_bytes = _select_guarded_part_size(byte_count, output_id)
        return SharedUpload(key, name, byte_count, part_bytes, attributes, upload_id)

    def write_part(self, upload: SharedUpload, index: int, content: Content) -> str:
        multipart = MultipartUpload(self._get_path(upload.key), upload.upload_id)
        with (
            suppress(_RefusedError),
            self._translate_failure("write", upload.key),
            _run_guarded(lambda: True),
        ):
            return multipart.send_part(self._upload_client, index, join_content(content))
        raise UploadEndedError(f"the upload of {upload.key!r} has ended")

    def complete_upload(
        self, upload: SharedUpload, tags: Sequence[str], guard: Callable[[], bool]
    ) -> bool:
        multipart = MultipartUpload(self._get_path(upload.key), upload.upload_id)
        with suppress(_RefusedError), self._translate_failure("write", upload.key):
            condition = self._read_condition(upload.key)
            with _run_guarded(guard):
                reply = multipart.complete(self._upload_client, tags, **condition)
            self._pruner.prune_replaced(multipart.path, None, reply.get("VersionId"))
            with suppress(StoreError):
                self._end_uploads(upload.name, [])
            return True
        return False

    def delete_incomplete_writes(self, names: Iterable[str]) -> None:
        for name in names:
            key = f"{STAGING_DIRECTORY_NAME}/{name}"
            with self._translate_failure("read", key):
                self._deletions.wait_for_deadline(name)
            uploads: MultipartUpload | list[MultipartUpload] = []
            if name.endswith(_MARKER_SUFFIX) and (marker := self._read(key, self._prefix + key)):
                with suppress(msgspec.DecodeError):
                    uploads = _marker_decoder.decode(marker)
            with self._translate_failure("abort", key):
                self._end_uploads(name, uploads if isinstance(uploads, list) else [uploads])

    def delete_prefix(self, prefix: str) -> None:
        paths = [self._prefix + key for key in self.list_keys(prefix)]
        super()._delete_paths(prefix, paths)
        self._detect_versioning()
        self._pruner.detect_suspension()
        self._pruner.prune_deleted(self._get_prefix_path(prefix))

    def delete_guarded(
        self, keys: Sequence[str], guard: Callable[[], None], job_id: str | None
    ) -> None:
        """The caller deletes the old versions."""
        paths = [self._prefix + key for key in self.expand_prefixes(keys)]
        for start in range(0, len(paths), BATCH_SIZE):
            batch = paths[start : start + BATCH_SIZE]
            name = batch[0].removeprefix(self._prefix)
            with suppress(StoreFullError), self._translate_failure("delete", name):
                batch = self._deletions.delete_batch(batch, guard)
            remaining_keys = [path.removeprefix(self._prefix) for path in batch]
            super().delete_guarded(remaining_keys, guard, job_id)

    def fence_deletions(self) -> None:
        names = self.list_incomplete_writes()
        self.delete_incomplete_writes(name for name in names if name.startswith(DELETION_PREFIX))

    def delete_old_versions(self, prefix: str) -> None:
        self._detect_versioning()
        self._pruner.detect_suspension()
        # Of thousands of throttled requests, one would exceed the retries of `_cleanup_client`.
        self._pruner.prune_deleted(self._get_prefix_path(prefix), client=self._upload_client)

    def _list_paths(self, prefix_path: str) -> dict[str, int]:
        items = (
            item for page in self._list_pages(prefix_path) for item in page.get("Contents", [])
        )
        # A path that ends in `/` marks a directory.
        return {item["Key"]: item.get("Size", 0) for item in items if not item["Key"].endswith("/")}

    def _list_directory_paths(self, prefix_path: str) -> list[str]:
        pages = self._list_pages(prefix_path, Delimiter="/")
        return [item["Prefix"][:-1] for page in pages for item in page.get("CommonPrefixes", [])]

    def _list_pages(self, prefix_path: str, **parameters: str) -> Iterator[Any]:
        self._prepare_request()
        client = self._listing_clients[
            self._long_limits if self.has_long_timeouts else SMALL_LIMITS
        ]
        with self._translate_failure("list", prefix_path):
            while True:
                yield (page := client.call("list_objects_v2", Prefix=prefix_path, **parameters))
                self._long_limits = OUTAGE_LIMITS
                if not page.get("IsTruncated"):
                    return
                if not (token := page.get("NextContinuationToken")):
                    raise RequestFailure("a truncated listing has no NextContinuationToken")
                parameters["ContinuationToken"] = token

    def _delete_paths(self, key: str, paths: list[str]) -> None:
        super()._delete_paths(key, paths)
        self._detect_versioning()
        for path in paths:
            self._pruner.prune_deleted(path, [path])

    def _detect_versioning(self) -> None:
        """A write's reply shows it without a further permission."""
        if self._pruner.is_versioned is None:
            with suppress(StoreError):
                self.check_access()

    @contextmanager
    def _open_upload(self, key: str, stem: str) -> Iterator[MultipartUpload]:
        """Yield a new upload with its marker, and abort it after an exception."""
        name = f"{stem}{_MARKER_SUFFIX}"
        with self._translate_failure("write", key):
            upload = self._start_upload(key, name)
            with self._abort_on_exception(name, upload):
                yield upload
        with suppress(StoreError):
            self._end_uploads(name, [])

    def _start_upload(self, key: str, marker_name: str) -> MultipartUpload:
        path = self._get_path(key)
        reply = self._upload_client.call("create_multipart_upload", Key=path)
        upload = MultipartUpload(path, reply["UploadId"])
        with self._abort_on_exception(marker_name, upload):
            self._put_marker(marker_name, upload)
        return upload

    def _put_marker(self, name: str, uploads: MultipartUpload | list[MultipartUpload]) -> None:
        path, body = f"{self._prefix}{STAGING_DIRECTORY_NAME}/{name}", msgspec.json.encode(uploads)
        reply = self._upload_client.call("put_object", Key=path, Body=body)
        self._pruner.note_version(reply.get("VersionId"))

    @contextmanager
    def _abort_on_exception(self, marker_name: str, upload: MultipartUpload) -> Iterator[None]:
        try:
            yield
        except BaseException:
            with suppress(RequestFailure, StoreError):
                self._end_uploads(marker_name, [upload])
            raise

    def _end_uploads(self, marker_name: str, uploads: Iterable[MultipartUpload]) -> None:
        """The marker must outlive its uploads, so it remains if an abort fails."""
        with ThreadPoolExecutor(BATCH_REQUEST_COUNT) as executor:
            list(executor.map(lambda upload: upload.abort(self._cleanup_client), uploads))
        key = f"{STAGING_DIRECTORY_NAME}/{marker_name}"
        self._delete_paths(key, [self._prefix + key])

    def _read_condition(self, key: str) -> dict[str, str]:
        try:
            reply = self._upload_client.call("head_object", Key=self._get_path(key))
        except RequestFailure as failure:
            if failure.status != 404:
                raise
            return {"IfNoneMatch": "*"}
        return {"IfMatch": reply["ETag"]}

    def _get_path(self, key: str) -> str:
        path = super()._get_path(key)
        if (byte_count := len(path.encode())) > MAX_PATH_BYTES:
            raise KeyTooLongError(
                f"invalid store key {key!r}: with the job's prefix it has {byte_count} bytes, and "
                f"S3 allows {MAX_PATH_BYTES}"
            )
        return path

    def _prepare_request(self) -> None:
        """A refresh blocks and can fail, so it happens here and not in obstore's threads."""
        if self._may_have_expired:
            # A command has no retry, so an expired session must be replaced before its request.
            self._may_have_expired = False
            with suppress(StoreError):
                self.list_directories("")
        self._keys = self._credentials.get_frozen_credentials()

    def _provide_keys(self) -> dict[str, Any]:
        keys = self._keys
        return {
            "access_key_id": keys.access_key,
            "secret_access_key": keys.secret_key,
            "token": keys.token,
            "expires_at": datetime.now(UTC),  # obstore would otherwise cache them.
        }

    def _create_error(self, message: str, status: int, code: str | None) -> StoreError:
        if code in ("ExpiredToken", "InvalidToken", "InvalidAccessKeyId"):
            self._credentials.handle_rejection()
        return super()._create_error(message, status, code)

    @contextmanager
    def _translate_failure(self, action: str, key: str) -> Iterator[None]:
        try:
            yield
        except RequestFailure as failure:
            message = f"cannot {action} {key!r} in {self.name}: {failure}"
            raise self._create_error(message, failure.status, failure.code) from failure


class _RefusedError(Exception):
    """The guard, a fence or a newer write has stopped a guarded write."""


@contextmanager
def _run_guarded(guard: Callable[[], bool]) -> Iterator[None]:
    """Raise `_RefusedError` if `guard` returns False, or if a request is fenced."""
    if not guard():
        raise _RefusedError
    try:
        yield
    except RequestFailure as failure:
        if failure.status in (409, 412) or failure.code in _REFUSAL_CODES:
            raise _RefusedError from None
        raise


def _select_guarded_part_size(byte_count: int, output_id: str) -> int:
    return select_part_size(byte_count) if output_id else GUARDED_PART_SIZE
