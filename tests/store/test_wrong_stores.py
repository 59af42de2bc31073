"""A store that is a copy, is unmounted, or has damaged or misplaced files."""

import os
import shutil
import subprocess

import pytest

from tests.harness.commands import poll_until, read_files, require_precondition
from tests.harness.model import WAIT_FOR_GATE
from tests.harness.operations import run_until_stopped, start_file_server, with_control
from tideover.errors import StoreError
from tideover.store.location import open_store


@pytest.mark.parametrize("uses_copy", [True, False], ids=["copied_store", "control"])
def test_agent_with_copy_of_store_does_not_split_job(job, uses_copy):
    job.write_program(step=WAIT_FOR_GATE)
    job.step_seconds, expected = 0, job.run_reference(rank_count=1)
    agent = job.start_model_agent("--nodes", 1)
    job.wait_for_step(10)
    # Unlike shutil.copytree, this tolerates staged files that vanish during the copy.
    subprocess.run(["cp", "-a", job.store_location, job.root / "copy"], check=False)
    spare = job.start_model_agent("--nodes", 1, *["--store", job.root / "copy"] * uses_copy)
    assert job.wait_for_status(lambda item: len(item.nodes) == 2 or spare.has_exited())
    assert spare.process.poll() == (1 if uses_copy else None), spare.describe_result()
    assert ("is a copy" in spare.stderr) == uses_copy
    job.gates.release()
    job.assert_output(agent, expected)


@pytest.mark.parametrize("uses_copy", [True, False], ids=["copied_store", "control"])
def test_file_without_a_receipt_moves_out_of_the_output(job, uses_copy):
    """STORE-23. The resume uses the file server."""
    job.write_program(step=WAIT_FOR_GATE)
    job.step_seconds, directory = 0, job.store_path / "job"
    expected = job.run_reference(rank_count=1)
    run_until_stopped(job, "--nodes", 1, "--spares", 0)
    (directory / "output").mkdir(exist_ok=True)
    (directory / "output" / "frame").write_bytes(b"1")
    if uses_copy:
        shutil.copytree(directory.rename(job.root / "original"), directory)
    start_file_server(job)
    job.gates.release()
    assert job.start_model_agent("--nodes", 1).wait() == 0
    assert read_files(directory / "output") == expected
    assert read_files(directory / "unknown-output") == {"frame": b"1"}


@pytest.mark.parametrize("uses_copy", [True, False], ids=["copied_store", "control"])
def test_finished_job_lacks_an_output_file_only_in_a_copy(job, uses_copy):
    """STORE-23. The job finished during the copy. In the original, the user removed the file."""
    job.write_program(step_count=3)
    options, directory = ("--nodes", 1, "--spares", 0), job.store_path / "job"
    require_precondition(job.start_model(*options).wait() == 0, "the job finishes")
    if uses_copy:
        shutil.copytree(directory.rename(job.root / "original"), directory)
    assert job.start_model(*options).wait() == 0
    (path := min((directory / "output").iterdir())).unlink()
    launcher = job.start_model(*options)
    assert launcher.wait() == int(uses_copy)
    assert (path.name in launcher.stderr) == uses_copy


def test_file_without_a_receipt_leaves_the_output_in_a_copy_of_hard_links(job):
    job.write_program(step=WAIT_FOR_GATE)
    job.step_seconds, directory = 0, job.store_path / "job"
    expected = job.run_reference(rank_count=1)
    run_until_stopped(job, *(options := ("--nodes", 1, "--spares", 0)))
    (directory / "output").mkdir(exist_ok=True)
    (directory / "output" / "frame").write_bytes(b"1")
    shutil.copytree(directory.rename(job.root / "original"), directory, copy_function=os.link)
    job.gates.release()
    assert job.start_model(*options).wait() == 0
    assert read_files(directory / "output") == expected


