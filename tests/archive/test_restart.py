"""`--restart-from`, `export` and `load_checkpoint` on jobs that have run."""

import json
import shutil
import textwrap

import numpy as np
import pytest
import xarray

from tests.harness import gated_jobs as gated
from tests.harness.commands import PYTHON, read_files
from tests.harness.driver import JOB_NAME, STENCIL
from tests.harness.model import WAIT_FOR_GATE
from tests.stencil.oracle import compute_expected_result
from tideover import load_checkpoint
from tideover.errors import ConfigurationError
from tideover.filesystem.content.chunk_ids import create_origin
from tideover.filesystem.content.chunks import compute_digest, get_chunk_key
from tideover.store.commit_log import CommitLog
from tideover.store.location import open_store

pytestmark = pytest.mark.usefixtures("kernel_support")

OPTIONS = ["--spares", 0, *gated.LONG_FAILURE_TIMEOUT]
IMPORT = [*OPTIONS, "--restart-from", "source"]
MODEL = """
import csv, os, pickle, random, sys, time
from pathlib import Path
import gate, numpy as np, pandas as pd, tideover

job = tideover.init()
comm, rank, output = job.comm, job.comm.rank, job.output_directory
np.random.seed(rank)
random.seed(rank)

class Solver:
    def __init__(self):
        self.field = np.zeros(3000)
    def state_dict(self):
        return {"field": self.field, "doubled": 2 * self.field}
    def load_state_dict(self, values):
        self.field = values["field"]

levels = [job.create_array(5000) for _ in range(2)]
grid, solver, history = np.zeros((40, 700)), Solver(), []
state = dict(u=levels[0], column=grid[:, 3], grid=grid, solver=solver, history=history)
state.update(ring=comm.Dup(), table=pd.DataFrame({"a": [0.0]}), rng=np.random.default_rng(1))
halo, LABEL = solver.field[:4], "no name"
forcing, numbers = open("forcing.txt"), open("forcing.txt", "rb")
log = open(output / f"log-{rank}.csv", "w")
log.write("header\\n")
writer = csv.writer(log)
journal = open(f"journal-{rank}", "ab")
records = open(f"records-{rank}", "w+b")
mapped = np.memmap(output / f"mapped-{rank}", "f8", "w+", shape=64)
Path(f"first-{rank}").write_text("from set-up")
os.makedirs("snapshots", exist_ok=True)

def advance(state, step):
    target = levels[1] if state["u"] is levels[0] else levels[0]
    job.discard(target)
    target[:] = 0.5 * state["u"] + float(next(forcing)) + np.random.random() + random.random()
    state["u"] = target
    grid[step, 3] = state["ring"].allreduce(target[0]) + state["rng"].random()
    halo[:] += state["column"].sum()
    state["table"].loc[step + 1] = solver.field[0]
    history.append({"step": step, LABEL: numbers.read(3)})
    writer.writerow([step, solver.field[0], state["table"]["a"].sum()])
    journal.write(b"%d " % step)
    records.seek(0)
    records.write(b"%4d" % step)
    mapped[step] = target[1]
    np.save(f"snapshots/{step}-{rank}.npy", state["column"])
    if step == 1:
        os.remove(f"first-{rank}")
        if rank == 0:
            os.rename("input.txt", "renamed.txt")
    if step == int(sys.argv[2]):
        while not comm.bcast(gate.is_released()):
            time.sleep(0.05)

job.run(advance, state, step_count=int(sys.argv[1]))
log.write(f"end {os.path.exists('input.txt')}\\n")
(output / f"history-{rank}.pickle").write_bytes(pickle.dumps(history))
for file in (log, journal, records):
    file.close()
"""


def write_model(job):
    (job.directory / "model.py").write_text(MODEL)
    (job.directory / "forcing.txt").write_text("".join(f"{index}.5\r\n" for index in range(9000)))
    (job.directory / "input.txt").write_text("input")


def run_job(job, name, *arguments, **keywords):
    """Return the files of the job `name`, once it has finished."""
    job.run_command("run", "--job", name, *arguments, **keywords)
    return read_files(job.store_path / name / "output")


def run_model(job, *options):
    launcher = job.start_model(*options)
    launcher.wait()
    return launcher


