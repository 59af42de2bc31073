"""The S3 requests that a bucket and the file server share, sent through obstore."""

import errno
import html
import re
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from datetime import timedelta
from typing import Any

import obstore
from obstore import exceptions

from tideover.errors import ConfigurationError, StoreError
from tideover.store.base import Bytes, RejectedRequestError, Store, StoreFullError
from tideover.store.contents import InvalidSourceError
from tideover.store.denied_writes import retry_denied_write
from tideover.store.keys import (
    STAGING_DIRECTORY_NAME,
    InvalidKeyError,
    normalize_prefix,
    validate_key,
)
from tideover.store.s3_settings import (
    SMALL_OBJECT_SIZE,
    S3Settings,
)
from tideover.store.staging import is_fenced, view_bytes

_DOWNLOAD_CHUNK_SIZE = 1 << 20
_CONFLICT_DELAYS_SECONDS = [0, 0.02, 0.05, 0.1, 0.2, 0.4, 0.8]
_DENIAL_CODES = ("ExpiredToken", "InvalidToken")  # S3 answers these with 400.


@dataclass(frozen=True)
class RequestLimits:
    """Timeouts and retries for one class of requests."""

    read_timeout_seconds: float
    """The longest wait for the response's headers (upload included) or its next bytes."""
    retry_count: int
    retry_window_seconds: float
    """No retry starts later than this after the first attempt."""
    is_pooled: bool = True
    """Whether a connection serves further requests."""


# Each window admits one retry after a timeout.
SMALL_LIMITS = RequestLimits(read_timeout_seconds=5, retry_count=3, retry_window_seconds=8)
BULK_LIMITS = RequestLimits(read_timeout_seconds=30, retry_count=3, retry_window_seconds=45)
LONG_LIMITS = RequestLimits(read_timeout_seconds=30, retry_count=8, retry_window_seconds=100)
# For a store that has answered before, so its address is right. Only the window ends these retries.
OUTAGE_LIMITS = replace(LONG_LIMITS, retry_count=1_000_000)