def test_spare_during_unmounted_store(job):
    job.write_program(step=WAIT_FOR_GATE)
    job.step_seconds, directory = 0, job.store_path / "job"
    start_file_server(job)
    agent = job.start_model_agent("--nodes", 1)
    job.wait_for_step(10)
    require_precondition(poll_until((directory / "heartbeats").exists), "a heartbeat")
    directory.rename(job.root / "unmounted")
    spare = job.start_model_agent("--nodes", 1)
    assert poll_until(lambda: directory.exists() or "waiting" in spare.stderr)
    assert not directory.exists()
    (job.root / "unmounted").rename(directory)
    job.gates.release()
    assert [agent.wait(), spare.wait()] == [0, 0]


def test_no_job_is_created_below_an_empty_mount_point(tmp_path, monkeypatch):
    (tmp_path / "fstab").write_text(f"# {tmp_path}\nserver:/runs {tmp_path}/mount nfs defaults\n")
    monkeypatch.setattr("tideover.store.mount_points._FSTAB_PATH", tmp_path / "fstab")
    with pytest.raises(StoreError, match="not mounted"):
        open_store(str(tmp_path / "mount" / "store"), "job", create=True)
    open_store(str(tmp_path / "other"), "job", create=True)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["fstab", "other"]


def test_no_job_is_created_below_a_former_mount_point_that_fstab_lacks(tmp_path, monkeypatch):
    """KB-18."""
    (mounts := tmp_path / "mounts").write_text(f"server:/runs {tmp_path}/mount nfs rw 0 0\n")
    monkeypatch.setattr("tideover.store.mount_points._MOUNTS_PATH", mounts)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    open_store(location := str(tmp_path / "mount" / "store"), "job", create=True)
    mounts.write_text("")
    (tmp_path / "mount" / "store").rename(tmp_path / "unmounted")
    with pytest.raises(StoreError, match="not mounted now"):
        open_store(location, "job", create=True)
    assert not any((tmp_path / "mount").iterdir())
    (tmp_path / "mount" / "file").touch()  # A plain directory in use.
    open_store(location, "job", create=True)


@with_control
def test_resume_survives_truncated_diagnostic_object(job, has_fault):
    """STORE-15. The commit log and every piece are intact."""
    job.write_program(step=WAIT_FOR_GATE)
    expected = job.run_reference()
    options = ("--spares", 0, "--checkpoint-interval", "0.2s")
    run_until_stopped(job, *options, step=34)
    paths = [path for path in (job.store_path / "job" / "events").rglob("*") if path.is_file()]
    path = min(require_precondition(paths, "the store has events/"))
    if has_fault:
        path.write_bytes(path.read_bytes()[:-5])
    job.gates.release()
    job.assert_output(job.start_model(*options), expected)


@with_control
def test_job_ends_if_output_directory_is_symbolic_link(job, has_fault):
    """STORE-16. JOB/output is a link to another directory, or in the control an empty one."""
    job.write_program(step_count=20)
    expected = job.run_reference()
    output_directory = job.store_path / "job" / "output"
    output_directory.parent.mkdir(parents=True)
    if has_fault:
        (job.root / "results").mkdir()
        output_directory.symlink_to(job.root / "results")
    else:
        output_directory.mkdir()
    job.assert_output_or_error(job.start_model("--spares", 0), expected, "symbolic link")


def test_file_that_a_late_upload_restores_after_the_finish_is_named(job):
    """K19. tests/file_storage/test_publication.py has such an upload before the finish."""
    job.write_program(
        setup='(path := output_directory / "scratch").write_text("stale")',
        end="path.unlink()",
        step_count=20,
        is_held=True,
    )
    expected, path = job.run_reference(rank_count=1), job.output_path / "scratch"
    options = ("--nodes", 1, "--spares", 0, "--checkpoint-interval", "1s")
    launcher = job.start_model(*options)
    job.wait_until(path.exists, "the file's publication")
    job.assert_output(launcher, expected)

    path.write_text("stale")
    launcher = job.start_model(*options)
    assert launcher.wait() == 1, launcher.describe_result()
    assert "differs from its last commit in 1 files, such as 'scratch'" in launcher.stderr
