"""The commands of `--pre` and `--post` are part of the protected job."""

import shlex
import shutil

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import PYTHON
from tests.harness.driver import PROGRAMS
from tideover.protocol import history

# The last rank writes its part after MPI_Finalize, when rank 0 may have exited.
MODEL = """
import gate, pathlib
from mpi4py import MPI
rank = MPI.COMM_WORLD.rank
text = pathlib.Path("mesh").read_text()
gate.pass_gate()
gate.pass_gate(MPI.COMM_WORLD)
MPI.Finalize()
if rank == 2:
    gate.pass_gate()
pathlib.Path(f"part-{rank}").write_text(f"{rank} {text}")
"""
GATE = shlex.join([str(PYTHON), str(PROGRAMS / "gate.py")])
PRE = f"printf 'a' >>mesh; {GATE} 0; echo \"b$PMI_RANK\" >>mesh; echo decomposed"
POST = f"cat part-* >>whole; {GATE} 3; rm part-*; echo end >>whole; echo reconstructed"
LAYOUT = ["-n", 3, "--nodes", 2]


def is_settled(status):
    rank_counts = sorted(len(node.ranks) for node in status.nodes)
    return status.state == "running" and rank_counts == [0, 1, 2]


def wait_for_new_commit(job):
    """The cut of the first further commit may precede this call."""
    old_ids = {entry.checkpoint_id for entry in job.read_events(history.Captured)}
    job.wait_for_events(
        history.RecordAppended,
        2,
        lambda entry: entry.kind == "commit" and entry.checkpoint_id not in old_ids,
    )


def test_job_survives_a_kill_in_each_phase(job):
    (job.directory / "model.py").write_text(MODEL)
    options = [*LAYOUT, *gated.LONG_FAILURE_TIMEOUT, *gated.FREQUENT_CHECKPOINTS]
    job.start(*options, "--pre", PRE, "--post", POST, "model.py")
    for index, rank in enumerate([0, 0, 2, 0]):
        job.wait_until(lambda index=index: index in job.gates.arrivals, f"gate {index}")
        status = job.wait_for_status(is_settled, "a node for each group, and a spare")
        wait_for_new_commit(job)
        gated.kill_and_recover(job, gated.find_node(status, rank))
        job.gates.open_count = index + 1

    assert job.finish()["rollback_count"] == 4
    assert job.read_output() == {"mesh": b"ab\n", "whole": b"0 ab\n1 ab\n2 ab\nend\n"}
    assert job.launcher.stdout == "decomposed\nreconstructed\n"


@pytest.mark.parametrize("option", ["--pre", "--post"])
def test_failed_command_stops_the_job_by_name(job, option):
    command = "echo no mesh >&2; exit 3"
    job.start(*LAYOUT, "--spares", 0, option, command, "echo", "model")
    assert job.launcher.wait() == 1
    message = job.launcher.stderr.partition("the job 'job' failed: ")[2]
    assert message.startswith(f"the {option} command {command!r} exited with code 3")
    assert "\n  no mesh" in message
    assert job.launcher.stdout == ("model\n" * 3 if option == "--post" else "")


def test_resume_accepts_a_corrected_post_command(job):
    """KB-45"""
    options = ["-n", 1, "--spares", 0, *gated.LONG_FAILURE_TIMEOUT]
    program = ["sh", "-c", "echo 1 >result"]
    assert job.start(*options, "--post", "cp misspelled merged", *program).wait() == 1
    assert "also with a corrected --post" in job.launcher.stderr
    job.start(*options, "--post", "cp result merged", *program)
    job.finish()
    assert job.read_output() == {"result": b"1\n", "merged": b"1\n"}
    assert job.start(*options, "--post", "true", *program).wait() == 1
    assert '--post: expected "cp result merged"' in job.launcher.stderr


@pytest.mark.parametrize(("gate_index", "expected"), [(0, b"1\nnew\n"), (1, b"1\nold\nnew\n")])
def test_corrected_post_command_replaces_or_follows_that_of_the_image(job, gate_index, expected):
    """The job stops in the program, or in the first command."""
    options = ["-n", 1, "--spares", 0, *gated.LONG_FAILURE_TIMEOUT]
    program = ["sh", "-c", f"echo 1 >result; {GATE} 0"]
    job.gates.open_count = gate_index
    job.start(*options, "--post", f"echo old >>result; {GATE} 1; false", *program)
    job.wait_until(lambda: gate_index in job.gates.arrivals, "the gate")
    job.run_command("stop")
    assert job.launcher.wait() == 130, job.launcher.stderr
    assert job.start(*options, "--post", "true", "true").wait() == 1
    job.gates.open_count = 2
    job.start(*options, "--post", "echo new >>result", *program)
    job.finish()
    assert job.read_output() == {"result": expected}


def test_post_command_does_not_follow_a_failed_program(job):
    job.start(*LAYOUT, "--spares", 0, "--post", "echo post", "sh", "-c", "exit $((PMI_RANK / 2))")
    assert job.launcher.wait() == 1
    assert "rank 2 failed in step 0: the program exited with code 1" in job.launcher.stderr
    assert not job.launcher.stdout


def test_program_gets_a_variable_whose_name_is_no_identifier(job):
    shutil.copy(shutil.which("printenv"), job.directory / "dt=60")
    options = ["--spares", 0, "-env", "ocean.levels", "a b", "--pre", "true", "--post", "true"]
    job.start("-n", 1, *options, "./dt=60", "ocean.levels")
    job.finish()
    assert job.launcher.stdout == "a b\n"


def test_syntax_error_is_refused_at_the_start(job):
    assert job.start("--post", "echo 'a", "true").wait() == 2
    assert "--post" in job.launcher.stderr


def test_program_gets_the_variables_that_a_shell_resets(job):
    variables = {"IFS": ":", "OPTIND": "5", "PPID": "7"}
    options = [word for name, value in variables.items() for word in ("-env", name, value)]
    job.start("-n", 1, "--spares", 0, *options, "--pre", "true", "printenv", *variables)
    job.finish()
    assert job.launcher.stdout.splitlines() == list(variables.values())
