"""A signal that one thread dequeues ends no call of another, and only threads pay for that."""

import subprocess
from pathlib import Path

import pytest

from tests.namespaces.harness import PROGRAM_DIRECTORY, read_status, stop_process, wait_until
from tideover.tracing.interruptible_calls import MAX_WATCHED_COUNT

RUN_THREAD = "(thread := threading.Thread(target=int)).start(), thread.join()"


def compile_program(driver, source_name):
    program_path = driver.launch_directory / "program"
    command = ["gcc", "-O2", PROGRAM_DIRECTORY / source_name, "-pthread", "-o", program_path]
    subprocess.run(command, check=True)


def count_wrong_rounds(driver, source_name, argument, is_restored):
    compile_program(driver, source_name)
    driver.start("./program", argument)
    assert driver.read_value() == "started"
    if is_restored:
        driver.restore()
    driver.write_line()
    return driver.read_value()


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("source", ["child", "timer"])
def test_ignored_signal_ends_no_call_early(driver, source, is_restored):
    """RANK-108 and KB-11."""
    assert count_wrong_rounds(driver, "signal_races.c", source, is_restored) == 0


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("waiting_thread", ["main", "other"])
def test_handler_runs_in_the_thread_that_linux_chooses(driver, waiting_thread, is_restored):
    """RANK-401."""
    assert count_wrong_rounds(driver, "signal_targets.c", waiting_thread, is_restored) == 0


@pytest.mark.xfail(strict=True, reason="RANK-401: a SIGIO does not show whether a thread owns it")
def test_input_signal_is_handled_by_the_main_thread(driver):
    """The signal arrives while the suspended tracer holds the main thread in a stop."""
    compile_program(driver, "input_signal.c")
    driver.start("./program")
    descriptor, (process,), tracer = (
        driver.read_value(),
        driver.list_ranks(),
        driver.get_supervisor(),
    )
    (sibling_tid,) = {thread.id for thread in process.threads()} - {process.pid}
    stop_process(tracer)
    try:
        driver.write_line()
        wait_until(lambda: read_status(process.pid)["State"][0] == "t")
        Path(f"/proc/{process.pid}/fd/{descriptor}").write_bytes(b"1")
        wait_until(lambda: read_status(sibling_tid)["State"][0] == "t")
    finally:
        tracer.resume()
    assert driver.read_value() == 1


@pytest.mark.xfail(strict=True, reason="RANK-108: only a process's own `connect` is observed")
def test_socket_that_a_child_has_connected_is_watched(driver):
    """Without the two stops of a call, an ignored signal can end it early."""
    driver.start_expressions(f"""
        {RUN_THREAD}
        listener, sender = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
        listener.bind("socket"), listener.listen()
        if not (pid := os.fork()):
            os._exit(sender.connect_ex("socket"))
        os.waitpid(pid, 0)
        first_count = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        for _ in range(100):
            os.write(sender.fileno(), b"")
        stop_count = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - first_count
    """)
    assert driver.evaluate("stop_count") >= 200


def test_exit_of_a_child_leaves_no_sleep_that_delays_a_capture(driver):
    """RANK-403: the kernel restarted the sleep without a stop, which hides the call's number."""
    compile_program(driver, "sleeping_parents.c")
    driver.start("./program")
    assert driver.read_value() == "reaped"
    driver.call("freeze")
    assert driver.call("capture")


def test_sleeps_that_the_kernel_has_restarted_are_saved(driver):
    """RANK-403: a sibling has dequeued the ignored signal of a timer."""
    assert count_wrong_rounds(driver, "restarted_sleeps.c", "", is_restored=True) == 0


def test_only_a_process_with_threads_has_the_second_filter(driver):
    def count_filters():
        return int(read_status(driver.list_ranks()[0].pid)["Seccomp_filters"])

    driver.start_expressions()
    single_count = count_filters()
    for _ in range(2):
        driver.evaluate(RUN_THREAD)
        assert count_filters() == single_count + 1
    wait_until(lambda: driver.list_ranks()[0].num_threads() == 1)
    driver.restore()
    assert count_filters() == single_count


def test_transfer_that_no_signal_has_shortened_is_not_continued(driver):
    """A stream's MSG_WAITALL ends at a message with a descriptor, although more bytes follow."""
    driver.start_expressions(f"""
        {RUN_THREAD}
        sender, receiver = socket.socketpair()
        socket.send_fds(sender, [b"part"], [0]), sender.sendall(b"rest")
    """)
    driver.freeze_and_thaw()
    assert driver.evaluate("receiver.recvmsg(8, 64, socket.MSG_WAITALL)[0].decode()") == "part"


def test_only_a_descriptor_that_can_end_a_call_early_stops_a_thread(driver):
    """A ptrace stop counts as a voluntary context switch, and these calls never wait."""
    driver.start_expressions(f"""
        {RUN_THREAD}
        def count_stops(function):
            first_count = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
            for _ in range(100):
                function()
            return (resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - first_count) // 100
        socket.socket(socket.AF_UNIX).connect_ex("/absent")
        file, (reader, writer) = os.memfd_create("file"), os.pipe()
        sender, receiver = socket.socketpair()
        socket.send_fds(sender, [b"x"], [writer])
        received = socket.recv_fds(receiver, 1, 1)[1][0]
        device, replaced = os.open("/dev/zero", os.O_RDONLY), os.dup2(writer, 50)
        def pass_bytes(descriptor, size):
            os.write(descriptor, bytes(size)), os.read(reader, size)
    """)
    unwatched = ["os.write(file, bytes(8192)), os.pread(file, 8, 0)", "pass_bytes(writer, 4096)"]
    watched = [f"pass_bytes({name}, 4097)" for name in ("writer", "received", "replaced")]
    watched += ["os.pread(device, 8, 0)", "os.write(sender.fileno(), b'')"]
    counts = [driver.evaluate(f"count_stops(lambda: ({call}))") for call in unwatched + watched]
    assert counts == [0] * len(unwatched) + [2] * len(watched)


@pytest.mark.parametrize("pipe_count", [5, 100])
def test_new_pipes_need_a_bounded_number_of_filters(driver, pipe_count):
    def count_filters():
        return int(read_status(driver.list_ranks()[0].pid)["Seccomp_filters"])

    driver.start_expressions(RUN_THREAD)
    first_count = count_filters()
    driver.evaluate(f"len([os.pipe() for _ in range({pipe_count})])")
    assert min(pipe_count, 10) <= count_filters() - first_count <= MAX_WATCHED_COUNT + 1
