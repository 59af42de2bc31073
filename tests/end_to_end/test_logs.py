"""`logs`, `metrics` and `clean` on real jobs."""

import urllib.request
from datetime import UTC, datetime

from prometheus_client.parser import text_string_to_metric_families

from tests.end_to_end.paths import PROGRAMS
from tests.harness import gated_jobs as gated
from tests.harness.commands import TIMEOUT_SECONDS, read_files, wait_until

PROGRAM = PROGRAMS / "printing_model.py"


def select_lines(text, label):
    return [line.removeprefix(label) for line in text.splitlines() if line.startswith(label)]


def list_expected_lines(job):
    return [*(f"step {step}" for step in range(gated.read_step_count(job))), "done"]


def scrape(url):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=TIMEOUT_SECONDS) as response:
        families = text_string_to_metric_families(response.read().decode())
    return {
        (sample.name, sample.labels.get("state") or sample.labels.get("role")): sample.value
        for family in families
        for sample in family.samples
    }


def test_local_cluster_has_logs_and_metrics_through_a_rollback_and_is_cleaned(job):
    gated.start_gated(job, 2, 1, *gated.FREQUENT_CHECKPOINTS, PROGRAM)
    lost = gated.find_node(gated.wait_for_progress(job), 1)
    follower = job.start_command("logs", "--follow", "--rank", 1)
    exporter = job.start_command("metrics", "--listen", "127.0.0.1:0")
    url = wait_until(lambda: exporter.stdout.endswith("\n") and exporter.stdout.strip(), "the URL")
    wait_until(lambda: scrape(url).get(("tideover_nodes", "active")) == 2, "the node count")
    gated.kill(lost)
    gated.wait_for_progress(job, lost)
    wait_until(lambda: "[tideover] rolled back to step" in follower.stdout, "the marker")
    gated.open_gate(job)
    job.finish()

    assert follower.wait() == 0
    assert "[rank 0" not in follower.stdout
    assert "warning 1" in job.launcher.stderr
    metrics = scrape(url)
    assert metrics["tideover_state", "finished"] == 1
    assert metrics["tideover_store_step", None] == gated.read_step_count(job)
    exporter.process.terminate()
    assert exporter.wait() == 0
    files = read_files(job.output_path)
    assert "job/chunks/" in job.run_command("clean", "--final-state")
    assert read_files(job.output_path) == files
    job.check_history()
    text = job.run_command("logs")
    for rank in range(2):
        assert select_lines(text, f"[rank {rank}] ") == list_expected_lines(job)
        assert select_lines(text, f"[rank {rank} stderr] ")[-1] == "no line end"
    for count in (0, 3, 10**6):
        lines = job.run_command("logs", "--tail", count).splitlines()
        assert lines == text.splitlines()[-count:] * bool(count)
    times, lines = zip(
        *(line.split(" ", 1) for line in job.run_command("logs", "--timestamps").splitlines()),
        strict=True,
    )
    assert list(lines) == text.splitlines()
    assert all(datetime.fromisoformat(item) <= datetime.now(UTC) for item in times)


def test_lines_of_a_lost_agent_stay_in_the_store(job):
    arguments = [*gated.LONG_FAILURE_TIMEOUT, *gated.RARE_CHECKPOINTS, PROGRAM]
    agents = [job.start_agent(*arguments) for _ in range(3)]
    lost = gated.find_node(gated.wait_for_progress(job, is_committed=False), 1)
    step = int(job.run_command("checkpoint").split()[4])
    wait_until(lambda: f"[rank 1] step {step}\n" in job.run_command("logs"), "the saved lines")
    refused = job.start_command("clean", "--delete-job")
    assert refused.wait() == 1
    assert "is running" in refused.stderr

    lost_agent = next(agent for agent in agents if agent.process.pid == lost.pid)
    lost_agent.kill()
    gated.wait_for_progress(job, lost, is_committed=False, spare_count=0)
    gated.open_gate(job)

    assert sorted(agent.wait() for agent in agents) == [-9, 0, 0]
    assert f"warning {step}" in lost_agent.stderr
    text = job.run_command("logs", "--rank", 1)
    assert select_lines(text, "[rank 1] ") == list_expected_lines(job)
    assert f"[tideover] rolled back to step {step}\n" in text
