"""A freeze stops every thread at a point where it can be saved, or asks for a retry."""

import contextlib
import signal

import pytest

from tests.namespaces.harness import has_ended, read_status, stop_process, wait_until
from tideover.errors import RetryError
from tideover.support import procfs
from tideover.support.libc import Call


def test_freeze_holds_exactly_the_live_threads_while_processes_come_and_go(driver):
    pid = driver.start_program("process_churn")
    freeze_count = round_count = 0
    while freeze_count < 100 or round_count < 5:
        with contextlib.suppress(RetryError):
            contexts = driver.call("freeze")
            processes = [process for process in driver.list_ranks() if not has_ended(process)]
            states = [read_status(item.id)["State"] for p in processes for item in p.threads()]
            assert states == ["t (tracing stop)"] * sum(map(len, contexts.values()))
            freeze_count += 1
        driver.call("thaw")
        if driver.has_line():
            assert driver.read_value() == "round"
            round_count += 1
    driver.write_line()
    assert driver.wait_for_exit(pid) == 0


def test_parents_precede_their_children(driver):
    driver.call("evaluate", "open('/proc/sys/kernel/ns_last_pid', 'wb', 0).write(b'500')")
    parent_pid = driver.start_expressions()
    driver.call("evaluate", "open('/proc/sys/kernel/ns_last_pid', 'wb', 0).write(b'100')")
    child_pid = driver.evaluate("subprocess.Popen(['sleep', 'infinity']).pid")
    assert list(driver.freeze_and_thaw()) == [parent_pid, child_pid] == [501, 101]


@pytest.mark.parametrize("action", ["signal.SIG_IGN", "lambda *_: None"])
@pytest.mark.parametrize("clock", ["monotonic", "process_time"])
def test_thread_is_never_frozen_in_the_vdso(driver, action, clock):
    """The steps out of it use SIGTRAP, whose action and mask must stay."""
    pid = driver.start_expressions(f"""
        signal.signal(signal.SIGTRAP, {action})
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTRAP])
    """)
    driver.restore()
    (process,) = driver.list_ranks()

    def read_signal_sets():
        return [read_status(process.pid)[key] for key in ("SigIgn", "SigCgt", "SigBlk", "SigPnd")]

    expected_sets, addresses = read_signal_sets(), procfs.find_vdso(process.pid)
    driver.write_line(f"print(0) or min(iter(time.{clock}, None))")
    driver.read_value()
    for _ in range(40):
        assert driver.freeze_and_thaw()[pid][pid].instruction_pointer not in addresses
    assert read_signal_sets() == expected_sets


def test_freeze_ends_if_the_steps_out_of_the_vdso_are_slower_than_the_clocks_tick(driver):
    """The vDSO reads the clock again if the kernel has updated it meanwhile."""
    driver.call("slow_down_steps")
    pid = driver.start_expressions()
    addresses = procfs.find_vdso(driver.list_ranks()[0].pid)
    driver.write_line("print(0) or min(iter(time.monotonic, None))")
    driver.read_value()
    for _ in range(20):
        assert driver.freeze_and_thaw()[pid][pid].instruction_pointer not in addresses


def test_process_without_its_main_thread_asks_for_a_retry(driver):
    """The tracer defers that exit, unless the thread may hold a robust mutex."""
    driver.start_expressions("threading.Thread(target=signal.pause).start()")
    driver.evaluate("call_kernel(Call.SET_ROBUST_LIST, 8, 24)")
    driver.write_line("call_kernel(Call.EXIT, 0)")
    wait_until(lambda: has_ended(driver.list_ranks()[0]))
    with pytest.raises(RetryError, match=r"the main thread of process \d+ has exited"):
        driver.call("freeze")


def test_freeze_waits_for_a_reply_of_the_file_server_and_times_out(file_driver):
    """The stop follows the reply, and the call succeeds."""
    file_driver.start_expressions()
    server = file_driver.get_file_server()
    stop_process(server)
    file_driver.write_line("call_kernel(Call.MKDIRAT, -100, b'directory', 0o755)")
    file_driver.wait_until_in_call(Call.MKDIRAT)
    with pytest.raises(RetryError, match=r"did not stop within 0.2 s"):
        file_driver.call("freeze", 0.2)
    server.send_signal(signal.SIGCONT)
    file_driver.freeze_and_thaw()
    assert file_driver.read_value() == 0