def test_twice_extended_run_equals_a_longer_one_through_faults(job):
    write_model(job)
    expected = run_job(job, "single", *OPTIONS, "model.py", 14, -1)
    run_job(job, "first", *OPTIONS, "model.py", 5, -1)
    first_files = read_files(job.store_path / "first")
    layout = ["--store", job.serve_store(), "--nodes", 1, "--ranks-per-node", 2, *OPTIONS]
    arguments = ["--job", "source", "--restart-from", "first", *layout, "model.py", 9, -1]
    agents = [job.start_agent(*arguments) for _ in range(2)]
    assert [agent.wait() for agent in agents] == [0, 0], agents[0].stderr
    assert read_files(job.store_path / "first") == first_files
    shutil.rmtree(job.store_path / "first")
    job.run_command("clean", "--job", "source")

    arguments = [*IMPORT, "--spares", 1, *gated.FREQUENT_CHECKPOINTS, "model.py", 14, 12]
    job.start(*arguments)
    job.wait_for_step(12)
    assert "importing step 9 of the job 'source': at job.run, state" in job.launcher.stderr
    job.launcher.kill()
    shutil.rmtree(job.store_path / "source")
    job.start(*arguments)
    gated.kill_and_recover(job, gated.find_node(job.wait_for_step(12), 1))
    job.assert_output(job.launcher, expected)
    job.check_history()


def test_state_is_read_from_the_image(job):
    write_model(job)
    run_job(job, JOB_NAME, *OPTIONS, "--ranks-per-node", 2, "model.py", 4, -1)
    checkpoint = load_checkpoint(job.store_path, JOB_NAME)
    assert (checkpoint.step, checkpoint.rank_count) == (4, 4)
    for rank, state in checkpoint.states.items():
        column = np.load(job.output_path / "snapshots" / f"3-{rank}.npy")
        assert column[3] and np.array_equal(state["column"], column)
        assert np.shares_memory(state["column"], state["grid"])
        assert state["solver"]["field"][0] == state["table"]["a"][4] > 0
        assert np.array_equal(state["solver"]["doubled"], 2 * state["solver"]["field"])
        assert state["history"][1] == {"step": 1, "no name": b"\r\n1"}
    assert json.loads(job.run_command("checkpoints", "--json"))[0]["step"] == 4
    job.run_command("export", "--rank", 3, "--key", "column")
    dataset = xarray.load_dataset(job.directory / "job-step-4" / "rank-3.nc")
    assert np.array_equal(dataset["column"], checkpoint.states[3]["column"])


def test_arrays_are_stored_once_and_discarded_ones_not_at_all(job):
    setup = """
    field, work = (np.random.random(int(os.environ["SIZE"])) for _ in range(2))
    class Holder:
        def state_dict(self):
            return {"field": field}
        def load_state_dict(self, values):
            pass
    state["holder"] = Holder()
    """
    job.write_program(setup, "job.discard(work)", step_count=3)
    sizes = []
    for name, size in (("small", 10), ("large", 1 << 22)):
        run_job(job, name, *OPTIONS, "--nodes", 1, "model.py", 0, SIZE=str(size))
        listing = json.loads(job.run_command("checkpoints", "--job", name, "--json"))
        sizes.append(listing[0]["byte_count"])
    assert 0.9 < (sizes[1] - sizes[0]) / (8 << 22) < 1.2
    assert load_checkpoint(job.store_path, "large").states[0]["holder"]["field"].all()


def test_stencil_is_extended_from_a_kept_checkpoint_of_a_running_job(job):
    arguments = gated.STENCIL_ARGUMENTS
    gated.start_gated(job, 2, 1, "--spares", 0, "--keep", 5, *gated.GATED_STENCIL)
    job.wait_for_step(3)

    def save_boundary():
        job.run_command("checkpoint")
        return json.loads(job.run_command("checkpoints", "--json"))

    step = job.wait_until(save_boundary, "a checkpoint at a boundary")[0]["step"]
    job.wait_for_step(step + 2)
    job.run_command("checkpoint")
    arguments = [*arguments, "--steps", str(step + 15)]
    options = [*OPTIONS, "--restart-from", f"{JOB_NAME}@{step}"]
    files = run_job(job, "new", *options, *STENCIL, *arguments)
    assert files == compute_expected_result(2, arguments).output_files
    assert CommitLog(open_store(str(job.store_path), "new")).read(1).newest_commit.step == step


