"""The local variables of a worker thread are saved. Those of a worker process stop the job."""

import pytest

from tests.hidden_state.test_unsaved_state import POLLING_THREAD_SETUP
from tests.sandbox.fault_runs import assert_finishes_without_faults, assert_survives_reclaim

BARRIER_THREAD_SETUP = """
import threading
barrier, numbers = threading.Barrier(2), []

def sum_fields(total=0.0):
    while True:
        barrier.wait()
        numbers.append(total := total + state["u"][0])
        barrier.wait()

threading.Thread(target=sum_fields, daemon=True).start()
"""
PROCESS_SETUP = """
import multiprocessing
connection, worker_connection = multiprocessing.Pipe()

def serve_requests():
    count, work = 0, np.zeros(4)
    while (field := worker_connection.recv()) is not None:
        count += 1
        print(count, file=sys.stderr)
        work[:] = 0
        work += field
        worker_connection.send(%s)

multiprocessing.get_context("fork").Process(target=serve_requests, daemon=True).start()
"""
PROCESS_STEP = 'connection.send(state["u"])\nconnection.recv()'


@pytest.mark.parametrize(
    ("setup", "step"),
    [
        (POLLING_THREAD_SETUP, "tasks.put(step); tasks.join()"),
        (BARRIER_THREAD_SETUP, "barrier.wait(); barrier.wait()"),
    ],
    ids=["polling", "barrier"],
)
def test_sum_in_thread_survives_reclaim(sandbox, setup, step):
    end = '(output_directory / f"sum_{comm.rank}").write_text(str(numbers[-1]))'
    sandbox.write_program(setup=setup, step=step, end=end)
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_count_in_worker_process_stops_job_with_its_name(sandbox):
    sandbox.write_program(setup=PROCESS_SETUP % "count", step=PROCESS_STEP)
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "count in the worker process" in launcher.stderr_path.read_text()


def test_periodic_sum_in_worker_process_stops_job_with_its_name(sandbox):
    reset = "if field[0] % 50 == 0: print(work); work[:] = 0"
    setup = (PROCESS_SETUP % "work").replace("work[:] = 0", reset).replace("zeros(4)", "ones(4)")
    sandbox.write_program(setup=setup, step=PROCESS_STEP)
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "work in the worker process" in launcher.stderr_path.read_text()


def test_worker_process_with_printed_count_and_work_array_survives_reclaim(sandbox):
    sandbox.write_program(setup=PROCESS_SETUP % "work", step=PROCESS_STEP)
    assert_survives_reclaim(sandbox)


def test_worker_process_that_updates_shared_memory_finishes(sandbox):
    setup = (PROCESS_SETUP % "0").replace("work[:] = 0", "np.sin(field, out=work); shared[:] += 1")
    sandbox.write_program(
        setup='import multiprocessing\nshared = np.frombuffer(multiprocessing.RawArray("d", 4))'
        + setup,
        step=f'shared[:] = step\n{PROCESS_STEP}\nstate["u"] += shared',
        step_count=20,
    )
    assert_finishes_without_faults(sandbox)


def test_work_array_that_nested_block_overwrites_is_accepted(sandbox):
    setup = (PROCESS_SETUP % "work").replace(
        "work[:] = 0", "for index in range(4): work[index] = 0"
    )
    sandbox.write_program(setup=setup, step=PROCESS_STEP, step_count=20)
    assert_finishes_without_faults(sandbox)


def test_sum_with_boundary_value_stops_job_with_its_name(sandbox):
    setup = (PROCESS_SETUP % "work").replace("work[:] = 0", "work[0] = 0")
    sandbox.write_program(setup=setup, step=PROCESS_STEP, step_count=20)
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "work in the worker process" in launcher.stderr_path.read_text()


@pytest.mark.xfail(reason="HID-10: what a callee keeps in a worker process is lost", strict=True)
def test_iterator_in_worker_process_is_exact_or_stops_job(sandbox):
    sandbox.write_program(
        setup="numbers = iter(range(999))" + PROCESS_SETUP % "next(numbers)",
        step=PROCESS_STEP,
        end="""
        connection.send(0)
        (output_directory / str(comm.rank)).write_text(str(connection.recv()))
        """,
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy", error_pattern="state")


@pytest.mark.xfail(reason="HID-10: the source does not show that each step resets it", strict=True)
def test_sum_that_first_request_of_each_step_resets_is_accepted(sandbox):
    setup = (PROCESS_SETUP % "work").replace("work[:] = 0", "if np.isscalar(field): work[:] = 0")
    step = f"connection.send(0)\nconnection.recv()\n{PROCESS_STEP}"
    sandbox.write_program(setup=setup, step=step, step_count=20)
    assert_finishes_without_faults(sandbox)


@pytest.mark.xfail(reason="HID-10: constant indices look like boundary values", strict=True)
def test_work_array_that_is_filled_by_constant_indices_is_accepted(sandbox):
    reset = "; ".join(f"work[{index}] = 0" for index in range(4))
    setup = (PROCESS_SETUP % "work").replace("work[:] = 0", reset)
    sandbox.write_program(setup=setup, step=PROCESS_STEP, step_count=20)
    assert_finishes_without_faults(sandbox)


@pytest.mark.xfail(reason="HID-10: a masked assignment counts as a reset", strict=True)
def test_sum_with_masked_assignment_stops_job(sandbox):
    setup = (PROCESS_SETUP % "work").replace("work[:] = 0", "work[work < 0] = 0")
    sandbox.write_program(setup=setup, step=PROCESS_STEP, step_count=20)
    assert sandbox.start_launcher("--spares", 0).wait_for_exit() == 1
