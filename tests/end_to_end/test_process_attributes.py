"""A restore brings back what steps have changed in the process, and repeats no call of `until`."""

import pytest

from tests.sandbox.fault_runs import assert_survives_reclaim
from tests.sandbox.jobs import stop_and_resume_job

UNTIL_PROGRAM = """\
import sys, time
import numpy as np
import tideover

job = tideover.init()
state = dict(u=np.zeros(4), energy=0.0)
previous_energy = -1.0

def advance(state, step):
    time.sleep(float(sys.argv[1]))
    state["u"] += 0.05 * (1 - state["u"])
    state["energy"] = job.comm.allreduce(float(state["u"].sum()))

def is_steady(state):
    global previous_energy
    change, previous_energy = abs(state["energy"] - previous_energy), state["energy"]
    return change < 1e-5

job.run(advance, state, until=is_steady)
np.save(job.output_directory / f"final_{job.comm.rank}.npy", state["u"])
"""


@pytest.mark.parametrize("fault", ["stop", "live takeover"])
def test_until_is_not_evaluated_twice_at_resumed_step(sandbox, fault):
    """A second call of `is_steady` without a step in between sees no change, and ends the run."""
    (sandbox.current_directory / "model.py").write_text(UNTIL_PROGRAM)
    if fault == "stop":
        expected = sandbox.run_reference()
        sandbox.assert_output(stop_and_resume_job(sandbox, step=10), expected)
    else:
        assert_survives_reclaim(sandbox, "--takeover", "live", step=10)


def test_standard_output_redirected_with_dup2(sandbox):
    sandbox.write_program(
        setup="""
        log = open(output_directory / f"stdout_{comm.rank}.log", "w")
        os.dup2(log.fileno(), 1)
        """,
        step='print(step, state["u"][0])',
    )
    assert_survives_reclaim(sandbox, step=20)


@pytest.mark.parametrize(
    "redirection",
    [
        'sys.stdout = log = open(path, "w")',
        'sys.stdout = open(path, "w")',
        "sys.stdout.flush(); os.dup2(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), 1)",
        'log = open(path, "w", 1); sys.stdout.flush(); os.dup2(log.fileno(), 1)',
    ],
    ids=["shared stream", "stream", "descriptor", "shared descriptor"],
)
def test_standard_output_redirected_by_later_step(sandbox, redirection):
    # Only two streams on one descriptor need a flush to define the order of their lines.
    is_flushed = "log.fileno()" in redirection
    sandbox.write_program(
        setup='log, path = None, output_directory / f"stdout_{comm.rank}.log"',
        step=f"""
        global log
        if step == 10:
            {redirection}
        print(step, state["u"][0], flush={is_flushed})
        print("second line", file=log)
        """,
    )
    assert_survives_reclaim(sandbox, step=20)


def test_log_opened_before_gc_freeze(sandbox):
    sandbox.write_program(
        setup="""
        import gc
        log = open(output_directory / f"rank_{comm.rank}.log", "w")
        gc.freeze()
        """,
        step='print(step, state["u"][0], file=log)',
        end="log.close()",
    )
    assert_survives_reclaim(sandbox, step=20)


def test_file_opened_in_later_step_keeps_newline_argument(sandbox):
    sandbox.write_program(
        setup="log = None",
        step=r"""
        global log
        if step == 10:
            log = open(output_directory / f"station_{comm.rank}.txt", "w", newline="\r\n")
        if log:
            print(step, state["u"][0], file=log)
        """,
    )
    assert_survives_reclaim(sandbox, step=20)


def test_current_directory_changed_by_step(sandbox):
    sandbox.write_program(
        step="""
        if step in (0, 10):
            directory = output_directory / f"segment_{step}_{comm.rank}"
            directory.mkdir()
            os.chdir(directory)
        if step % 10 == 0:
            np.save(f"u_{step}.npy", state["u"])
        """
    )
    assert_survives_reclaim(sandbox, step=20)


