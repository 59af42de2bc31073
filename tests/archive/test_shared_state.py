"""Under `job.run`, what ranks share or leave for the next step is continued exactly, or refused."""

import textwrap

import pytest

from tests.archive.test_restart import IMPORT, OPTIONS, run_job, run_model
from tests.harness import gated_jobs as gated
from tests.harness.driver import JOB_NAME
from tests.harness.model import WAIT_FOR_GATE
from tideover import load_checkpoint

pytestmark = pytest.mark.usefixtures("kernel_support")

ONE_NODE = ["--nodes", 1, "--ranks-per-node", 2]
WINDOW = """
    window = MPI.Win.Allocate_shared(16384 * (comm.rank == 0), 8, comm=comm)
    state["shared"] = np.ndarray(2048, float, window.Shared_query(0)[0])[1000:1002]
    """
SEGMENT = """
    import ctypes
    libc = ctypes.CDLL(None)
    libc.shmat.restype = ctypes.c_void_p
    address = libc.shmat(libc.shmget(77, 16384, 0o1600), None, 0)
    state["shared"] = np.frombuffer((ctypes.c_double * 2048).from_address(address))[1000:1002]
    """
MAPPED_FILE = """
    path = {path}
    if comm.rank == 0 and path != "input":
        np.zeros(4096).tofile(path)
    comm.Barrier()
    state["shared"] = np.asarray(np.memmap(path, float, "r+", 4104))[1000:2000:500]
    """
SHARED_ARRAYS = {
    "window": WINDOW,
    "segment": SEGMENT,
    "output": MAPPED_FILE.format(path='job.output_directory / "field"'),
    "input": MAPPED_FILE.format(path='"input"'),
    "temporary": MAPPED_FILE.format(path='"/tmp/shared-field"'),
}
SHARED_ARRAYS["unlinked"] = SHARED_ARRAYS["output"] + "comm.Barrier(); comm.rank or path.unlink()\n"


@pytest.mark.parametrize("setup", SHARED_ARRAYS.values(), ids=SHARED_ARRAYS)
def test_shared_array_is_saved_once_all_ranks_have_ended_the_step(job, setup):
    (job.directory / "input").write_bytes(bytes(32768))
    # In the last step, rank 0 writes only after rank 1 has indexed its state.
    step = """
    comm.Barrier()
    while (comm.rank, step) == (0, 1) and read_indexed_step() != 2:
        time.sleep(0.01)
    state["shared"][comm.rank] += 1
    """
    function = """
    import contextlib, msgspec, time
    def read_indexed_step():
        with contextlib.suppress(FileNotFoundError), open("/run/tideover/state-1", "rb") as file:
            return msgspec.msgpack.decode(file.read())["step"]
    """
    job.write_program(setup + function, step, step_count=2)
    run_job(job, "source", *OPTIONS, *ONE_NODE, "model.py", 0)
    states = load_checkpoint(job.store_path, "source").states
    assert [state["shared"].tolist() for state in states.values()] == [[2, 2]] * 2


@pytest.mark.parametrize("is_started_in_set_up", [False, True])
def test_persistent_receive_must_be_as_after_set_up(job, is_started_in_set_up):
    setup = f"""
    state["halo"] = np.zeros(1)
    request = comm.Recv_init(state["halo"], 1 - comm.rank, 7)
    if {is_started_in_set_up}:
        request.Start()
    """
    step = f"""
    if step == 0 and not {is_started_in_set_up}:
        request.Start()
    comm.Send(np.array([float(step)]), 1 - comm.rank, 7)
    request.Wait()
    assert state["halo"][0] == step
    request.Start()
    """
    end = "request.Cancel(); request.Wait()"
    job.write_program(setup, step, end, step_count=2)
    run_job(job, "source", *OPTIONS, "model.py", 0)
    job.write_program(setup, step, end, step_count=4)
    launcher = run_model(job, *IMPORT)
    assert (launcher.returncode == 0) == is_started_in_set_up, launcher.stderr
    assert ("outside the state: request" in launcher.stderr) != is_started_in_set_up


def test_mapping_in_shared_memory_is_refused(job):
    setup = 'field = np.memmap(f"/dev/shm/field-{comm.rank}", float, "w+", shape=9)'
    job.write_program(setup, "field[0] += 1", step_count=2)
    run_job(job, "source", *OPTIONS, "model.py", 0)
    assert "outside the state: field" in run_model(job, *IMPORT).stderr


def test_source_that_was_restored_is_continued(job):
    """A restore gives the sandbox's file systems and memory files new devices and inodes."""
    setup = """
    window = MPI.Win.Allocate_shared(16 * (comm.rank == 0), 8, comm=comm)
    state["shared"] = np.ndarray(2, float, window.Shared_query(0)[0])
    mapped = np.memmap(job.output_directory / f"mapped-{comm.rank}", float, "w+", shape=64)
    constant = np.memmap(f"/dev/shm/constant-{comm.rank}", float, "w+", shape=1)
    log = open(path := job.output_directory / f"{comm.rank}.part", "w", buffering=1)
    import tempfile
    scratch = tempfile.TemporaryFile(dir="/dev/shm")
    """
    step = """
    state["shared"][comm.rank] += 1
    mapped[step] = state["shared"][comm.rank]
    print(step, file=log)
    if step == 1:
        path.rename(path.with_suffix(".log"))
    """
    step = textwrap.dedent(step) + WAIT_FOR_GATE
    job.write_program(setup, step, step_count=40)
    job.start_model(*OPTIONS, *ONE_NODE, *gated.FREQUENT_CHECKPOINTS)
    job.wait_for_step(3, "committed_step")
    job.run_command("stop")
    job.launcher.wait()
    job.gates.release()
    run_job(job, JOB_NAME, *OPTIONS, *ONE_NODE, *job.list_model_arguments())
    job.write_program(setup, step, step_count=42)
    expected = run_job(job, "single", *OPTIONS, *ONE_NODE, "model.py", 0)
    options = [*OPTIONS, *ONE_NODE, "--restart-from", JOB_NAME]
    assert run_job(job, "next", *options, "model.py", 0) == expected
