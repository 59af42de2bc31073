"""The keys and job names that every back end accepts."""

import re

from tideover.errors import ConfigurationError, StoreError

STAGING_DIRECTORY_NAME = ".tideover-staging"
"""Holds incomplete writes. No key contains this component and no listing shows it."""

JOB_LIST_BUCKET = "-jobs"
"""The file server lists its jobs as this bucket's directories. No job has this name."""

_JOB_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}")
_INVALID_CHARACTER = re.compile(r"[\x00-\x1f\x7f\ud800-\udfff\ufffe\uffff]")


class InvalidKeyError(StoreError):
    """No object can have this key, so a retry would fail in the same way."""


class KeyTooLongError(InvalidKeyError):
    """The key, with the job's prefix, exceeds the store's limit."""


def is_job_name(name: str) -> bool:
    """Return whether `name` is safe as a directory name and in a URL."""
    return bool(_JOB_NAME.fullmatch(name))


def validate_job_name(job_name: str) -> None:
    """Raise `ConfigurationError` unless `is_job_name` accepts `job_name`."""
    if not is_job_name(job_name):
        raise ConfigurationError(
            f"invalid job name {job_name!r}: use 1 to 128 ASCII letters, digits, '_', '-' and "
            "'.', and do not start with '-' or '.'"
        )


def validate_key(key: str) -> None:
    """Raise `InvalidKeyError` unless `key` is a normalized relative path."""
    if _INVALID_CHARACTER.search(key):
        raise InvalidKeyError(
            f"invalid store key {key!r}: it has a control character or is not valid UTF-8"
        )
    for component in key.split("/"):
        if component in ("", ".", "..", STAGING_DIRECTORY_NAME):
            raise InvalidKeyError(f"invalid store key {key!r}: it has the component {component!r}")
        if len(component.encode()) > 255:
            raise InvalidKeyError(f"invalid store key {key!r}: a component exceeds 255 bytes")


def normalize_prefix(prefix: str) -> str:
    """Return the directory `prefix` without a trailing `/`. The root is the empty string."""
    if prefix:
        prefix = prefix.removesuffix("/")
        validate_key(prefix)
    return prefix
