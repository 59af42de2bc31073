"""The entries of /etc/passwd and /etc/group that only a daemon of the host knows.

These are for the programs that read the files themselves. Others ask `name_service.py`.
"""

import contextlib
import grp
import os
import pwd
from collections.abc import Iterable
from pathlib import Path

PASSWD_PATH, GROUP_PATH = "/etc/passwd", "/etc/group"


def list_missing_entries() -> dict[str, bytes]:
    """Return, by file, the lines that it lacks for this process's user and groups."""
    user_lines, group_lines, group_ids = [], [], {os.getegid(), *os.getgroups()}
    if os.geteuid() not in _read_ids(PASSWD_PATH):
        with contextlib.suppress(KeyError):
            user = pwd.getpwuid(os.geteuid())
            group_ids.add(user.pw_gid)
            user_lines.append(_format_line([user.pw_name, "x", *user[2:]]))
    for group_id in sorted(group_ids - _read_ids(GROUP_PATH)):
        with contextlib.suppress(KeyError):
            group = grp.getgrgid(group_id)
            group_lines.append(_format_line([group.gr_name, "x", group_id, ",".join(group.gr_mem)]))
    entries = {PASSWD_PATH: b"".join(user_lines), GROUP_PATH: b"".join(group_lines)}
    return {path: lines for path, lines in entries.items() if lines}


def _read_ids(path: str) -> set[int]:
    with contextlib.suppress(OSError):
        rows = (line.split(b":") for line in Path(path).read_bytes().splitlines())
        return {int(row[2]) for row in rows if row[2:] and row[2].isdigit()}
    return set()


def _format_line(fields: Iterable[object]) -> bytes:
    """A directory service allows the separators within a field."""
    texts = (str(field).replace(":", " ").replace("\n", " ") for field in fields)
    return os.fsencode(":".join(texts) + "\n")
