"""A signal that one thread dequeues ends no call of another, and only threads pay for that."""

import subprocess

import pytest

from tests.namespaces.harness import PROGRAM_DIRECTORY, read_status, wait_until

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


def test_exit_of_a_child_leaves_no_sleep_that_delays_a_capture(driver):
    """RANK-403: the kernel restarted the sleep without a stop, which hides the call's number."""
    compile_program(driver, "sleeping_parents.c")
    driver.start("./program")
    assert driver.read_value() == "reaped"
    driver.call("freeze")
    assert driver.call("capture")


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
