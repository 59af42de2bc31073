"""The writes to `GUARDED_COMMAND_KEY`: MessagePack, whose result is JSON in the reply's ETag."""

import msgspec

from tideover.store.base import FileAttributes, SharedUpload, SymbolicLink
from tideover.store.contents import ObjectRange, get_item_size

_MAX_SMALL_FILE_BYTES = 128 << 10


class _Command(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class StageFiles(_Command, frozen=True):
    """`DirectoryStore.stage_files`. A repeated request gets other names."""

    contents: list[list[bytes | ObjectRange]]
    output_id: str


class InstallFiles(_Command, frozen=True):
    """`DirectoryStore.install_files`"""

    batch_name: str
    files: list[tuple[str, FileAttributes]]


class InstallLink(_Command, frozen=True):
    """`Store.put_guarded_link`. The batch has one empty file, whose deletion is the fence."""

    batch_name: str
    key: str
    link: SymbolicLink


class DiscardFiles(_Command, frozen=True):
    """Deletes the files of `StageFiles`."""

    batch_name: str
    file_count: int


class CreateUpload(_Command, frozen=True):
    """`Store.create_upload`. The result is the name and the size of the parts."""

    key: str
    byte_count: int
    attributes: FileAttributes
    output_id: str


class WriteRange(_Command, frozen=True):
    """`DirectoryStore.write_range`. The result is False if the upload has ended."""

    upload: SharedUpload
    offset: int
    content: list[bytes | ObjectRange]


class CompleteUpload(_Command, frozen=True):
    """`Store.complete_upload`, whose guard has passed."""

    upload: SharedUpload


class CompareContents(_Command, frozen=True):
    """`Store.compare_contents`"""

    ranges: list[tuple[str, int, list[bytes | ObjectRange]]]


Command = (
    StageFiles
    | InstallFiles
    | InstallLink
    | DiscardFiles
    | CreateUpload
    | WriteRange
    | CompleteUpload
    | CompareContents
)


def is_bulk_command(command: Command) -> bool:
    """Return whether the bytes of `command` take longer than the calls for its files."""
    match command:
        case StageFiles(contents):
            pass
        case CompareContents(ranges):
            contents = [content for _, _, content in ranges]
        case _:
            return isinstance(command, WriteRange)
    byte_count = sum(get_item_size(item) for content in contents for item in content)
    return byte_count > _MAX_SMALL_FILE_BYTES * len(contents)
