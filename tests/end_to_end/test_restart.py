"""`--restart-from`, with a source that the test runs or that the repository stores."""

import json
import shutil
import signal

import pytest

from tests.archive.support import run_command
from tests.compatibility.stored_job import (
    MODEL,
    STORE_PATH,
    STORED_JOB_NAME,
    STORED_STEP_COUNT,
    run_reference,
)
from tests.harness import gated_jobs as gated
from tests.harness.commands import read_files, wait_until
from tests.harness.driver import JOB_NAME
from tideover import load_checkpoint
from tideover.store.commit_log import CommitLog
from tideover.store.location import open_store

LAYOUT = ["--nodes", 2, "--ranks-per-node", 2, *gated.LONG_FAILURE_TIMEOUT]


def read_job_id(job, name):
    return CommitLog(open_store(str(job.store_path), name)).read_job().job_id


@pytest.fixture
def source_path(job):
    return shutil.copytree(STORE_PATH / STORED_JOB_NAME, job.store_path / "source")


def test_twice_extended_run_equals_an_uninterrupted_run(job, source_path):
    seed, source_files = read_job_id(job, "source"), read_files(source_path)
    # Agents share the import through the file server.
    options = ["--store", job.serve_store(), "--job", "middle", "--restart-from", "source"]
    agents = [job.start_agent(*options, *LAYOUT, MODEL, 9) for _ in range(2)]
    assert [agent.wait() for agent in agents] == [0, 0]
    assert read_files(source_path) == source_files
    shutil.rmtree(source_path)
    assert job.start_command("clean", "--job", "middle").wait() == 0

    arguments = [*LAYOUT, "--restart-from", "middle", MODEL, 14]
    (job.directory / "block-10").touch()
    job.start(*arguments)
    wait_until((job.directory / "reached-3").exists, "step 10")
    assert "importing step 9 of the job 'middle'" in job.launcher.stderr
    job.launcher.kill()
    shutil.rmtree(job.store_path / "middle")
    (job.directory / "block-10").rename(job.directory / "block-12")
    (job.directory / "reached-3").unlink()
    job.start(*arguments)
    wait_until((job.directory / "reached-3").exists, "step 12")
    assert 9 <= load_checkpoint(job.store_path, JOB_NAME).step <= 12
    status = job.wait_for_status(lambda status: status.state == "running")
    gated.kill(next(node for node in status.nodes if node.ranks and not node.is_coordinator))
    (job.directory / "block-12").unlink()
    summary = job.finish()

    assert summary["rollback_count"] + summary["relaunch_count"] >= 1
    assert read_files(job.output_path) == run_reference(job.directory / "reference", seed, 14)


def test_new_job_from_a_kept_checkpoint_equals_an_uninterrupted_run(job, source_path):
    seed, options = read_job_id(job, "source"), ["--nodes", 1, "--ranks-per-node", 4, "--spares", 0]
    gates = [job.directory / f"block-{step}" for step in (7, 9, 11)]
    for gate in gates:
        gate.touch()
    intervals = ["--checkpoint-interval", "0.01s", "--store-interval", "0.01s"]
    first_options = ["--keep", 20, "--share-output", "--restart-from", "source"]
    job.start(*options, *intervals, *first_options, MODEL, 13)
    for gate in gates:
        step = int(gate.name.partition("-")[2])
        job.wait_for_status(lambda status, step=step: status.step == step)
        gate.unlink()
    job.finish()
    assert job.output_path.stat().st_mode == job.store_path.stat().st_mode
    location = ["--store", job.store_path, "--job", JOB_NAME]
    run_command("clean", *location)
    steps = [item["step"] for item in json.loads(run_command("checkpoints", *location, "--json"))]
    assert len(steps) > 2
    assert (steps[0], steps[-1]) == (13, STORED_STEP_COUNT)

    job.start(*options, "--job", "new", "--restart-from", f"{JOB_NAME}@{steps[-1]}", MODEL, 10)
    assert job.launcher.wait() == 0, job.launcher.stderr
    expected_files = run_reference(job.directory / "reference", seed, 10)
    assert read_files(job.store_path / "new" / "output") == expected_files


