"""After a restore, file identities stay the same and no clock goes back."""

import shutil
import subprocess
from pathlib import Path

import msgspec
import pytest

from tests.namespaces.harness import PROGRAM_DIRECTORY, REPOSITORY, stop_process, wait_until
from tideover.errors import CorruptDataError, RetryError
from tideover.support.libc import read_file_identity
from tideover.tracing.file_identities import FileIdentities

READ_IDENTITIES = """
    for path in ("file", "/dev/shm/first", "/dev/shm/second", "/run/tideover/file"):
        open(path, "w").close()
    os.link("/dev/shm/second", "/dev/shm/link")
    os.unlink("/dev/shm/first")
    sockets = socket.socketpair()
    descriptors = [
        *os.pipe(), sockets[0].fileno(), os.memfd_create("memory"), os.open("file", os.O_RDONLY),
        os.open("/dev/shm", os.O_TMPFILE | os.O_RDWR), 0,
    ]
    paths = [".", "file", "/dev/shm/second", "/dev/shm/link", "/run/tideover/file", "/usr/bin/env"]

    def read_identities():
        return [(item.st_dev, item.st_ino) for item in map(os.stat, descriptors + paths)]

    def read_with_statx():
        return subprocess.getoutput(f"stat -L -c '%d %i' {' '.join(paths)}")
"""
READ_CLOCKS = """
    def use_cpu():
        while time.thread_time() < 0.3:
            pass

    use_cpu()
    if os.fork() == 0:
        use_cpu()
        os._exit(0)
    os.wait()
    thread = threading.Thread(target=lambda: (use_cpu(), is_used.set(), signal.pause()))
    is_used = threading.Event()
    thread.start()
    is_used.wait()

    def read_clocks():
        selectors = resource.RUSAGE_SELF, resource.RUSAGE_THREAD, resource.RUSAGE_CHILDREN
        clocks = (
            time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME, time.CLOCK_PROCESS_CPUTIME_ID,
            time.CLOCK_THREAD_CPUTIME_ID, time.pthread_getcpuclockid(thread.ident),
        )
        usages = [value for item in selectors for value in resource.getrusage(item)]
        return [*map(time.clock_gettime, clocks), *os.times(), *usages]
"""


def test_file_identities_survive_restores(file_driver):
    """Each mount gets another device number, which made HDF5 open one file as two."""
    file_driver.start_expressions(READ_IDENTITIES)
    expected = file_driver.evaluate("read_identities(), read_with_statx()")
    for _ in range(2):
        root_device = file_driver.call("evaluate", "os.stat('/').st_dev")
        file_driver.restore()
        assert file_driver.call("evaluate", "os.stat('/').st_dev") != root_device
        assert file_driver.evaluate("read_identities(), read_with_statx()") == expected
    new_identities = file_driver.evaluate(
        "[os.fstat(os.open(f'/dev/shm/{i}', os.O_CREAT))[2:0:-1] for i in range(10)]"
    )
    assert {device for device, _ in new_identities} == {expected[0][-4][0]}
    assert not [item for item in new_identities if item in expected[0]]


def test_library_is_not_loaded_twice_after_a_restore(file_driver):
    """ld.so recognises a library under another path by its device and inode."""
    source = next(
        word for word in Path("/proc/self/maps").read_text().split() if "/libm.so" in word
    )
    shutil.copy(source, file_driver.launch_directory / "library.so")
    file_driver.start_expressions("handle = ctypes.CDLL('./library.so')._handle")
    file_driver.restore()
    assert file_driver.evaluate("ctypes.CDLL('././library.so')._handle == handle")


def test_file_keeps_its_identity_on_a_machine_with_other_numbers():
    """On the other machine, a second file has the numbers that the first had."""
    first, second = (read_file_identity(path)[:2] for path in (b"/dev/null", b"/dev/zero"))
    identities = FileIdentities()
    saved = identities.save({}, [], [])
    identities.restore(msgspec.structs.replace(saved, files=[(b"/dev/null", *second)]))
    assert identities.translate(*first) == second
    assert identities.translate(*second) not in (second, first)


def test_no_clock_goes_back(driver):
    """EXEC-62."""
    driver.start_expressions(READ_CLOCKS)
    values = driver.evaluate("read_clocks()")
    for _ in range(2):
        driver.restore()
        previous_values, values = values, driver.evaluate("read_clocks()")
        pairs = enumerate(zip(previous_values, values, strict=True))
        assert [(index, old, new) for index, (old, new) in pairs if new < old - 1e-9] == []


@pytest.mark.parametrize("data", [b"", b"\x81\xa7version\x02"])
def test_invalid_state_is_reported(driver, data):
    with pytest.raises(CorruptDataError, match="the tracer's saved state"):
        driver.call("evaluate", f"self.tracer.restore_state({data!r}, '')")


def test_listing_has_the_inode_numbers_of_stat(driver):
    driver.start_expressions("""
        for name in "abc":
            open(f"/dev/shm/{name}", "w").close()
        os.unlink("/dev/shm/a")
    """)
    expression = "[(item.inode(), item.stat().st_ino) for item in os.scandir('/dev/shm')]"
    expected = driver.evaluate(expression)
    driver.restore()
    assert driver.evaluate(expression) == expected


