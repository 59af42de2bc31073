"""A store that is a copy, is unmounted, or has damaged or misplaced files."""

import os
import shutil
import subprocess

import pytest

from tests.sandbox.harness import read_files, require_precondition, wait_until
from tests.sandbox.jobs import require_step, run_until_stopped, start_file_server, with_control
from tests.store.gates import WAIT_FOR_GATE, open_gate, run_reference
from tideover.errors import StoreError
from tideover.store.location import open_store


@pytest.mark.parametrize("uses_copy", [True, False], ids=["copied_store", "control"])
def test_agent_with_copy_of_store_does_not_split_job(sandbox, uses_copy):
    sandbox.write_program(step=WAIT_FOR_GATE)
    sandbox.step_seconds, expected = 0, run_reference(sandbox, rank_count=1)
    agent = sandbox.start_agent("--nodes", 1)
    require_step(sandbox, 10)
    # Unlike shutil.copytree, this tolerates staged files that vanish during the copy.
    subprocess.run(["cp", "-a", sandbox.store, sandbox.root / "copy"], check=False)
    spare = sandbox.start_agent("--nodes", 1, *["--store", sandbox.root / "copy"] * uses_copy)
    assert sandbox.wait_for_status(lambda item: len(item["nodes"]) == 2 or spare.has_exited())
    assert spare.poll() == (1 if uses_copy else None), spare.describe_result()
    assert ("is a copy" in spare.stderr_path.read_text()) == uses_copy
    open_gate(sandbox)
    sandbox.assert_output(agent, expected)


@pytest.mark.parametrize("uses_copy", [True, False], ids=["copied_store", "control"])
def test_file_without_a_receipt_leaves_the_output_only_in_a_copy(sandbox, uses_copy):
    """STORE-23. The resume uses the file server, which must not make the original a copy."""
    sandbox.write_program(step=WAIT_FOR_GATE)
    sandbox.step_seconds, directory = 0, sandbox.store / "job"
    expected = run_reference(sandbox, rank_count=1)
    run_until_stopped(sandbox, "--nodes", 1, "--spares", 0)
    (directory / "output").mkdir(exist_ok=True)
    (directory / "output" / "frame").write_bytes(b"1")
    if uses_copy:
        shutil.copytree(directory.rename(sandbox.root / "original"), directory)
    start_file_server(sandbox)
    open_gate(sandbox)
    assert sandbox.start_agent("--nodes", 1).wait_for_exit() == 0
    unknown_files = {"frame": b"1"}
    assert read_files(directory / "output") == expected | ({} if uses_copy else unknown_files)
    assert read_files(directory / "unknown-output") == (unknown_files if uses_copy else {})


@pytest.mark.parametrize("uses_copy", [True, False], ids=["copied_store", "control"])
def test_finished_job_lacks_an_output_file_only_in_a_copy(sandbox, uses_copy):
    """STORE-23. The job finished during the copy. In the original, the user removed the file."""
    sandbox.write_program(step_count=3)
    options, directory = ("--nodes", 1, "--spares", 0), sandbox.store / "job"
    require_precondition(sandbox.start_launcher(*options).wait_for_exit() == 0, "the job finishes")
    if uses_copy:
        shutil.copytree(directory.rename(sandbox.root / "original"), directory)
    assert sandbox.start_launcher(*options).wait_for_exit() == 0
    (path := min((directory / "output").iterdir())).unlink()
    launcher = sandbox.start_launcher(*options)
    assert launcher.wait_for_exit() == int(uses_copy)
    assert (path.name in launcher.stderr_path.read_text()) == uses_copy


