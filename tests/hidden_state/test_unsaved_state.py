"""Hidden state in libraries and in the environment is saved or found, whatever is exempted."""

import pytest

from tests.hidden_state.test_rehearsal import COUNTER_SETUP
from tests.sandbox.fault_runs import assert_survives_reclaim
from tests.sandbox.jobs import run_until_stopped

NUMBERING_THREAD_SETUP = """
import itertools, queue, threading
tasks, numbers = queue.Queue(), []

def number_tasks():
    for number in itertools.count():
        tasks.get()
        numbers.append(number)
        tasks.task_done()

threading.Thread(target=number_tasks, daemon=True).start()
"""
POOL_SETUP = """
import itertools, multiprocessing

def count_task(numbers=itertools.count()):
    return next(numbers)

pool = multiprocessing.get_context("fork").Pool(1)
"""
FLAG_THREAD_SETUP = """
import threading
is_requested, numbers = [False], []

def count_requests(count=0):
    while True:
        time.sleep(0.001)
        if is_requested[0]:
            numbers.append(count := count + 1)
            is_requested[0] = False

threading.Thread(target=count_requests, daemon=True).start()
"""
POLLING_THREAD_SETUP = """
import queue, threading
tasks, numbers = queue.Queue(), []

def sum_tasks(total=0):
    while True:
        time.sleep(0.001)
        if not tasks.empty():
            numbers.append(total := total + tasks.get())
            tasks.task_done()

threading.Thread(target=sum_tasks, daemon=True).start()
"""


def test_library_global_that_reaches_only_output(sandbox):
    sandbox.write_program(
        setup="os.call_count = 0",
        step="os.call_count += 1",
        end='np.save(output_directory / f"count_{comm.rank}.npy", os.call_count)',
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.run_with_reclaim(), expected)


def test_changed_environment_parameter_with_name_of_credential(sandbox):
    sandbox.write_program(step='state["u"] += float(os.environ["RUN_KEY"]) * step')
    sandbox.environment["RUN_KEY"] = "1"
    expected = sandbox.run_reference()
    run_until_stopped(sandbox)
    sandbox.environment["RUN_KEY"] = "2"
    sandbox.assert_output_or_error(sandbox.start_launcher(), expected, "RUN_KEY")


def test_ignore_divergence_keeps_input_check(sandbox):
    (path := sandbox.current_directory / "rate.txt").write_text("1")
    sandbox.write_program(step='state["u"] += np.loadtxt("rate.txt")')
    expected = sandbox.run_reference()
    run_until_stopped(sandbox, "--ignore-divergence")
    path.write_text("2")
    launcher = sandbox.start_launcher("--ignore-divergence")
    sandbox.assert_output_or_error(launcher, expected, "rate.txt")
    assert "--ignore-divergence" not in launcher.stderr_path.read_text()


def test_each_exemption_keeps_other_checks(sandbox):
    sandbox.write_program(
        setup="numbers = (index for index in set(range(99)))",
        step='state["u"] += next(numbers)',
        step_count=20,
    )
    launcher = sandbox.start_launcher("--ignore-divergence", "--ignore-check", "files")
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "resume with --ignore-check variables" in launcher.stderr_path.read_text()
    options = ("--spares", 0, "--ignore-divergence", "--ignore-check", "variables")
    launcher = sandbox.start_launcher(*options)
    assert launcher.wait_for_exit() == 0, launcher.describe_result()


