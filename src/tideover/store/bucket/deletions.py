"""Deletions that a later job can fence, although S3 has no condition that tells two jobs apart.

Each request is a presigned URL, which the service refuses after its deadline. A marker announces
that deadline before the guard runs, and a fence waits until the service's clock has passed it.
See journal/fenced-deletions.md.
"""

import math
import re
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from email.utils import parsedate_to_datetime

from tideover.store.bucket.sdk import PresignedRequest, RequestFailure, SdkClient
from tideover.store.staging import DELETION_PREFIX

BATCH_SIZE = 256
THREAD_COUNT = 16
# The later ones are for a slow service, or for a clock that is behind the service's.
LIFETIMES_SECONDS = (10, 60, 1000)
_MARKER_NAME = re.compile(rf"{DELETION_PREFIX}([0-9]{{1,12}})-[0-9a-f]+")


class ExpiringDeletions:
    """The methods raise `RequestFailure`."""

    def __init__(
        self, client: SdkClient, staging_path: str, delete_marker: Callable[[str], None]
    ) -> None:
        self._client, self._staging_path, self._delete_marker = client, staging_path, delete_marker

    def delete_batch(self, paths: list[str], guard: Callable[[], None]) -> list[str]:
        """Return the paths for which the service accepts no presigned request."""
        for lifetime_seconds in LIFETIMES_SECONDS:
            while paths:
                path_count, paths = len(paths), self._try_deletion(paths, guard, lifetime_seconds)
                if len(paths) == path_count:
                    break
        return paths

    def wait_for_deadline(self, name: str) -> None:
        """Return once no request of the staged object `name` is valid, if that is a marker."""
        while match := _MARKER_NAME.fullmatch(name):
            try:
                reply = self._client.call("head_object", Key=self._staging_path + name)
            except RequestFailure as failure:
                if failure.status != 404:
                    raise
                return
            date = reply["ResponseMetadata"]["HTTPHeaders"].get("date")
            if (parsedate_to_datetime(date).timestamp() if date else time.time()) > int(match[1]):
                return
            time.sleep(0.5)

    def _try_deletion(
        self, paths: list[str], guard: Callable[[], None], lifetime_seconds: int
    ) -> list[str]:
        """Return the paths whose requests have expired or were denied."""
        requests = [self._client.presign_deletion(path, lifetime_seconds) for path in paths]
        deadline = math.ceil(time.time()) + lifetime_seconds
        marker_path = f"{self._staging_path}{DELETION_PREFIX}{deadline}-{uuid.uuid4().hex}"

        def send_request(path: str, request: PresignedRequest) -> bool:
            if time.time() >= deadline:
                return False
            try:
                self._client.call("delete_object", Key=path, PresignedRequest=request)
            except RequestFailure as failure:
                if failure.status not in (400, 401, 403):
                    raise
                return False
            return True

        self._client.call("put_object", Key=marker_path, Body=b"")
        try:
            guard()
            with ThreadPoolExecutor(THREAD_COUNT, "store-deletion") as executor:
                results = list(executor.map(send_request, paths, requests))
        finally:
            if not any(request.unanswered_count for request in requests):
                self._delete_marker(marker_path)
        return [path for path, is_deleted in zip(paths, results, strict=True) if not is_deleted]
