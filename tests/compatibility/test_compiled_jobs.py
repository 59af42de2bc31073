"""A compiled model that a release has stopped ends with the bits of that release's own run."""

import pytest

from tests.compatibility.released_job import FINISH_MESSAGE, UPGRADE_MESSAGE
from tests.harness.commands import TIDEOVER, assert_equal_files, read_files
from tests.harness.driver import JOB_NAME
from tests.harness.releases import RELEASES


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("mode", ["CLIENT", "MARKERS"])
def test_migrate_converts_restart_files(released, release, mode):
    released.select_model(release, mode)
    expected = released.run_reference()
    released.stop_release()
    released.assert_refused("migrate")

    launcher = released.resume(migrate_options=())
    if release == RELEASES[-1] and mode == "CLIENT":
        released.run_through_faults()
    released.assert_finishes(expected)
    assert UPGRADE_MESSAGE in launcher.stderr
    assert FINISH_MESSAGE not in launcher.stderr


def test_migrate_converts_shared_directory(released):
    (directory := released.job.root / "shared").mkdir()
    released.select_model("6543837", "MARKERS", "--shared-directory", directory)
    released.command = [word.replace("{rank}", "*") for word in map(str, released.command)]
    expected = released.run_reference()
    released.stop_release()
    launcher = released.resume(migrate_options=())
    released.assert_finishes(expected)
    assert FINISH_MESSAGE not in launcher.stderr


def test_pinned_commit_finishes_model_whose_restart_is_unchecked(released):
    released.select_model("c9594b4c", "MARKERS", gate_step=3)
    expected = released.run_reference()
    released.stop_release()
    launcher = released.resume(migrate_options=())
    released.assert_finishes(expected)
    assert "has not yet checked that the model's restart is exact" in launcher.stderr
    released.job.run_command("export", "--output", "export")
    assert (released.job.directory / "export" / "rank-3" / "restart.800.3").exists()


@pytest.mark.parametrize("release", RELEASES[1:])
def test_same_command_resumes_process_images(released, release):
    released.select_model(release, "IMAGES")
    expected = released.run_reference()
    released.stop_release()
    launcher = released.resume()
    released.assert_finishes(expected)
    assert UPGRADE_MESSAGE in launcher.stderr


def test_agents_migrate_restart_files(released):
    released.select_model("c9594b4c", "CLIENT")
    expected = released.run_reference()
    released.stop_release()
    job = released.job
    job.gates.release()
    keywords = {"prefix": [TIDEOVER], "executable": "migrate"}
    agents = [job.start_agent(*released.command, **keywords) for _ in range(3)]
    assert [agent.wait() for agent in agents] == [0] * 3, agents[0].stderr
    assert_equal_files(job.read_output(), expected)
    assert FINISH_MESSAGE not in "".join(agent.stderr for agent in agents)
    job.check_history()


def test_new_program_starts_with_the_files_of_a_job_with_process_images(released):
    released.select_model("c9594b4c", "IMAGES")
    expected = released.run_release(released.job.store_path)
    job = released.job
    arguments = ("--job", "new", "--restart-from", JOB_NAME, "--spares", 0, "-n", 1)
    job.run_command("run", *arguments, "sh", "-c", f"cat {min(expected)} > copy")
    files = read_files(job.store_path / "new" / "output")
    assert_equal_files(files, {**expected, "copy": expected[min(expected)]})
