"""Opens the store that a `--store` value names."""

import os
import re
from pathlib import Path
from urllib.parse import urlsplit

from tideover.errors import ConfigurationError
from tideover.store.base import Store, refuse_rejected_requests
from tideover.store.directory import DirectoryStore
from tideover.store.keys import (
    JOB_LIST_BUCKET,
    InvalidKeyError,
    is_job_name,
    normalize_prefix,
    validate_job_name,
)

_EXPECTED_FORMS = "expected a directory, s3://BUCKET/PREFIX or http://HOST:PORT"


@refuse_rejected_requests()
def open_store(
    location: str,
    job_name: str,
    token: str | None = None,
    *,
    create: bool = False,
    has_long_timeouts: bool = False,
) -> Store:
    """Return the store of the job `job_name` under `location`.

    `token` is needed only for the file server. With `create`, the job's directory is created now
    (on the file server too), which can raise `StoreError`. Without it nothing is accessed, and a
    missing directory is a `StoreError` at the first request. An S3 prefix needs no creation.
    """
    validate_job_name(job_name)
    store = _open_location(location, job_name, token)
    store.has_long_timeouts = has_long_timeouts
    if create:
        store.create_root()
    return store


@refuse_rejected_requests()
def list_job_names(location: str, token: str | None) -> list[str]:
    """Return the names of the directories under `location` that a job could have."""
    if is_directory_location(location) and not Path(location).expanduser().is_dir():
        raise ConfigurationError(f"the store {location} does not exist; set --store")
    return list(filter(is_job_name, _open_location(location, "", token).list_directories("")))


def _open_location(location: str, job_name: str, token: str | None) -> Store:
    """An empty `job_name` stands for the directory of all jobs, which can only be listed."""
    if not location.strip() or "\0" in location:
        raise _create_error(location, _EXPECTED_FORMS)
    if not is_directory_location(location):
        scheme = location.partition(":")[0].lower()
        if scheme == "s3":
            return _open_bucket(location, job_name)
        if scheme in ("http", "https"):
            return _open_file_server(location, job_name, token)
        raise _create_error(location, _EXPECTED_FORMS)
    return DirectoryStore(Path(location).expanduser() / job_name)


def is_directory_location(location: str) -> bool:
    """Return whether a `--store` value names a directory."""
    is_url = re.match(r"(?i)[a-z][a-z0-9+.-]*://|(s3|https?):", location)
    return bool(location.strip()) and not is_url


def resolve_location(location: str) -> str:
    """Make a directory's path absolute, so that a change of directory does not move the store."""
    if is_directory_location(location):
        return os.path.abspath(os.path.expanduser(location))
    return location


@refuse_rejected_requests()
def read_service_endpoint(location: str) -> str | None:
    """Return the URL of an `s3://` location's service, unless that is Amazon S3."""
    if not location.lower().startswith("s3:"):
        return None
    from tideover.store.bucket.credentials import read_endpoint

    return read_endpoint()


def _open_bucket(location: str, job_name: str) -> Store:
    match = re.fullmatch(r"(?i:s3)://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/(.*))?", location)
    if match is None:
        raise _create_error(
            location,
            "expected s3://BUCKET/PREFIX, where BUCKET has 3 to 63 lower-case letters, digits, "
            "'.' and '-'",
        )
    try:
        prefix = normalize_prefix(match[2] or "")
    except InvalidKeyError as error:
        raise _create_error(location, str(error)) from None

    from tideover.store.bucket.store import BucketStore

    return BucketStore(match[1], "/".join(filter(None, (prefix, job_name))))


def _open_file_server(location: str, job_name: str, token: str | None) -> Store:
    if "@" in location:
        # The location is not repeated, because it may hold a password.
        raise ConfigurationError("a store URL must not hold credentials: set TIDEOVER_TOKEN")
    try:
        url = urlsplit(location)
        is_valid = bool(url.hostname) and url.port != 0 and not re.search(r"\s", location)
    except ValueError as error:
        raise _create_error(location, str(error)) from None
    if not is_valid or url.path.strip("/") or url.query or url.fragment:
        raise _create_error(location, "expected http://HOST:PORT, without a path")
    if not token:
        raise ConfigurationError(
            f"the file server {location} requires its token: set TIDEOVER_TOKEN, or copy the "
            "token file that `tideover store serve` names when it starts"
        )

    from tideover.store.file_server.client import FileServerStore

    return FileServerStore(f"{url.scheme}://{url.netloc}", job_name or JOB_LIST_BUCKET, token)


def _create_error(location: str, reason: str) -> ConfigurationError:
    return ConfigurationError(f"invalid store location {location!r}: {reason}")
