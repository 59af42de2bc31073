"""Jobs on an S3 service, and agents that start while their store is wrong or unavailable."""

import os
import signal

import pytest

from tests.end_to_end.paths import PROGRAMS
from tests.harness import gated_jobs as gated
from tests.harness.commands import wait_until
from tests.harness.driver import JOB_NAME, TOKEN
from tests.store import servers
from tests.store.minio import BUCKET, run_minio
from tideover.store.location import open_store

PROGRAM = PROGRAMS / "large_model.py"


@pytest.fixture
def minio(job, monkeypatch):
    """Put the job's store on a server of its own, which a test may suspend."""
    with run_minio(job.root / "minio") as server:
        server.set_variables(monkeypatch)
        inherited = {key: value for key, value in job.environment.items() if key[:4] != "AWS_"}
        job.environment = inherited | server.variables
        # The lock of a launcher is named after the URL, and other tests run at the same time.
        job.store_location = f"s3://{BUCKET}/runs-{server.process.pid}"
        yield server


def test_job_on_s3_survives_an_outage_a_reclaim_and_the_loss_of_every_node(job, minio):
    arguments = ["--checkpoint-interval", "1s", "--store-interval", "2s", PROGRAM]
    gated.start_gated(job, 2, 1, *arguments)
    status = job.wait_for_status(lambda status: status.store_step > 1 and len(status.nodes) == 3)
    source = gated.find_node(status, 1)
    minio.process.send_signal(signal.SIGSTOP)
    os.kill(source.pid, signal.SIGTERM)
    wait_until(lambda: "took over" in job.launcher.stderr, "the takeover")
    minio.process.send_signal(signal.SIGCONT)
    step = gated.read_trace(job, 1)[-1]
    job.wait_for_status(lambda status: status.store_step > step, "a flush after the outage")
    job.launcher.kill()

    gated.open_gate(job)
    assert gated.start_gated(job, 2, 1, *arguments).wait() == 0, job.launcher.stderr

    store = open_store(job.store_location, JOB_NAME)
    objects = {key: store.get(key) for key in store.list_keys("")}
    expected_files, _ = gated.run_unprotected(job, 2, PROGRAM)
    assert gated.read_step_count(job) > step  # A restart from step 0 would end at step 2.
    assert {key for key in objects if key.startswith("output/")} == {
        f"output/{name}" for name in expected_files
    }
    assert all(objects[f"output/{name}"] == data for name, data in expected_files.items())
    assert not any(TOKEN.encode() in data for data in objects.values())


def test_agent_with_a_wrong_secret_or_bucket_exits(job, minio):
    wrong_secret = job.start_agent(PROGRAM, AWS_SECRET_ACCESS_KEY="wrong-secret")
    wrong_bucket = job.start_agent("--store", "s3://missing", PROGRAM)
    assert wrong_secret.wait() == wrong_bucket.wait() == 1
    assert "check the AWS_* credentials" in wrong_secret.stderr
    assert "bucket does not exist" in wrong_bucket.stderr


def test_output_path_beyond_the_limit_of_s3_is_shortened(job, minio):
    script = job.directory / "model.py"
    script.write_text(
        "import tideover\n"
        "job = tideover.init()\n"
        "job.run(lambda state, step: None, {}, 1)\n"
        "path = job.output_directory.joinpath(*['x' * 200] * 6)\n"
        "path.parent.mkdir(parents=True)\n"
        "path.write_text('1')\n"
    )
    assert job.start("--nodes", 1, "--spares", 0, script).wait() == 0
    store = open_store(job.store_location, JOB_NAME)
    (key,) = store.list_keys("output")
    assert key.startswith(f"output/{'x' * 160}~")
    assert store.get(key) == b"1"


def test_agent_waits_for_an_unavailable_store(job):
    gated.open_gate(job)
    with servers.ServerThread(job.store_path) as thread:
        thread.server.is_available = False
        agent = job.start_agent(
            "--store", thread.url, "--nodes", 1, PROGRAM, TIDEOVER_TOKEN=servers.TOKEN
        )
        wait_until(lambda: "waiting for the store" in agent.stderr, "the first failed request")
        thread.server.is_available = True
        assert agent.wait() == 0, agent.stderr
    assert (job.store_path / JOB_NAME / "output" / "field_0.npy").exists()
