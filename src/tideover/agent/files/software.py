"""Compares the software in a node's read-only directories with that of the job's first node.

The file server does not see those directories, and a rank may load a library from them at any time.
The comparison reads the installers' databases, since a walk of the directories takes seconds.
"""

import contextlib
import os
import re
import sys
from pathlib import Path

import msgspec

from tideover.checks import Check
from tideover.errors import ConfigurationError
from tideover.filesystem.content.chunks import compute_digest
from tideover.filesystem.content.stored_records import get_record_prefix, read_or_create_record
from tideover.sandbox.settings import is_below_any, list_read_only_directories
from tideover.store.base import Store

DPKG_STATUS_PATH = Path("/var/lib/dpkg/status")
MAX_LISTED_COUNT = 10


def list_packages() -> dict[str, str]:
    """Return the version of each installed Debian, conda and Python package, except tideover."""
    packages = {}
    with contextlib.suppress(FileNotFoundError):
        for stanza in DPKG_STATUS_PATH.read_text(errors="replace").split("\n\n"):
            fields = dict(re.findall(r"^(\w+): (.*)$", stanza, re.MULTILINE))
            if fields.get("Status", "").endswith(" installed"):
                name = f"{fields['Package']}:{fields['Architecture']}"
                packages[f"the system package {name}"] = fields["Version"]
    for path in Path(sys.base_prefix).glob("conda-meta/*-*-*.json"):
        name, version, build = path.stem.rsplit("-", 2)
        packages[f"the conda package {name}"] = f"{version} {build}"
    read_only_directories = list_read_only_directories()
    for directory in reversed(sys.path):  # An earlier directory hides a later one's package.
        if is_below_any(os.path.realpath(directory), read_only_directories):
            for path in Path(directory).glob("*.dist-info/RECORD"):
                name, _, version = path.parent.stem.partition("-")
                packages[f"the Python package {name.lower()}"] = f"{version} ({_hash_record(path)})"
    packages.pop("the Python package tideover", None)
    return packages


def check_software(store: Store, job_id: str, packages: dict[str, str]) -> None:
    """Raise `ConfigurationError` unless `packages` has all those of the first caller's."""
    data = read_or_create_record(store, f"{get_record_prefix(job_id)}/software", lambda: packages)
    differences = [
        f"  {name} was {version} and is now {packages.get(name, 'missing')}\n"
        for name, version in sorted(msgspec.msgpack.decode(data, type=dict[str, str]).items())
        if packages.get(name) != version
    ]
    if differences:
        raise ConfigurationError(
            f"this machine differs from the job's first one in {len(differences)} packages:\n"
            + "".join(differences[:MAX_LISTED_COUNT])
            + "Install those versions, or, if the program uses none of these packages, pass "
            + f"{Check.SOFTWARE.option}."
        )


def _hash_record(path: Path) -> str:
    """Scripts, byte code and the installer's own files differ between equal installations."""
    lines = path.read_bytes().splitlines()
    kept = (line for line in lines if not re.search(rb"^\.\./|\.dist-info/|\.pyc,", line))
    return compute_digest(b"\n".join(sorted(kept))).hex()[:16]
