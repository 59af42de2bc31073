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
        setup="numbers = (index for index in range(99))",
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
            marks=pytest.mark.xfail(reason="K2: a step that starts a process has no rehearsal"),
        ),
        pytest.param(
            "stamp, stamps = str(time.time_ns()), set()",
            "stamps.add(stamp)",
            "len(stamps)",
            marks=pytest.mark.xfail(reason="K6: text from the clock changes at a replacement"),
        ),
        pytest.param(
            NUMBERING_THREAD_SETUP,
            "tasks.put(step); tasks.join()",
            "numbers[-1]",
            marks=pytest.mark.xfail(reason="HID-10: the local variables of a thread are lost"),
        ),
    ],
    ids=["final_output", "child_process", "text_from_clock", "thread_local_count"],
)
def test_remaining_hidden_state_is_exact_or_stops_job(sandbox, setup, step, result):
    end = f'(output_directory / f"result_{{comm.rank}}.txt").write_text(str({result}))'
    sandbox.write_program(setup=setup, step=step, end=end)
    assert_survives_reclaim(sandbox, "--takeover", "copy", error_pattern="state")


@pytest.mark.xfail(reason="K10: a variable that a child process reads is not compared")
def test_changed_environment_variable_that_child_process_reads(sandbox):
    sandbox.write_program(
        step='if step == 199: state["u"] += int(os.popen("echo $MODEL_RATE").read())'
    )
    sandbox.environment["MODEL_RATE"] = "1"
    expected = sandbox.run_reference()
    run_until_stopped(sandbox)
    sandbox.environment["MODEL_RATE"] = "2"
    sandbox.assert_output_or_error(sandbox.start_launcher(), expected, "MODEL_RATE")
