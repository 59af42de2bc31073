"""Forks the groups of the harness: each a file server, and a pid 1 whose root is the mount.

A rank is a child of pid 1 that evaluates the source text that the harness sends.
"""

import ast
import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import signal
import socket
import stat
import struct
import sys
import threading
import traceback
from pathlib import Path

from tests.filesystem import operations
from tests.filesystem.channel import receive_object, send_object
from tests.filesystem.memory_storage import run_memory_server
from tideover.filesystem import kernel_protocol, references
from tideover.support.libc import Call, call_kernel

CLONE_NEWNS, CLONE_NEWUSER, CLONE_NEWPID = 0x20000, 0x10000000, 0x20000000
PR_SET_PDEATHSIG = 1
RANK_MODULES = (ctypes, errno, fcntl, mmap, os, signal, socket, stat, struct, threading)


def fork_process(function, *arguments):
    if pid := os.fork():
        return pid
    try:
        call_kernel(Call.PRCTL, PR_SET_PDEATHSIG, signal.SIGKILL)
        function(*arguments)
    except EOFError:
        pass
    except BaseException:
        traceback.print_exc()
    os._exit(0)


def run_rank(connection):
    namespace = {module.__name__: module for module in RANK_MODULES}
    namespace |= {"references": references, "operations": operations, "Path": Path}
    while True:
        (source, variables), _ = receive_object(connection)
        namespace |= variables
        statements = ast.parse(source).body
        last = statements.pop().value if isinstance(statements[-1], ast.Expr) else None
        try:
            exec(compile(ast.Module(statements, []), "<rank>", "exec"), namespace)
            result = last and eval(compile(ast.Expression(last), "<rank>", "eval"), namespace)
        except Exception as error:
            result = error
        send_object(connection, result)


def run_init(settings, fuse_descriptor, connection):
    root = os.fsencode(settings.work_directory)
    options = f"fd={fuse_descriptor},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()}"
    call_kernel(Call.MOUNT, b"tideover", root, b"fuse", 0, options.encode())
    os.close(fuse_descriptor)
    call_kernel(Call.MOUNT, b"proc", root + b"/proc", b"proc", 0, None)
    os.chroot(root)
    os.chdir(settings.shared_directories[0])
    while True:
        _, (descriptor,) = receive_object(connection)
        with socket.socket(fileno=descriptor) as rank_connection:
            fork_process(run_rank, rank_connection)


def create_proc_directory(settings):
    """Return a substitute for the sandbox's /proc, which has only the root of pid 1."""
    directory = Path(settings.work_directory).with_name("proc")
    (directory / "1").mkdir(parents=True, exist_ok=True)
    with contextlib.suppress(FileExistsError):
        (directory / "1" / "root").symlink_to(settings.work_directory)
    return os.open(directory, os.O_PATH)


def run_group(settings, user_id, is_old_kernel, snapshot_bytes, descriptors):
    if is_old_kernel:
        kernel_protocol.REQUESTED_FLAGS &= ~int(kernel_protocol.InitFlag.DIRECT_IO_ALLOW_MMAP)
    status, commands, events, init = (socket.socket(fileno=number) for number in descriptors)
    host_user_id, host_group_id = os.geteuid(), os.getegid()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    call_kernel(Call.UNSHARE, CLONE_NEWUSER | CLONE_NEWNS)
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"{user_id} {host_user_id} 1")
    Path("/proc/self/gid_map").write_text(f"{user_id} {host_group_id} 1")
    os.umask(0o022)
    fuse_descriptor = os.open("/dev/fuse", os.O_RDWR)
    fuse_descriptors = fuse_descriptor, os.open("/dev/fuse", os.O_RDWR)
    fuse_descriptors += (create_proc_directory(settings),)
    arguments = settings, fuse_descriptors, commands, events, snapshot_bytes
    server_pid = fork_process(run_memory_server, *arguments)
    os.close(fuse_descriptors[1])
    commands.close()
    events.close()
    call_kernel(Call.UNSHARE, CLONE_NEWPID)
    init_pid = fork_process(run_init, settings, fuse_descriptor, init)
    os.close(fuse_descriptor)
    send_object(status, server_pid)
    with contextlib.suppress(EOFError):
        receive_object(status)
    for pid in (init_pid, server_pid):
        os.kill(pid, signal.SIGKILL)
    for pid in (init_pid, server_pid):
        os.waitpid(pid, 0)
    send_object(status, None)


def serve_harness(connection):
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    with contextlib.suppress(EOFError):
        while True:
            arguments, descriptors = receive_object(connection)
            fork_process(run_group, *arguments, descriptors)
            for descriptor in descriptors:
                os.close(descriptor)


if __name__ == "__main__":
    serve_harness(socket.socket(fileno=int(sys.argv[1])))
