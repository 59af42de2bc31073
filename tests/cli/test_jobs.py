"""`tideover jobs`, `logs --tail` over many minutes, and `run --detach`."""

import json
import re
import subprocess
import time
from pathlib import Path

import pytest

from tests.harness.commands import TIDEOVER, wait_until
from tideover.store.commit_log import CommitLog
from tideover.store.rank_logs import OutputLines, RankLogWriter

SHORT_PROGRAM = ("-n", 1, "--spares", 0, "true")


def list_jobs(job, location):
    command = job.start_tideover("jobs", "--store", location, "--json")
    assert command.wait() == 0, command.describe_result()
    return {row["name"]: row for row in json.loads(command.stdout)}


@pytest.mark.parametrize("back_end", ["directory", "file_server", "s3"])
def test_jobs_lists_each_job_of_the_store(job, back_end, request):
    if back_end == "file_server":
        job.serve_store()
    elif back_end == "s3":
        request.getfixturevalue("s3")
    location = job.store_location
    for name, program in (("first", "true"), ("second", "false")):
        job.start_tideover("run", "--store", location, "--job", name, "-n", 2, program).wait()
    rows = list_jobs(job, location)
    assert {name: row["state"] for name, row in rows.items()} == {
        "first": "finished",
        "second": "failed",
    }
    assert rows["first"]["rank_count"] == 2
    assert "exit" in rows["second"]["message"]


def test_damaged_job_and_other_directories_do_not_hide_the_jobs(job):
    job.run_command("run", *SHORT_PROGRAM)
    for name in ("damaged", "notes", ".hidden"):
        (job.store_path / name).mkdir()
    (job.store_path / "damaged" / "job.json").write_text("{")
    command = job.start_tideover("jobs", "--store", job.store_path)
    assert command.wait() == 0
    rows = [line.split()[:2] for line in command.stdout.splitlines()]
    assert rows == [["JOB", "STATE"], ["damaged", "unknown"], ["job", "finished"]]
    command = job.start_tideover("jobs", "--store", job.root / "missing")
    assert command.wait() == 1
    assert "does not exist" in command.stderr


def test_tail_reads_back_as_many_minutes_as_it_needs(job, monkeypatch):
    job.run_command("run", *SHORT_PROGRAM)
    writer, start = RankLogWriter(job.store, CommitLog(job.store).read_job().job_id), time.time()
    with monkeypatch.context() as patch:
        for index in range(40):
            patch.setattr(time, "time", lambda index=index: start + 60 * (index + 1))
            writer.add(OutputLines(time.time(), 0, 0, index, [b"line\r%d" % index]))
            writer.flush()
    for count in (1, 7, 40):
        text = job.run_command("logs", "--tail", count)
        assert re.findall(r"line\s(\d+)", text) == [str(item) for item in range(40 - count, 40)]


def run_detached(job, *arguments):
    """Its pipes must close although the job goes on, as for `ssh HOST tideover run --detach`."""
    command = (TIDEOVER, "run", "--detach", "--store", job.store_path, "--job", "job", *arguments)
    return subprocess.run(
        list(map(str, command)),
        cwd=job.directory,
        env=job.environment | {"XDG_STATE_HOME": str(job.root / "state")},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )


def test_detached_job_outlives_its_command_and_reports_an_early_error(job):
    (job.directory / "model.sh").write_text("while true; do sleep 0.1; done\n")
    result = run_detached(job, "-n", 2, "sh", "model.sh")
    assert result.returncode == 0, result.stderr
    assert list_jobs(job, job.store_path)["job"]["state"] == "running"

    second = run_detached(job, "-n", 2, "sh", "model.sh")
    assert second.returncode == 1
    assert "already running" in second.stderr

    job.run_command("stop")
    message_path = Path(re.search(r"go to (\S+)\. ", result.stderr)[1])
    wait_until(lambda: "the same command resumes it" in message_path.read_text(), "the message")
    assert list(message_path.parent.iterdir()) == [message_path]