def test_process_keeps_its_start_time_and_usage(driver):
    """psutil takes a process with another start time for a new one with the same id."""
    driver.start_expressions("""
        script = "import time\\nwhile time.process_time() < 0.3: pass\\nprint(flush=True); input()"
        child = subprocess.Popen([os.readlink("/proc/self/exe"), "-c", script], stdin=-1, stdout=-1)
        child.stdout.readline()

        def read_fields():
            names = "self", "thread-self", f"{child.pid}/task/{child.pid}", child.pid
            return [open(f"/proc/{name}/stat").read().split() for name in names]
    """)
    expected = driver.evaluate("read_fields()")
    for _ in range(2):
        driver.restore(elapsed_seconds=5)
        rows = driver.evaluate("read_fields()")
        assert [row[21] for row in rows] == [row[21] for row in expected]
        assert sum(map(int, rows[-1][13:15])) >= sum(map(int, expected[-1][13:15])) > 20
    assert driver.evaluate("os.listdir('/run/tideover')") == []
    driver.evaluate("os.write(child.stdin.fileno(), b'\\n')")
    assert driver.evaluate("sum(os.wait4(child.pid, 0)[2][:2])") >= 0.29


def test_connection_keeps_its_names_and_its_peers_id(driver):
    driver.start_expressions("""
        with socket.create_server("/dev/shm/socket", family=socket.AF_UNIX) as listener:
            (client := socket.socket(socket.AF_UNIX)).connect("/dev/shm/socket")
            server = listener.accept()[0]
        os.unlink("/dev/shm/socket")
    """)
    expression = "server.getsockname(), client.getpeername(), server.getsockopt(1, 17, 12).hex()"
    expected = driver.evaluate(expression)
    for _ in range(2):
        driver.restore()
        assert driver.evaluate(expression) == expected


def test_cut_waits_while_an_edge_could_be_repeated(driver):
    driver.start_expressions("""
        import select
        poller = select.epoll()
        poller.register(os.eventfd(1), select.EPOLLIN | select.EPOLLET)
        poller.poll(0)
        poller.register(os.eventfd(1), select.EPOLLIN | select.EPOLLET)
    """)
    driver.call("freeze")
    with pytest.raises(RetryError, match="unread edge-triggered"):
        driver.call("capture")
    driver.call("thaw")
    assert driver.evaluate("len(poller.poll(0))") == 1
    driver.restore()
    assert driver.evaluate("poller.poll(0)") == []


@pytest.mark.parametrize(
    "call",
    [
        "call_kernel(Call.TIMER_SETTIME, 0, 1, time, 0)",
        "call_kernel(Call.CLOCK_NANOSLEEP, 2, 1, time)",
    ],
)
def test_absolute_deadline_on_a_cpu_clock_is_refused(driver, call):
    """The kernel's clock starts at zero after a restore."""
    driver.start_expressions("""
        time = bytes(32)
        for clock in (2, 1):
            call_kernel(Call.TIMER_CREATE, clock, 0, ctypes.create_string_buffer(4))
    """)
    assert driver.evaluate("call_kernel(Call.TIMER_SETTIME, 1, 1, time, 0)") == 0
    assert driver.evaluate("call_kernel(Call.CLOCK_NANOSLEEP, 1, 1, time)") == 0
    driver.write_line(call)
    wait_until(lambda: driver.call("get_events") or driver.has_line())
    assert "an absolute time on a CPU clock" in driver.call("get_events")[0].description


def test_client_library_reads_the_same_cpu_times_without_the_tracer(driver):
    directory = driver.launch_directory
    library_source = REPOSITORY / "src/tideover/mpi/client/cpu_clocks.c"
    for arguments in (
        [library_source, "-shared", "-fPIC", "-o", directory / "client.so"],
        [PROGRAM_DIRECTORY / "cpu_times.c", directory / "client.so", "-o", directory / "program"],
    ):
        subprocess.run(["gcc", "-O2", *arguments], check=True)
    driver.start("./program")
    rows = []
    for _ in range(3):
        driver.write_line("f")
        child_rows = [driver.read_value() for _ in range(3)]
        assert all(list(column) == sorted(column) for column in zip(*child_rows, strict=True))
        driver.write_line("a")
        rows += [driver.read_value() for _ in range(3)]
        driver.restore()
    driver.write_line("l")
    rows.append(driver.read_value())
    stop_process(supervisor := driver.get_supervisor())
    driver.write_line("l")
    rows.append(driver.read_value())
    supervisor.resume()
    assert all(list(column) == sorted(column) for column in zip(*rows, strict=True))


@pytest.mark.parametrize("name", ["OWN", "SIG"])
def test_descriptor_keeps_the_settings_of_its_signal(driver, name):
    pid = driver.start_expressions("import fcntl; reader, writer = os.pipe()")
    value = pid if name == "OWN" else 10
    driver.evaluate(f"fcntl.fcntl(reader, fcntl.F_SET{name}, {value})")
    driver.restore()
    expression = f"[fcntl.fcntl(item, fcntl.F_GET{name}) for item in (reader, writer)]"
    assert driver.evaluate(expression) == [value, 0]
