"""The attributes that a pool's thread has in a `threading.local`."""

import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim

SETUP = """
import threading
from concurrent.futures import ThreadPoolExecutor
local, pool = threading.local(), ThreadPoolExecutor(1)
def write_file(step):
    local.count = getattr(local, "count", 0) + 1
    np.save(output_directory / f"{comm.rank}_{local.count}", step)
"""


def test_counter_of_pool_thread_survives_reclaim(sandbox):
    step = "if step % 20 == 0: pool.submit(write_file, step)"
    sandbox.write_program(setup=SETUP, step=step, end="pool.shutdown()")
    assert_survives_reclaim(sandbox, "--takeover", "copy")


@pytest.mark.xfail(reason="HID-83", raises=AssertionError)
def test_counter_of_pool_thread_that_starts_after_step_0_is_exact_or_stops_job(sandbox):
    step = "if step % 20 == 1: pool.submit(write_file, step).result()"
    sandbox.write_program(setup=SETUP, step=step)
    assert_survives_reclaim(sandbox, "--takeover", "copy", error_pattern="state")
