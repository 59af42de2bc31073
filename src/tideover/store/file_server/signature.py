"""The file server's authentication: AWS Signature Version 4 with keys derived from the token."""

import functools
import hashlib
import hmac
import re
from collections.abc import Mapping
from datetime import UTC, datetime
from urllib.parse import parse_qsl, quote

ACCESS_KEY_ID = "tideover"
MAX_CLOCK_SKEW_SECONDS = 900
NONCE_HEADER = "x-amz-security-token"

_AUTHORIZATION = re.compile(
    rf"AWS4-HMAC-SHA256 Credential={ACCESS_KEY_ID}/([0-9]{{8}}/[a-z0-9-]+/s3/aws4_request), ?"
    r"SignedHeaders=([a-z0-9;-]+), ?Signature=([0-9a-f]{64})"
)
_REQUIRED_HEADERS = {"host", "x-amz-date", "x-amz-content-sha256"}
_HEADERS_SIGNED_IF_PRESENT = {"if-none-match", "range", "x-amz-copy-source", NONCE_HEADER}


class AuthenticationError(Exception):
    """A request does not carry a valid, recent signature."""


def derive_secret_key(token: str) -> str:
    """Return the secret access key for `token`. It does not reveal the token."""
    return hmac.digest(_encode(token), b"tideover file server", "sha256").hex()


def verify_signature(
    secret_key: str, method: str, target: str, headers: Mapping[str, str], now: float
) -> str:
    """Return the signature. Raise `AuthenticationError` unless `secret_key` made it near `now`.

    `target` is the undecoded path and query, and `headers` is case-insensitive. The caller must
    compare the body with the header x-amz-content-sha256.
    """
    match = _AUTHORIZATION.fullmatch(headers.get("authorization", ""))
    if match is None:
        raise AuthenticationError("the request has no valid Authorization header")
    scope, signed_headers, signature = match.groups()
    names = signed_headers.split(";")
    required_names = _REQUIRED_HEADERS | {
        name for name in _HEADERS_SIGNED_IF_PRESENT if name in headers
    }
    if not required_names.issubset(names) or not all(name in headers for name in names):
        raise AuthenticationError(f"the signature must cover {', '.join(sorted(required_names))}")

    path, _, query = target.partition("?")
    parameters = sorted(
        (quote(name, safe=""), quote(value, safe=""))
        for name, value in parse_qsl(query, keep_blank_values=True)
    )
    canonical_request = "\n".join(
        [
            method,
            path,
            "&".join(f"{name}={value}" for name, value in parameters),
            "".join(f"{name}:{' '.join(headers[name].split())}\n" for name in names),
            signed_headers,
            headers["x-amz-content-sha256"],
        ]
    )
    timestamp = headers["x-amz-date"]
    request_digest = hashlib.sha256(_encode(canonical_request)).hexdigest()
    signer = _create_signer(secret_key, scope).copy()
    signer.update(_encode(f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_digest}"))
    if not hmac.compare_digest(signer.hexdigest(), signature):
        raise AuthenticationError("the request was signed with a different token")

    try:
        skew_seconds = abs(now - _parse_timestamp(timestamp))
    except ValueError:
        raise AuthenticationError(f"x-amz-date {timestamp!r} is not a timestamp") from None
    if skew_seconds > MAX_CLOCK_SKEW_SECONDS:
        raise AuthenticationError(
            f"the clocks of the client and the server differ by {skew_seconds:.0f} s, and the "
            f"limit is {MAX_CLOCK_SKEW_SECONDS} s"
        )
    return signature


@functools.lru_cache(16)
def _create_signer(secret_key: str, scope: str) -> hmac.HMAC:
    key = _encode(f"AWS4{secret_key}")
    for message in scope.split("/"):
        key = hmac.digest(key, _encode(message), "sha256")
    return hmac.new(key, digestmod="sha256")


@functools.lru_cache(256)
def _parse_timestamp(timestamp: str) -> float:
    return datetime.strptime(timestamp, "%Y%m%dT%H%M%SZ").replace(tzinfo=UTC).timestamp()


def _encode(text: str) -> bytes:
    return text.encode(errors="surrogateescape")
