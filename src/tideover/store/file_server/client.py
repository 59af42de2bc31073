"""The S3 client configured for the file server, where each job is a bucket."""

import secrets
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any
from urllib.parse import urlsplit

import msgspec

from tideover.errors import StoreError
from tideover.store.base import (
    Bytes,
    FileAttributes,
    GuardedFile,
    SharedUpload,
    SymbolicLink,
    UploadEndedError,
)
from tideover.store.contents import Content, ObjectRange, get_item_size
from tideover.store.file_server import commands
from tideover.store.file_server.signature import ACCESS_KEY_ID, derive_secret_key
from tideover.store.keys import STAGING_DIRECTORY_NAME, InvalidKeyError
from tideover.store.s3 import RequestLimits, S3Store, split_into_chunks
from tideover.store.s3_settings import (
    ATTRIBUTES_SEPARATOR,
    CONCURRENT_PART_COUNT,
    CREATE_JOB_KEY,
    DELETE_OBJECTS_KEY,
    GUARDED_COMMAND_KEY,
    MOVE_SPECIAL_FILES_KEY,
    PART_SIZE,
    SET_ATTRIBUTES_KEY,
    SMALL_OBJECT_SIZE,
    S3Settings,
)
from tideover.store.staging import create_guarded_name

# The server's throttle makes slow parts normal.
UPLOAD_LIMITS = RequestLimits(read_timeout_seconds=600, retry_count=3, retry_window_seconds=30)
# The server's copy consumes its source, so a retry would report a success as fenced.
COPY_LIMITS = RequestLimits(read_timeout_seconds=600, retry_count=0, retry_window_seconds=0)
DELETION_BATCH_SIZE = 256
ATTRIBUTES_BATCH_SIZE = 1024
MAX_COMMAND_BYTES = 2 * PART_SIZE


