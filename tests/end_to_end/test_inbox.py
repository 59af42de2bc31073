"""Each file that is moved into the inbox appears for the ranks of all nodes."""

import pytest

WAIT_FOR_COMMANDS = """
import os, time
from mpi4py import MPI

comm = MPI.COMM_WORLD
print("started", flush=True)
for expected in ("removed", "renamed", "kept", "changed", "last"):
    while not os.path.exists("command") or open("command").read() != expected:
        time.sleep(0.05)
    assert "command" in os.listdir()
    comm.Barrier()
    if comm.rank == 0 and expected == "removed":
        os.remove("command")
    if comm.rank == 1 and expected == "renamed":
        os.rename("command", "done")
    if comm.rank == 1 and expected in ("changed", "last"):
        with open("command", "a") as file:
            file.write("!")
    comm.Barrier()
    is_kept = expected not in ("removed", "renamed")
    assert os.path.exists("command") == ("command" in os.listdir()) == is_kept
    comm.Barrier()
    if comm.rank == 0:
        print("has", expected, flush=True)
"""


def move_to_inbox(job, name, text=""):
    (inbox := job.output_path.with_name("inbox")).mkdir(exist_ok=True)
    (job.root / "tmp" / "staged").write_text(text)
    (job.root / "tmp" / "staged").rename(inbox / name)


def wait_for_text(job, text):
    job.wait_until(lambda: text in job.launcher.stdout, repr(text))


def test_each_file_of_one_name_appears_once(job):
    (job.directory / "model.py").write_text(WAIT_FOR_COMMANDS)
    job.start("--nodes", 2, "-n", 2, "--spares", 1, "model.py")
    wait_for_text(job, "started")
    for text in ("removed", "renamed", "kept", "changed", "last"):
        move_to_inbox(job, "command", text)
        wait_for_text(job, f"has {text}")
    job.finish()
    assert job.read_output() == {"done": b"renamed", "command": b"last!"}


@pytest.mark.parametrize("is_below_store", [True, False], ids=["below_store", "former_name"])
def test_file_appears_below_the_store_and_under_a_removed_name(job, is_below_store):
    directory = job.store_path / "launch" if is_below_store else job.directory
    directory.mkdir(parents=True, exist_ok=True)
    if not is_below_store:
        (directory / "STOP").write_text("old")
    script = "rm -f STOP; echo started; until test -e STOP; do sleep 0.1; done; cp STOP result"
    job.start("-n", 1, "--spares", 0, "sh", "-ec", script, directory=directory)
    wait_for_text(job, "started")
    move_to_inbox(job, "STOP", "new")
    job.finish()
    assert job.read_output() == {"result": b"new"}
