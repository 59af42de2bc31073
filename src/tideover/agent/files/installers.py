"""Reads which packages and files dpkg, conda and Python's installers have installed."""

import base64
import contextlib
import csv
import hashlib
import os
import re
import sys
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from tideover.filesystem.content.chunks import compute_digest
from tideover.sandbox.settings import is_below_any, list_read_only_directories

DPKG_DIRECTORY = Path("/var/lib/dpkg")
RUNTIME_PACKAGE_NAME = "the Python package tideover"
# Byte code and the installer's own files differ between equal installations.
_GENERATED_FILE = re.compile(r"\.(dist-info/|pyc,)")


class _CondaRecord(msgspec.Struct):
    files: list[str] = []


@dataclass
class Installation:
    """What the databases say.

    Attributes:
        packages: The version of each package, by its description.
        times_ns: For each installed file, when its package's list of files was written.
        checksums: For each file of a Python package that has not been seen yet, its RECORD's hash.
    """

    packages: dict[str, str] = field(default_factory=dict)
    times_ns: dict[str, int] = field(default_factory=dict)
    checksums: dict[str, str] = field(default_factory=dict)

    def has_file(self, path: str, status: os.stat_result) -> bool:
        """Return whether `path` is as its installer wrote it, which wrote its list afterwards."""
        checksum = self.checksums.pop(path, "")
        # dpkg lists some files below /lib and /bin, which are links into /usr.
        time_ns = self.times_ns.get(path) or self.times_ns.get(path.removeprefix("/usr"), -1)
        if status.st_mtime_ns <= time_ns:
            return True
        if checksum:  # A copy of a whole environment has new times.
            with contextlib.suppress(OSError, ValueError), open(path, "rb") as file:
                name, _, expected = checksum.partition("=")
                digest = hashlib.file_digest(file, name).digest()
                return base64.urlsafe_b64encode(digest).decode().rstrip("=") == expected
        return False

    def list_removed_files(self) -> list[str]:
        """Return the Python packages' files that are absent. Call after `has_file` for all."""
        return [path for path in self.checksums if not os.path.lexists(path)]


def read_installation() -> Installation:
    installation, conda_prefix = Installation(), os.path.realpath(sys.base_prefix)

    def add_files(list_path: Path, paths: list[str]) -> None:
        installation.times_ns |= dict.fromkeys(paths, list_path.stat().st_mtime_ns)

    with contextlib.suppress(FileNotFoundError):
        for stanza in (DPKG_DIRECTORY / "status").read_text(errors="replace").split("\n\n"):
            fields = dict(re.findall(r"^(\w+): (.*)$", stanza, re.MULTILINE))
            if fields.get("Status", "").endswith(" installed"):
                name = f"{fields['Package']}:{fields['Architecture']}"
                installation.packages[f"the system package {name}"] = fields["Version"]
    for path in DPKG_DIRECTORY.glob("info/*.list"):
        add_files(path, os.fsdecode(path.read_bytes()).splitlines())
    for path in Path(conda_prefix).glob("conda-meta/*-*-*.json"):
        name, version, build = path.stem.rsplit("-", 2)
        installation.packages[f"the conda package {name}"] = f"{version} {build}"
        record = msgspec.json.decode(path.read_bytes(), type=_CondaRecord)
        add_files(path, [f"{conda_prefix}/{item}" for item in record.files])
    read_only_directories = list_read_only_directories()
    for directory in map(os.path.realpath, reversed(sys.path)):  # The first hides the others.
        if not is_below_any(directory, read_only_directories):
            continue
        for path in Path(directory).glob("*.dist-info/RECORD"):
            name, _, version = path.parent.stem.partition("-")
            lines = os.fsdecode(path.read_bytes()).splitlines()
            lines = [line for line in lines if line and not _GENERATED_FILE.search(line)]
            rows = list(csv.reader(lines))
            paths = [os.path.normpath(f"{directory}/{row[0]}") for row in rows]
            add_files(path, paths)
            installation.checksums.update(zip(paths, (row[1] for row in rows), strict=True))
            text = "\n".join(sorted(line for line in lines if not line.startswith("../")))
            digest = compute_digest(os.fsencode(text)).hex()[:16]
            installation.packages[f"the Python package {name.lower()}"] = f"{version} ({digest})"
    return installation