def test_other_variables_and_temporary_files_need_state_only(job):
    setup = 'import tempfile\nsums = []\ntempfile.mkstemp(".constant")'
    step = """
    if comm.rank == 0:
        open(f"{tempfile.gettempdir()}/part.dat", "w").close()
    else:
        sums.append(step)
    """
    job.write_program(setup, step, "print(sums)", step_count=3)
    run_job(job, "source", *OPTIONS, "model.py", 0)
    run_job(job, "shared", *OPTIONS, "--nodes", 1, "--ranks-per-node", 2, "model.py", 0)
    job.write_program(setup, step, "print(sums)", step_count=5)

    error = run_model(job, *IMPORT).stderr
    assert "temporary files: " in error and "part.dat" in error and ".constant" not in error
    error = run_model(job, *OPTIONS, "--restart-from", "shared").stderr
    assert "rank 1 have changed variables outside the state: sums" in error
    assert "--state-only" in error and not job.store_path.joinpath(JOB_NAME, "job.json").exists()
    launcher = run_model(job, *IMPORT, "--state-only")
    assert launcher.returncode == 0 and "[3, 4]" in launcher.stdout


def test_attribute_that_state_dict_omits_needs_state_only(job):
    setup = """
    class Solver:
        def __init__(self):
            self.field, self.work, self.time = np.zeros(3), np.zeros(3), 0.0
        def state_dict(self):
            return {"values": self.field.tolist()}
        def load_state_dict(self, values):
            self.field = np.array(values["values"])
    state["solver"] = solver = Solver()
    """
    step = """
    job.discard(solver.work)
    solver.work[:] = step + 1
    solver.field += solver.work
    solver.time += 0.5
    """
    end = "print('end', solver.field[0], solver.time)"
    job.write_program(setup, step, end, step_count=3)
    run_job(job, "source", *OPTIONS, "model.py", 0)
    job.write_program(setup, step, end, step_count=5)

    launcher = run_model(job, *IMPORT)
    assert launcher.returncode == 1 and "carry over: state['solver'].time. Save" in launcher.stderr
    launcher = run_model(job, *IMPORT, "--fresh", "--state-only")
    assert launcher.returncode == 0 and "end 15.0 1.0" in launcher.stdout


def fail_import_in_first_step(job, *options):
    """Leave a job without a checkpoint of its own, however long its set-up takes."""
    (directory := job.root / "site").mkdir()
    (directory / "sitecustomize.py").write_text(
        "import sys\n"
        "if 'tideover.launcher.fork_server' in sys.orig_argv:\n"
        "    from tideover.protocol.coordinator import cut_schedule\n"
        "    cut_schedule.FIRST_CUT_SECONDS = float('inf')\n"
        f"    open({str(directory / 'applied')!r}, 'w').close()\n"
    )
    options = (*IMPORT, *gated.RARE_CHECKPOINTS, *options)
    launcher = job.start_model(*options, PYTHONPATH=str(directory))
    assert launcher.wait() == 1 and "failed in step 5" in launcher.stderr
    assert (directory / "applied").exists()


def test_logs_show_the_lines_of_the_corrected_program(job):
    job.write_program(step_count=5)
    run_job(job, "source", *OPTIONS, "--nodes", 1, "model.py", 0)
    job.write_program(step='print("wrong", flush=True); assert step != 5', step_count=8)
    fail_import_in_first_step(job, "--nodes", 1)
    job.write_program(step='print("right", step)', step_count=8)
    assert run_model(job, *IMPORT, "--nodes", 1).returncode == 0, job.launcher.stderr
    text = job.run_command("logs", "--rank", 0)
    lines = [line for line in text.splitlines() if line.startswith("[rank 0] right")]
    assert lines == [f"[rank 0] right {step}" for step in (5, 6, 7)]


