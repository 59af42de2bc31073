"""Runs `tideover verify` on correct and broken programs."""

import re
import textwrap

import pytest

from tests.harness.commands import read_files

PREAMBLE = """\
import ctypes, logging, os, random, tempfile, time
import numpy as np
import tideover
job = tideover.init()
comm, output = job.comm, job.output_directory
"""
CORRECT = """
    import kernel

    class Model:
        def __init__(self):
            self.u, self.v, self.history = np.ones(5000), np.empty(5000), []
            self.v[0] = os.getpid()  # Overwritten in step 0, like uninitialised memory.
        def state_dict(self):
            return dict(vars(self))
        def load_state_dict(self, values):
            vars(self).update(values)

    logging.basicConfig(filename=output / f"{comm.rank}.log", level="INFO", format="%(message)s")
    np.random.seed(comm.rank)
    scratch, gathered, call_counts = np.zeros(3), np.zeros(comm.size), {"advance": 0}
    start_time, total_seconds = time.time(), 0.0

    def advance(model, step):
        global total_seconds
        step_start_time = time.time()
        call_counts["advance"] += 1
        scratch[:] = step
        model.v[:] = kernel.decay(model.u) + np.random.rand() + scratch[0]
        model.u, model.v = model.v, model.u
        model.history.append(comm.allreduce(model.u.sum()))
        total_seconds += time.time() - step_start_time
        with tempfile.NamedTemporaryFile() as file, open(os.devnull, "w"):
            file.write(b"x")
        logging.info("%d %r", step, model.history[-1])
        if step % 11 == 10:
            comm.Allgather(model.u[:1], gathered)
            np.savez(output / f"{step}_{comm.rank}", gathered)
            print(f"step {step} sum {model.history[-1]} took {time.time() - step_start_time:.1f} s")

    os.makedirs("inputs", exist_ok=True)
    assert not ctypes.CDLL(None).fopen(b"call_trace.txt", b"w")  # Ignored, and still refused.
    job.run(advance, Model(), 432_000)
    print("elapsed", time.time() - start_time, "in", output)
"""
# The source, the exit code, and the lines that the result must contain in this order.
BROKEN = {
    "global and attribute that affect the state": (
        """
        class Stepper:
            def __init__(self):
                self.tendency = np.zeros(3)
        count, stepper = 0, Stepper()
        def advance(state, step):
            global count
            if comm.rank == 1:
                count += 1
                state["fields"]["u"] += count + stepper.tendency
                stepper.tendency += 1
        job.run(advance, {"t": 0, "fields": {"u": np.zeros(3)}}, until=lambda state: False)
        """,
        1,
        "NOT SAFE: the results differ after a sudden loss of rank 1's node at step 4, with a "
        "rollback to step 3.",
        "First difference: rank 1, in step 3: state['fields']['u'] has different contents",
        "rank 1: `count` is 1, expected 3",
        "rank 1: `stepper.tendency`, an array of shape (3,), has different contents",
    ),
    "variables that have affected no result yet": (
        """
        class Counter:
            count = 0
        def main():
            labels = (f"frame {index}" for index in range(1000))
            mean, rng = np.zeros(3), np.random.default_rng(1)
            def advance(state, step, history=[]):
                mean[:] += 1
                Counter.count += 1
                next(labels)
                history.append(rng.random())
            job.run(advance, {}, 432_000)
        main()
        """,
        1,
        "NOT SAFE: steps change variables outside the state",
        "rank 0: `mean`, an array of shape (3,), has different contents",
        "rank 0: `rng`, a generator, has different contents",
        "rank 0: `Counter.count` is 7, expected 12",
        "rank 0: `labels.index` is 6, expected 11",
        "rank 0: `advance.__defaults__[0]` is a list of length 7, expected a list of length 12",
    ),
    "unseeded generators": (
        """
        rng = np.random.default_rng()
        np.random.seed(1)
        def advance(state, step):
            if step == 2 and comm.rank == 1:
                (output / "noise").write_text(str(rng.random() + random.random()))
            state["seeded"] = np.random.rand()
        job.run(advance, {}, 100)
        """,
        1,
        "NOT SAFE: two runs differ without any fault",
        "First difference: rank 1, in step 2: output file noise has different contents",
        "model.py, line 7 and the global generator of random. Through step 0",
    ),
    "writes outside the output directory": (
        """
        def advance(state, step):
            if step == 7 and comm.rank == 1:
                ctypes.CDLL(None).fopen(b"results.txt", b"w")
                tempfile.mkstemp(suffix=".kept")
        job.run(advance, {}, 100)
        if comm.rank == 0:
            os.system("rm inputs/grid.txt")
            os.symlink(os.path.abspath("results.txt"), link := tempfile.mktemp())
            os.system(f"echo lost > {link}; rm {link}; mkdir plots")
        """,
        1,
        "NOT SAFE: the program writes outside job.output_directory.",
        "rank 1, in step 7: tried to write results.txt",
        "rank 0, after job.run: tried to remove inputs/grid.txt",
        "rank 0, after job.run: tried to write results.txt",
        "rank 0, after job.run: tried to create plots",
        ".kept in TMPDIR and left it there",
    ),
    "file that is open at one boundary": (
        """
        def advance(state, step):
            global file
            file = open(output / "field", "w") if step == 8 and comm.rank else None
        job.run(advance, {}, 100)
        """,
        1,
        "NOT SAFE: the program failed without any fault.",
        "rank 1 failed after step 8: output file 'field' is open for writing",
    ),
    "set-up that no replacement can replay": (
        """
        comm.sendrecv(0, comm.rank, os.getpid() % 30_000, None, comm.rank, os.getpid() % 30_000)
        job.run(lambda state, step: None, {}, 100)
        """,
        3,
        "NOT VERIFIED: all ranks had to be relaunched",
    ),
}
# These need `--state-only`, since `run` saves their variables and open files.
SAVED_BY_RUN = (
    "global and attribute that affect the state",
    "variables that have affected no result yet",
    "file that is open at one boundary",
)


