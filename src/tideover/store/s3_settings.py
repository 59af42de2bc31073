"""Client settings for S3 and the file server, and the constants that both ends share."""

import math
from dataclasses import dataclass, field
from typing import Any

from tideover.store.keys import STAGING_DIRECTORY_NAME

PART_SIZE = 8 << 20
"""The size of every part of a multipart upload but the last, unless S3 would need too many."""

GUARDED_PART_SIZE = PART_SIZE - (1 << 20)
"""Smaller than the parts of any other write. An ETag depends on the sizes of the parts."""

MAX_BUCKET_PART_COUNT = 10_000

SMALL_OBJECT_SIZE = 128 << 10
"""Writes up to this size have a short timeout, and priority on the file server."""

CONCURRENT_PART_COUNT = 4

CREATE_JOB_KEY = f"{STAGING_DIRECTORY_NAME}/create-job"
"""A write to this key makes the file server create the job's directory."""

DELETE_OBJECTS_KEY = f"{STAGING_DIRECTORY_NAME}/delete-objects"
"""A write of `[job_id, keys]` to this key makes the file server call `delete_job_objects`."""

SET_ATTRIBUTES_KEY = f"{STAGING_DIRECTORY_NAME}/set-attributes"
"""A write of `{key: [mode, mtime_ns]}` to this key makes the file server call `set_attributes`."""

MOVE_SPECIAL_FILES_KEY = f"{STAGING_DIRECTORY_NAME}/move-special-files"
"""A write of `[prefix, target_prefix]` to this key makes it call `move_special_files`."""

GUARDED_COMMAND_KEY = f"{STAGING_DIRECTORY_NAME}/guarded-command"
"""A write to this key makes it execute one of `file_server/commands.py`."""

ATTRIBUTES_SEPARATOR = "_"
"""The source of a copy to the file server can be `STAGED_NAME_MODE_MTIME`, in decimal."""


def select_part_size(byte_count: int) -> int:
    """Return the least multiple of `PART_SIZE` that needs at most `MAX_BUCKET_PART_COUNT` parts."""
    return PART_SIZE * max(1, math.ceil(byte_count / (MAX_BUCKET_PART_COUNT * PART_SIZE)))


@dataclass(frozen=True)
class S3Settings:
    """Arguments of `obstore.store.S3Store`. They override the AWS_* variables that it reads."""

    config: dict[str, Any] = field(repr=False)
    client_options: dict[str, Any]
    access_denied_hint: str
