"""Requests through botocore, for what obstore lacks: single parts, versions, checked listings."""

import contextlib
import io
import itertools
import math
import os
import random
import re
import ssl
import threading
import time
from dataclasses import dataclass
from datetime import datetime
from typing import Any, cast

from tideover.errors import TideoverError
from tideover.store.base import Bytes
from tideover.store.bucket.credentials import Credentials
from tideover.store.denied_writes import retry_denied_write

MIN_REQUESTS_PER_SECOND = 25
"""About a node's share of S3's limit at 128 nodes. Below it, only the backoff applies."""
_INITIAL_BACKOFF_SECONDS = 0.1
_MAX_BACKOFF_SECONDS = 5.0
_BLOCK_SIZE = 2 << 20
_TRANSIENT_STATUSES = (408, 429, 500, 502, 503, 504)
_CERTIFICATE_PATHS = ("/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt")
_TRANSIENT_CODES = ("", "RequestTimeout")
# S3 sends status 200 before it has a result, and botocore accepts a response without one.
_RESULT_FIELDS = {
    "complete_multipart_upload": "ETag",
    "create_multipart_upload": "UploadId",
    "head_object": "ETag",
    "put_object": "ETag",
    "upload_part": "ETag",
}
_WRITE_OPERATIONS = _RESULT_FIELDS.keys() - {"head_object"}
_LISTING_START = re.compile(rb"[^<]*(<\?[^>]*>\s*)?<(\w+:)?List(Bucket|ObjectsV2)")


@dataclass(frozen=True)
class SdkLimits:
    """Timeouts and retries for one class of requests."""

    timeout_seconds: float
    """The longest wait for a connection, for the next bytes to be sent, or for the response."""
    retry_window_seconds: float
    """No retry starts later than this after the first attempt."""
    has_rate_limit: bool
    """Whether each 503 lowers the rate of all requests of the client, and a success raises it."""
    retry_count: float = math.inf


class RequestFailure(Exception):
    """A request's last attempt failed. Without a response, `status` is 0 and `code` is empty."""

    def __init__(self, reason: str, status: int = 0, code: str = "") -> None:
        super().__init__(reason)
        self.status = status
        self.code = code


@dataclass
class PresignedRequest:
    """A parameter of `SdkClient.call`, whose `url` replaces the request's own and its signature.

    Attributes:
        unanswered_count: The attempts without a response, which the service may still receive.
    """

    url: str
    unanswered_count: int = 0


class _BodyReader(io.RawIOBase):
    """Returns views of whole blocks, since each copy and each small read competes for the GIL.

    Every block has its own timeout, so a slow link does not count as a stall.
    """

    def __init__(self, data: Bytes) -> None:
        self._view, self._offset = memoryview(data), 0

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        self._offset = offset + (0, self._offset, len(self._view))[whence]
        return self._offset

    def tell(self) -> int:
        return self._offset

    def read(self, size: int | None = -1, /) -> Any:
        start = self.tell()
        block = self._view[start : None if size is None or size < 0 else start + _BLOCK_SIZE]
        self.seek(start + len(block))
        return block