@pytest.mark.parametrize("is_stored", [True, False])
def test_file_edited_before_the_first_own_checkpoint_is_never_mixed_in(job, source_path, is_stored):
    script = job.directory / "model.py"
    script.write_text(
        MODEL.read_text().replace("forcing = ", "forcing = int(open('bias').read()) + ")
    )
    (job.directory / "bias").write_text("0")
    (job.directory / "bias").chmod(0o644 if is_stored else 0o600)
    (job.directory / "block-8").touch()
    options = ["--spares", 0, "--checkpoint-interval", "3m", "--restart-from", "source"]
    job.start(*LAYOUT, *options, script, 10)
    status = job.wait_for_status(lambda status: status.state == "running" and status.step == 8)
    wait_until(
        lambda: len([*job.store_path.glob(f"{JOB_NAME}/checkpoints/*/*/index/*")]) == 4,
        "the upload of the bootstrap logs",
    )

    (job.directory / "bias").write_text("1")
    gated.kill(next(node for node in status.nodes if node.ranks and not node.is_coordinator))
    (job.directory / "block-8").unlink()
    if not is_stored:
        assert job.launcher.wait() == 1
        assert "'bias', which the set-up of rank" in job.launcher.stderr
        return
    job.finish()  # The replacement gets the original content.
    seed = read_job_id(job, "source")
    assert read_files(job.output_path) == run_reference(job.directory / "reference", seed, 10)


def test_agent_leaves_on_a_notice_during_the_import(job, source_path):
    options = ["--nodes", 1, "--ranks-per-node", 4, "--restart-from", "source", MODEL, 8]
    server = job.serve_store("--bandwidth", "2kB/s")  # The import would take minutes.
    agent = job.start_agent("--store", server, *options)
    wait_until(lambda: "importing step" in agent.stderr, "the import")
    agent.process.terminate()

    assert agent.wait() == 75
    assert "exits: the node has a reclaim notice" in agent.stderr
    assert CommitLog(job.store).read(1) is None


def test_changed_program_continues_but_never_starts_over(job, source_path):
    options = ["--nodes", 1, "--ranks-per-node", 4, "--spares", 0, "--restart-from", "source"]
    assert job.start(*options, MODEL, STORED_STEP_COUNT - 1).wait() == 1
    assert "step_count is 5, but the checkpoint from --restart-from is at step 6" in (
        job.launcher.stderr
    )

    assert job.start(*options, MODEL, 8, 7).wait() == 1
    assert "state['history'] (<f8 (8,)) is new" in job.launcher.stderr

    # The multiplier changes step 0 too, which must not count as a divergence.
    job.start(*options, MODEL, 8, 5)
    job.finish()
    assert "importing" not in job.launcher.stderr
    expected_log = (source_path / "output" / "rank_0.log").read_text().splitlines()[:-1]
    log = (job.output_path / "rank_0.log").read_text().splitlines()
    assert (log[:-3], [line.split()[0] for line in log[-3:]]) == (expected_log, ["6", "7", "end"])

    options += ["--job", "damaged", "--failure-timeout", "2s"]
    (job.directory / "block-0").touch()
    (job.directory / "reached-0").unlink(missing_ok=True)
    job.start(*options, MODEL, 8, 5)
    wait_until((job.directory / "reached-0").exists, "step 0")
    job.launcher.process.send_signal(signal.SIGINT)
    assert job.launcher.wait() == 130
    (job.directory / "block-0").unlink()
    next(job.store_path.glob("damaged/checkpoints/*/0-0-*/0-3.piece")).write_bytes(b"damaged")
    assert job.start(*options, MODEL, 8, 5).wait() == 1
    assert "step 6 from --restart-from has no valid copy left" in job.launcher.stderr
