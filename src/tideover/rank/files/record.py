"""What a rank's processes know about its files. Pieces and bootstrap logs carry it."""

import msgspec

from tideover.rank.files.fingerprints import Fingerprint


class InputRecord(msgspec.Struct):
    """The files that a rank has read and not written, by absolute path.

    Attributes:
        working_prefix: The first process's current directory. A resume may start in another.
        setup_paths: The files that the first process read through step 0.
        generated_paths: Those of them that changed after its start: another rank wrote them.
        setup_end_ns: When all ranks of the first launch had finished step 0.
    """

    working_prefix: bytes = b"/"
    fingerprints: dict[bytes, Fingerprint] = {}
    setup_paths: set[bytes] = set()
    generated_paths: set[bytes] = set()
    setup_end_ns: int = 0


class WriteRecord(msgspec.Struct):
    """The files that a rank has written, by real path.

    Attributes:
        setup_paths: Written through step 0.
        scratch_paths: Those of them that are also read, or whose names should be unique.
        step_files: For a hash of each path that later steps wrote, whether they appended to it.
    """

    setup_paths: set[bytes] = set()
    scratch_paths: set[bytes] = set()
    step_files: dict[int, bool] = {}


class FileRecord(msgspec.Struct):
    """Both parts."""

    inputs: InputRecord
    writes: WriteRecord