@pytest.mark.xfail(reason="STORE-23: job.json has its former inode", strict=True)
def test_file_without_a_receipt_leaves_the_output_in_a_copy_of_hard_links(sandbox):
    sandbox.write_program(step=WAIT_FOR_GATE)
    sandbox.step_seconds, directory = 0, sandbox.store / "job"
    expected = run_reference(sandbox, rank_count=1)
    run_until_stopped(sandbox, *(options := ("--nodes", 1, "--spares", 0)))
    (directory / "output").mkdir(exist_ok=True)
    (directory / "output" / "frame").write_bytes(b"1")
    shutil.copytree(directory.rename(sandbox.root / "original"), directory, copy_function=os.link)
    open_gate(sandbox)
    assert sandbox.start_launcher(*options).wait_for_exit() == 0
    assert read_files(directory / "output") == expected


def test_spare_during_unmounted_store(sandbox):
    sandbox.write_program(step=WAIT_FOR_GATE)
    sandbox.step_seconds, directory = 0, sandbox.store / "job"
    start_file_server(sandbox)
    agent = sandbox.start_agent("--nodes", 1)
    require_step(sandbox, 10)
    require_precondition(wait_until((directory / "heartbeats").exists), "a heartbeat")
    directory.rename(sandbox.root / "unmounted")
    spare = sandbox.start_agent("--nodes", 1)
    assert wait_until(lambda: directory.exists() or "waiting" in spare.stderr_path.read_text())
    assert not directory.exists()
    (sandbox.root / "unmounted").rename(directory)
    open_gate(sandbox)
    assert [agent.wait_for_exit(), spare.wait_for_exit()] == [0, 0]


def test_no_job_is_created_below_an_empty_mount_point(tmp_path, monkeypatch):
    (tmp_path / "fstab").write_text(f"# {tmp_path}\nserver:/runs {tmp_path}/mount nfs defaults\n")
    monkeypatch.setattr("tideover.store.directory._FSTAB_PATH", tmp_path / "fstab")
    with pytest.raises(StoreError, match="not mounted"):
        open_store(str(tmp_path / "mount" / "store"), "job", create=True)
    open_store(str(tmp_path / "other"), "job", create=True)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["fstab", "other"]


@with_control
@pytest.mark.parametrize("directory_name", ["digests", "events"])
def test_resume_survives_truncated_diagnostic_object(sandbox, directory_name, has_fault):
    """STORE-15. The commit log and every piece are intact."""
    sandbox.write_program(step=WAIT_FOR_GATE)
    expected = run_reference(sandbox)
    options = ("--spares", 0, "--checkpoint-interval", "0.2s")
    run_until_stopped(sandbox, *options, step=34)
    paths = [path for path in (sandbox.store / "job" / directory_name).rglob("*") if path.is_file()]
    path = min(require_precondition(paths, f"the store has {directory_name}/"))
    if has_fault:
        path.write_bytes(path.read_bytes()[:-5])
    open_gate(sandbox)
    sandbox.assert_output(sandbox.start_launcher(*options), expected)


@with_control
def test_job_ends_if_output_directory_is_symbolic_link(sandbox, has_fault):
    """STORE-16. JOB/output is a link to another directory, or in the control an empty one."""
    sandbox.write_program(step_count=20)
    expected = sandbox.run_reference()
    output_directory = sandbox.store / "job" / "output"
    output_directory.parent.mkdir(parents=True)
    if has_fault:
        (sandbox.root / "results").mkdir()
        output_directory.symlink_to(sandbox.root / "results")
    else:
        output_directory.mkdir()
    sandbox.assert_output_or_error(sandbox.start_launcher("--spares", 0), expected, "symbolic link")


@pytest.mark.xfail(reason="K19: a completion that no abort stops restores a file", strict=True)
def test_unstoppable_completion_does_not_restore_a_removed_file(open_bucket, mock_s3):
    writer, successor = open_bucket(mock_s3), open_bucket(mock_s3)

    def remove_file():
        successor.fence_guarded_writes()
        successor.delete("output/a")

    mock_s3.delay_completion, mock_s3.is_completion_abortable = remove_file, False
    writer.put_guarded("output/a", [b"stale"], lambda: True)
    assert successor.get("output/a") is None
