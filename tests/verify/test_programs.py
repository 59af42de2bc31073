"""Runs `tideover verify` on correct and broken programs."""

import re
import textwrap

import pytest

from tests.harness.commands import read_files

PREAMBLE = """\
import os, time
import numpy as np
from mpi4py import MPI
comm = MPI.COMM_WORLD
"""
DECLARED = """
    import tideover
    job = tideover.init()
    state, history = {"u": np.random.default_rng(comm.rank).random(100)}, []

    def advance(state, step):
        start_time = time.monotonic()
        state["u"] = np.cos(state["u"]) + comm.allreduce(state["u"].sum()) / 1000
        STEP
        print(f"step {step} sum {state['u'].sum()} took {time.monotonic() - start_time:.6f} s")

    job.run(advance, state, 10**9)
    np.save(job.output_directory / f"{comm.rank}.npy", state["u"].sum() + len(history))
"""
PLAIN = """
    total = comm.rank + 1.0
    with open(f"{comm.rank}.log", "w", buffering=1) as log:
        for step in range(COUNT):
            total += comm.allreduce(total) / 7
            print(step, total, file=log)
"""


def run_verify(job, source, *options):
    (job.directory / "model.py").write_text(PREAMBLE + textwrap.dedent(source))
    files = read_files(job.directory)
    command = job.start_tideover("verify", "--nodes", 2, *options, "model.py")
    command.wait()
    assert read_files(job.directory) == files
    return command.returncode, command.stdout or command.stderr


def test_program_with_hidden_state_and_timers_is_safe(job):
    exit_code, text = run_verify(job, DECLARED.replace("STEP", "history.append(1)"), "--steps", 20)

    assert (exit_code, text.splitlines()[:4]) == (
        0,
        [
            "SAFE: after 20 steps, 2 output file(s), 40 printed line(s), 2 state(s) equal an "
            "uninterrupted run's, through",
            "  - a warned takeover of rank 0's node at step 4",
            "  - a sudden loss of rank 1's node at step 8, with a rollback to step 4",
            "  - the loss of every node at step 14, with a resume from step 12",
        ],
    )
    assert "from step 20 on is not tested" in text


def test_long_job_run_is_ended_without_a_step_count(job):
    exit_code, text = run_verify(job, DECLARED.replace("STEP", "time.sleep(0.1)"))

    assert exit_code == 0, text
    assert re.match(r"SAFE: after \d\d+ steps", text)


@pytest.mark.parametrize(
    ("count", "options", "steps"), [("30", (), r"\d+"), ("10**9", ("--steps", 12), "12")]
)
def test_program_without_job_run_is_safe(job, count, options, steps):
    exit_code, text = run_verify(job, PLAIN.replace("COUNT", count), *options)

    assert exit_code == 0, text
    assert re.match(rf"SAFE: after {steps} steps, 2 output file", text)


def test_unseeded_generator_is_not_blamed_on_the_faults(job):
    source = DECLARED.replace("STEP", "state['noise'] = np.random.default_rng().random()")
    exit_code, text = run_verify(job, source, "--steps", 10)

    assert exit_code == 1
    assert text.startswith("NOT SAFE: two runs differ without any fault")
    assert "rank 0: state['noise'] has different contents" in text
    assert run_verify(job, source, "--steps", 10, "--ignore", 'state["noise"]')[0] == 0


@pytest.mark.parametrize(
    ("step", "exit_code", "expected"),
    [
        ("pass", 0, "- a new job from the state of step 5"),
        ("history.append(1)", 1, "output file 0.npy has different contents"),
    ],
)
def test_state_only_tests_a_restart(job, step, exit_code, expected):
    result = run_verify(job, DECLARED.replace("STEP", step), "--steps", 10, "--state-only")

    assert result[0] == exit_code
    assert expected in result[1]


def test_failing_program_is_not_safe(job):
    exit_code, text = run_verify(job, "raise SystemExit(7)")

    assert exit_code == 1
    assert text.startswith("NOT SAFE: the job failed without any fault")


@pytest.mark.parametrize(("seed", "expected"), [("None", "NOT SAFE"), ("1", "SAFE")])
def test_growing_file_of_a_stopped_run_is_compared_whole(job, seed, expected):
    """The first MiBs are equal in every run, and `output/` may have only those."""
    source = f"""
        generator = np.random.default_rng({seed})
        with open(f"{{comm.rank}}.bin", "wb", buffering=0) as history:
            for step in range(10**9):
                history.write(generator.bytes(200_000) if step > 20 else bytes(200_000))
                comm.Barrier()
                time.sleep(0.01)
    """
    _, text = run_verify(job, source, "--steps", 40)

    assert text.startswith(f"{expected}: "), text
