"""Drives a sandbox from outside, as an agent does."""

import contextlib
import json
import os
import select
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import psutil

from tests.filesystem.channel import receive_object, send_object
from tideover import image
from tideover.errors import RetryError
from tideover.filesystem.settings import FileServerSettings
from tideover.sandbox.sandbox import STOP_SIGNAL
from tideover.sandbox.settings import SandboxSettings, list_read_only_directories
from tideover.support import procfs
from tideover.support.channel import create_socket_pair
from tideover.tracing.tracer import Exited

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM_DIRECTORY = REPOSITORY / "tests/tracing/programs"
TIMEOUT_SECONDS = 200


def wait_until(predicate):
    """Return the first true result of `predicate`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"{predicate} stayed false"
        time.sleep(0.002)
    return result


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def stop_process(process):
    process.suspend()
    wait_until(lambda: all(read_status(item.id)["State"][0] == "T" for item in process.threads()))


class SandboxDriver:
    """The programs' standard input and output are pipes that outlast a restore.

    Attributes:
        keeper: The process that has called `enter_sandbox`.
    """

    def __init__(self, directory):
        self.directory = directory.resolve()
        self.launch_directory = self.directory / "launch"
        self.keeper = self._connection = self._server_settings = None
        self._input, self._output, self._unread_output = os.pipe(), os.pipe(), b""

    def enter(self, has_file_server=False, user_id=None, wrapper=(), clocks=None, **settings):
        """`settings` replace those of the sandbox. `wrapper` is the start of its command."""
        for directory in (self.directory / "mount", self.launch_directory):
            directory.mkdir(parents=True, exist_ok=True)
        extra_directories = settings.pop("read_only_directories", ())
        read_only = (*list_read_only_directories(), str(PROGRAM_DIRECTORY), *extra_directories)
        self._settings = SandboxSettings(
            mount_directory=str(self.directory / "mount"),
            hostname="group-0",
            read_only_directories=read_only,
            writable_directories=(str(self.launch_directory),),
            **settings,
        )
        if has_file_server:
            self._server_settings = FileServerSettings(
                job_id="job",
                group=0,
                group_count=1,
                shared_directories=(str(self.launch_directory),),
                output_directory="/tideover/output",
                work_directory=str(self.directory / "mount"),
                read_only_directories=read_only,
                hidden_paths=self._settings.hidden_paths,
            )
        self._user_id, self._wrapper, self._clocks = user_id, wrapper, clocks
        self._start_incarnation(snapshot=None)
        return self

    def call(self, *request):
        send_object(self._connection, request)
        if isinstance(reply := receive_object(self._connection)[0], Exception):
            raise reply
        return reply

    def start(self, *command):
        environment = {"PATH": "/usr/bin:/bin", "PYTHONDONTWRITEBYTECODE": "1"}
        return self.call("start_process", command, environment, str(self.launch_directory))

    def start_python(self, *arguments):
        return self.start(sys.executable, "-S", "-u", *map(str, arguments))

    def start_program(self, name, *arguments):
        """Start a script of `PROGRAM_DIRECTORY`."""
        return self.start_python(PROGRAM_DIRECTORY / f"{name}.py", *arguments)

    def start_expressions(self, set_up=""):
        """Start a process that executes `set_up`, and then serves `evaluate`."""
        pid = self.start_program("expressions", textwrap.dedent(set_up))
        assert self.read_value() == "started"
        return pid

    def evaluate(self, expression):
        self.write_line(expression)
        return self.read_value()

    def run_shell(self, script):
        """Return the output of `script`, which must exit with 0."""
        exit_code = self.wait_for_exit(self.start("sh", "-ec", script))
        output = self.read_available().decode()
        assert exit_code == 0, output
        return output

    def write_line(self, text=""):
        os.write(self._input[1], f"{text}\n".encode())

    def read_available(self):
        self.has_line()
        output, self._unread_output = self._unread_output, b""
        return output

    def has_line(self):
        while select.select([self._output[0]], [], [], 0)[0]:
            self._unread_output += os.read(self._output[0], 1 << 16)
        return b"\n" in self._unread_output

    def read_value(self):
        """Return the next line of the output, which is JSON."""
        wait_until(self.has_line)
        line, _, self._unread_output = self._unread_output.partition(b"\n")
        try:
            return json.loads(line)
        except ValueError:
            raise AssertionError((line + b"\n" + self.read_available()).decode()) from None

    def wait_for_exit(self, pid):
        def list_exits():
            events = self.call("get_events")
            return [item for item in events if isinstance(item, Exited) and item.pid == pid]

        return os.waitstatus_to_exitcode(wait_until(list_exits)[0].wait_status)

    def freeze_and_thaw(self):
        contexts = self.call("freeze")
        self.call("thaw")
        return contexts

    def restore(self, elapsed_seconds=0):
        """Move the processes to a new sandbox, whose clocks are `elapsed_seconds` ahead."""
        metadata, sections, snapshot = wait_until(self._capture)
        self._clocks = image.read_clocks(metadata)
        self._clocks.monotonic_ns += elapsed_seconds * 10**9
        self._clocks.boottime_ns += elapsed_seconds * 10**9
        # While the old sandbox exists, the new one cannot get its device numbers.
        with contextlib.ExitStack() as stack:
            stack.callback(self._stop_incarnation, self.keeper, self._connection)
            self._start_incarnation(snapshot)
        self.call("restore", metadata, sections)

    def get_supervisor(self):
        return psutil.Process(procfs.list_children(self.keeper.pid)[-1])

    def get_file_server(self):
        return psutil.Process(procfs.list_children(self.keeper.pid)[0])

    def list_ranks(self):
        """Return the programs' processes: parents first, and siblings from the oldest on."""
        pids, processes = procfs.list_children(self.get_supervisor().pid), []
        for pid in pids:
            with contextlib.suppress(OSError, psutil.NoSuchProcess):
                processes.append(psutil.Process(pid))
                pids += procfs.list_children(pid)
        return processes

    def send_outside_signal(self, number):
        for process in self.list_ranks():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def wait_until_blocked(self, process_count):
        """Return once `process_count` processes sleep, and none has a signal to take."""

        def is_blocked(process):
            status = read_status(process.pid)
            pending = int(status["ShdPnd"], 16) & ~int(status["SigBlk"], 16)
            return status["State"].startswith("S") and not pending

        wait_until(lambda: sum(map(is_blocked, self.list_ranks())) == process_count)

    def wait_until_in_call(self, number):
        """Return once the first process sleeps in system call `number`."""
        path = Path(f"/proc/{self.list_ranks()[0].pid}/syscall")
        wait_until(lambda: path.read_text().startswith(f"{int(number)} "))

    def close(self):
        if self.keeper is not None:
            self._stop_incarnation(self.keeper, self._connection)
        print(self.read_available().decode(errors="replace"))
        for descriptor in (*self._input, *self._output):
            os.close(descriptor)

    def _capture(self):
        try:
            self.call("freeze")
            return self.call("capture")
        except RetryError:
            return self.call("thaw")

    def _start_incarnation(self, snapshot):
        self._connection, child_connection = create_socket_pair()
        self._connection.settimeout(TIMEOUT_SECONDS)
        with child_connection:
            descriptor = child_connection.fileno()
            module = "tests.namespaces.supervisor_process"
            self.keeper = subprocess.Popen(
                [*self._wrapper, sys.executable, "-m", module, str(descriptor)],
                cwd=REPOSITORY,
                stdin=subprocess.DEVNULL,
                pass_fds=[descriptor],
            )
        message = self._settings, self._server_settings, snapshot, self._user_id, self._clocks
        send_object(self._connection, message, [self._input[0], self._output[1], self._output[1]])
        self.call("get_events")

    def _stop_incarnation(self, keeper, connection):
        keeper.send_signal(STOP_SIGNAL)
        keeper.wait(TIMEOUT_SECONDS)
        connection.close()


def read_status(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return {key: value.strip() for key, _, value in (line.partition(":") for line in lines)}
