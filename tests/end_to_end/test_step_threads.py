"""Daemon threads that a step starts."""

import threading
import time

from tests.sandbox.fault_runs import assert_survives_reclaim
from tests.sandbox.harness import wait_until
from tideover.output.worker_activity import is_in_endless_loop


def test_thread_that_sleeps_in_a_loop_before_it_writes_is_awaited(sandbox):
    sandbox.write_program(
        setup="""
        import threading

        def write_mark(step):
            deadline = time.monotonic() + 25 * float(sys.argv[1])
            while time.monotonic() < deadline:
                time.sleep(0.3)
            (output_directory / f"mark_{step}_{comm.rank}").write_text(str(step))
        """,
        step="""
        if step % 5 == 0:
            threading.Thread(target=write_mark, args=[step], daemon=True).start()
        """,
        end="time.sleep(2)",
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_thread_that_only_prints_until_a_flag_changes_is_a_timer():
    flags = [True]

    def report_progress():
        while flags:
            print("alive")
            time.sleep(0.1)

    (thread := threading.Thread(target=report_progress, daemon=True)).start()
    try:
        assert wait_until(lambda: is_in_endless_loop(thread), timeout_seconds=20)
    finally:
        flags.clear()
        thread.join()
