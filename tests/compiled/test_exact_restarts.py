"""The checks of a restart neither stop a correct model nor change its result."""

import pickle
import socket
import time

import pytest

from tests.compiled.test_inexact_restarts import (
    MARKER_OPTIONS,
    PRINT_MARKER,
    READ_RESTART,
    WRITE_RESTART,
    assert_error,
    build_client_model,
)
from tests.compiled.test_working_directory import (
    CLIENT_SETUP,
    CLIENT_STEP,
    build_gated_model,
    run_with_resume,
)
from tests.sandbox.compiled_models import (
    build_model,
    get_client_flags,
    run_job,
    run_reference,
    start_job,
)
from tests.sandbox.harness import PYTHON, TIDEOVER
from tideover.rank.compiled.log_comparison import has_equal_records
from tideover.rank.compiled.pickle_comparison import are_equal_pickles


@pytest.mark.parametrize(
    "statement",
    [
        'fputs("x", file = fopen("PATH", "a")), fclose(file)',
        'u += symlink("PATH", "link"), fputs("x", file = fopen("link", "a")), fclose(file)',
        'u += system("printf x >> PATH")',
    ],
    ids=["path", "link", "child"],
)
def test_trial_at_the_exit_repeats_no_outside_effect(sandbox, statement):
    path = sandbox.current_directory / "results.txt"
    end = f"if (!rank) {statement.replace('PATH', str(path))};"
    build_gated_model(sandbox, uses_client=True, end=end)
    launcher = run_with_resume(sandbox)
    assert launcher.returncode == 0, launcher.describe_result()
    assert path.read_text() == "x"


def test_trial_at_the_exit_repeats_no_connection_of_a_child(sandbox):
    with socket.create_server(("127.0.0.1", 0)) as server:
        command = f"bash -c ': > /dev/tcp/127.0.0.1/{server.getsockname()[1]}'"
        build_gated_model(sandbox, uses_client=True, end=f'if (!rank) u += system("{command}");')
        launcher = run_with_resume(sandbox)
        assert launcher.returncode == 0, launcher.describe_result()
        server.setblocking(False)
        server.accept()[0].close()
        with pytest.raises(BlockingIOError):
            server.accept()


def test_recreated_history_file_with_a_header_is_reported_after_an_equal_trial(sandbox):
    setup = 'if (!rank) fputs("header", file = fopen("history", "w")), fclose(file);'
    step = f"""
    if (!rank && step > 1) fputs("x", file = fopen("history", "a")), fclose(file);
    if (!access("{sandbox.root}/gate", F_OK)) usleep(20000);
    """
    step += CLIENT_STEP.replace("100", "5000")
    flags = (*get_client_flags(), "-include", "tideover.h")
    build_model(sandbox, "c", 5000, flags=flags, setup=CLIENT_SETUP + setup, step=step)
    (sandbox.root / "gate").touch()
    launcher = start_job(sandbox)
    assert sandbox.wait_for_step(259)
    sandbox.run_tideover("stop")
    assert launcher.wait_for_exit() == 130, launcher.describe_result()
    (sandbox.root / "gate").unlink()
    assert_error(run_job(sandbox), "overwrote 'history'", "checkpoint is intact")


def test_model_may_remove_an_appended_file_in_the_step_after_a_restart(sandbox):
    step = """
    sprintf(path, "spool.%d", rank);
    if (step < 30) fputs("x", file = fopen(path, "a")), fclose(file);
    else if (!getenv("GATE_PATH") || access(getenv("GATE_PATH"), F_OK)) remove(path);
    """
    build_gated_model(sandbox, uses_client=True, step=step)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_with_resume(sandbox), expected)


