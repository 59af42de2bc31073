"""An upgraded Python job ends with its release's bits, or is stopped with the cause's name."""

import subprocess
import sys

import pytest

from tests.compatibility.released_job import UPGRADE_MESSAGE
from tideover.archive.migration.identity import describe_program, is_state_only_example
from tideover.store.commit_log import CommitLog
from tideover.store.directory import DirectoryStore

READER = {"setup": 'reader = open("input.txt")', "step": 'state["total"] += int(reader.readline())'}
SCRATCH_STEP = """
if step > 200:
    path = directory / "scratch"
    {write}
    comm.Barrier()
    state["total"] += int(path.read_text())
    comm.Barrier()
    path.unlink(missing_ok=True)
    comm.Barrier()
"""


def assert_exact_or_stopped(released):
    expected = released.run_reference()
    released.stop_release()
    released.gates.release()
    assert released.resume().wait() == 1 or released.job.read_output() == expected


def test_removed_directory_stays_removed_and_irecv_needs_no_buffer(released):
    setup = 'path = directory / f"spin-up-{comm.rank}"'
    step = """
    if step in (0, 5):
        path.rmdir() if step else path.mkdir()
    state["total"] += path.exists()
    if step == 295:
        request = comm.irecv(source=1 - comm.rank)
        comm.send(np.full(100_000, step), 1 - comm.rank)
        state["total"] += int(request.wait().sum())
    """
    released.select_script("bf84b0a", setup=setup, step=step)
    expected = released.run_reference()
    released.stop_release()
    released.resume()
    released.assert_finishes(expected)


@pytest.mark.parametrize("release", ["bf84b0a", "c9594b4c"])
def test_new_or_removed_match_of_a_listing_is_refused(released, release):
    directory = released.job.directory
    setup = 'count = len(glob.glob("member-*")) + os.path.exists("variant")'
    released.add_input("member-1", b"")
    released.select_script(release, setup=setup, step='state["total"] += count')
    expected = released.run_reference()
    released.stop_release()
    for name, create, remove in (
        ("member-2", "touch", "unlink"),
        ("variant", "touch", "unlink"),
        ("variant", "mkdir", "rmdir"),
    ):
        getattr(directory / name, create)()
        released.assert_refused(f"{name}' has appeared")
        getattr(directory / name, remove)()
    (directory / "member-1").rename(directory / "notes")
    released.assert_refused("has lost a match")
    released.add_input("member-1", b"")
    released.resume()
    released.assert_finishes(expected)


def test_changed_result_of_a_step_s_test_for_a_file_is_refused(released):
    directory = released.job.directory
    step = 'state["total"] += os.path.exists("first") + 2 * os.path.exists("second")'
    released.add_input("first", b"")
    released.select_script("c9594b4c", step=step)
    expected = released.run_reference()
    released.stop_release()
    (directory / "first").unlink()
    released.assert_refused("a file which is missing now")
    released.add_input("first", b"")
    released.add_input("second", b"")
    released.assert_refused("second', which has appeared")
    (directory / "second").unlink()
    released.resume()
    released.assert_finishes(expected)


@pytest.mark.parametrize("release", ["bf84b0a", "c9594b4c"])
def test_copied_directories_and_tests_for_an_input_s_ancestors_are_accepted(released, release):
    job = released.job
    (job.directory / "cases" / "first").mkdir(parents=True)
    (path := job.root / "data" / "forcing" / "wind").parent.mkdir(parents=True)
    path.write_text("1")
    setup = f"""
    count = len(os.listdir("cases")) + os.path.isdir("cases/first")
    with open("{path}") as file:
        count += int(file.read())
    """
    step = f'state["total"] += count + os.path.exists("{path.parents[1]}")'
    released.select_script(release, setup=setup, step=step)
    expected = released.run_reference()
    released.stop_release()
    job.directory = job.copy_launch_directory()
    released.resume()
    released.assert_finishes(expected)


SCRATCH_SETUP = """
import contextlib, ctypes, subprocess
libc, own_path = ctypes.CDLL(None), directory / f"own-{comm.rank}"
"""
SCRATCH_WRITES = {
    "python": "path.write_text(str(comm.rank))",
    "native": "os.write(fd := libc.creat(bytes(path), 0o600), b'%d' % comm.rank), os.close(fd)",
    "child": "subprocess.run(f'echo {comm.rank} >{path}', shell=True, start_new_session=True)",
    "rename": "own_path.write_text(str(comm.rank)), own_path.rename(path)",
    "exclusive": "with contextlib.suppress(FileExistsError), open(path, 'x') as file: "
    "file.write(str(comm.rank))",
}


