"""`--restart-from` with a notice, a damaged source, and a source that keeps running."""

import itertools
import time
from contextlib import closing

import pytest

from tests.harness.loopback_s3 import LoopbackServer, RemoteBucket
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.operations import start_file_server
from tideover.archive.importer import CheckpointImport
from tideover.cli.cluster_settings import create_cluster_settings
from tideover.cli.options import JobOptions
from tideover.launcher.preparation import prepare_job
from tideover.store.commit_log import CommitLog
from tideover.store.directory import DirectoryStore

pytestmark = pytest.mark.usefixtures("kernel_support")
LAYOUT = ("--nodes", 1, "--spares", 0)


def test_agent_leaves_on_a_notice_during_the_import(job):
    job.write_program(setup='state["field"] = np.arange(1e6)', step_count=3)
    assert job.start_model(*LAYOUT, "--job", "source").wait() == 0
    server, upload_indices = RemoteBucket(start_file_server(job)), itertools.count()

    def warn_agent_at_upload(request):
        if request.method == "PUT" and request.key.startswith("chunks/"):
            if next(upload_indices) == 0:
                agent.process.terminate()
            time.sleep(2)
        return server.send_request(request)

    with closing(LoopbackServer(warn_agent_at_upload)) as proxy:
        job.store_location = proxy.url
        agent = job.start_model_agent("--nodes", 1, "--restart-from", "source")
        assert agent.wait() == 75, agent.describe_result()
    assert "importing step" in agent.stderr
    assert "exits: the node has a reclaim notice" in agent.stderr
    assert CommitLog(job.store).read(1) is None


@pytest.mark.parametrize("has_other_copy", [False, True])
def test_corrupt_chunk_of_the_source_is_never_imported(job, has_other_copy):
    step = """
    if step == 0:
        (output_directory / "field").write_bytes(np.random.default_rng(0).bytes(3 << 20))
    if step == 2:
        gate.pass_gate()
    """
    job.write_program(step=step, step_count=5)
    job.store_path.mkdir()
    launcher = job.start_model(*LAYOUT, "--job", "source")

    def list_chunks():
        """Unlike `glob`, this tolerates the directories that the job deletes meanwhile."""
        sizes = DirectoryStore(job.store_path).list_sizes("source/chunks")
        return [job.store_path / key for key, size in sizes.items() if size >= 1 << 19]

    job.wait_until(lambda: len(list_chunks()) >= 3, "the file's upload")
    job.gates.release()
    assert launcher.wait() == 0
    for path in list_chunks():
        path.write_bytes(bytes(path.stat().st_size))
    field = (job.store_path / "source/output/field").read_bytes()
    for path in () if has_other_copy else job.store_path.glob("source/**/*"):
        if (path.name == "field" or path.suffix == ".piece") and any(
            field[offset : offset + 64] in path.read_bytes() for offset in (0, 1 << 20, 2 << 20)
        ):
            path.write_bytes(bytes(path.stat().st_size))

    launcher = job.start_model(*LAYOUT, "--restart-from", "source", "--state-only")
    if has_other_copy:
        assert launcher.wait() == 0, launcher.stderr
        assert (job.store_path / "job/output/field").read_bytes() == field
        return
    assert launcher.wait() == 1
    assert "corrupt" in launcher.stderr
    assert CommitLog(job.store).read(1) is None


def test_damaged_import_never_becomes_a_start_from_step_0(job):
    job.write_program(step_count=3)
    assert job.start_model(*LAYOUT, "--job", "source").wait() == 0
    job.write_program(setup="gate.pass_gate()", step_count=5)
    intervals = ("--checkpoint-interval", "5m", "--store-interval", "1h")
    options = (*LAYOUT, *intervals, "--restart-from", "source", "--failure-timeout", "2s")
    job.start_model(*options)
    job.wait_until(lambda: job.gates.arrivals, "the set-up")
    job.kill_processes()
    job.gates.release()
    for path in job.store_path.glob("job/checkpoints/*/*/*.piece"):
        path.write_bytes(b"damaged")

    for _ in range(2):
        launcher = job.start_model(*options)
        assert launcher.wait() == 1
        assert "from --restart-from has a valid copy left" in launcher.stderr
    job.start_model(*options, "--fresh")
    job.finish()
    assert "resumed from step 3" in job.launcher.stderr


def test_running_source_retires_the_checkpoint_during_the_import(job, monkeypatch):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    job.start_model(*LAYOUT, "--checkpoint-interval", "5m", "--store-interval", "1h")
    log, commits, copy_checkpoint = CommitLog(job.store), [], CheckpointImport.copy_checkpoint

    def save_until(predicate, description):
        job.wait_until(lambda: job.run_command("checkpoint") and predicate(), description)

    def copy_after_retirement(self, *arguments):
        commits.append(commit := self._source.commit)
        if len(commits) == 1:
            pattern = f"job/checkpoints/*/{commit.checkpoint_id}"
            save_until(lambda: not list(job.store_path.glob(pattern)), "its deletion")
            job.run_command("stop")
        return copy_checkpoint(self, *arguments)

    job.wait_for_step(2)
    save_until(lambda: log.read_tail().newest_boundary_commit, "a checkpoint at a boundary")
    monkeypatch.setattr(CheckpointImport, "copy_checkpoint", copy_after_retirement)
    monkeypatch.chdir(job.directory)
    options = JobOptions(
        command=["model.py", "0"], store=str(job.store_path), job="new", restart_from="job", nodes=1
    )
    _, tail = prepare_job(create_cluster_settings(options, token="token"))
    assert tail.newest_commit.step == commits[-1].step > commits[0].step