@pytest.mark.parametrize(
    "statement",
    [
        r'if (!count++) fprintf(file, "=== Ocean 1.2 ===\nfirst step is %d\n", step)',
        r'fprintf(file, "elapsed %d s\n", ++count / 100)',
    ],
    ids=["start_line", "coarse_timer"],
)
def test_log_that_differs_in_no_result_is_accepted(sandbox, statement):
    step = rf"""
    sprintf(path, "log.%d", rank);
    file = fopen(path, "a");
    {statement};
    fprintf(file, "step %d u %a\n", step, u), fclose(file);
    """
    build_client_model(sandbox, setup="int count = 0;", step=step)
    expected = run_reference(sandbox)
    sandbox.assert_output(launcher := run_job(sandbox), expected)
    assert "start-up messages or timers in 'log." in launcher.stderr_path.read_text()


@pytest.mark.parametrize(
    ("name", "job_text", "trial_text", "expected"),
    [
        ("run.txt", "1 0.5;2 0.7", "1 0.5;restarted at t = 1.0;2 0.7", True),
        ("run.txt", "started at step 0", "started at step 20", True),
        ("run.txt", "u 0.5 cpu time: 1.5", "u 0.5 cpu time: 0.5", True),
        ("run.txt", "NOW:01 u 0.5", "NOW:09 u 0.5", True),
        ("run.txt", "u 0.5 (3 s elapsed)", "u 0.5 (0 s elapsed)", True),
        ("run.txt", "u 0.5 elapsed 3 s", "u 0.5 elapsed 0 s", True),
        ("run.log", "t 2 s elapsed 0 s", "t 1 s elapsed 0 s", False),
        ("run.log", "beached since start: 434", "beached since start: 119", False),
        (
            "run.log",
            "mean over the elapsed period: 0.5",
            "mean over the elapsed period: 0.6",
            False,
        ),
        ("run.log", "tau_wall = 0.5 step = 2", "tau_wall = 0.6 step = 2", False),
        ("run.log", "elapsed days 60.0", "elapsed days 1.0", False),
        ("run.log", "took 12 iterations", "took 15 iterations", False),
        ("run.txt", "Elapsed time: 0 h 1 min 5 s", "Elapsed time: 0 h 0 min 2 s", True),
        ("run.txt", "Wall clock time: 0.2 hours", "Wall clock time: 0.1 hours", True),
        ("run.txt", "Elapsed time of the loop: 5 s", "Elapsed time of the loop: 1 s", True),
        ("run.log", "elapsed time = 5184000.0 s", "elapsed time = 1728000.0 s", False),
        ("run.log", "elapsed 4000 ms", "elapsed 1000 ms", True),
        pytest.param(
            *("run.log", "elapsed time = 0.60", "elapsed time = 0.20", False),
            marks=pytest.mark.xfail(
                reason="EXEC-31: a small model time has a timer's label", strict=True
            ),
        ),
        ("run.log", "cpu 1.5 u 0.5", "cpu 0.5 u 0.6", False),
        ("run.log", "3 s elapsed, u 0.5", "0 s elapsed, u 0.6", False),
        ("run.log", "time 2.0 s", "time 1.0 s", False),
        ("run.log", "mean since start 0.5", "mean since start 0.6", False),
        ("run.log", "u 0.5;u -1e-07", "u 0.5;restarted;u 0.5;u -1e-07", False),
        ("run.log", "u 0.5;u 0.7", "restarted;u 0.7", False),
        ("series.csv", "step,u;1,0.5;2,0.7", "step,u;1,0.5;step,u;2,0.7", False),
    ],
)
def test_only_start_lines_and_timers_may_differ(tmp_path, name, job_text, trial_text, expected):
    start_time, paths = time.time(), (tmp_path / name, tmp_path / "trial")
    for path, text in zip(paths, (job_text, trial_text), strict=True):
        path.write_text(f"{text};".replace(";", "\n").replace("NOW", time.strftime("%H:%M")))
    assert has_equal_records(*paths, start_time) == expected


@pytest.mark.parametrize("value", ["u", "sum"])
def test_result_beside_a_fine_timer_is_compared(sandbox, value):
    step = rf"""
    sprintf(path, "log.%d", rank), sum += u;
    fprintf(file = fopen(path, "a"), "%.9f cpu %d\n", {value}, getpid()), fclose(file);
    """
    build_client_model(sandbox, setup="double sum = 0;", step=step)
    launcher = run_job(sandbox)
    assert launcher.returncode == (value == "sum"), launcher.describe_result()
    assert ("restart is not exact" in launcher.stderr_path.read_text()) == (value == "sum")