def verify(job, source, *options):
    """Return the exit code and the result. Assert that no file of the user has changed."""
    directory = job.directory
    (directory / "model.py").write_text(PREAMBLE + textwrap.dedent(source))
    (directory / "kernel.py").write_text("def decay(u):\n    return 0.5 * u\n")
    (directory / "results.txt").write_text("earlier results")
    (directory / "inputs").mkdir()
    (directory / "inputs/grid.txt").write_text("1 2 3")
    files = read_files(directory)
    variables = {"HOME": str(directory / "tmp"), "PYTHONDONTWRITEBYTECODE": ""}
    command = job.start_command("verify", *options, "model.py", **variables)
    exit_code = command.wait()
    assert {k: v for k, v in read_files(directory).items() if "verify-0." not in k} == files
    assert {path.name for path in directory.iterdir() if path.is_dir()} == {"inputs", "tmp"}
    return exit_code, command.stdout


@pytest.mark.parametrize("mode_options", [[], ["--state-only"]], ids=["default", "state only"])
def test_correct_program_is_safe(job, mode_options):
    options = ["--nodes", 3, "--steps", 24, "--ignore", "call_*", *mode_options]
    exit_code, result = verify(job, CORRECT, *options)
    assert exit_code == 0, result
    assert result.startswith("SAFE: in each of 24 steps, the state of 3 rank(s) and 9 output file")
    assert re.findall(r"^  - .*", result, re.MULTILINE) == [
        "  - a warned takeover of rank 0's node at step 4",
        "  - a sudden loss of rank 2's node at step 7, with a rollback to step 4",
        "  - the loss of every node at step 9, with a resume from step 8",
    ]
    assert "Not compared, since any two runs differ: `total_seconds`." in result
    assert "Not compared, because of --ignore: call_*." in result
    assert "The program was cut short" in result


@pytest.mark.parametrize("name", BROKEN)
def test_broken_program_is_explained(job, name):
    source, expected_exit_code, *expected_lines = BROKEN[name]
    mode_options = ["--state-only"] if name in SAVED_BY_RUN else []
    exit_code, result = verify(job, source, "--steps", 12, *mode_options)
    assert exit_code == expected_exit_code, result
    assert re.search(".*".join(map(re.escape, expected_lines)), result, re.DOTALL), result


def test_variables_and_files_that_run_saves_are_safe(job):
    source = """
        count, mean, file, call_count = 0, np.zeros(3), None, 0
        def advance(state, step):
            global count, file, call_count
            count, call_count = count + 1, call_count + 1
            mean[:] += step
            if step % 5 == 2:
                file = open(output / f"{step}_{comm.rank}.txt", "w")
            if file:
                print(count, file=file)
        job.run(advance, {}, 100)
        np.save(output / f"mean_{comm.rank}.npy", mean)
    """
    exit_code, result = verify(job, source, "--steps", 12)
    assert exit_code == 0, result


def test_native_value_that_reaches_only_a_file_is_not_safe(job):
    source = """
        libc = ctypes.CDLL(None)
        def advance(state, step):
            count = ctypes.c_int.in_dll(libc, "optind")  # No checkpoint holds the C library's data.
            count.value += 1
            (output / f"count_{comm.rank}").write_text(str(count.value))
        job.run(advance, {}, 100)
    """
    exit_code, result = verify(job, source, "--steps", 12)
    assert exit_code == 1
    assert "output file count_0 has different contents" in result
