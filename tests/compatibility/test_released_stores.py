"""What a release has stored opens in this version, and a new job can start from it."""

import json

import pytest
import xarray

from tests.harness.commands import assert_equal_files, read_files
from tests.harness.releases import RELEASES
from tideover import load_checkpoint


def start_from_job(released, *arguments, prefix=()):
    """Run the job `extension` from the job's checkpoint, and return the `Command`."""
    options = ("--store", released.job.store_path, "--job", "extension", "--restart-from", "job")
    released.job.gates.release()
    command = released.job.start_tideover(*prefix, "run", *options, *arguments)
    command.wait()
    return command


def assert_extension(released, command, expected):
    assert command.returncode == 0, command.describe_result()
    assert_equal_files(read_files(released.job.store_path / "extension" / "output"), expected)


@pytest.mark.parametrize("release", RELEASES)
def test_finished_job_opens_and_extends_after_clean(released, release):
    job = released.job
    released.select(release, "python_model.py")
    output = released.run_release(job.store_path)
    released.command += ("longer",)
    expected = released.run_reference()

    assert json.loads(job.run_command("status", "--json"))["state"] == "finished"
    assert "Verdict: all promises kept" in job.run_command("check")
    assert "job@500" in job.run_command("checkpoints")
    job.run_command("logs")
    job.run_command("report")
    job.run_command("export", "--output", job.root / "export")
    state = load_checkpoint(job.store_path, "job").states[3]
    exported = xarray.load_dataset(job.root / "export" / "rank-3.nc")
    assert exported["field"].values.tobytes() == state["field"].tobytes()
    assert state["field"].tobytes() in output["final_3.npy"]

    job.run_command("clean")
    assert_extension(released, start_from_job(released, *released.command), expected)
    assert job.read_output() == output
    job.run_command("clean", "--delete-job")
    assert not read_files(job.store_path / "job")


def test_failed_job_opens_and_resumes(released):
    job = released.job
    released.select("6543837", "--checkpoint-interval", "0.2s", "python_model.py", "failing")
    expected = released.run_reference()
    (job.root / "home" / "failure").touch()
    launcher = released.start_release()
    job.run_command("checkpoint", executable=released.executable)
    released.gate_path.unlink()
    assert launcher.wait() == 1
    assert json.loads(job.run_command("status", "--json"))["state"] == "failed"
    assert "a step fails" in job.run_command("logs")
    job.run_command("report")

    (job.root / "home" / "failure").unlink()
    released.resume()
    released.assert_finishes(expected)


def test_import_of_variables_needs_migrate_or_state_only(released):
    released.select("c9594b4c", "python_model.py", "variables")
    expected = released.run_reference()
    released.stop_release()
    command = start_from_job(released, *released.command)
    assert command.returncode == 1
    assert "the variable `history`" in command.stderr
    assert "--state-only" in command.stderr

    command = start_from_job(released, "--state-only", *released.command, "new_entry")
    assert command.returncode == 1
    assert "is new, or had another type" in command.stderr
    released.job.start_tideover(
        "clean", "--store", released.job.store_path, "--job", "extension", "--delete-job"
    ).wait()
    command = start_from_job(released, *released.command, prefix=["migrate"])
    assert_extension(released, command, expected)


@pytest.mark.parametrize(("mode", "prefix"), [("CLIENT", ()), ("MARKERS", ["migrate"])])
def test_model_starts_from_released_restart_files(released, mode, prefix):
    released.select_model("c9594b4c", mode, gate_step=12)
    expected = released.run_reference()
    released.stop_release()
    assert_extension(released, start_from_job(released, *released.command, prefix=prefix), expected)


@pytest.mark.parametrize(("release", "name"), [("bf84b0a", "solver"), ("c9594b4c", "stencil")])
def test_example_continues_from_released_checkpoint(released, release, name):
    """The examples' state has gained an entry, and their buffers are variables of the piece."""
    example = ("-m", f"tideover.examples.{name}", "--block-size", 5, "--steps")
    released.select(release, *example, 11, ranks_per_node=1)
    released.run_release(released.job.store_path)
    released.select(release, *example, 20, ranks_per_node=1)
    expected = released.run_reference()
    command = start_from_job(released, *released.command)
    assert_extension(released, command, expected)
