"""The local variables of a worker thread or process are saved."""

import pytest

from tests.hidden_state.test_unsaved_state import POLLING_THREAD_SETUP
from tests.sandbox.fault_runs import (
    DELAY_SETUP,
    assert_finishes_without_faults,
    assert_survives_node_loss,
    assert_survives_reclaim,
)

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
FEEDBACK_STEP = 'connection.send(state["u"])\nstate["u"] += np.sin(connection.recv())'
WRITER_SETUP = """
import multiprocessing
tasks = multiprocessing.Queue()

class Writer(multiprocessing.get_context("fork").Process):
    def run(self):
        samples, self.index = [], 0
        for sample in iter(tasks.get, None):
            samples.append(sample)
            if len(samples) == 33:
                np.save(output_directory / f"mean_{comm.rank}_{self.index}", np.mean(samples))
                samples.clear()
                self.index += 1

(writer := Writer()).start()
"""
QUEUE_SETUP = """
import multiprocessing
tasks, results = multiprocessing.Queue(), multiprocessing.Queue()

def serve_requests(key=None):
    for item in iter(tasks.get, None):
        %s
        results.put(value)

for _ in range(2):
    multiprocessing.get_context("fork").Process(target=serve_requests, daemon=True).start()
"""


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


@pytest.mark.parametrize(
    ("reset", "result"),
    [
        ("work[:] = 0", "count"),
        ("work[:] = 0", "next(numbers)"),
        ("if count % 70 == 0: work[:] = 0", "work"),
        ("work[0] = work[work < 0] = 0", "work"),
    ],
    ids=["count", "global_iterator", "periodic_sum", "partly_overwritten_sum"],
)
def test_variable_of_worker_process_survives_reclaim(sandbox, reset, result):
    setup = "numbers = iter(range(999))" + (PROCESS_SETUP % result).replace("work[:] = 0", reset)
    sandbox.write_program(setup=setup, step=FEEDBACK_STEP)
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_process_subclass_that_writes_means_survives_node_loss(sandbox):
    end = "tasks.put(None)\nwriter.join()"
    sandbox.write_program(
        setup=DELAY_SETUP + WRITER_SETUP, step="delay_rank_one(step)\ntasks.put(step)", end=end
    )
    assert_survives_node_loss(sandbox)


