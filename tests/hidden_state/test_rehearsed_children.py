"""Steps that use child processes or OpenMP are rehearsed."""

from textwrap import dedent

import pytest

from tests.hidden_state.test_rehearsal import COUNTER_SETUP, assert_hidden_state_is_found
from tests.sandbox.fault_runs import assert_finishes_without_faults

# Set-up code, and a step that computes `value`.
STEPS = {
    "pipes": (
        "from subprocess import DEVNULL, PIPE, Popen, run",
        """
        with Popen(["cat"], stdin=PIPE, stdout=PIPE, stderr=DEVNULL, text=True) as child:
            print(step, 2, sep="\\n", file=child.stdin)
            child.stdin.close()
            value = sum(map(int, child.stdout))
        value += int(os.popen(f"echo {step}").read()) + run("exit 3", shell=True).returncode
        value += int(Popen(["echo", str(step)], stdout=PIPE).communicate()[0])
        """,
    ),
    "pool": (
        "import multiprocessing\npool = multiprocessing.get_context('fork').Pool(1)",
        "value = sum(pool.map(abs, [step, -2]))",
    ),
    "executor": (
        "import concurrent.futures\nexecutor = concurrent.futures.ProcessPoolExecutor(1)",
        "value = sum(executor.map(abs, [step, -2]))",
    ),
    "openmp": (
        """
        import ctypes
        openmp, parts = ctypes.CDLL("libgomp.so.1"), np.zeros(2)

        @ctypes.CFUNCTYPE(None, ctypes.c_size_t)
        def fill_part(step):
            parts[openmp.omp_get_thread_num()] = step
        """,
        "openmp.GOMP_parallel(fill_part, ctypes.c_size_t(step), 2, 0)\nvalue = parts.sum()",
    ),
}


@pytest.mark.parametrize("name", STEPS)
def test_rehearsal_finds_hidden_state(sandbox, name):
    setup, step = map(dedent, STEPS[name])
    step += '\nstate["u"] += value + count_call()'
    sandbox.write_program(setup=COUNTER_SETUP + setup, step=step)
    assert_hidden_state_is_found(sandbox)


@pytest.mark.parametrize("name", STEPS)
def test_rehearsal_accepts_correct_program(sandbox, name):
    setup, step = map(dedent, STEPS[name])
    sandbox.write_program(setup=setup, step=step + '\nstate["u"] += value', step_count=12)
    expected = sandbox.run_reference()
    sandbox.assert_output(launcher := sandbox.start_launcher("--spares", 0), expected)
    assert "is incomplete" not in launcher.stderr_path.read_text()


def test_recorded_function_can_be_passed_to_pool(sandbox):
    sandbox.write_program(
        setup="import subprocess\n" + STEPS["pool"][0],
        step='assert pool.map(os.system, ["true"]) == pool.map(subprocess.call, ["true"])',
        step_count=12,
    )
    assert_finishes_without_faults(sandbox)
