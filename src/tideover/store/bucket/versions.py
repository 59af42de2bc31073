"""Frees the versions that a versioned bucket keeps of replaced and deleted objects."""

import logging
import threading
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

from tideover.errors import StoreError
from tideover.store.bucket.sdk import RequestFailure, SdkClient

_MAX_REMEMBERED_COUNT = 1000
_THREAD_COUNT = 16
_PERMISSION_ADVICE = (
    "Allow s3:ListBucketVersions and s3:DeleteObjectVersion, or add a lifecycle rule that expires "
    "noncurrent versions."
)
_OUTAGE_ADVICE = "The next flush deletes those of checkpoints, and `tideover clean` all of them."

_logger = logging.getLogger(__name__)


class VersionPruner:
    """Never changes what a reader sees, and never fails the write or delete that it follows.

    Attributes:
        is_versioned: Whether the reply to the last write had a version. None before a write.
    """

    def __init__(self, client: SdkClient) -> None:
        self.is_versioned: bool | None = None
        self._is_suspended: bool | None = None
        self._client = client
        self._lock = threading.Lock()
        self._written_versions: dict[str, str] = {}
        self._printed_advice: set[str] = set()

    def note_version(self, version: str | None) -> None:
        """Learn from the reply to a write whether the bucket is versioned."""
        self.is_versioned = version not in (None, "", "null")

    def detect_suspension(self) -> None:
        """A bucket whose versioning is suspended keeps its versions, and no write shows that."""
        if not self.is_versioned and self._is_suspended is None:
            self._is_suspended = False
            with suppress(RequestFailure, StoreError):  # s3:GetBucketVersioning is optional.
                status = self._client.call("get_bucket_versioning").get("Status")
                self._is_suspended = status == "Suspended"

    def take_written_version(self, path: str) -> str | None:
        """Return the version that this process wrote last. A write that starts now replaces it."""
        with self._lock:
            return self._written_versions.pop(path, None)

    def prune_replaced(self, path: str, previous_version: str | None, version: str | None) -> None:
        """Follow a write. With `previous_version`, a heartbeat needs no listing."""
        self.note_version(version)
        if not (self.is_versioned and version):
            return
        with self._report_failure():
            if previous_version:
                _delete_version(self._client, {"Key": path, "VersionId": previous_version})
            else:
                _prune(self._client, path, [path])
            with self._lock:
                self._written_versions[path] = version
                if len(self._written_versions) > _MAX_REMEMBERED_COUNT:
                    del self._written_versions[next(iter(self._written_versions))]

    def prune_deleted(
        self, prefix: str, paths: Collection[str] | None = None, client: SdkClient | None = None
    ) -> None:
        """Follow a delete of `paths`, or of everything that starts with `prefix`."""
        if self.is_versioned or self._is_suspended:
            with self._report_failure():
                _prune(client or self._client, prefix, paths)

    @contextmanager
    def _report_failure(self) -> Iterator[None]:
        try:
            yield
        except (RequestFailure, StoreError) as error:
            is_denied = isinstance(error, RequestFailure) and error.status == 403
            advice = _PERMISSION_ADVICE if is_denied else _OUTAGE_ADVICE
            if advice not in self._printed_advice:
                self._printed_advice.add(advice)
                _logger.warning(
                    "tideover: warning: the versioned bucket keeps deleted objects: %s. %s",
                    error,
                    advice,
                )


def _prune(client: SdkClient, prefix: str, paths: Collection[str] | None) -> None:
    versions: list[dict[str, Any]] = []
    delete_markers: list[dict[str, Any]] = []
    position: dict[str, str] = {}
    while True:
        page = client.call("list_object_versions", Prefix=prefix, **position)
        versions += [item for item in page.get("Versions", []) if not item["IsLatest"]]
        delete_markers += page.get("DeleteMarkers", [])
        if not page.get("IsTruncated"):
            break
        position = {
            "KeyMarker": page["NextKeyMarker"],
            "VersionIdMarker": page.get("NextVersionIdMarker", ""),
        }
    # Without its delete marker, an older version would become the current one.
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        for items in (versions, delete_markers):
            selected = [item for item in items if paths is None or item["Key"] in paths]
            list(executor.map(partial(_delete_version, client), selected))


def _delete_version(client: SdkClient, item: dict[str, Any]) -> None:
    client.call("delete_object", Key=item["Key"], VersionId=item["VersionId"])