def test_import_of_a_replaced_source_is_refused(job):
    job.write_program(step_count=10)
    expected = job.run_reference()
    job.write_program(step='state["u"] += 1', step_count=5)
    run_job(job, "source", *OPTIONS, "model.py", 0)
    job.write_program(step="assert step != 5", step_count=10)
    fail_import_in_first_step(job)
    job.write_program(step_count=5)
    run_job(job, "source", *OPTIONS, "--fresh", "model.py", 0)
    job.write_program(step_count=10)
    launcher = run_model(job, *IMPORT)
    assert launcher.returncode == 1 and "an earlier job of that name" in launcher.stderr
    job.assert_output(job.start_model(*IMPORT, "--fresh"), expected)


@pytest.mark.parametrize(
    ("setup", "message"),
    [
        ('state["hooks"] = [lambda: 1]', "state['hooks'][0] is not a supported value"),
        (
            "import netCDF4; data = netCDF4.Dataset(f'{comm.rank}.nc', 'w'); data.sync()",
            "0.nc is open for writing",
        ),
    ],
    ids=["value", "netcdf"],
)
def test_what_only_an_image_holds_is_refused_by_name(job, setup, message):
    job.write_program(setup, step_count=2)
    run_job(job, "source", *OPTIONS, "model.py", 0)
    launcher = run_model(job, *IMPORT, "--state-only")
    assert launcher.returncode == 1 and message in launcher.stderr
    if "hooks" in setup:
        with pytest.raises(ConfigurationError, match="hooks"):
            load_checkpoint(job.store_path, "source")


def test_mistakes_are_named_and_a_killed_job_sees_a_corrected_input(job):
    setup, step = 'rate = int(open("rate.txt").read())', 'state["u"] += rate'
    (job.directory / "rate.txt").write_text("1")
    job.write_program(setup, step, step_count=40)
    expected = job.run_reference()
    job.write_program(setup, step, step_count=5)
    run_job(job, "source", *OPTIONS, "model.py", 0)

    job.write_program(setup, step, step_count=4)
    assert "step_count is 4, but the checkpoint" in run_model(job, *IMPORT).stderr
    job.write_program('state["extra"] = extra = np.zeros(2)', step_count=40)
    assert "has no state['extra']" in run_model(job, *IMPORT, "--fresh").stderr
    (job.directory / "model.py").write_text("import tideover; tideover.init()")
    assert "but this program has not" in run_model(job, *IMPORT, "--fresh").stderr

    job.write_program(setup, f"{step}\n{WAIT_FOR_GATE}", step_count=40)
    (job.directory / "rate.txt").write_text("2")
    intervals = ["--checkpoint-interval", "0.3s", "--store-interval", "1h"]
    job.start_model(*IMPORT, *intervals, "--fresh")
    assert job.wait_for_step(7, "committed_step").store_step == 5
    job.kill_processes()
    (job.directory / "rate.txt").write_text("1")
    job.assert_output(job.start_model(*IMPORT, *intervals), expected)
    assert "importing" not in job.launcher.stderr


@pytest.mark.parametrize(
    "step",
    [
        "comm.send(step, 1 - comm.rank)",
        "comm.Send(state['u'], 0) if comm.rank else comm.Irecv(state['u'], 1)",
    ],
    ids=["unreceived", "not waited for"],
)
def test_message_between_steps_is_refused(job, step):
    job.write_program(step=f"{step}; comm.Barrier()", step_count=1)
    run_job(job, "source", *OPTIONS, "model.py", 0)
    assert "sent and not received" in run_model(job, *IMPORT).stderr


def test_unread_credit_is_no_message_between_steps(job):
    step = "comm.Recv(np.zeros(1 << 19), 1) if comm.rank == 0 else comm.Send(np.zeros(1 << 19), 0)"
    job.write_program(step=step, step_count=1)
    run_job(job, "source", *OPTIONS, "model.py", 0)
    assert run_model(job, *IMPORT).wait() == 0


def test_state_of_libraries_is_refused(job):
    setup = """
    import sqlite3
    import matplotlib.pyplot as plt
    output = MPI.File.Open(comm, "records", MPI.MODE_CREATE | MPI.MODE_WRONLY)
    state["input"] = MPI.File.Open(comm, "model.py")
    window, halo_window = MPI.Win.Allocate(8, comm=comm), MPI.Win.Create(state["u"], comm=comm)
    database = sqlite3.connect(f"{comm.rank}.db")
    database.execute("create table rows (step)")
    """
    step = """
    output.Write_ordered(state["u"])
    state["input"].Read(bytearray(1))
    window.tomemory()[0] = step + 1
    database.execute("insert into rows values (1)")
    plt.plot([step])
    """
    job.write_program(setup, step, step_count=2)
    run_job(job, "source", *OPTIONS, "model.py", 0)
    error = run_model(job, *IMPORT).stderr
    names = ("output", "state['input']", " window", "database", "pyplot's figures", "0.db")
    assert [name for name in names if name not in error] == [], error
    assert "halo_window" not in error


