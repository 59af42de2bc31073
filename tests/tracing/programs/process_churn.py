"""Starts and ends threads and processes, and prints "round" if each status is right."""

import os
import signal
import subprocess
import sys
import threading

from calls import has_input, print_value


def run_forked(function):
    if (pid := os.fork()) == 0:
        function()
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


def execute_in_thread():
    threading.Thread(target=os.execv, args=("/bin/sh", ["sh", "-c", "exit 5"])).start()
    signal.pause()


def exit_in_thread():
    threading.Thread(target=os._exit, args=(6,)).start()
    signal.pause()


def kill_with_threads():
    threading.Thread(target=signal.pause).start()
    os.kill(os.getpid(), signal.SIGTERM)
    signal.pause()


while not has_input():
    codes = [
        subprocess.call(["sh", "-c", "true | cat; (sleep 0 &); exit 3"]),
        os.system("exit 4") >> 8,
        *map(run_forked, (execute_in_thread, exit_in_thread, kill_with_threads)),
    ]
    if codes != [3, 4, 5, 6, -signal.SIGTERM]:
        sys.exit(f"unexpected exit codes {codes}")
    print_value("round")