def test_environment_and_settings_changed_by_step(sandbox):
    sandbox.write_program(
        setup="""
        import decimal, locale, logging, subprocess
        os.environ.update(PHASE="spin-up", IS_FIRST="1")
        """,
        step="""
        if step == 10:
            os.environ.update(PHASE="production", TZ="CET-1", RECORD_KEY="b")
            os.environ["RECORD_DIRECTORY"] = str(output_directory)
            sys.path.insert(0, "plugins")
            del os.environ["IS_FIRST"]
            time.tzset()
            os.umask(0o027)
            locale.setlocale(locale.LC_COLLATE, "C.UTF-8")
            sys.setrecursionlimit(2345)
            np.seterr(divide="raise")
            np.set_printoptions(precision=3)
            decimal.getcontext().prec = 5
            logging.getLogger("model").setLevel(logging.DEBUG)
        """,
        end="""
        values = [
            subprocess.getoutput("echo $PHASE $IS_FIRST $RECORD_KEY"),
            os.environ["RECORD_DIRECTORY"] == str(output_directory),
            sys.path[0],
            time.ctime(0),
            os.umask(0o022),
            locale.setlocale(locale.LC_COLLATE),
            sys.getrecursionlimit(),
            np.geterr(),
            np.array([np.pi]),
            decimal.Decimal(1) / 3,
            logging.getLogger("model").level,
        ]
        for index, value in enumerate(values):
            (output_directory / f"value_{index}_{comm.rank}.txt").write_text(str(value))
        """,
    )
    assert_survives_reclaim(sandbox, step=20)


def test_standard_output_that_cannot_be_saved_is_reported(sandbox):
    sandbox.write_program(
        setup="import io",
        step="if step == 2: sys.stdout = io.StringIO()",
        step_count=10,
    )
    launcher = sandbox.start_launcher()
    assert launcher.wait_for_exit() == 1
    assert "a step has changed sys.stdout to a StringIO" in launcher.stderr_path.read_text()


def test_options_of_libraries_changed_by_step(sandbox):
    """Only the step imports matplotlib."""
    sandbox.write_program(
        setup="import warnings, pandas, xarray",
        step="""
        if step == 10:
            import matplotlib.style
            matplotlib.style.use("ggplot")
            np.set_printoptions(formatter={"float": lambda x: f"{x:.2f}", "int": "{:04d}".format})
            pandas.set_option("display.precision", 2)
            xarray.set_options(arithmetic_join="outer")
            warnings.simplefilter("error", RuntimeWarning)
        """,
        end="""
        from matplotlib.figure import Figure
        figure = Figure()
        figure.add_subplot().plot(state["u"])
        figure.savefig(output_directory / f"section_{comm.rank}.png")
        values = [state["u"], np.arange(3), pandas.Series([np.pi]), xarray.get_options()]
        try:
            np.log(np.zeros(1))
        except RuntimeWarning as warning:
            values.append(warning)
        for index, value in enumerate(values):
            (output_directory / f"value_{index}_{comm.rank}.txt").write_text(str(value))
        """,
    )
    assert_survives_reclaim(sandbox, step=20)


def test_exit_handlers_registered_by_step(sandbox):
    sandbox.write_program(
        setup="""
        import atexit, sqlite3

        def append_line(text):
            with open(output_directory / f"exit_{comm.rank}.txt", "a") as file:
                print(text, file=file)

        atexit.register(append_line, "set-up")
        """,
        step="""
        if step in (5, 10):
            atexit.register(append_line, step)
            atexit.register(sqlite3.connect(":memory:").close)
        """,
        end='atexit.register(append_line, "end")',
    )
    assert_survives_reclaim(sandbox, step=20)


@pytest.mark.parametrize("call", ["comm.allreduce(0)", "comm.Barrier()", "comm.Send(b'', 0)"])
def test_until_that_communicates_is_named(sandbox, call):
    sandbox.write_program(step_count=f"9, until=lambda state: state['u'][0] > 5 and {call}")
    launcher = sandbox.start_launcher("--spares", 0)
    assert launcher.wait_for_exit() == 1
    assert "until communicates" in launcher.stderr_path.read_text()
