"""The credentials, region and endpoint of a bucket.

Importing botocore takes about 0.2 s, so it is skipped for static keys and no profile file.
"""

import functools
import logging
import os
import re
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

from tideover.errors import ConfigurationError, StoreError
from tideover.store.base import RejectedRequestError, refuse_rejected_requests

# Longer than any request with its retries, and shorter than botocore's own margin of 10 minutes.
_EXPIRY_MARGIN = timedelta(minutes=5)
PROVIDER_TIMEOUT_SECONDS = 60.0
_DEFAULT_REGION = "us-east-1"
_MISSING_CREDENTIALS = (
    "an s3:// store needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "
    "AWS_PROFILE, or AWS_WEB_IDENTITY_TOKEN_FILE and AWS_ROLE_ARN; to use an EC2 instance's role, "
    "set AWS_EC2_METADATA_SERVICE_ENDPOINT to the URL of the instance metadata service"
)

_logger = logging.getLogger(__name__)


class Keys(NamedTuple):
    """What signs a request. The names are those of botocore's frozen credentials."""

    access_key: str
    secret_key: str
    token: str | None
    account_id: str | None = None


class Credentials:
    """The keys in the environment while they are valid, and else botocore's provider chain.

    Attributes:
        region: The bucket's region.
        endpoint: The URL of another service than Amazon S3, or None.
        has_exported_session: Whether the environment has temporary keys.
    """

    def __init__(self) -> None:
        self._exported_keys = _read_exported_keys()
        self._exported_expiry = _read_expiry()
        self._provided: Any = None
        self._lock = threading.Lock()
        self.has_exported_session = bool(self._exported_keys and self._exported_keys.token)
        region = _read_variable("AWS_REGION", "AWS_DEFAULT_REGION")
        self.endpoint = read_endpoint()
        if region is None and _needs_profile():
            with _translate_errors():
                region = _create_session().get_config_variable("region")
        if self._exported_keys is None:
            # A node that starts waits for a credential service that is unreachable.
            with suppress(StoreError), refuse_rejected_requests():
                self._get_provided_keys()
        elif self.has_exported_session:
            _warn_of_exported_session()
        self.region = region or _DEFAULT_REGION
        if self.endpoint and not self.endpoint.startswith(("http://", "https://")):
            raise ConfigurationError(
                f"invalid S3 endpoint {self.endpoint!r} in AWS_ENDPOINT_URL or the profile: "
                "expected http:// or https://"
            )

    def get_frozen_credentials(self) -> Keys:
        """Return valid keys, after a refresh if one is due. botocore's signer calls this name."""
        if self._exported_keys and datetime.now(UTC) + _EXPIRY_MARGIN < self._exported_expiry:
            return self._exported_keys
        try:
            return self._get_provided_keys()
        except StoreError:
            if self._exported_keys is None:
                raise
            return self._exported_keys

    def get_deferred_property(self, name: str) -> Callable[[], None]:
        """botocore asks for the account id, which no S3 endpoint needs."""
        return lambda: None

    def handle_rejection(self) -> None:
        """Load the provider chain again, and prefer it to an exported session from now on."""
        if self.has_exported_session:
            self._exported_expiry = datetime.now(UTC)
        self._provided = None

    def _get_provided_keys(self) -> Keys:
        try:
            with _translate_errors():
                with self._lock:
                    provided = self._provided = self._provided or _call_provider(_load_credentials)
                if hasattr(provided, "refresh_needed") and provided.refresh_needed():
                    return Keys(*_call_provider(provided.get_frozen_credentials))
                return Keys(*provided.get_frozen_credentials())
        except StoreError:
            self._provided = None  # The user may correct a file, or log in again.
            raise


def read_endpoint() -> str | None:
    """Return the URL of the S3 service in the environment or the profile; None for Amazon S3."""
    endpoint = _read_variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
    if endpoint or not _needs_profile():
        return endpoint
    from botocore.configprovider import ConfiguredEndpointProvider

    with _translate_errors():
        session = _create_session()
        configuration = session.full_config, session.get_scoped_config()
        configured: str | None = ConfiguredEndpointProvider(*configuration, "s3").provide()
    return configured