class S3Store(Store):
    """Objects under `prefix` in `bucket`.

    obstore's threads do not survive `fork`: do not use a store in the child of a process that
    has used one.
    """

    def __init__(self, bucket: str, prefix: str, settings: S3Settings) -> None:
        self.name = f"s3://{bucket}/{prefix}"
        self._bucket = bucket
        self._prefix = f"{prefix}/" if prefix else ""
        self._settings = settings
        self._clients: dict[RequestLimits, obstore.store.S3Store] = {}
        self._long_limits = LONG_LIMITS

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.name!r})"

    def get(self, key: str) -> bytes | None:
        return self._read(key, self._get_path(key))

    def get_stream(self, key: str, offset: int = 0) -> Iterator[Bytes]:
        options: Any = {"range": {"offset": offset}} if offset else None
        with self._request("read", key, BULK_LIMITS, may_be_absent=True) as client:
            try:
                result = client.get(self._get_path(key), options=options)
            except exceptions.GenericError as error:
                if _find_element("Code", error) == "InvalidRange":
                    return
                raise
            for chunk in result.stream(_DOWNLOAD_CHUNK_SIZE):
                yield memoryview(chunk)

    def get_range(self, key: str, offset: int, size: int) -> bytes:
        options: Any = {"range": (offset, offset + size)}
        with (
            suppress(FileNotFoundError),
            self._request("read", key, BULK_LIMITS, may_be_absent=True) as client,
        ):
            try:
                if size:
                    return bytes(client.get(self._get_path(key), options=options).bytes())
            except exceptions.GenericError as error:
                if _find_element("Code", error) != "InvalidRange":
                    raise
        return b""

    def get_size(self, key: str) -> int | None:
        # A reply to HEAD has no body, so it cannot tell a missing bucket from a missing key.
        with suppress(FileNotFoundError), self._request("read", key, may_be_absent=True) as client:
            try:
                result = client.get(self._get_path(key), options={"range": (0, 1)})
            except exceptions.GenericError as error:
                if _find_element("Code", error) == "InvalidRange":
                    return 0
                raise
            size = result.meta["size"]
            result.bytes()  # Frees the connection for reuse.
            return size
        return None

    def get_object_identity(self, key: str) -> str:
        with self._request("read", key) as client:
            try:
                result = client.get(self._get_path(key), options={"range": (0, 1)})
            except exceptions.GenericError as error:
                if _find_element("Code", error) != "InvalidRange":
                    raise
                result = client.get(self._get_path(key))  # It is empty.
            version, modification_time = result.meta["version"], result.meta["last_modified"]
            result.bytes()  # Frees the connection for reuse.
        return version if version and version != "null" else modification_time.isoformat()

    def create(self, key: str, data: Bytes) -> bytes:
        path = self._get_path(key)
        data = bytes(data)
        for delay_seconds in _CONFLICT_DELAYS_SECONDS:
            time.sleep(delay_seconds)
            if self._try_create(key, path, data):
                return data
            existing_data = self.get(key)
            if existing_data is not None:
                return existing_data
        raise StoreError(f"cannot create {key!r} in {self.name}: concurrent writes conflict")

    def fence_guarded_writes(self, output_id: str = "") -> None:
        names = self.list_incomplete_writes()
        self.delete_incomplete_writes(name for name in names if is_fenced(name, output_id))

    def list_incomplete_writes(self) -> list[str]:
        directory = f"{self._prefix}{STAGING_DIRECTORY_NAME}/"
        return [path.removeprefix(directory) for path in self._list_paths(directory)]

    def list_keys(self, prefix: str) -> list[str]:
        return sorted(self.list_sizes(prefix))

    def list_sizes(self, prefix: str) -> dict[str, int]:
        staging_path = f"{self._prefix}{STAGING_DIRECTORY_NAME}/"
        return {
            path.removeprefix(self._prefix): size
            for path, size in self._list_paths(self._get_prefix_path(prefix)).items()
            if not path.startswith(staging_path)
        }

    def list_directories(self, prefix: str) -> list[str]:
        paths = self._list_directory_paths(self._get_prefix_path(prefix))
        return sorted({path.rpartition("/")[2] for path in paths} - {STAGING_DIRECTORY_NAME})

    def delete(self, key: str) -> None:
        self._delete_paths(key, [self._get_path(key)])

    def delete_prefix(self, prefix: str) -> None:
        self._delete_paths(prefix, [self._prefix + key for key in self.list_keys(prefix)])

    def _read(self, key: str, path: str) -> bytes | None:
        with suppress(FileNotFoundError), self._request("read", key, may_be_absent=True) as client:
            return bytes(client.get(path).bytes())
        return None

    def _try_create(self, key: str, path: str, data: bytes) -> Any:
        """Return the reply, or None for 412 (the key exists) and 409 (a concurrent write)."""
        # MinIO abandons a connection after a 412, and the next request on it fails or hangs.
        limits = replace(self._get_write_limits(len(data)), is_pooled=False)
        with (
            self._request("create", key, limits) as client,
            suppress(exceptions.AlreadyExistsError),
        ):
            return _retry_timeout(lambda: put_object(client, path, data, mode="create"))
        return None

    def _get_write_limits(self, byte_count: int) -> RequestLimits:
        return SMALL_LIMITS if byte_count <= SMALL_OBJECT_SIZE else BULK_LIMITS

    def _list_paths(self, prefix_path: str) -> dict[str, int]:
        """Return the objects' sizes by path."""
        with self._request("list", prefix_path) as client:
            pages = client.list(prefix_path, chunk_size=1000)
            return {item["path"]: item["size"] for page in pages for item in page}

    def _list_directory_paths(self, prefix_path: str) -> list[str]:
        with self._request("list", prefix_path) as client:
            return list(client.list_with_delimiter(prefix_path)["common_prefixes"])

    def _delete_paths(self, key: str, paths: list[str]) -> None:
        if paths:
            with self._request("delete", key) as client:
                _retry_timeout(lambda: client.delete(paths))

    def _get_path(self, key: str) -> str:
        validate_key(key)
        return self._prefix + key

    def _get_prefix_path(self, prefix: str) -> str:
        return f"{self._prefix}{normalize_prefix(prefix)}/" if prefix else self._prefix

    def _prepare_request(self) -> None:
        """Run before each request, in the caller's thread."""

    @contextmanager
    def _request(
        self,
        action: str,
        key: str,
        limits: RequestLimits = SMALL_LIMITS,
        *,
        may_be_absent: bool = False,
    ) -> Iterator[obstore.store.S3Store]:
        """Yield a client and translate its errors.

        With `may_be_absent`, a missing object is a `FileNotFoundError`. A missing bucket, or a
        404 from something that is not S3, is always a `StoreError`.
        """
        if (
            self.has_long_timeouts
            and limits.read_timeout_seconds <= BULK_LIMITS.read_timeout_seconds
        ):
            limits = replace(self._long_limits, is_pooled=limits.is_pooled)
        self._prepare_request()
        try:
            yield self._get_client(limits)
            self._long_limits = OUTAGE_LIMITS
        except (exceptions.BaseError, OSError) as error:
            code = _find_element("Code", error)
            if may_be_absent and code == "NoSuchKey":
                self._long_limits = OUTAGE_LIMITS
                raise FileNotFoundError(errno.ENOENT, "no such object", key) from None
            reason = _find_element("Message", error) or code or _summarize_error(error)
            message = f"cannot {action} {key!r} in {self.name}: {reason}"
            raise self._create_error(message, _find_status(error), code) from error

    def _create_error(self, message: str, status: int, code: str | None) -> StoreError:
        """Add what the user must correct, unless the failure may pass by itself."""
        if status == 507 or (code or "").endswith("QuotaExceeded"):
            return StoreFullError(message)
        if code == "InvalidSource":
            return InvalidSourceError(message)
        if status in (401, 403) or code in _DENIAL_CODES:
            return RejectedRequestError(f"{message}; {self._settings.access_denied_hint}")
        if status == 301 or code == "AuthorizationHeaderMalformed":
            return RejectedRequestError(f"{message}; set AWS_REGION to the bucket's region")
        if code == "NoSuchBucket":
            return RejectedRequestError(f"{message}; check the location in --store")
        is_invalid = code in ("InvalidKey", "KeyTooLongError")
        return (InvalidKeyError if is_invalid else StoreError)(message)

    def _get_client(self, limits: RequestLimits) -> obstore.store.S3Store:
        if limits not in self._clients:
            client_options: Any = {
                "connect_timeout": timedelta(seconds=3),
                "read_timeout": timedelta(seconds=limits.read_timeout_seconds),
                "timeout": timedelta(days=1),
                **({} if limits.is_pooled else {"pool_max_idle_per_host": "0"}),
                **self._settings.client_options,
            }
            try:
                self._clients[limits] = obstore.store.S3Store(
                    self._bucket,
                    client_options=client_options,
                    conditional_put="etag",
                    # obstore takes a bulk reply for an error if a key in it contains `SlowDown`.
                    disable_bulk_delete=True,
                    retry_config={
                        "max_retries": limits.retry_count,
                        "retry_timeout": timedelta(seconds=limits.retry_window_seconds),
                        "backoff": {
                            "init_backoff": timedelta(milliseconds=50),
                            "max_backoff": timedelta(milliseconds=500),
                            "base": 3,
                        },
                    },
                    **self._settings.config,
                )
            except exceptions.BaseError as error:
                raise ConfigurationError(
                    f"invalid AWS_* variables for {self.name}: {_summarize_error(error)}"
                ) from error
        return self._clients[limits]


