"""A Python job that a release has stopped ends with the bits of that release's own run."""

import re
import subprocess

import pytest

from tests.compatibility.released_job import FINISH_MESSAGE, UPGRADE_MESSAGE
from tests.harness.releases import RELEASES
from tideover import load_checkpoint


@pytest.mark.parametrize("release", RELEASES)
def test_same_command_resumes_job_with_only_state(released, release):
    """With five ranks, the releases' order of a sum differs from MPICH's."""
    released.select(release, "python_model.py", "until", node_count=5, ranks_per_node=1)
    expected = released.run_reference()
    released.stop_release()
    launcher = released.resume()
    if release == RELEASES[-1]:
        released.run_through_faults()
    released.assert_finishes(expected)

    assert UPGRADE_MESSAGE in launcher.stderr
    assert sorted(released.stdout.splitlines()) == [f"last step of rank {r}" for r in range(5)]
    if release != "bf84b0a":  # It stored no lines.
        lines = released.job.run_command("logs")
        assert lines.count("set-up of rank 0") == lines.count("last step of rank 0") == 1


def test_setup_is_repeated_exactly_through_faults(released):
    """It draws the release's unseeded numbers, and its thread does not append a second time."""
    released.select("c9594b4c", "python_model.py", "unseeded", "background", "setup_gate")
    released.stop_release()
    expected = released.finish_copy()
    released.resume()
    released.advance_to_gate(0)
    released.commit()
    released.kill(3)
    released.stop_and_resume()
    released.assert_finishes(expected)
    assert "set-up" not in released.stdout


@pytest.mark.parametrize(
    ("release", "features"),
    [("6543837", ["until"]), ("c9594b4c", ["until"]), ("c9594b4c", ["variables", "reader"])],
)
def test_job_that_was_stopped_before_its_first_rehearsal_is_exact(released, release, features):
    """Its checkpoint lacks a variable of the C library, which the release had not noticed yet."""
    program = ("python_model.py", "libc", "early", *features)
    released.select(release, "--ignore-divergence", *program)
    expected = released.run_reference()
    released.select(release, *program)
    released.stop_release()
    launcher = released.resume(migrate_options=() if "variables" in features else None)
    released.assert_finishes(expected)
    assert re.search(f"{UPGRADE_MESSAGE} at step [2-5]\\b", launcher.stderr)


@pytest.mark.parametrize("release", RELEASES[1:])
def test_migrate_converts_job_with_variables_and_open_input(released, release):
    released.select(release, "python_model.py", "variables", "reader")
    expected = released.run_reference()
    released.stop_release()
    message = released.assert_refused("the variable `history`")
    assert "Continue it with: tideover migrate run --store " in message

    launcher = released.resume(migrate_options=())
    if release == RELEASES[-1]:
        released.run_through_faults()
    released.assert_finishes(expected)
    assert UPGRADE_MESSAGE in launcher.stderr
    assert FINISH_MESSAGE not in launcher.stderr


@pytest.mark.parametrize(
    ("feature", "reason"),
    [("temporary", "temporary files"), ("native", "the memory of a native library")],
)
def test_pinned_commit_finishes_job_that_cannot_be_converted(released, feature, reason):
    source = b"static int total; int count(void) { return ++total; }"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", "libcounter.so"]
    subprocess.run(command, input=source, cwd=released.job.directory, check=True)
    released.select("c9594b4c", "python_model.py", feature)
    expected = released.run_reference()
    released.stop_release()
    released.assert_refused(reason)

    launcher = released.resume(migrate_options=())
    released.assert_finishes(expected)
    assert reason in launcher.stderr
    assert FINISH_MESSAGE in launcher.stderr
    assert len(load_checkpoint(released.job.store_path, "job").states[3]["totals"]) == 500
    assert released.resume().wait() == 0
    assert "has already finished" in released.job.launcher.stderr


def test_first_release_job_stops_at_changed_variable_unless_accepted(released):
    released.select("bf84b0a", "--ignore-divergence", "python_model.py", "variables")
    released.stop_release()
    expected = released.finish_copy()
    released.select("bf84b0a", "python_model.py", "variables")
    for _ in range(2):
        launcher = released.resume()
        assert launcher.wait() == 1, launcher.describe_result()
        assert "history" in launcher.stderr
        assert "--ignore-check upgrade" in launcher.stderr
    released.resume("--ignore-check", "upgrade")
    released.assert_finishes(expected)


def test_changed_program_or_input_is_refused(released):
    released.select("c9594b4c", "python_model.py", "setup_input")
    released.stop_release()
    for name, text in (("python_model.py", "script: expected"), ("input.txt", "input.txt")):
        original = (released.job.directory / name).read_bytes()
        released.add_input(name, b"#" + original)
        released.assert_refused(text)
        released.add_input(name, original)
    released.job.environment["MODEL_OFFSET"] = "1"
    released.assert_refused("the environment variable MODEL_OFFSET")


@pytest.mark.parametrize("release", RELEASES)
def test_same_command_resumes_veros(released, release):
    released.select(release, "veros_model.py", ranks_per_node=1)
    expected = released.run_reference()
    released.stop_release()
    launcher = released.resume()
    released.assert_finishes(expected)
    assert UPGRADE_MESSAGE in launcher.stderr
