"""What a rank sees of its machine."""

import os
import socket
import sys
import tempfile
import time
from pathlib import Path

import pytest

from tests.namespaces.harness import REPOSITORY, SandboxDriver
from tideover.image import Clocks

NOBODY = 65534
NAMESPACE_NAMES = ("ipc", "mnt", "pid", "time", "uts")
CONFINEMENT_SCRIPT = """
    grep -E '^(Cap|NoNewPrivs|Seccomp:|SigBlk|SigIgn)' /proc/self/status | cut -f 2 | xargs
    echo $$ $(cut -d ' ' -f 5,6 /proc/$$/stat) $(id -u) $(uname -n)
    ls /proc/self/fd | xargs
    for path in /proc/1/mem /proc/1/environ /proc/1/fd/0 /proc/1/root/etc/passwd; do
        (: < $path) 2> /dev/null && echo can read $path || true
    done
"""


def check_confinement(driver, user_id):
    assert driver.run_shell(CONFINEMENT_SCRIPT).splitlines() == [
        " ".join(["0" * 16] * 7 + ["1", "2"]),
        f"2 2 2 {user_id} group-0",
        "0 1 2 3",  # The last is the listing's own.
    ]


@pytest.mark.parametrize("has_file_server", [False, True])
def test_rank_has_no_privilege_descriptor_or_access_to_the_supervisor(driver, has_file_server):
    check_confinement(driver.enter(has_file_server), os.geteuid())
    links = driver.run_shell(f"cd /proc/self/ns; readlink {' '.join(NAMESPACE_NAMES)}").split()
    assert not set(links) & {os.readlink(f"/proc/self/ns/{name}") for name in NAMESPACE_NAMES}


def test_user_without_privileges_runs_and_freezes_a_rank(kernel_support):
    """Without FUSE, since that user may be denied /dev/fuse."""
    user_id = os.geteuid() or NOBODY
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        os.chown(directory, user_id, -1)
        driver = SandboxDriver(Path(directory))
        try:
            driver.enter(user_id=None if os.geteuid() else NOBODY, clocks=Clocks(0, 0))
            check_confinement(driver, user_id)
            assert "Permission denied" in driver.run_shell("mkdir /usr/new 2>&1 || true")
            pid = driver.start("sh", "-c", "echo 1; read line; exit $line")
            assert driver.read_value() == 1
            assert list(driver.freeze_and_thaw()) == [pid]
            driver.write_line(7)
            assert driver.wait_for_exit(pid) == 7
        finally:
            driver.close()


def test_hostname_resolves(driver):
    driver.enter(has_file_server=True).start_expressions()
    assert driver.evaluate("socket.gethostbyname(socket.gethostname())") == "127.0.0.1"
    assert socket.gethostname() != "group-0"


def test_clocks_continue_from_the_given_values(driver):
    start_seconds = time.monotonic()
    driver.enter(clocks=Clocks(10**18, 5 * 10**9)).start_expressions()
    monotonic, boottime = driver.evaluate("time.monotonic(), time.clock_gettime(7)")
    elapsed_seconds = time.monotonic() - start_seconds
    assert 0 <= monotonic - 10**9 <= elapsed_seconds
    assert 0 <= boottime - 5 <= elapsed_seconds


def test_raw_clock_does_not_go_back_on_a_machine_with_another_drift(driver):
    driver.enter(clocks=Clocks(10**18, 0, monotonic_raw_ns=2 * 10**18)).start_expressions()
    assert driver.evaluate("time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)") >= 2 * 10**18


def test_only_private_directories_are_writable(driver):
    driver.enter(has_file_server=True).start_expressions()
    expected = {
        **dict.fromkeys(("/usr", "/etc", "/dev", "/sys", sys.prefix, "/proc/sys/kernel"), True),
        **dict.fromkeys(("/dev/shm", "/run/tideover", "."), False),
    }
    expression = f"{{p: bool(os.statvfs(p).f_flag & os.ST_RDONLY) for p in {[*expected]}}}"
    assert driver.evaluate(expression) == expected
    devices = "fd full hosts null random shm stderr stdin stdout tideover tty urandom zero"
    assert driver.evaluate("sorted(os.listdir('/dev'))") == devices.split()
    assert driver.evaluate("os.listdir('/dev/shm') + os.listdir('/run/tideover')") == []


def test_launch_directory_below_a_read_only_one_is_the_file_servers(driver):
    driver.launch_directory.mkdir()
    (driver.directory / "library").write_text("code\n")
    driver.enter(has_file_server=True, read_only_directories=[str(driver.directory)])
    script = "echo data > output; cat output ../library; test ! -w .."
    assert driver.run_shell(script) == "data\ncode\n"
    assert os.listdir(driver.launch_directory) == []


@pytest.mark.parametrize("has_file_server", [False, True])
def test_hidden_paths_are_absent_below_a_read_only_directory(driver, has_file_server):
    prefix = driver.directory / "prefix"
    for name in ("token", "public", "store/log", "keys/key", "keys/public"):
        (prefix / name).parent.mkdir(parents=True, exist_ok=True)
        (prefix / name).write_text(f"{name}\n")
    (prefix / "link").symlink_to("token")
    hidden_paths = tuple(str(prefix / name) for name in ("token", "store", "keys/key", "new/log"))
    driver.enter(has_file_server, read_only_directories=[str(prefix)], hidden_paths=hidden_paths)
    # The host replaces one secret, and creates another.
    (prefix / "next").write_text("secret")
    (prefix / "next").replace(prefix / "token")
    (prefix / "new").mkdir()
    (prefix / "new/log").write_text("secret")
    script = f"cd {prefix}; find . | sort | xargs; cat public keys/public; test ! -e link -a ! -w ."
    assert driver.run_shell(script).splitlines() == [
        ". ./keys ./keys/public ./link ./public",
        "public",
        "keys/public",
    ]


def test_supervisor_imports_without_the_file_server(driver):
    driver.enter(has_file_server=True)
    paths = driver.call("evaluate", "sys.path")
    devices = driver.call("evaluate", "[os.stat(p).st_dev for p in sys.path if os.path.exists(p)]")
    assert str(REPOSITORY) not in paths
    assert devices
    assert driver.call("evaluate", "os.stat('/').st_dev") not in devices
    assert (
        driver.call("evaluate", "__import__('tideover.support.units').support.units.__name__")
        == "tideover.support.units"
    )


def test_failed_exec_is_reported_as_by_a_shell(driver):
    assert driver.enter().wait_for_exit(driver.start("./missing")) == 127
    assert driver.read_available() == b"tideover: cannot run ./missing: No such file or directory\n"