def test_logged_warning_is_not_repeated_after_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import warnings
        log = open(output_directory / f"{comm.rank}.log", "w")
        warnings.showwarning = lambda message, *arguments: print(message, file=log)
        """,
        step='if step > 1: warnings.warn("the CFL number exceeds 1")',
    )
    assert_survives_reclaim(sandbox)


def test_read_only_array_of_objects_keeps_its_flag(sandbox):
    sandbox.write_program(
        step="""
        if step == 5:
            state["names"] = np.array(["a", None])
            state["names"].flags.writeable = False
        """,
        end='(output_directory / f"{comm.rank}").write_text(str(state["names"].flags.writeable))',
    )
    assert_survives_reclaim(sandbox)


@pytest.mark.parametrize(
    ("setup", "step", "result"),
    [
        pytest.param(
            COUNTER_SETUP,
            "count_call()",
            "count_call()",
            marks=pytest.mark.xfail(reason="K1: unsaved state reaches only the final output"),
        ),
        pytest.param(
            COUNTER_SETUP,
            'os.system("true"); state["u"] += count_call()',
            "None",
        ),
        pytest.param(
            "stamp, stamps = str(time.time_ns()), set()",
            "stamps.add(stamp)",
            "len(stamps)",
        ),
        pytest.param(
            NUMBERING_THREAD_SETUP,
            "tasks.put(step); tasks.join()",
            "numbers[-1]",
        ),
        pytest.param(
            COUNTER_SETUP,
            'os.popen("true").close(); state["u"] += count_call()',
            "None",
        ),
        pytest.param(
            COUNTER_SETUP,
            'os.waitpid(os.fork() or os._exit(0), 0); state["u"] += count_call()',
            "None",
            marks=pytest.mark.xfail(reason="K2: a step that forks has no rehearsal"),
        ),
        pytest.param(
            "stamp, stamps = str(time.time_ns()), set()\nos.mkdir(f'scratch_{stamp}')",
            "step and stamps.add(stamp)",
            "len(stamps)",
            marks=pytest.mark.xfail(reason="K6: text that names an outside path changes"),
        ),
        *(
            pytest.param(
                f"stamps, values = set(), {container}",
                "step and stamps.update(values)",
                "len(stamps)",
                marks=pytest.mark.xfail(reason="K6: each process keeps its own text"),
            )
            for container in (
                "['']\nvalues.append(str(time.time_ns()))",
                "{}\nvalues[str(time.time_ns())] = 0",
                "[f'{time.time_ns()}_{os.getpid()}']",
            )
        ),
        pytest.param(
            POOL_SETUP,
            "pool.apply(count_task)",
            "pool.apply(count_task)",
            marks=pytest.mark.xfail(reason="HID-10: a pool's processes are not saved"),
        ),
        pytest.param(
            FLAG_THREAD_SETUP,
            "is_requested[0] = True\nwhile is_requested[0]: time.sleep(0.001)",
            "numbers[-1]",
            marks=pytest.mark.xfail(reason="HID-10: a thread that polls a flag is like a timer"),
        ),
        pytest.param(
            "import logging\nformatter = logging.Formatter()",
            "if step == 30: formatter.datefmt = '%Y'",
            "formatter.datefmt",
            marks=pytest.mark.xfail(reason="K1: an attribute of a library's object from set-up"),
        ),
        pytest.param(
            POLLING_THREAD_SETUP,
            "tasks.put(step); tasks.join()",
            "numbers[-1]",
        ),
        pytest.param(
            "import queue\nresults = queue.SimpleQueue()",
            "results.put(step)",
            "results.qsize()",
        ),
    ],
    ids=[
        "final_output",
        "child_process",
        "text_from_clock",
        "thread_local_count",
        "popen",
        "fork",
        "text_in_outside_path",
        "text_in_mixed_list",
        "text_as_key",
        "text_with_process_id",
        "pool",
        "thread_that_polls_flag",
        "attribute_of_library_object",
        "polling_thread",
        "simple_queue",
    ],
)
def test_remaining_hidden_state_is_exact_or_stops_job(sandbox, setup, step, result):
    end = f'(output_directory / f"result_{{comm.rank}}.txt").write_text(str({result}))'
    sandbox.write_program(setup=setup, step=step, end=end)
    assert_survives_reclaim(sandbox, "--takeover", "copy", error_pattern="state")


def test_values_from_clock_that_setup_inserts_survive_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        seeds, stamps = [], set()
        stamp = str(time.time_ns())
        seeds.append(time.time_ns())
        stamps.add(stamp)
        state["seed"] = seeds[0]
        """,
        end='assert stamp in stamps and seeds == [state.pop("seed")]',
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_stamp_in_names_of_output_file_and_scratch_directory_survives_reclaim(sandbox):
    sandbox.write_program(
        setup='stamp = str(time.time_ns())\nos.mkdir(f"scratch_{stamp}")',
        step="""
        with open(output_directory / f"history_{stamp}", "a") as file:
            print(step, os.listdir(f"scratch_{stamp}"), file=file)
        """,
        end='(output_directory / f"history_{stamp}").rename(output_directory / str(comm.rank))',
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_changed_environment_variable_that_child_process_reads(sandbox):
    sandbox.write_program(
        step='if step == 199: state["u"] += int(os.popen("echo $MODEL_RATE").read())'
    )
    sandbox.environment["MODEL_RATE"] = "1"
    expected = sandbox.run_reference()
    run_until_stopped(sandbox)
    sandbox.environment["MODEL_RATE"] = "2"
    sandbox.assert_output_or_error(sandbox.start_launcher(), expected, "MODEL_RATE")


@pytest.mark.parametrize(
    "source",
    [
        "import os\nprint(os.environ['MODEL_RATE'])",
        "import os\nname = 'model_rate'.upper()\nprint(os.environ[name])",
        "import os\nos.system('print-rate')",
        pytest.param(
            "import os\nprint(os.environ[open('name.txt').read()])",
            marks=pytest.mark.xfail(reason="K10: a child reads the name from a file", strict=True),
        ),
    ],
    ids=["constant_name", "computed_name", "search_path", "name_in_file"],
)
def test_changed_environment_variable_that_script_reads(sandbox, source):
    (sandbox.current_directory / "rate.py").write_text(source)
    (sandbox.current_directory / "name.txt").write_text("MODEL_RATE")
    (directory := sandbox.root / "tools").mkdir()
    (directory / "print-rate").write_text("#!/bin/sh\necho $MODEL_RATE")
    (directory / "print-rate").chmod(0o755)
    sandbox.environment["PATH"] += f":{directory}"
    sandbox.write_program(
        setup="import subprocess",
        step="""
        if step in (1, 199):
            state["u"] += int(subprocess.check_output([sys.executable, "rate.py"]))
        """,
    )
    sandbox.environment["MODEL_RATE"] = "1"
    run_until_stopped(sandbox)
    sandbox.environment["MODEL_RATE"] = "2"
    launcher = sandbox.start_launcher()
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "MODEL_RATE has another value" in launcher.stderr_path.read_text()


def test_local_variables_of_queue_worker_survive_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import queue, threading
        tasks = queue.Queue()

        def sum_fields():
            count, total = 0, np.zeros(4)
            while (field := tasks.get()) is not None:
                count += 1
                total += field
            np.save(output_directory / f"mean_{comm.rank}.npy", total / count)

        (worker := threading.Thread(target=sum_fields)).start()
        """,
        step='tasks.put(state["u"].copy())',
        end="tasks.put(None); worker.join()",
    )
    assert_survives_reclaim(sandbox)


@pytest.mark.xfail(reason="K1, HID-40: a registration in a library is not saved", strict=True)
def test_registered_mime_type_survives_reclaim(sandbox):
    sandbox.write_program(
        setup="import mimetypes",
        step='step == 1 and mimetypes.add_type("model/ocean", ".ocean")',
        end='mimetypes.types_map[".ocean"]',
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_registration_in_general_package_survives_reclaim(sandbox):
    sandbox.write_program(
        setup="import csv\nis_registered = False",
        step="""
        global is_registered
        if step and not is_registered:
            csv.register_dialect("model", delimiter=";")
            is_registered = True
        """,
        end='csv.get_dialect("model")',
    )
    assert_survives_reclaim(sandbox, "--takeover", "copy")


def test_batch_of_queue_worker_survives_reclaim(sandbox):
    sandbox.write_program(
        setup="""
        import queue, threading
        tasks = queue.Queue()

        def write_batches():
            while True:
                batch = []
                while len(batch) < 199:
                    match tasks.get():
                        case str(text):
                            name = text
                        case number:
                            batch.append((name, number))
                    len(batch) < 199 and tasks.task_done()
                (output_directory / f"batch_{comm.rank}").write_text(str(batch))
                tasks.task_done()

        threading.Thread(target=write_batches, daemon=True).start()
        tasks.put("spin-up")
        """,
        step='tasks.put("production" if step == 5 else step)',
        end="tasks.join()",
    )
    assert_survives_reclaim(sandbox)