def put_object(client: obstore.store.S3Store, path: str, data: Bytes, **options: Any) -> Any:
    """Send `data` with obstore's `options`, and return the reply."""
    return retry_denied_write(
        lambda: client.put(path, data, **options), lambda error: _find_element("Code", error)
    )


def split_into_chunks(parts: Iterable[Bytes], chunk_size: int) -> Iterator[Bytes]:
    """Yield `chunk_size` bytes at a time. Each part is copied before the next is requested."""
    import numpy as np  # It copies without the GIL. Commands that only read do not import it.

    chunk, filled_size = np.empty(chunk_size, np.uint8), 0
    for part in parts:
        with view_bytes(part) as view:
            offset = 0
            while size := min(len(view) - offset, chunk_size - filled_size):
                chunk[filled_size : filled_size + size] = np.frombuffer(
                    view, np.uint8, size, offset
                )
                offset, filled_size = offset + size, filled_size + size
                if filled_size == chunk_size:
                    yield chunk.data
                    chunk, filled_size = np.empty(chunk_size, np.uint8), 0
    if filled_size:
        yield chunk.data[:filled_size]


def _retry_timeout(send: Callable[[], Any]) -> Any:
    """obstore retries a timeout only for GET and plain PUT, but these requests are repeatable."""
    try:
        return send()
    except exceptions.GenericError as error:
        if "TimedOut" not in str(error):
            raise
    return send()


def _find_status(error: Exception) -> int:
    if "BareRedirect" in str(error):
        return 301
    match = re.search(r"status code: ([0-9]{3})\b", str(error))
    return int(match[1]) if match else 0


def _find_element(name: str, error: Exception) -> str | None:
    """Return an element of the S3 error document, which obstore exposes only as text."""
    match = re.search(rf"<{name}>([^<]*)</{name}>", str(error))
    return html.unescape(match[1]) if match else None


def _summarize_error(error: Exception) -> str:
    summary, _, details = str(error).partition("\n\nDebug source:")
    causes = re.findall(r'message: "([^"]+)"|\b(TimedOut)\b', details)
    return f"{summary} ({''.join(causes[-1])})" if causes else summary
