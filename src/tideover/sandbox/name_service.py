"""Answers the ranks' lookups of users and groups with the host's name service, such as SSSD.

That service's own clients keep a connection or map its cache, which no image can hold. So this
speaks the protocol of nscd (glibc's nscd-client.h), with one connection for each lookup. If it
closes a connection without a reply, as for the cache and for hosts, the client uses the files.
"""

import contextlib
import functools
import grp
import os
import pwd
import re
import socket
import struct
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

from tideover.sandbox.settings import NAME_SERVICE_DIRECTORY
from tideover.support.channel import send_descriptors

_VERSION = 2
_USER_BY_NAME, _USER_BY_ID, _GROUP_BY_NAME, _GROUP_BY_ID, _GROUPS_OF_USER = 0, 1, 2, 3, 15
_REQUEST_HEADER = struct.Struct("III")  # The version, the type and the key's size.
_MAX_KEY_BYTES = 1024
_NO_GROUP = (1 << 32) - 2
_SOURCE_LINE = re.compile(rb"^\s*(?:passwd|group):([^#\n]*)", re.MULTILINE)
_LOCAL_SOURCES = {b"files", b"systemd"}


@functools.cache
def has_name_service() -> bool:
    """Return whether the host may know users or groups that its files lack."""
    text = b""
    with contextlib.suppress(OSError):
        text = re.sub(rb"\[.*?\]", b" ", Path("/etc/nsswitch.conf").read_bytes())
    sources = set(b" ".join(_SOURCE_LINE.findall(text)).split())
    return not sources <= _LOCAL_SOURCES or os.path.exists(f"{NAME_SERVICE_DIRECTORY}/socket")


def send_listener(directory: str, connection: socket.socket) -> None:
    """Create the socket in `directory`, and give it to the `serve_lookups` of `connection`."""
    descriptor = os.open(directory, os.O_PATH)  # The path may be too long for an address.
    with connection, socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"/proc/self/fd/{descriptor}/socket")
        listener.listen(socket.SOMAXCONN)
        send_descriptors(connection, b"\0", [listener.fileno()])
    os.close(descriptor)


def serve_lookups(connection: socket.socket) -> NoReturn:
    """Run in the host's namespaces."""
    (descriptor,) = socket.recv_fds(connection, 1, 1)[1]
    listener = socket.socket(fileno=descriptor)
    while True:
        threading.Thread(target=_answer_request, args=listener.accept()[:1]).start()


def _answer_request(connection: socket.socket) -> None:
    with connection, contextlib.suppress(OSError, ValueError, OverflowError, struct.error):
        header = connection.recv(_REQUEST_HEADER.size, socket.MSG_WAITALL)
        version, kind, size = _REQUEST_HEADER.unpack(header)
        if version == _VERSION and size <= _MAX_KEY_BYTES:
            key = connection.recv(size, socket.MSG_WAITALL).rstrip(b"\0")
            connection.sendall(_create_reply(kind, os.fsdecode(key)))


def _create_reply(kind: int, key: str) -> bytes:
    if kind in (_USER_BY_NAME, _USER_BY_ID):
        with contextlib.suppress(KeyError):
            user = pwd.getpwnam(key) if kind == _USER_BY_NAME else pwd.getpwuid(int(key))
            sizes, texts = _encode_texts([user.pw_name, "x", *user[4:]])
            return _pack_reply([1, *sizes[:2], user.pw_uid, user.pw_gid, *sizes[2:]]) + texts
        return _pack_reply([0] * 8)
    if kind in (_GROUP_BY_NAME, _GROUP_BY_ID):
        with contextlib.suppress(KeyError):
            group = grp.getgrnam(key) if kind == _GROUP_BY_NAME else grp.getgrgid(int(key))
            sizes, texts = _encode_texts([group.gr_name, "x", *group.gr_mem])
            return _pack_reply([1, *sizes[:2], group.gr_gid, len(group.gr_mem), *sizes[2:]]) + texts
        return _pack_reply([0] * 5)
    if kind == _GROUPS_OF_USER:
        group_ids = [item for item in os.getgrouplist(key, _NO_GROUP) if item != _NO_GROUP]
        return _pack_reply([bool(group_ids), len(group_ids), *group_ids])
    return b""


def _encode_texts(texts: Sequence[object]) -> tuple[list[int], bytes]:
    encoded = [os.fsencode(str(text or "")) + b"\0" for text in texts]
    return list(map(len, encoded)), b"".join(encoded)


def _pack_reply(numbers: Sequence[int]) -> bytes:
    """The first of `numbers` is whether the key was found."""
    return struct.pack(f"{len(numbers) + 1}I", _VERSION, *(item % (1 << 32) for item in numbers))
