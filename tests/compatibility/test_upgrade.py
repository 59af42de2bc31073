"""The upgrade of a job's store: on many nodes, interrupted, undone, and seen by a release."""

import json

from tests.compatibility.released_job import FINISH_MESSAGE, UPGRADE_MESSAGE
from tests.harness.commands import assert_equal_files
from tests.harness.loopback_s3 import create_error
from tideover.archive.migration.pinned import PINNED_COMMIT
from tideover.store.commit_log import CommitLog


def assert_release_refuses(released):
    command = released.job.try_command("run", *released.command, executable=released.executable)
    assert command.returncode == 1, command.describe_result()
    assert "format version 4" in command.stderr


def test_agents_upgrade_killed_job_together_on_file_server(released):
    """The newest commit is only in the memory of the killed nodes."""
    job = released.job
    released.select("6543837", "python_model.py", node_count=4, ranks_per_node=1)
    expected = released.run_reference()
    job.store_path.mkdir()
    job.store_location = job.serve_store()
    launcher = released.start_release("--checkpoint-interval", "0.5s", "--store-interval", "1h")
    job.run_command("checkpoint", executable=released.executable)
    log = CommitLog(job.store)
    job.wait_until(lambda: log.read_tail().newest_commit.level == "memory", "a memory commit")
    launcher.kill()
    released.gate_path.unlink()
    step = log.read_tail().newest_store_commit.step

    job.gates.release()
    agents = [job.start_agent(*released.command) for _ in range(5)]
    assert [agent.wait() for agent in agents] == [0] * 5, agents[0].stderr
    assert_equal_files(job.read_output(), expected)
    job.check_history()
    assert log.read_job().upgrade.source.step == step
    assert sum(record.is_import for record in log.read_all()) == 1


def test_upgrade_on_s3_survives_a_kill_before_each_decisive_write(released, s3):
    job = released.job
    released.select("c9594b4c", "python_model.py")
    expected = released.run_reference()
    released.stop_release()
    released_description = s3.read_object("store/job/job.json")

    def kill_at_write(part):
        def kill_launcher(request):
            job.launcher.kill()
            return create_error(503, "SlowDown")

        requests = s3.intercept_once(
            lambda request: request.method == "PUT" and part in request.key, kill_launcher
        )
        assert released.resume().wait() == -9, job.launcher.describe_result()
        assert requests

    for part in ("/chunks/", "/index/", "/job.json"):
        kill_at_write(part)
        assert s3.read_object("store/job/job.json") == released_description
    kill_at_write("/log/")
    assert_release_refuses(released)
    job.assert_output(released.resume(), expected)
    job.run_command("check")


def test_release_refuses_upgraded_job_until_migrate_reverts_it(released):
    job = released.job
    released.select("6543837", "python_model.py")
    expected = released.run_reference()
    released.stop_release()
    released.resume()
    for index in range(3):  # Newer checkpoints replace the converted one.
        released.advance_to_gate(index)
        released.commit()
    refused = released.resume(migrate_options=["--finish"])
    assert refused.wait() == 1
    assert "is running or has finished" in refused.stderr
    job.run_command("stop")
    job.wait_until(lambda: all(item.has_exited() for item in job.job_commands), "the stop")
    assert_release_refuses(released)

    launcher = released.resume(migrate_options=["--finish"])
    job.assert_output(launcher, expected)
    assert FINISH_MESSAGE in launcher.stderr
    assert UPGRADE_MESSAGE not in launcher.stderr
    job.run_command("check")


def test_installation_from_wheel_is_told_how_to_provide_the_release(released):
    job = released.job
    released.select("c9594b4c", "python_model.py", "temporary")
    released.stop_release()
    expected = released.finish_copy()
    # Metadata earlier on the path hides the record of where this installation came from.
    (information := job.root / "wheel" / "tideover-0.1.0.dist-info").mkdir(parents=True)
    (information / "METADATA").write_text("Metadata-Version: 2.1\nName: tideover\nVersion: 0.1.0\n")
    job.environment["PYTHONPATH"] += f":{information.parent}"
    job.environment["XDG_CACHE_HOME"] = str(job.root / "cache")

    for options, text in (
        ((), "from a wheel"),
        (("--release", job.root), "cannot read the commit"),
    ):
        launcher = released.resume(migrate_options=options)
        assert launcher.wait() == 1
        assert text in launcher.stderr
        assert "--release PATH" in launcher.stderr
        assert PINNED_COMMIT[:8] in launcher.stderr
    job.assert_output(released.resume(migrate_options=["--release", released.executable]), expected)
    assert json.loads(job.run_command("status", "--json"))["state"] == "finished"
