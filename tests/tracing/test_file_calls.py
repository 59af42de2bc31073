"""A write to a read-only mount stops the job, even if the program ignores the error."""

import contextlib

import pytest

from tests.namespaces.harness import SandboxDriver, wait_until
from tideover.tracing.tracer import Refused

IGNORED_WRITES = {
    "open('prefix/new', 'w')": "new",
    "os.open('new', os.O_CREAT, dir_fd=os.open('prefix', os.O_PATH))": "new",
    "os.mkdir('prefix/new')": "new",
    "os.mkfifo('prefix/new')": "new",
    "os.symlink('table', 'prefix/new')": "new",
    "os.link('prefix/table', 'prefix/new')": "new",
    "os.rename('prefix/table', 'prefix/new')": "new",
    "os.rename('prefix', 'prefix/new')": "new",
    "os.unlink('prefix/table')": "table",
    "os.truncate('prefix/table', 0)": "table",
    "os.chmod('prefix/table', 0o600)": "table",
    "os.utime(os.open('prefix/table', os.O_RDONLY))": "table",
    "os.setxattr('prefix/table', 'user.name', b'')": "table",
}


@pytest.fixture
def driver(kernel_support, tmp_path):
    """The launch directory has the link `prefix` to a read-only mount."""
    with contextlib.closing(SandboxDriver(tmp_path)) as instance:
        prefix = instance.directory / "prefix"
        prefix.mkdir()
        (prefix / "table").write_text("values")
        (prefix / "module.py").write_text("value = 7")
        instance.launch_directory.mkdir()
        (instance.launch_directory / "prefix").symlink_to(prefix)
        yield instance.enter(has_file_server=True, read_only_directories=[str(prefix)])


def test_ignored_write_is_refused_with_its_path(driver):
    expected = {}
    for call, name in IGNORED_WRITES.items():
        pid = driver.start_program("expressions", f"try: {call}\nexcept OSError: pass")
        expected[pid] = f"writes '{driver.directory}/prefix/{name}'"
    wait_until(lambda: len(driver.call("get_events")) == len(expected) or driver.has_line())
    assert driver.read_available() == b""
    events = driver.call("get_events")
    assert {type(event) for event in events} == {Refused}
    assert {event.pid: event.description.partition(",")[0] for event in events} == expected


def test_caches_and_calls_that_change_nothing_go_on(driver):
    driver.start_expressions(
        "import sys; sys.dont_write_bytecode = False; sys.path.append('prefix'); import module"
    )
    assert driver.evaluate("module.value") == 7
    script = (
        "rm -f prefix/absent; touch /dev/null 2>&-; mkdir -p prefix; echo $?; unlink prefix/absent"
    )
    assert driver.evaluate(f"subprocess.getoutput({script!r})").splitlines() == [
        "0",
        "unlink: cannot unlink 'prefix/absent': No such file or directory",
    ]
    assert driver.call("get_events") == []


def test_file_that_is_opened_for_update_is_readable_until_its_first_write(driver):
    """Fortran opens every file so, unless the program names an action."""
    driver.start_expressions("file = open('prefix/table', 'r+b', buffering=0)")
    assert driver.evaluate("file.read(3).decode()") == "val"
    driver.restore()
    assert driver.evaluate("file.read().decode()") == "ues"
    driver.write_line("file.write(b'new')")
    assert f"writes '{driver.directory}/prefix/table'" in driver.call("wait_for_server_failure")


def test_mapping_that_an_old_kernel_cannot_make_is_refused(kernel_support, tmp_path):
    with contextlib.closing(SandboxDriver(tmp_path)) as driver:
        driver.launch_directory.mkdir()
        (driver.launch_directory / "input").write_text("values")
        driver.enter(has_file_server=True, wrapper=("env", "OLD_KERNEL=1"))
        source = "import mmap\ntry: mmap.mmap(os.open('input', os.O_RDWR), 0)\nexcept OSError: pass"
        driver.start_program("expressions", source)
        wait_until(lambda: driver.call("get_events") or driver.has_line())
        (event,) = driver.call("get_events")
        assert f"mapping of '{driver.launch_directory}/input'" in event.description