class SdkClient:
    """Sends requests to one bucket. Thread-safe. botocore is imported at the first request."""

    def __init__(self, bucket: str, credentials: Credentials, limits: SdkLimits) -> None:
        self._bucket = bucket
        self._credentials = credentials
        self._limits = limits
        self._lock = threading.Lock()
        self._client: Any = None

    def call(self, operation: str, **parameters: Any) -> Any:
        """Return the response, or raise `RequestFailure`. Retries back off with full jitter.

        botocore's own retries share a quota, which sustained throttling exhausts.
        """
        deadline = time.monotonic() + self._limits.retry_window_seconds
        backoff_seconds = _INITIAL_BACKOFF_SECONDS
        for retry_count in itertools.count():
            try:
                if operation in _WRITE_OPERATIONS:
                    return retry_denied_write(
                        lambda: self._send(operation, parameters),
                        lambda error: error.code if isinstance(error, RequestFailure) else None,
                    )
                return self._send(operation, parameters)
            except RequestFailure as failure:
                is_transient = (
                    failure.status in _TRANSIENT_STATUSES or failure.code in _TRANSIENT_CODES
                )
                may_retry = retry_count < self._limits.retry_count and time.monotonic() < deadline
                if not (is_transient and may_retry):
                    raise
            time.sleep(random.SystemRandom().uniform(0, backoff_seconds))
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)

    def presign_deletion(self, path: str, lifetime_seconds: int) -> PresignedRequest:
        """Return a request of `delete_object` that the service refuses after `lifetime_seconds`."""
        parameters = {"Bucket": self._bucket, "Key": path}
        url = self._get_client().generate_presigned_url(
            "delete_object", parameters, lifetime_seconds
        )
        return PresignedRequest(url)

    def _send(self, operation: str, parameters: dict[str, Any]) -> Any:
        from botocore.exceptions import ClientError

        if "Body" in parameters:
            parameters = {**parameters, "Body": _BodyReader(parameters["Body"])}
        send_request = getattr(self._get_client(), operation)
        try:
            response = send_request(Bucket=self._bucket, **parameters)
        except ClientError as error:
            details, metadata = error.response.get("Error", {}), error.response["ResponseMetadata"]
            code = details.get("Code") or "Unknown"
            # S3 can report a failure in the body of a 200 response.
            status = 500 if metadata["HTTPStatusCode"] == 200 else metadata["HTTPStatusCode"]
            raise RequestFailure(details.get("Message") or code, status, code) from error
        except (RequestFailure, TideoverError):
            raise
        except Exception as error:  # Every node gets the same reply, so none may end a node.
            raise RequestFailure(str(error) or type(error).__name__) from error
        if (field := _RESULT_FIELDS.get(operation)) and not response.get(field):
            raise RequestFailure(f"the response to {operation} has no {field}")
        return response

    def _get_client(self) -> Any:
        with self._lock:
            self._client = self._client or self._create_client()
        return self._client

    def _create_client(self) -> Any:
        from botocore.config import Config
        from botocore.handlers import add_expect_header
        from botocore.session import Session

        # `Credentials` has applied the profile.
        session = Session(session_vars={"profile": (None, None, None, None)})
        session._credentials = self._credentials  # botocore has no public setter for an object.
        # Waiting for `100 Continue` would add a round trip to each part.
        session.unregister("before-call.s3", add_expect_header)
        parsers = session.get_component("response_parser_factory")
        parsers.set_parser_defaults(timestamp_parser=_parse_timestamp)
        config = Config(
            connect_timeout=self._limits.timeout_seconds,
            read_timeout=self._limits.timeout_seconds,
            defaults_mode="legacy",
            ignore_configured_endpoint_urls=True,
            max_pool_connections=64,
            retries={"mode": "standard", "total_max_attempts": 1},
            # The signature's SHA-256 protects the body, and every service verifies it.
            request_checksum_calculation="when_required",
            s3={"payload_signing_enabled": True, "addressing_style": "path"},
            signature_version="s3v4",
        )
        client = session.create_client(
            "s3",
            self._credentials.region,
            endpoint_url=self._credentials.endpoint,
            verify=_find_system_certificates(),
            config=config,
        )
        client.meta.events.register("after-call.s3.ListObjectsV2", _check_listing)
        client.meta.events.register("before-call.s3", _forbid_redirect)
        _register_presigned_requests(client)
        if self._limits.has_rate_limit:
            _register_rate_limiter(client)
        return client


def _parse_timestamp(text: str) -> datetime:
    """botocore's general parser takes most of the time of a listing, whose times are ISO 8601."""
    from botocore.utils import parse_timestamp

    with contextlib.suppress(ValueError):
        if (value := datetime.fromisoformat(text)).tzinfo:
            return value
    return cast(datetime, parse_timestamp(text))


def _forbid_redirect(context: dict[str, Any], **_: object) -> None:
    """botocore asks for the region after a redirect, endlessly if that is redirected too."""
    context["s3_redirect"]["redirected"] = True


def _check_listing(http_response: Any, **_: object) -> None:
    """botocore and obstore both parse an empty body, or another document, as an empty listing."""
    if http_response.status_code < 300 and not _LISTING_START.match(http_response.content):
        raise RequestFailure(f"the response is not a listing: {http_response.content[:200]!r}")


def _register_presigned_requests(client: Any) -> None:
    from botocore import UNSIGNED

    name = PresignedRequest.__name__

    def take_request(params: dict[str, Any], context: dict[str, Any], **_: object) -> None:
        context[name] = params.pop(name, None)

    def replace_url(params: dict[str, Any], context: dict[str, Any], **_: object) -> None:
        if request := context.get(name):
            params["url"] = request.url
            request.unanswered_count += 1

    def choose_signer(context: dict[str, Any], **_: object) -> object:
        return UNSIGNED if context.get(name) else None

    def count_response(context: dict[str, Any], **_: object) -> None:
        if request := context.get(name):
            request.unanswered_count -= 1

    events = client.meta.events
    events.register("provide-client-params.s3.DeleteObject", take_request)
    events.register("before-call.s3.DeleteObject", replace_url)
    events.register_first("choose-signer.s3.DeleteObject", choose_signer)
    events.register("after-call.s3.DeleteObject", count_response)


def _register_rate_limiter(client: Any) -> None:
    """botocore's adaptive mode, with `MIN_REQUESTS_PER_SECOND` instead of its minimum of 0.5.

    The rate falls to the minimum after idle time, and under 503 replies that other clients cause.
    """
    from botocore.retries import adaptive, bucket, standard, throttling

    clock = bucket.Clock()
    limiter = adaptive.ClientRateLimiter(
        throttling.CubicCalculator(starting_max_rate=0, start_time=clock.current_time()),
        adaptive.RateClocker(clock),
        bucket.TokenBucket(max_rate=1, clock=clock, min_rate=MIN_REQUESTS_PER_SECOND),
        standard.ThrottlingErrorDetector(standard.RetryEventAdapter()),
        clock,
    )
    client.meta.events.register("before-send", limiter.on_sending_request)
    client.meta.events.register("needs-retry", limiter.on_receiving_response)


def _find_system_certificates() -> str | None:
    """Return the file that obstore trusts, since botocore's own list lacks a site's authority."""
    paths = [ssl.get_default_verify_paths().cafile, *_CERTIFICATE_PATHS]
    return next((path for path in paths if path and os.path.isfile(path)), None)