def test_difference_at_the_exit_fails_each_resume_until_it_is_accepted(sandbox):
    sections = {"setup": "double sum = 0;", "step": "sum += u;", "end": "u = sum / step;"}
    build_gated_model(sandbox, uses_client=True, **sections)
    assert_error(run_with_resume(sandbox), "differ at the exit")
    assert_error(run_job(sandbox), "differ at the exit", "--ignore-divergence")
    assert sandbox.run_tideover("check").returncode == 1
    launcher = run_job(sandbox, "--ignore-divergence")
    assert launcher.returncode == 0, launcher.describe_result()
    assert "found a divergence" in sandbox.run_tideover("check").stdout_path.read_text()


def test_verify_refuses_an_outside_write_of_a_model_with_restart_files(sandbox):
    (path := sandbox.current_directory / "history").write_text("earlier")
    build_client_model(
        sandbox, step=f'if ((file = fopen("{path}", "a"))) fputs("x", file), fclose(file);'
    )
    command = sandbox.start_command(TIDEOVER, "verify", "--exec", sandbox.root / "model")
    assert command.wait_for_exit() != 0
    assert "outside its working directory" in " ".join(command.stdout_path.read_text().split())
    assert path.read_text() == "earlier"


_TOO_LARGE = pytest.mark.xfail(reason="EXEC-38: a large file is not copied", strict=True)


@pytest.mark.parametrize("size", [8, pytest.param(65 << 20, marks=_TOO_LARGE)])
def test_verify_prevents_a_fortran_append_to_an_outside_file(sandbox, size):
    with (path := sandbox.current_directory / "history").open("wb") as file:
        file.truncate(size)
    step = f"""
    file = fdopen(open("{path}", O_RDWR | O_CREAT | O_CLOEXEC, 0666), "r+");
    fseek(file, 0, SEEK_END), fputs("x", file), fclose(file);
    """
    build_client_model(sandbox, step=step)
    command = sandbox.start_command(TIDEOVER, "verify", "--exec", sandbox.root / "model")
    assert command.wait_for_exit() != 0
    assert "outside its working directory" in " ".join(command.stdout_path.read_text().split())
    assert path.stat().st_size == size


@pytest.mark.xfail(reason="K14: the omitted state shows in no compared interval", strict=True)
def test_omitted_state_that_shows_in_no_compared_interval_is_reported(sandbox):
    sections = {"setup": "double kept = 0;", "step": "if (step == 20) kept = u;"}
    build_gated_model(sandbox, uses_client=True, **sections, end="u += kept;")
    expected = run_reference(sandbox)
    sandbox.assert_output_or_error(run_with_resume(sandbox), expected, "restart")


_AS_FORTRAN = pytest.param(
    'fdopen(open(path, O_RDWR | O_CREAT, 0666), "r+"), fseek(file, 0, SEEK_END)',
    marks=pytest.mark.xfail(reason="K8: gfortran opens a log like an input", strict=False),
)


@pytest.mark.parametrize("call", ['fopen(path, "a")', _AS_FORTRAN], ids=["c", "fortran"])
def test_rollback_repeats_no_record_of_an_outside_file(sandbox, call):
    path = sandbox.current_directory / "history"
    step = f"""
    if (!rank) strcpy(path, "{path}"), file = {call}, fputs("x", file), fclose(file);
    if (!rank && step == 50 && !mkdir("{sandbox.root}/crashed", 0755)) _exit(1);
    """
    build_client_model(sandbox, step=step)
    assert run_job(sandbox).returncode == 1 or path.read_text() == "x" * 300


