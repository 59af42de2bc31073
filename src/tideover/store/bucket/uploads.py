"""A multipart upload to a bucket, in which a failed request repeats only its own part."""

from collections.abc import Iterable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import Any

import msgspec

from tideover.store.base import Bytes
from tideover.store.bucket.sdk import RequestFailure, SdkClient
from tideover.store.s3_settings import CONCURRENT_PART_COUNT


class MultipartUpload(msgspec.Struct, frozen=True):
    """Identifies an upload. Its object exists only after `complete`, and never after `abort`."""

    path: str
    upload_id: str

    def send_part(self, client: SdkClient, index: int, chunk: Bytes) -> str:
        """Upload a part, and return its ETag."""
        reply = client.call("upload_part", **self._identify(), PartNumber=index + 1, Body=chunk)
        return str(reply["ETag"])

    def send_parts(self, client: SdkClient, chunks: Iterable[Bytes]) -> list[str]:
        """Upload each chunk as a part, and return the ETags."""
        futures: list[Future[str]] = []
        pending: set[Future[str]] = set()
        with ThreadPoolExecutor(CONCURRENT_PART_COUNT) as executor:
            for index, chunk in enumerate(chunks):
                futures.append(executor.submit(self.send_part, client, index, chunk))
                pending.add(futures[-1])
                if len(pending) == CONCURRENT_PART_COUNT:
                    finished, pending = wait(pending, return_when=FIRST_COMPLETED)
                    for future in finished:
                        future.result()
        return [future.result() for future in futures]

    def complete(self, client: SdkClient, tags: Sequence[str], **condition: str) -> Any:
        """Create the object, and return the response."""
        parts = [{"PartNumber": index + 1, "ETag": tag} for index, tag in enumerate(tags)]
        return client.call(
            "complete_multipart_upload",
            **self._identify(),
            MultipartUpload={"Parts": parts},
            **condition,
        )

    def abort(self, client: SdkClient) -> None:
        """Delete the parts, unless the upload has ended."""
        try:
            client.call("abort_multipart_upload", **self._identify())
        except RequestFailure as failure:
            if failure.code != "NoSuchUpload":
                raise

    def _identify(self) -> dict[str, str]:
        return {"Key": self.path, "UploadId": self.upload_id}