def _needs_profile() -> bool:
    """As in the AWS CLI, keys in the environment replace only the profile's keys."""
    paths = (
        os.environ.get("AWS_CONFIG_FILE", "~/.aws/config"),
        os.environ.get("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials"),
    )
    has_file = any(os.path.isfile(os.path.expanduser(os.path.expandvars(path))) for path in paths)
    return has_file or _read_exported_keys() is None


def _call_provider(function: Callable[[], Any]) -> Any:
    """botocore runs a `credential_process` without a timeout. A hung call's thread is abandoned."""
    future: Future[Any] = Future()

    def set_result() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=set_result, name="credentials", daemon=True).start()
    if not wait([future], PROVIDER_TIMEOUT_SECONDS).done:
        raise StoreError(
            f"cannot get the AWS credentials: no result within {PROVIDER_TIMEOUT_SECONDS:g} s"
        )
    return future.result()


@functools.cache
def _warn_of_exported_session() -> None:
    _logger.warning(
        "tideover: warning: the keys with AWS_SESSION_TOKEN cannot be refreshed. Once they expire, "
        "the store is unavailable unless a profile or a role provides others. Prefer AWS_PROFILE."
    )


def _read_variable(*names: str) -> str | None:
    return next(filter(None, map(os.environ.get, names)), None)


def _read_exported_keys() -> Keys | None:
    access_key, secret_key = map(_read_variable, ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"])
    if access_key and secret_key:
        return Keys(access_key, secret_key, _read_variable("AWS_SESSION_TOKEN", "AWS_TOKEN"))
    return None


def _read_expiry() -> datetime:
    """Without a valid time, the service's reply shows the expiry."""
    with suppress(ValueError):
        return datetime.fromisoformat(os.environ.get("AWS_CREDENTIAL_EXPIRATION", "")).astimezone()
    return datetime.max.replace(tzinfo=UTC)


def _create_session() -> Any:
    """Return a new session, which reads the profile files again."""
    import botocore.session

    session = botocore.session.Session()
    session.set_config_variable("defaults_mode", "legacy")  # `auto` queries the metadata service.
    region = _read_variable("AWS_REGION") or session.get_config_variable("region")
    session.set_config_variable("region", region or _DEFAULT_REGION)
    if endpoint := _read_variable("AWS_EC2_METADATA_SERVICE_ENDPOINT", "AWS_METADATA_ENDPOINT"):
        session.set_config_variable("ec2_metadata_service_endpoint", endpoint)
    if not _read_variable("AWS_METADATA_SERVICE_NUM_ATTEMPTS"):
        session.set_config_variable("metadata_service_num_attempts", 3)
    return session


def _load_credentials() -> Any:
    from botocore.credentials import create_credential_resolver

    session = _create_session()
    resolver = create_credential_resolver(session)
    resolver.remove("env")
    # The default address is never contacted: outside EC2, anyone may answer there.
    if not (endpoint := session.get_config_variable("ec2_metadata_service_endpoint")):
        resolver.remove("iam-role")
    if (credentials := resolver.load_credentials()) is not None:
        return credentials
    if not endpoint:
        raise RejectedRequestError(_MISSING_CREDENTIALS)
    raise RejectedRequestError(
        f"the instance metadata service at {endpoint} returned no credentials: attach an IAM role "
        "to the instance; in a container, set the instance's metadata hop limit to 2"
    )


@contextmanager
def _translate_errors() -> Iterator[None]:
    """Only a network failure or a busy credential service may pass without a correction."""
    from botocore import exceptions

    try:
        yield
    except StoreError:
        raise
    # Providers also raise OSError, ValueError, KeyError and RuntimeError.
    except Exception as error:
        is_transient = isinstance(error, exceptions.ConnectionError | exceptions.HTTPClientError)
        if isinstance(error, exceptions.ClientError):
            status = error.response["ResponseMetadata"]["HTTPStatusCode"]
            is_transient = status >= 500 or status == 429 or "Throttl" in str(error)
        elif isinstance(error.__context__, exceptions.MetadataRetrievalError):  # Of a container.
            is_transient = not re.search(r"response 40[0-9]\b", str(error))
        error_type = StoreError if is_transient else RejectedRequestError
        raise error_type(f"cannot get the AWS credentials: {error}") from error
