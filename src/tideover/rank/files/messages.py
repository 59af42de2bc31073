"""Messages between a rank and its node's file monitor. Each command gets one `Reply`."""

from typing import Literal

import msgspec

from tideover.rank.files.kept_files import FileChange
from tideover.rank.files.system_call_filter import FileRequest

# The indices of five shared 64-bit words. The monitor sets the second to ask for an `end_step`,
# and the third while another `check_inputs` would check nothing and return the same record.
# It sets the fourth while `take_accesses` has anything to return, and the fifth once the rank has
# an outside log or a temporary file.
STEP, HAS_PENDING_CHECKS, IS_RECORD_CURRENT, HAS_ACCESSES, HAS_LOGS = range(5)
SHARED_BYTES = 40
# The process name of a rehearsal's replica, whose opens belong to earlier steps.
REPLICA_NAME = b"tideover-copy"


class Register(msgspec.Struct, frozen=True):
    """Descriptors: the rank's channel to the monitor, the shared words.

    Attributes:
        address: Of any string in the rank, to test whether the monitor may read its memory.
        run_directories: Those of a compiled model; see `FileScope.exclude`.
        original_record: A `FileRecord` from the bootstrap log, if the rank replays one.
        listed_directory: The directory for a `ListingTracker`, if the rank needs one.
        tracked_directories: Those for an `AccessTracker`, if the rank's model is protected by
            images. It then has an `OutsideWriteCheck` too.
        refuses_outside_writes: It has one in any case, which then allows temporary files.
    """

    rank: int
    pid: int
    address: int
    node_count: int
    excluded_directories: list[bytes]
    run_directories: list[bytes]
    original_record: bytes
    is_strict: bool
    listed_directory: bytes | None = None
    tracked_directories: tuple[bytes, ...] = ()
    ignored_patterns: tuple[str, ...] = ()
    is_setup_repeated: bool = False
    refuses_outside_writes: bool = False
    job_id: str = ""


class Command(msgspec.Struct, frozen=True):
    """Calls the `FileLedger` method `name`, except for the first eight.

    "listen" has the filter's listener as a descriptor, and "get_violation" only asks for a reply.
    "list_open_logs" gets the result of that `OutsideLogs` method as `log_paths`, and the
    `temporary_descriptors` and `lost_open_paths`.
    "take_searches" gets the patterns of the `ListingTracker`, in MessagePack, as the `record`, and
    "take_misses" and "take_accesses" the paths of the `MissTracker` and the `AccessTracker`.
    "get_scratch_paths" gets those of the `OutsideWriteCheck`, and "set_scratch_paths" replaces
    them by `patterns`. "finish_steps" gets the ledger's `new_versions` as the `record`,
    and "list_written_hashes" and "list_presence_changes" their results. "start_steps" gets the real
    path of the temporary directory.
    """

    name: Literal[
        "listen",
        "get_violation",
        "take_searches",
        "take_misses",
        "take_accesses",
        "list_open_logs",
        "get_scratch_paths",
        "set_scratch_paths",
        "observe",
        "end_step",
        "check_open_files",
        "add_lookups",
        "add_identifiers",
        "exempt_sources",
        "allow_growth",
        "refuse_growth",
        "check_searches",
        "check_temporary_searches",
        "add_test_results",
        "list_presence_changes",
        "select_local_files",
        "take_changes",
        "finish_setup",
        "start_steps",
        "begin_launch",
        "end_launch",
        "check_inputs",
        "restore",
        "finish_steps",
        "check_versions",
        "list_written_hashes",
        "forward_lines",
    ]
    request: FileRequest | None = None
    open_files: list[tuple[bytes, bool]] = []
    patterns: list[bytes] = []
    step: int = 0
    record: bytes = b""


class Reply(msgspec.Struct, frozen=True):
    """`error` is the first violation, in this and every later reply. `changes` are to be copied."""

    error: str | None = None
    is_divergence: bool = False
    record: bytes = b""
    changes: list[FileChange] = []
    log_paths: dict[int, bytes] = {}
    temporary_descriptors: list[int] = []
    lost_open_paths: set[bytes] = set()
