"""The wait for the file monitor adds no error to a system call."""

import os
import re
import sys

import pytest

from tests.rank.file_processes import RankProcess, kill_processes
from tideover.rank.failures import DivergenceError
from tideover.rank.files import system_call_filter
from tideover.rank.files.watch import FileWatch

OPENAT2 = """
import ctypes, struct
arguments = ctypes.c_long(-100), b"input", struct.pack("3Q", os.O_RDONLY, 0, 0), ctypes.c_long(24)
os.close(ctypes.CDLL(None).syscall(ctypes.c_long(437), *arguments))
"""


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield
    kill_processes()


@pytest.mark.parametrize("release", [os.uname().release, "5.15.0"])
def test_interval_timer_interrupts_no_filtered_call(monkeypatch, release):
    monkeypatch.setattr(system_call_filter.platform, "release", lambda: release)
    process = RankProcess("import signal; signal.signal(signal.SIGALRM, lambda *_: None)")
    process.run_steps(
        "signal.setitimer(signal.ITIMER_REAL, 0.002, 0.002)",
        "for _ in range(500): write('a'); os.replace('a', 'b'); os.mkdir('c'); os.rmdir('c')",
        "for _ in range(20): netCDF4.Dataset('a.nc', 'w').close()",
    )
    assert process.save()[1] == 4


def test_alarm_still_ends_a_blocking_call():
    process = RankProcess("import signal; signal.signal(signal.SIGALRM, lambda *_: 1 / 0)")
    with pytest.raises(ZeroDivisionError):
        process.run_steps("signal.setitimer(signal.ITIMER_REAL, 0.1); os.read(os.pipe()[0], 1)")


def test_rank_holds_its_listener_so_that_calls_wait_if_the_monitor_dies():
    process = RankProcess()
    with pytest.raises(ValueError, match=re.escape("anon_inode:seccomp notify")):
        process.run_steps("raise ValueError([str(p.resolve()) for p in Path('/dev/fd').iterdir()])")


def test_openat2_works_and_is_observed(tmp_path):
    (tmp_path / "input").write_text("1")
    process = RankProcess(OPENAT2)
    (tmp_path / "input").write_text("22")
    with pytest.raises(DivergenceError, match="has changed"):
        process.run_steps(OPENAT2)


def test_forked_child_closes_the_listener_before_other_handlers_run(monkeypatch):
    """A handler's open would otherwise wait for ever once the monitor is dead."""
    links = []
    start = FileWatch.start

    def list_links():
        links.extend(os.path.realpath(f"/proc/self/fd/{number}") for number in range(256))

    def register_and_start(*arguments, **keywords):
        os.register_at_fork(after_in_child=list_links)
        sys.modules["__main__"].links = links
        start(*arguments, **keywords)

    monkeypatch.setattr(FileWatch, "start", register_and_start)
    process = RankProcess("os.fork() or os._exit(not links or 'seccomp' in str(links))")
    assert process.evaluate("os.wait()[1]") == 0
