"""Child processes of a test, waits and comparisons of files."""

import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from signal import SIGKILL, SIGSTOP

import psutil

TIDEOVER, PYTHON, MPIEXEC = (
    Path(sys.executable).with_name(name) for name in ("tideover", "python", "mpiexec")
)
# Only bounds a failing test. No assertion depends on how fast the job is.
TIMEOUT_SECONDS = 200


def poll_until(predicate, timeout_seconds=TIMEOUT_SECONDS):
    """Return the first true result of `predicate`, or None after `timeout_seconds`."""
    deadline, cpu_time = time.monotonic() + timeout_seconds, time.thread_time()
    while not (result := predicate()):
        if time.monotonic() >= deadline:
            return None
        # A status query at every 20 ms would take much of a core from the job.
        time.sleep(min(0.1, max(0.02, 20 * (time.thread_time() - cpu_time))))
        cpu_time = time.thread_time()
    return result


def wait_until(predicate, description="a condition", timeout_seconds=TIMEOUT_SECONDS):
    """Return the first true result of `predicate`. Fail after `timeout_seconds`."""
    result = poll_until(predicate, timeout_seconds)
    assert result, f"timed out waiting for {description}"
    return result


def require_precondition(value, description):
    """Return `value`. If it is false, the test's scenario did not occur."""
    assert value, f"precondition not met: {description}"
    return value


def read_files(directory):
    """Return the contents of all files below `directory`, by relative path."""
    paths = (path for path in Path(directory).rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def assert_equal_files(actual, expected):
    names = sorted(name for name in {*actual, *expected} if actual.get(name) != expected.get(name))
    assert not names, f"these output files are wrong, missing or extra: {names}"


def is_running(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def list_children(process):
    with suppress(psutil.NoSuchProcess):
        return process.children()
    return []


def list_process_tree(process):
    with suppress(psutil.NoSuchProcess):
        return [process, *process.children(recursive=True)]
    return []


def send_signal(processes, signal_number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def kill_processes(processes):
    """Suspend all of `processes` first, so that none reacts to the end of another."""
    send_signal(processes, SIGSTOP)
    send_signal(processes, SIGKILL)


class Command:
    """One child process in a session of its own, with its standard streams in files."""

    def __init__(self, arguments, log_stem, directory, environment):
        self.stdout_path, self.stderr_path = Path(f"{log_stem}.out"), Path(f"{log_stem}.err")
        with self.stdout_path.open("ab") as stdout, self.stderr_path.open("ab") as stderr:
            self.process = subprocess.Popen(
                list(map(str, arguments)),
                cwd=directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                start_new_session=True,
            )
        self.pid = self.process.pid

    @property
    def stdout(self):
        return self.stdout_path.read_text(errors="replace")

    @property
    def stderr(self):
        return self.stderr_path.read_text(errors="replace")

    @property
    def returncode(self):
        return self.process.poll()

    def has_exited(self):
        return self.returncode is not None

    def describe_result(self):
        return f"exit code {self.returncode}, standard error:\n{self.stderr[-1500:]}"

    def wait(self, timeout_seconds=TIMEOUT_SECONDS):
        """Return the exit code."""
        with suppress(subprocess.TimeoutExpired):
            return self.process.wait(timeout_seconds)
        raise AssertionError(f"no exit within {timeout_seconds:g} s; {self.describe_result()}")

    def list_processes(self):
        """Return the process, followed by its descendants."""
        return [] if self.has_exited() else list_process_tree(psutil.Process(self.pid))

    def kill(self):
        """Kill the process and all of its descendants at once."""
        kill_processes(self.list_processes())
        self.process.wait()
