"""Runs a command on a host whose users only nscd knows. Start it in a new mount namespace."""

import os
import socket
import struct
import subprocess
import sys
import threading

GETPWBYUID, GETGRBYGID = 1, 3  # Of glibc's nscd-client.h.


def create_reply(kind, number):
    if kind == GETPWBYUID:
        fields = [b"user%d\0" % number, b"x\0", b"Name\0", b"/home/user\0", b"/bin/sh\0"]
        sizes = list(map(len, fields))
        return struct.pack("9i", 2, 1, *sizes[:2], number, number, *sizes[2:]) + b"".join(fields)
    fields = [b"group%d\0" % number, b"x\0"]
    return struct.pack("6i", 2, 1, *map(len, fields), number, 0) + b"".join(fields)


def serve(listener):
    while True:
        with listener.accept()[0] as connection:
            request = connection.recv(1024)
            if (kind := int.from_bytes(request[4:8], sys.byteorder)) in (GETPWBYUID, GETGRBYGID):
                connection.sendall(create_reply(kind, int(request[12:-1])))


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
