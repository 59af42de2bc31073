"""The loss of any process of a sandbox ends all others, and leaves no mount."""

import signal
from pathlib import Path

import psutil
import pytest

from tests.namespaces.harness import TIMEOUT_SECONDS, has_ended, stop_process, wait_until
from tideover.sandbox.sandbox import STOP_SIGNAL
from tideover.support.libc import Call

NODE_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2)
MKDIR_CALL = Call.MKDIR if Call.MKDIR >= 0 else Call.MKDIRAT
# Stands for the agent: it stays the parent of the command.
PARENT = ("sh", "-c", '"$@"; exit', "sh")
START_DAEMON = "subprocess.Popen('setsid sleep infinity &', shell=True).wait()"


def block_rank_on_file_server(driver):
    """The server reads a refused write and never answers it, so not even SIGKILL ends the rank."""
    driver.write_line("os.mkdir('/outside')")
    driver.wait_until_in_call(MKDIR_CALL)


def start_ranks(driver, **options):
    driver.enter(has_file_server=True, **options)
    driver.start_expressions(
        f"descriptor = os.open('file', os.O_CREAT | os.O_RDWR); {START_DAEMON}"
    )
    return psutil.Process(driver.keeper.pid).children(recursive=True)


@pytest.mark.parametrize("is_rank_blocked", [False, True])
@pytest.mark.parametrize("victim", ["supervisor", "file_server", "stop_signal", "keeper"])
def test_loss_of_one_process_ends_all(driver, victim, is_rank_blocked):
    """OPS-30: a killed rank's worker continued."""
    processes = start_ranks(driver)
    assert len(processes) == 4
    if is_rank_blocked:
        block_rank_on_file_server(driver)
    {
        "supervisor": driver.get_supervisor().kill,
        "file_server": driver.get_file_server().kill,
        "stop_signal": lambda: driver.keeper.send_signal(STOP_SIGNAL),
        "keeper": driver.keeper.kill,
    }[victim]()
    exit_code = driver.keeper.wait(TIMEOUT_SECONDS)
    if victim == "keeper":
        wait_until(lambda: all(map(has_ended, processes)))
    else:
        assert exit_code == 128 + signal.SIGKILL
        assert all(map(has_ended, processes))
    assert str(driver.directory) not in Path("/proc/self/mountinfo").read_text()


def test_loss_of_the_agent_ends_all(driver):
    processes = start_ranks(driver, wrapper=PARENT)
    assert len(processes) == 5
    driver.keeper.kill()
    assert wait_until(lambda: all(map(has_ended, processes)))


def test_exit_of_the_supervisor_ends_a_rank_that_waits_for_the_file_server(driver):
    processes = start_ranks(driver)
    block_rank_on_file_server(driver)
    with pytest.raises(EOFError):
        driver.call("evaluate", "os._exit(3)")
    assert driver.keeper.wait(TIMEOUT_SECONDS) == 3
    assert all(map(has_ended, processes))


def test_rank_sees_no_error_of_a_lost_file_server(driver):
    """A script would otherwise ignore ENOTCONN, and exit with 0. The keeper is late here."""
    start_ranks(driver)
    keeper, server = psutil.Process(driver.keeper.pid), driver.get_file_server()
    stop_process(keeper)
    try:
        server.kill()
        wait_until(lambda: has_ended(server) and server.num_threads() == 1)
        driver.write_line("os.mkdir('directory')")
        driver.wait_until_in_call(MKDIR_CALL)
        assert driver.call("get_events") == []
        assert driver.read_available() == b""
    finally:
        keeper.send_signal(signal.SIGCONT)
    assert driver.keeper.wait(TIMEOUT_SECONDS) == 128 + signal.SIGKILL


def test_signals_to_all_of_a_nodes_processes_change_nothing(driver):
    processes = [*start_ranks(driver), psutil.Process(driver.keeper.pid)]
    for number in NODE_SIGNALS:
        for process in processes:
            process.send_signal(number)
    assert driver.evaluate("os.write(descriptor, b'data'), os.fsync(descriptor)") == [4, None]
    assert driver.call("get_events") == []
    assert not any(map(has_ended, processes))