@pytest.mark.parametrize(
    ("release", "writer", "node_count"),
    [("bf84b0a", "native", 2), ("c9594b4c", "native", 1)]
    + [("c9594b4c", name, 2) for name in SCRATCH_WRITES if name != "native"],
)
def test_scratch_file_of_one_name_on_two_ranks_stops_the_job(released, release, writer, node_count):
    """OPS-218."""
    step = SCRATCH_STEP.format(write=SCRATCH_WRITES[writer])
    released.select_script(release, setup=SCRATCH_SETUP, step=step)
    released.select(release, "script.py", node_count=node_count, ranks_per_node=2 // node_count)
    released.stop_release()
    launcher = released.resume(migrate_options=())
    assert launcher.wait() == 1, launcher.describe_result()
    assert "several ranks write 'scratch'" in launcher.stderr
    assert "`migrate --finish`" in launcher.stderr.splitlines()[-1]
    assert CommitLog(released.job.store).read_job().upgrade


@pytest.mark.xfail(strict=True, reason="OPS-218: the kernel fails the open without a request")
def test_native_exclusive_open_of_one_name_on_two_ranks_is_exact_or_stopped(released):
    """The barriers let rank 1 open the name after rank 0."""
    write = """for rank in range(2):
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
        if rank == comm.rank and (fd := libc.open(bytes(path), flags, 0o600)) >= 0:
            os.write(fd, b"%d" % rank), os.close(fd)
        comm.Barrier()"""
    released.select_script("c9594b4c", setup=SCRATCH_SETUP, step=SCRATCH_STEP.format(write=write))
    assert_exact_or_stopped(released)


def test_writers_of_a_scratch_file_are_known_after_a_resume(released):
    """Rank 0 writes before the gate of step 290, and rank 1 after it."""
    step = """
    if step == (289, 291)[comm.rank]:
        (directory / "scratch").write_text(str(comm.rank))
    if step == 293:
        state["total"] += int((directory / "scratch").read_text())
        (directory / "scratch").unlink(missing_ok=True)
    """
    released.select_script("c9594b4c", step=step)
    released.stop_release()
    released.stop_upgraded_job(migrate_options=())
    released.gates.release()
    launcher = released.resume(migrate_options=())
    assert launcher.wait() == 1, launcher.describe_result()
    assert "several ranks write 'scratch'" in launcher.stderr


def test_files_that_all_ranks_create_or_write_alike_are_accepted(released):
    setup = 'open(directory / "log", "w").close(), comm.Barrier()'
    step = """
    if step % 100 == 0:
        (directory / f"time-{step}").write_text(str(step))
    if comm.rank == 1:
        with open(directory / "log", "a") as log:
            print(step, file=log)
    if step > 280:  # A rank and its children are one writer.
        os.system(f"echo {step} >{(path := directory / f'scratch-{comm.rank}')}")
        state["total"] += int(path.read_text())
        path.write_text("")
        path.unlink()
    """
    released.select_script("c9594b4c", setup=setup, step=step)
    expected = released.run_reference()
    released.stop_release()
    launcher = released.resume()
    released.assert_finishes(expected)
    assert "symbolic links" not in launcher.stderr


def test_first_release_job_stops_at_an_advancing_input(released):
    released.select_script("bf84b0a", "--ignore-divergence", "--takeover", "copy", **READER)
    released.stop_release()
    released.select_script("bf84b0a", **READER)
    released.gates.release()
    launcher = released.resume()
    assert launcher.wait() == 1, launcher.describe_result()
    assert f"the position in {released.job.directory}/input.txt" in launcher.stderr


@pytest.mark.xfail(strict=True, reason="KB-9: the checkpoint has no trace of the variable")
def test_first_release_job_with_a_variable_that_changed_only_earlier(released):
    step = """
    if step == 5:
        factors.append(2)
    state["total"] += sum(factors)
    """
    released.select_script("bf84b0a", "--takeover", "copy", setup="factors = [1]", step=step)
    assert_exact_or_stopped(released)


def test_job_that_a_check_of_its_release_has_failed_is_refused(released):
    step = """
    if step == 20:
        (directory / "conflict").write_text(str(comm.rank))
    """
    released.select_script("bf84b0a", step=step)
    launcher = released.start_release()
    released.job.run_command("checkpoint", executable=released.executable)
    released.gate_path.unlink()
    assert launcher.wait() == 1, launcher.describe_result()
    assert "conflict" in released.assert_refused("was stopped by that release with an error")


def test_ignored_check_drops_no_progress_after_another_failure(released):
    step = """
    if step == 295 and os.path.exists("/tideover/output"):
        raise RuntimeError("a step fails")
    """
    released.select_script("bf84b0a", step=step)
    released.stop_release()
    released.stop_upgraded_job()
    released.gates.release()
    assert released.resume().wait() == 1
    launcher = released.resume("--ignore-check", "upgrade")
    assert launcher.wait() == 1
    assert "a step fails" in launcher.stderr
    assert UPGRADE_MESSAGE not in launcher.stderr


def test_edited_example_is_not_taken_for_the_released_one(released):
    released.select("bf84b0a")
    store = DirectoryStore(released.executable.parents[1] / "store" / "stencil")
    identity = CommitLog(store).read_job().identity
    command = (sys.executable, "-m", "tideover.examples.stencil", "--steps", "3")
    edited = identity | {"module tideover.examples.kernels": "0" * 32}

    assert is_state_only_example(identity)
    assert describe_program(identity, command, {}) == identity
    assert not is_state_only_example(edited)
    assert describe_program(edited, command, {}) == identity


@pytest.mark.parametrize(
    ("channel", "is_idle"),
    [
        ("socket.socketpair()[0:2]", True),
        ("socket.socket(type=socket.SOCK_DGRAM),", False),
    ],
    ids=["local", "network"],
)
@pytest.mark.parametrize("wait", ["ends[0].recv(1)", "select.select(ends[:1], [], [])"])
def test_thread_that_waits_for_an_outside_event_is_not_idle(channel, is_idle, wait):
    """A reply from outside could start work that the checkpoint holds."""
    program = f"""
import select, socket, threading
from tideover.archive.migration import background_work
background_work.TIMEOUT_SECONDS = {60 if is_idle else 3}
ends = {channel}
threading.Thread(target=lambda: {wait}, daemon=True).start()
background_work.wait_for_background_work()
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (result.returncode == 0, "is still active" in result.stderr) == (is_idle, not is_idle)
