"""Client settings for S3 and the file server, and the constants that both ends share."""

import os
from dataclasses import dataclass, field
from typing import Any

from tideover.errors import ConfigurationError
from tideover.store.keys import STAGING_DIRECTORY_NAME

PART_SIZE = 8 << 20
"""The size of every part of a multipart upload but the last, unless S3 would need too many."""

SMALL_OBJECT_SIZE = 128 << 10
"""Writes up to this size have a short timeout, and priority on the file server."""

MAX_UPLOAD_TIMEOUT_SECONDS = 600

CREATE_JOB_KEY = f"{STAGING_DIRECTORY_NAME}/create-job"
"""A write to this key makes the file server create the job's directory."""

# Each group is complete. With an incomplete one obstore would query the instance metadata service.
_CREDENTIAL_VARIABLE_GROUPS = [
    ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"),
    ("AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"),
    ("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",),
    ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
    ("AWS_METADATA_ENDPOINT",),
]


@dataclass(frozen=True)
class S3Settings:
    """Arguments of `obstore.store.S3Store`. They override the AWS_* variables that it reads."""

    config: dict[str, Any] = field(repr=False)
    client_options: dict[str, Any]
    access_denied_hint: str
    upload_timeout_seconds: float = 30
    """The initial timeout of one part. The default leaves time for retries within a notice."""


def read_s3_settings() -> S3Settings:
    """Return the settings for a bucket. The environment must name a source of credentials."""
    if not any(all(map(os.environ.get, group)) for group in _CREDENTIAL_VARIABLE_GROUPS):
        raise ConfigurationError(
            "an s3:// store needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY "
            "(`aws configure export-credentials --format env` prints them), or "
            "AWS_WEB_IDENTITY_TOKEN_FILE and AWS_ROLE_ARN; to use an EC2 instance's role, set "
            "AWS_METADATA_ENDPOINT to the URL of the instance metadata service"
        )
    config: dict[str, Any] = {"conditional_put": "etag"}
    if not os.environ.get("AWS_METADATA_ENDPOINT"):
        # Not a URL, so no combination of variables can reach the default metadata address.
        config["metadata_endpoint"] = "disabled"
    endpoint = next(
        filter(
            None, map(os.environ.get, ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"])
        ),
        "https://",
    )
    if not endpoint.startswith(("http://", "https://")):
        raise ConfigurationError(
            f"invalid S3 endpoint {endpoint!r} in AWS_ENDPOINT_URL: expected http:// or https://"
        )
    return S3Settings(
        config,
        {"allow_http": endpoint.startswith("http://")},
        "check the AWS_* credentials and the bucket's policy",
    )
