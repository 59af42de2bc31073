"""Runs `tideover agent`, and appends each blocking call of its event loop to a file.

Usage: audited_agent.py LOG TIDEOVER agent ARGUMENTS
"""

import socket
import sys
import traceback

from tideover.__main__ import main
from tideover.agent.agent import Agent

# Every other function of `os` counts as blocking. The agent applies these only to sockets, pipes
# and files in memory, except `fstat`, which reads the cached inode of an open local file.
NONBLOCKING_FUNCTIONS = {
    *("close", "dup", "fstat", "ftruncate", "lseek", "memfd_create", "eventfd", "pipe", "pipe2"),
    *("read", "pread", "pwrite", "splice", "set_blocking", "set_inheritable", "urandom"),
    *("fspath", "_path_normpath", "_path_splitroot_ex", "getpid", "getuid", "geteuid", "strerror"),
    *("sched_getaffinity", "kill", "killpg", "pidfd_open", "waitstatus_to_exitcode"),
}
BLOCKING_FUNCTIONS = {("time", "sleep"), ("io", "open"), ("_io", "open"), ("select", "select")}
BLOCKING_FUNCTIONS |= {("_posixsubprocess", "fork_exec"), ("_socket", "getaddrinfo")}
SOCKET_METHODS = {
    "_accept",
    "connect",
    "recv",
    "recv_into",
    "recvmsg",
    "send",
    "sendall",
    "sendmsg",
}
# A wait for another thread, by the file and the function.
WAITS = {("threading.py", "join"), ("threading.py", "wait"), ("queue.py", "get")}
EXEMPT_CALLERS = {
    ("threading.py", "start"),  # It waits only until the new thread runs.
    ("agent.py", "_finish_writes"),  # The agent has left the job.
    ("reporting.py", "flush"),  # Likewise.
    ("incarnation.py", "_handle_exit"),  # It reaps a process that has ended.
}
# The verdict is a few bytes, on a connection whose earlier data the peer has read.
EXEMPT_CALLS = {("sendall", "_fetch")}
# These open the descriptor of a file in memory.
EXEMPT_CALLS |= {("open", name) for name in ("send_message", "receive_message", "supply_stdin")}


def is_blocking(frame, event, function):
    if event == "call":
        return (frame.f_code.co_filename.rpartition("/")[2], frame.f_code.co_name) in WAITS
    if event != "c_call" or (function.__name__, frame.f_code.co_name) in EXEMPT_CALLS:
        return False
    if isinstance(owner := getattr(function, "__self__", None), socket.socket):
        return function.__name__ in SOCKET_METHODS and owner.fileno() >= 0 and owner.getblocking()
    if function.__module__ == "posix":
        return function.__name__ not in NONBLOCKING_FUNCTIONS
    return (function.__module__, function.__name__) in BLOCKING_FUNCTIONS


def audit_call(frame, event, function):
    if not is_blocking(frame, event, function):
        return
    callers = [(item.f_code.co_filename, item.f_code.co_name, line) for item, line in walk(frame)]
    names = {(path.rpartition("/")[2], name) for path, name, _ in callers}
    if names.isdisjoint(EXEMPT_CALLERS):
        stack = " < ".join(f"{path.rpartition('/')[2]}:{line}" for path, _, line in callers[:8])
        with open(log_path, "a") as file:
            print(getattr(function, "__name__", "wait"), stack, file=file)


async def run_with_audit(agent):
    with open(log_path, "a") as file:
        print("started", file=file)
    sys.setprofile(audit_call)
    try:
        return await run_agent(agent)
    finally:
        sys.setprofile(None)


walk, log_path, run_agent = traceback.walk_stack, sys.argv[1], Agent.run
Agent.run = run_with_audit
del sys.argv[:2]
main()
