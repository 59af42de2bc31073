"""Gives a replacement's set-up the small inputs as the original read them.

A parameter file can then be edited for the next experiment while a job runs. The contents are in
the bootstrap log, which is in the store. A resume has no such log, so an edit still stops it.
"""

import os
import re
import stat
from collections.abc import Container

import xxhash

from tideover.console import print_message
from tideover.rank.files.fingerprints import Fingerprint, Fingerprints
from tideover.rank.files.record import FileRecord, InputRecord
from tideover.rank.files.scope import FileScope

_MAX_FILE_BYTES, _MAX_RANK_BYTES = 64 << 10, 256 << 10
# A number or a name such as `cg2dMaxIters`. A generated key has more runs of one kind.
_PLAIN_WORD_PATTERN = re.compile(rb"(?>[A-Z]?[a-z]{1,24}|[A-Z]{1,24}(?![a-z])|[0-9]{1,24}){1,5}")
# A password that a person chose is such a name, so only its label or its URL shows it.
_CREDENTIAL_PATTERN = re.compile(
    rb"pass|pwd|secret|token|key|credential|auth(?!or)|login|cookie|private|://[^/\s]*@"
    rb"|(?<![\w+=-])(?=[\w+=-]*[0-9])(?=[\w+=-]*[a-z]{2})[a-z0-9+=]{20}",
    re.IGNORECASE,
)
_CREDENTIAL_SUFFIXES = (b".env", b".pem", b".crt", b".netrc", b".p12", b".pfx")


def read_contents(record: InputRecord, written_paths: Container[bytes]) -> dict[bytes, bytes]:
    """Return the text files that set-up has read and finished with, except any credentials."""
    contents, free_bytes = {}, _MAX_RANK_BYTES
    for path in sorted(record.setup_paths - record.generated_paths - record.growing_paths):
        fingerprint = record.fingerprints[path]
        is_small = fingerprint.size <= min(_MAX_FILE_BYTES, free_bytes)
        if is_small and os.path.realpath(path) not in written_paths:
            content = _read_public_text(path)
            if content is not None and xxhash.xxh3_128_digest(content) == fingerprint.digest:
                contents[path] = content
                free_bytes -= len(content)
    return contents


class OriginalInputs:
    """The result of `read_contents` in the `original`, if this process replays a set-up."""

    def __init__(
        self, original: FileRecord | None, scope: FileScope, fingerprints: Fingerprints
    ) -> None:
        self._scope, self._fingerprints = scope, fingerprints
        self._versions: dict[bytes, tuple[bytes, Fingerprint]] = {}
        self._reported_paths: set[bytes] = set()
        if original is not None:
            for path, content in original.contents.items():
                name = path.removeprefix(original.inputs.working_prefix)
                version = content, original.inputs.fingerprints[path]
                for own_path in (path, os.path.join(scope.working_prefix, name)):
                    self._versions[own_path] = version

    def find_changed(self, path: bytes) -> tuple[bytes, Fingerprint] | None:
        """Return the original version of `path`, if the file no longer has it."""
        version = self._versions.get(path)
        if version is None or not self._scope.includes(path):
            return None
        return None if self._fingerprints.is_unchanged(path, version[1]) else version

    def report_change(self, path: bytes) -> None:
        """Tell the user once that a result of `find_changed` was used."""
        if path not in self._reported_paths:
            self._reported_paths.add(path)
            print_message(
                f"warning: {self._scope.describe(path)} has changed since the job started. The job "
                "goes on with the original content, but a resume will need that content again"
            )


def _read_public_text(path: bytes) -> bytes | None:
    """Return the text of `path` if every user may read it and it has only numbers and names.

    Code is left out, since `execve` and the import system cannot take another descriptor.
    """
    name = os.path.basename(path)
    if b"/." in path or name.endswith((b".py", *_CREDENTIAL_SUFFIXES)):
        return None
    try:
        with open(path, "rb") as file:
            mode, content = os.fstat(file.fileno()).st_mode, file.read(_MAX_FILE_BYTES + 1)
        content.decode()
    except (OSError, UnicodeDecodeError):
        return None
    is_public = mode & stat.S_IROTH and not mode & stat.S_IXUSR
    is_plain = all(map(_PLAIN_WORD_PATTERN.fullmatch, re.findall(rb"[A-Za-z0-9]+", content)))
    return (
        content
        if is_public and is_plain and not _CREDENTIAL_PATTERN.search(name + b"\n" + content)
        else None
    )