@pytest.mark.xfail(reason="EXEC-39: a count of launches looks like omitted state", strict=False)
def test_restart_file_may_count_the_steps_of_its_launch(sandbox):
    setup = """
    int count = 0;
    #define tideover_end_checkpoint() \\
        fprintf(file = fopen(path, "a"), " %d", count), fclose(file), tideover_end_checkpoint()
    """
    build_client_model(sandbox, setup=setup, step="count++;")
    assert run_job(sandbox).returncode == 0


_DEPENDS_ON_CHECKPOINTS = pytest.mark.xfail(reason="EXEC-39: it depends on the checkpoints' steps")


@pytest.mark.parametrize("is_compared", [False, pytest.param(True, marks=_DEPENDS_ON_CHECKPOINTS)])
def test_model_may_write_output_at_each_checkpoint(sandbox, is_compared):
    """As with the blocks that HDF5 allocates at each flush."""
    setup = """
    #define tideover_end_checkpoint() sprintf(path, "flushes.%d", rank), \\
        fputs("x", file = fopen(path, "a")), fclose(file), tideover_end_checkpoint()
    """
    build_client_model(sandbox, setup=setup, step="usleep(10000);")
    launcher = run_job(sandbox, "--checkpoint-interval", "300ms")
    assert launcher.returncode == 0, launcher.describe_result()
    if is_compared:
        sandbox.assert_output(launcher, run_reference(sandbox))


PICKLE_MODEL = """
import pickle, sys
import numpy as np
from mpi4py import MPI
from tideover import client

state = {"step": 0, "u": np.ones(4), "grid": np.arange(4.0)}
state |= {"owner": state, "particles": [bytes(1 << 20)] * 100}
if directory := client.get_restart_directory():
    state = pickle.loads((directory / "state").read_bytes())
for index, step in enumerate(range(state["step"] + 1, 301)):
    state.update(step=step, u=np.array(list(state["u"] + 1 + index * int(sys.argv[1]))))
    if directory := client.begin_checkpoint(step, step == 300):
        (directory / "state").write_bytes(pickle.dumps(state))
        client.end_checkpoint()
"""


@pytest.mark.parametrize("is_inexact", [0, 1])
def test_restart_file_that_is_a_pickle_is_compared_by_value(sandbox, is_inexact):
    (sandbox.current_directory / "model.py").write_text(PICKLE_MODEL)
    launcher = sandbox.start_command(TIDEOVER, "run", "--exec", PYTHON, "model.py", is_inexact)
    assert launcher.wait_for_exit() == is_inexact, launcher.describe_result()
    assert ("'client/state'" in launcher.stderr_path.read_text()) == is_inexact


def test_pickles_with_references_to_different_ancestors_differ(tmp_path):
    for index in range(2):
        outer = [inner := []]
        inner.append((outer, inner)[index])
        (tmp_path / str(index)).write_bytes(pickle.dumps(outer))
    assert not are_equal_pickles(tmp_path / "0", tmp_path / "1")


def test_exit_is_checked_after_the_start_of_a_program(sandbox):
    end = 'u = sum / step + system("true");'
    build_gated_model(sandbox, uses_client=True, setup="double sum = 0;", step="sum += u;", end=end)
    assert_error(run_with_resume(sandbox), "differ at the exit")


@pytest.mark.parametrize("first_step", [80, 60])
def test_periodic_removal_of_an_appended_file_may_follow_a_restart(sandbox, first_step):
    """`verify` restarts at the steps 20, 40, 140, 220 and later ones."""
    step = f"""
    sprintf(path, "spool.%d", rank);
    if (step == {first_step} || step == 240) remove(path);
    else if (step % 20 == 0) fputs("x", file = fopen(path, "a")), fclose(file);
    """
    build_model(sandbox, "c", 400, setup=READ_RESTART, step=step + WRITE_RESTART + PRINT_MARKER)
    options = (*MARKER_OPTIONS, "--final-step", 400, "--exec", sandbox.root / "model")
    command = sandbox.start_command(TIDEOVER, "verify", *options)
    assert command.wait_for_exit() == 0, command.stdout_path.read_text()