def test_workers_with_caches_and_one_queue_survive_reclaim(sandbox):
    sandbox.write_program(
        setup=QUEUE_SETUP % "if item != key: key, value = item, np.cos(item)",
        step='tasks.put(step % 3)\nstate["u"] += results.get()',
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


@pytest.mark.parametrize(
    ("loop", "start", "text"),
    [
        ("while True: count += receive()", "Process", "the operand count"),
        ("while True: count += receive()", "Thread", "the operand count"),
        ("for count in range(999): receive()", "Process", "serve.<locals>.count"),
    ],
)
def test_value_on_stack_of_worker_stops_job_with_its_name(sandbox, loop, start, text):
    setup = f"""
        from multiprocessing import Pipe, Process
        from threading import Thread
        connection, worker_connection = Pipe()
        def serve(count=0):
            {loop.replace("receive", "worker_connection.recv")}; worker_connection.send(count)
        {start}(target=serve, daemon=True).start()
        """
    sandbox.write_program(setup=setup, step="connection.send(1)\nconnection.recv()")
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert text in launcher.stderr_path.read_text()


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


def test_sum_that_first_request_of_each_step_resets_is_accepted(sandbox):
    setup = (PROCESS_SETUP % "work").replace("work[:] = 0", "if np.isscalar(field): work[:] = 0")
    step = f"connection.send(0)\nconnection.recv()\n{PROCESS_STEP}"
    sandbox.write_program(setup=setup, step=step, step_count=20)
    assert_finishes_without_faults(sandbox)


def test_work_array_that_is_filled_by_constant_indices_is_accepted(sandbox):
    reset = "; ".join(f"work[{index}] = 0" for index in range(4))
    setup = (PROCESS_SETUP % "work").replace("work[:] = 0", reset)
    sandbox.write_program(setup=setup, step=PROCESS_STEP, step_count=20)
    assert_finishes_without_faults(sandbox)


@pytest.mark.xfail(reason="HID-10: one unsavable value omits all variables", strict=True)
def test_array_beside_unsavable_value_in_worker_process_is_exact_or_stops_job(sandbox):
    setup = (PROCESS_SETUP % "work").replace("work[:] = 0", "work[work < 0] = next(numbers)")
    sandbox.write_program(
        setup="numbers = iter(set(range(999)))" + setup,
        step=PROCESS_STEP,
        end="""
        connection.send(0)
        (output_directory / str(comm.rank)).write_text(str(connection.recv()))
        """,
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy", error_pattern="state")


@pytest.mark.xfail(reason="HID-10: an unsavable counter may affect the output", strict=True)
def test_harmless_counter_of_workers_with_one_queue_is_accepted(sandbox):
    setup = QUEUE_SETUP % "key += 1; value = np.sign(key)"
    step = "tasks.put(step)\nresults.get()"
    sandbox.write_program(setup=setup.replace("key=None", "key=0"), step=step)
    assert_finishes_without_faults(sandbox)


def test_key_of_setting_in_worker_process_is_not_restored(sandbox):
    setup = """
        import multiprocessing
        connection, worker_connection = multiprocessing.Pipe()
        def serve_requests(current=None):
            for precision in iter(worker_connection.recv, None):
                if precision != current:
                    np.set_printoptions(current := precision)
                worker_connection.send(np.get_printoptions()["precision"])
        multiprocessing.get_context("fork").Process(target=serve_requests, daemon=True).start()
        """
    step = 'connection.send(1 + (step > 9))\nstate["u"] += connection.recv()'
    sandbox.write_program(setup=setup, step=step)
    assert_survives_reclaim(sandbox, "--takeover", "copy")


UNNOTICED_EFFECT = pytest.mark.xfail(reason="HID-10: an unsaved effect is unnoticed", strict=True)


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(
            "if field[0] != current: current = field[0]; np.save(io.BytesIO(), current)",
            marks=UNNOTICED_EFFECT,
        ),
        pytest.param("if count == 10: np.set_printoptions(3)", marks=UNNOTICED_EFFECT),
        pytest.param(
            "while current < count: np.set_printoptions(current := count)", marks=UNNOTICED_EFFECT
        ),
        pytest.param("figure.text(0, 0, count)", marks=UNNOTICED_EFFECT),
        "next(numbers)",
    ],
    ids=["key_with_output", "count_as_key", "inner_loop", "figure", "unsavable_value"],
)
def test_sum_in_omitted_worker_process_stops_job(sandbox, statement):
    setup = (PROCESS_SETUP % "work").replace("work[:] = 0", statement)
    sandbox.write_program(
        setup="import io, matplotlib.figure\nfigure = matplotlib.figure.Figure()"
        + "\nnumbers = iter(set(range(999)))"
        + setup.replace("serve_requests():", "serve_requests(current=0):"),
        step=PROCESS_STEP,
    )
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "steps change `serve_requests.<locals>" in launcher.stderr_path.read_text()


@pytest.mark.xfail(reason="HID-10: constant indices look like boundary values", strict=True)
def test_work_array_of_omitted_worker_process_is_accepted(sandbox):
    reset = "; ".join(["next(numbers)", *(f"work[{index}] = 0" for index in range(4))])
    setup = (PROCESS_SETUP % "work").replace("work[:] = 0", reset)
    sandbox.write_program(setup="numbers = iter(set(range(999)))" + setup, step=PROCESS_STEP)
    assert_finishes_without_faults(sandbox)


@pytest.mark.xfail(reason="HID-10: the counter looks like the period of an output", strict=True)
def test_setting_beside_periodic_output_is_exact_or_stops_job(sandbox):
    statement = "if count == 10: np.set_printoptions(3); io.StringIO().write('')"
    setup = (PROCESS_SETUP % "np.get_printoptions()['precision']").replace(
        "work += field", statement
    )
    end = "connection.send(0)\nnp.save(output_directory / str(comm.rank), connection.recv())"
    sandbox.write_program(setup="import io" + setup, step=PROCESS_STEP, end=end)
    assert_survives_reclaim(sandbox, "--takeover", "copy", error_pattern="state")


def test_worker_process_with_inner_loop_and_conditional_output_survives_reclaim(sandbox):
    setup = """
        import multiprocessing
        connection, worker_connection = multiprocessing.Pipe()
        def serve_requests():
            window, total, count, next_step = [], np.zeros(1), 0, 0
            for step in iter(worker_connection.recv, None):
                window.append(step)
                while len(window) > 5:
                    window.pop(0)
                total += step
                count += 1
                if count == 12:
                    total, count = np.zeros(1), 0
                if step >= next_step:
                    np.save(output_directory / f"{comm.rank}_{step}", total)
                    next_step = step + 17
                worker_connection.send(sum(window) + total[0])
        multiprocessing.get_context("fork").Process(target=serve_requests, daemon=True).start()
        """
    step = 'connection.send(step)\nstate["u"] += connection.recv()'
    sandbox.write_program(setup=setup, step=step)
    assert_survives_reclaim(sandbox, "--takeover", "copy")
