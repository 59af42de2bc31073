"""What is read of an upgraded compiled model is its newest checkpoint, not the released one."""

import json

import pytest

from tests.harness.commands import TIDEOVER, assert_equal_files, read_files
from tests.harness.driver import JOB_NAME


def start_extension(job, name, *options, **keywords):
    """Its only rank copies the source's history of rank 1."""
    arguments = ("--job", name, "--restart-from", JOB_NAME, *options, "--spares", 0, "-n", 1)
    return job.try_command("run", *arguments, "sh", "-c", "cat history.1 > copy", **keywords)


@pytest.mark.parametrize("mode", ["IMAGES", "MARKERS", "CLIENT"])
def test_upgraded_model_is_exported_and_extended_after_clean(released, mode):
    job, migrate_options = released.job, None if mode == "IMAGES" else ()
    released.select_model("c9594b4c", mode)
    expected = released.run_reference()
    released.stop_release()
    released.resume(migrate_options=migrate_options)
    released.assert_finishes(expected)

    job.run_command("clean")
    assert json.loads(job.run_command("checkpoints", "--json"))[0]["step"] >= 800
    job.run_command("export", "--output", job.root / "export")
    assert_equal_files(read_files(job.root / "export"), expected)
    if mode == "CLIENT":  # It has written no restart files since the upgrade.
        assert "--state-only" in start_extension(job, "refused").stderr
    if mode == "MARKERS":
        keywords = {"prefix": [TIDEOVER], "executable": "migrate"}
        command = start_extension(job, "refused", "--restart-hook", "true", **keywords)
        assert "--restart-hook needs the restart files" in command.stderr
    command = start_extension(job, "new", *["--state-only"] * (mode == "CLIENT"))
    assert command.returncode == 0, command.describe_result()
    files = read_files(job.store_path / "new" / "output")
    assert_equal_files(files, {**expected, "copy": expected["history.1"]})


def test_released_checkpoint_is_no_final_state_of_an_upgraded_job(released):
    released.select_model("c9594b4c", "IMAGES")
    released.stop_release()
    released.resume("--skip-final-flush")
    released.finish()
    command = start_extension(released.job, "new")
    assert command.returncode == 1
    assert "has finished without storing its final state" in command.stderr