def test_until_that_changes_the_state_is_not_called_twice(job):
    source = """
    import tideover
    def until(state):
        state["count"] += 1
        return state["count"] > 4
    tideover.init().run(lambda state, step: None, {"count": 0}, until=until)
    """
    (job.directory / "model.py").write_text(textwrap.dedent(source))
    run_job(job, "source", *OPTIONS, "--nodes", 1, "model.py")
    assert "in the last call of until" in run_model(job, *IMPORT, "--nodes", 1).stderr


RESTARTING_MODEL = """
import os
from mpi4py import MPI
comm = MPI.COMM_WORLD
first = int(open("restart/step").read()) if os.path.exists("restart/step") else 0
comm.Barrier()
if comm.rank == 0:
    os.makedirs("restart", exist_ok=True)
    with open("restart/step", "w") as file:
        file.write(str(first + 10))
    with open("history", "a") as file:
        file.write(f"{first} {os.path.exists('cold-start')} {os.path.islink('latest')}\\n")
    if first == 0:
        os.remove("cold-start")
        os.symlink("restart/step", "latest")
"""


def test_model_without_job_run_reads_its_own_restart_files(job):
    (job.directory / "model.py").write_text(RESTARTING_MODEL)
    (job.directory / "history").write_text("header\n")
    (job.directory / "cold-start").touch()
    files = run_job(job, "source", *OPTIONS, "--exec", PYTHON, "model.py")
    job.run_command("export", "--job", "source", "--output", job.root / "exported")
    assert read_files(job.root / "exported") == files

    other_directory = job.copy_launch_directory()
    files = run_job(job, "new", *IMPORT, "-n", 3, "model.py", directory=other_directory)
    assert files == {
        "history": b"header\n0 True False\n10 False True\n",
        "latest": b"20",
        "restart/step": b"20",
    }


def test_clean_frees_overwritten_bytes_and_keeps_those_of_the_final_state(job):
    step = """
    size = 600_000 if comm.rank == 1 else 1000
    open(f"restart-{comm.rank}", "wb").write(np.random.default_rng(step).bytes(size))
    if step == 1 and comm.rank == 0:
        with open("input.bin", "r+b") as file:
            file.write(file.read(10))
    """
    end = 'os.remove(f"restart-{comm.rank}")'
    job.write_program(step=step, end=end, step_count=60)
    (job.directory / "input.bin").write_bytes(np.random.default_rng(1000).bytes(50_000))
    arguments = [*OPTIONS, "--checkpoint-interval=100ms", "model.py", 0.05]
    run_job(job, JOB_NAME, *arguments)
    # How much the running job has left depends on the time of its last collection.
    origin = create_origin(CommitLog(job.store).read_job().job_id, (1, 0, 1))
    for data in (np.random.default_rng(seed).bytes(600_000) for seed in range(5)):
        job.store.put(get_chunk_key(compute_digest(data) + origin), data)

    def count_chunk_bytes():
        return sum(map(len, read_files(job.store_path / JOB_NAME / "chunks").values()))

    byte_count = count_chunk_bytes()
    assert "chunks/" in job.run_command("clean", "--dry-run")
    assert count_chunk_bytes() == byte_count > 3_000_000
    job.run_command("clean")
    assert count_chunk_bytes() < 1_000_000
    assert "chunks/" not in job.run_command("clean")

    run_job(job, JOB_NAME, *arguments)  # This compares output/ with the last commit.
    (job.directory / "input.bin").unlink()
    job.write_program(step_count=61)
    files = run_job(job, "next", *OPTIONS, "--restart-from", JOB_NAME, "model.py", 0)
    assert files["restart-1"] == np.random.default_rng(59).bytes(600_000)
    assert files["input.bin"] == job.read_output()["input.bin"]
