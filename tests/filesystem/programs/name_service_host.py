"""Runs a command on a host whose users only nscd knows. Start it in a new mount namespace."""

import contextlib
import os
import socket
import struct
import subprocess
import sys
import threading

# Of glibc's nscd-client.h.
GETPWBYNAME, GETPWBYUID, GETGRBYNAME, GETGRBYGID, INITGROUPS = 0, 1, 2, 3, 15


def create_reply(kind, key):
    """A name is `user` or `group` and then the id."""
    digits = key.removeprefix(b"user").removeprefix(b"group")
    if kind == INITGROUPS:
        return struct.pack("4i", 2, 1, 1, 100)
    if kind > GETGRBYGID:
        return b""
    if not digits.isdigit():
        return struct.pack("9i", 2, *[0] * 8)
    number = int(digits)
    if kind in (GETPWBYNAME, GETPWBYUID):
        fields = [b"user%d\0" % number, b"x\0", b"Name\0", b"/home/user\0", b"/bin/sh\0"]
        sizes = list(map(len, fields))
        return struct.pack("9i", 2, 1, *sizes[:2], number, number, *sizes[2:]) + b"".join(fields)
    fields = [b"group%d\0" % number, b"x\0", b"first\0", b"second\0"]
    sizes = list(map(len, fields))
    return struct.pack("8i", 2, 1, *sizes[:2], number, 2, *sizes[2:]) + b"".join(fields)


def serve(listener):
    while True:
        with listener.accept()[0] as connection, contextlib.suppress(OSError):
            request = connection.recv(1024)
            kind = int.from_bytes(request[4:8], sys.byteorder)
            connection.sendall(create_reply(kind, request[12:-1]))


subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
os.mkdir("/run/nscd")
for name in ("passwd", "group"):
    open(f"/run/{name}", "w").close()
    subprocess.run(["mount", "--bind", f"/run/{name}", f"/etc/{name}"], check=True)
listener = socket.socket(socket.AF_UNIX)
listener.bind("/run/nscd/socket")
listener.listen()
threading.Thread(target=serve, args=(listener,), daemon=True).start()
sys.exit(subprocess.run(sys.argv[1:]).returncode)