class FileServerStore(S3Store):
    """The directory `job_name` on the file server at `url`."""

    def __init__(self, url: str, job_name: str, token: str) -> None:
        secret_key = derive_secret_key(token)

        def create_credential() -> dict[str, Any]:
            """The session token is a nonce: only a request and its retries share a signature."""
            return {
                "access_key_id": ACCESS_KEY_ID,
                "secret_access_key": secret_key,
                "token": secrets.token_hex(16),
                "expires_at": datetime.fromtimestamp(0, UTC),  # obstore would otherwise cache it.
            }

        # These override AWS_* variables that the user has set for another service. Unlike static
        # keys, a provider also keeps AWS_SESSION_TOKEN out of the requests.
        config = {
            "credential_provider": create_credential,
            "endpoint": url,
            "aws_endpoint_url_s3": url,
            "region": "us-east-1",
            "s3_express": False,
            "skip_signature": False,
            "unsigned_payload": False,
            "virtual_hosted_style_request": False,
        }
        # HTTP_PROXY is ignored only if a proxy is configured, so configure one that never applies.
        client_options = {
            "allow_http": True,
            "proxy_url": url,
            "proxy_excludes": urlsplit(url).hostname,
        }
        hint = "TIDEOVER_TOKEN or the token file must hold the file server's token"
        super().__init__(job_name, "", S3Settings(config, client_options, hint))
        self.name = f"{url}/{job_name}"
        self._has_commands: bool | None = None

    def create_root(self) -> None:
        """Create the job's directory on the server if it is missing."""
        self._upload("", CREATE_JOB_KEY, [])

    def put_stream(self, key: str, parts: Iterable[Bytes], *, byte_count: int = 0) -> None:
        self._upload(key, self._get_path(key), parts)

    def copy(self, source_key: str, key: str) -> None:
        with self._request("copy", source_key) as client:
            client.copy(self._get_path(source_key), self._get_path(key))

    def put_guarded(
        self,
        key: str,
        parts: Iterable[Bytes],
        guard: Callable[[], bool],
        *,
        output_id: str = "",
        byte_count: int = 0,
        attributes: FileAttributes | None = None,
    ) -> bool:
        """Upload to a staged object, evaluate `guard`, and copy the object to `key`.

        The server's copy is a rename, and so is atomic with respect to the fence's delete.
        """
        path = self._get_path(key)
        staged_path = f"{STAGING_DIRECTORY_NAME}/{create_guarded_name(output_id)}"
        self._upload(key, staged_path, parts)
        try:
            if not guard():
                return False
            if attributes is not None:
                source = ATTRIBUTES_SEPARATOR.join(map(str, (staged_path, *attributes)))
                with suppress(InvalidKeyError):  # The server may be of an earlier release.
                    return self._move_staged_object(key, source, path)
            return self._move_staged_object(key, staged_path, path)
        finally:
            # After a failure here, the next fence deletes the staged object.
            with suppress(StoreError):
                self._delete_paths(key, [staged_path])

    def can_read_ranges(self) -> bool:
        if self._has_commands is None:
            try:
                self._has_commands = self.compare_contents([]) == []
            except InvalidKeyError:  # The server is of an earlier release.
                self._has_commands = False
        return self._has_commands

    def compare_contents(self, ranges: Sequence[tuple[str, int, Content]]) -> list[bool]:
        items = [(key, offset, list(content)) for key, offset, content in ranges]
        return list(self._execute_command(commands.CompareContents(items)))

    def put_guarded_files(
        self, files: Sequence[GuardedFile], guard: Callable[[], bool], output_id: str = ""
    ) -> list[bool]:
        if not self.can_read_ranges():
            return super().put_guarded_files(files, guard, output_id)
        batch_name = self._stage_files([file.content for file in files], guard, output_id)
        if batch_name is None:
            return [False] * len(files)
        items = [(file.key, file.attributes) for file in files]
        return list(self._execute_command(commands.InstallFiles(batch_name, items)))

    def has_links(self) -> bool:
        return self.can_read_ranges()

    def put_guarded_link(
        self, key: str, link: SymbolicLink, guard: Callable[[], bool], output_id: str
    ) -> bool:
        name = self._stage_files([[]], guard, output_id)
        return bool(name and self._execute_command(commands.InstallLink(name, key, link)))

    def _stage_files(
        self, contents: list[list[bytes | ObjectRange]], guard: Callable[[], bool], output_id: str
    ) -> str | None:
        """Return the name of the batch, or None unless `guard` passes after its creation."""
        batch_name: str = self._execute_command(commands.StageFiles(contents, output_id))
        is_passed = False
        try:
            is_passed = guard()
        finally:
            if not is_passed:
                with suppress(StoreError):
                    self._execute_command(commands.DiscardFiles(batch_name, len(contents)))
        return batch_name if is_passed else None

    def create_upload(
        self, key: str, byte_count: int, attributes: FileAttributes, output_id: str = ""
    ) -> SharedUpload | None:
        if not self.can_read_ranges():
            return None
        command = commands.CreateUpload(key, byte_count, attributes, output_id)
        name, part_bytes = self._execute_command(command)
        return SharedUpload(key, name, byte_count, part_bytes, attributes)

    def write_part(self, upload: SharedUpload, index: int, content: Content) -> str:
        offset, byte_count, items = index * upload.part_bytes, 0, list[bytes | ObjectRange]()
        for item_count, item in enumerate(content, start=1):
            items.append(item)
            byte_count += get_item_size(item)
            if byte_count >= MAX_COMMAND_BYTES or item_count == len(content):
                if not self._execute_command(commands.WriteRange(upload, offset, items)):
                    raise UploadEndedError(f"the upload of {upload.key!r} has ended")
                offset, byte_count, items = offset + byte_count, 0, []
        return ""

    def complete_upload(
        self, upload: SharedUpload, tags: Sequence[str], guard: Callable[[], bool]
    ) -> bool:
        return guard() and bool(self._execute_command(commands.CompleteUpload(upload)))

    def _execute_command(self, command: commands.Command) -> Any:
        body = msgspec.msgpack.encode(command)
        with self._request("write", GUARDED_COMMAND_KEY, UPLOAD_LIMITS) as client:
            tag = client.put(GUARDED_COMMAND_KEY, body, use_multipart=False)["e_tag"]
        try:
            return msgspec.json.decode(tag or "", type=tuple[Any])[0]
        except msgspec.DecodeError as error:
            raise StoreError(f"{self.name} has answered a command with {tag!r}") from error

    def set_attributes(self, attributes: Mapping[str, FileAttributes]) -> None:
        # A directory comes after its contents, whose creation changes its time.
        items = sorted(attributes.items(), reverse=True)
        for start in range(0, len(items), ATTRIBUTES_BATCH_SIZE):
            self._send_command(
                SET_ATTRIBUTES_KEY, dict(items[start : start + ATTRIBUTES_BATCH_SIZE])
            )

    def move_special_files(
        self, prefix: str, target_prefix: str, kept_links: Mapping[str, bytes] | None = None
    ) -> None:
        # A server of an earlier release has no links, and accepts only two arguments.
        arguments = (prefix, target_prefix, kept_links) if kept_links else (prefix, target_prefix)
        self._send_command(MOVE_SPECIAL_FILES_KEY, arguments)

    def _send_command(self, key: str, arguments: object) -> None:
        """A server of an earlier release rejects `key`, and the output does without the command."""
        with suppress(InvalidKeyError), self._request("write", key, UPLOAD_LIMITS) as client:
            client.put(key, msgspec.json.encode(arguments), use_multipart=False)

    def delete_incomplete_writes(self, names: Iterable[str]) -> None:
        paths = [f"{STAGING_DIRECTORY_NAME}/{name}" for name in names]
        self._delete_paths(STAGING_DIRECTORY_NAME, paths)

    def delete_guarded(
        self, keys: Sequence[str], guard: Callable[[], None], job_id: str | None
    ) -> None:
        """The server checks `job_id`, and fences its deletions when it creates a job."""
        # Only the server can list the symbolic links that are left below a prefix.
        paths = [*self.expand_prefixes(keys), *(key for key in keys if key.endswith("/"))]
        for start in range(0, len(paths), DELETION_BATCH_SIZE):
            batch = paths[start : start + DELETION_BATCH_SIZE]
            try:
                with self._request("delete", batch[0], UPLOAD_LIMITS) as client:
                    body = msgspec.json.encode((job_id, batch))
                    client.put(DELETE_OBJECTS_KEY, body, use_multipart=False)
            except InvalidKeyError:  # The job is another, or the server is of an earlier release.
                return super().delete_guarded(keys, guard, job_id)

    def _move_staged_object(self, key: str, staged_path: str, path: str) -> bool:
        """Return False if a fence has deleted the staged object."""
        with (
            suppress(FileNotFoundError),
            self._request("write", key, COPY_LIMITS, may_be_absent=True) as client,
        ):
            client.copy(staged_path, path)
            return True
        return False

    def _get_write_limits(self, byte_count: int) -> RequestLimits:
        is_small = byte_count <= SMALL_OBJECT_SIZE
        return super()._get_write_limits(byte_count) if is_small else UPLOAD_LIMITS

    def _upload(self, key: str, path: str, parts: Iterable[Bytes]) -> None:
        chunks = split_into_chunks(parts, PART_SIZE)
        first_chunk = next(chunks, b"")
        if len(first_chunk) < PART_SIZE:
            with self._request("write", key, self._get_write_limits(len(first_chunk))) as client:
                client.put(path, first_chunk, use_multipart=False)
            return

        source_errors: list[BaseException] = []

        def generate_chunks() -> Iterator[Bytes]:
            try:
                yield first_chunk
                # obstore calls this inside its runtime, where a request to any S3 store panics.
                # `parts` may make such requests, so it runs in another thread.
                while chunk := executor.submit(lambda: next(chunks, b"")).result():
                    yield chunk
            except Exception as error:
                source_errors.append(error)
                raise

        try:
            with (
                ThreadPoolExecutor(1) as executor,
                self._request("write", key, UPLOAD_LIMITS) as client,
            ):
                client.put(
                    path,
                    generate_chunks(),
                    use_multipart=True,
                    chunk_size=PART_SIZE,
                    max_concurrency=CONCURRENT_PART_COUNT,
                )
        except Exception:
            if source_errors:
                raise source_errors[0] from None
            raise
