"""What a rank stores for `export` and `--restart-from`, as MessagePack, and where."""

from typing import NamedTuple

import msgspec

from tideover.state.constants import Identities
from tideover.state.format import Block

FORMAT_VERSION = 3
# While a rank waits at a step boundary, this file has its `StateIndex`. It is part of the image.
INDEX_PATH = "/run/tideover/state-{rank}"
# Below the import's directory. Each of `ImportDescription.roots` is a further directory there.
DESCRIPTION_NAME = "description"
STATE_NAME, SCRATCH_NAME, RECORD_NAME = "{rank}/state", "{rank}/scratch", "{rank}/record"


class OpenFile(msgspec.Struct):
    """A regular file that a rank had open after set-up, at a step boundary.

    Attributes:
        position: In bytes, or with `counts_characters` in the characters that were read.
        has_file_object: It belongs to a file object of Python.
        pending_writes: Still in a buffer: each with its offset, or None if it is appended.
        initial_path: Its path after set-up, if a step has renamed it.
        is_advanced: The position is not set-up's. None if an earlier version has written this.
        is_named: `path` still leads to it. If not, `path` is the one after set-up.
        is_closed: A step has closed the file object that set-up has opened at `path`.
        is_closed_last: That was the last step so far, so perhaps it did because it was the last.
    """

    path: bytes
    is_writable: bool
    position: int
    has_file_object: bool = True
    counts_characters: bool = False
    pending_writes: list[tuple[int | None, bytes]] = []
    initial_path: bytes | None = None
    is_advanced: bool | None = None
    is_named: bool = True
    is_closed: bool = False
    is_closed_last: bool = False


class ChangedAttribute(NamedTuple):
    """A value below an object with `state_dict()` that differs from set-up's.

    Attributes:
        path: The keys that lead to it from the state.
        initial_key_count: How many of them existed after set-up.
    """

    path: tuple[str, ...]
    digest: int
    initial_key_count: int


class RankRecord(msgspec.Struct):
    """What an import needs of a rank besides its state.

    Attributes:
        start_time_ns: When the rank called `job.run`. No rank's step precedes any rank's.
        changed_names: The variables outside the state that differ from set-up's.
        outside_labels: Those of the objects that have left the state, and that a variable holds.
        obstacle: Why no import is possible.
        changed_attributes: What the import must find after `load_state_dict()`.
        may_have_read_stdin: A piped standard input is not provably as it was after set-up.
    """

    start_time_ns: int = 0
    generators: bytes = b""
    identities: Identities | None = None
    open_files: list[OpenFile] = []
    changed_names: list[str] = []
    outside_labels: list[int] = []
    obstacle: str | None = None
    changed_attributes: list[ChangedAttribute] = []
    may_have_read_stdin: bool = False


class IndexedValue(msgspec.Struct):
    """An encoded state without its data. Each block has its region's address, or its bytes.

    Attributes:
        copied_addresses: By index, the addresses of the blocks that have bytes. Another rank may
            have written a mapped file since, so that file's bytes take precedence.
    """

    prefix: bytes
    header: bytes
    blocks: list[tuple[Block, int | bytes]]
    identities: Identities
    copied_addresses: dict[int, int] = {}


class StateIndex(msgspec.Struct):
    """The state of the process `pid`.

    Attributes:
        state: Or why it cannot be encoded.
        scratch: The arrays outside the state that steps have passed to `job.discard`.
    """

    version: int
    pid: int
    step: int
    state: IndexedValue | str
    scratch: IndexedValue | None
    record: RankRecord


class ImportDescription(msgspec.Struct):
    """What the ranks of a new job load at `job.run`.

    Attributes:
        roots: The job's directory that each directory of the import replaces, by name.
        removed_paths: The inputs that the source has removed.
        checks_set_up: Set-up's open files and directories must fit the source's.
        former_paths: Where the source has removed or renamed a directory, a FIFO or a socket.
        uncertain_directories: Those for which `former_paths` is incomplete.
        former_names: Likewise by the inode of an input directory, wherever set-up has moved it.
    """

    step: int
    roots: dict[str, str]
    removed_paths: list[bytes] = []
    checks_set_up: bool = False
    former_paths: list[bytes] = []
    uncertain_directories: list[bytes] = []
    former_names: dict[int, list[bytes]] = {}
