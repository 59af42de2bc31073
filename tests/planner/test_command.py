"""`tideover plan` as users call it."""

import json
import os
import re
import sys
from pathlib import Path

import pytest

from tests.harness.driver import JOB_NAME, STENCIL
from tideover.cli.main import main

TRACES = Path(__file__).parents[2] / "examples" / "traces"


@pytest.fixture
def run_plan(tmp_path, monkeypatch, capfd):
    """Return a function that returns the exit code and the output."""
    for name in [name for name in os.environ if name.startswith("TIDEOVER_")]:
        monkeypatch.delenv(name)
    monkeypatch.chdir(tmp_path)

    def run(*arguments):
        monkeypatch.setattr(sys, "argv", ["tideover", "plan", "--runs", "1", *map(str, arguments)])
        with pytest.raises(SystemExit) as result:
            main()
        return result.value.code, "".join(capfd.readouterr())

    return run


@pytest.fixture
def read_plan(run_plan):
    def read(*arguments):
        exit_code, output = run_plan("--json", *arguments)
        assert exit_code == 0, output
        return json.loads(output)

    return read


def test_the_lab_s_plan_is_printed_and_plotted(run_plan, tmp_path):
    exit_code, output = run_plan("--output", "plan.html")
    assert exit_code == 0
    assert re.search(r"--nodes +64 +default", output)
    assert re.search(r"^56.3s .* #{20,}\+*\.+$", output, re.MULTILINE)
    assert "--spares 1 --replicas 2 --checkpoint-interval auto" in output
    assert "188 GB of memory and 40 GB of disk" in output
    assert "or with 63.2 GB and a fast local disk of 160 GB" in output
    assert "Communication overhead is not included" in output
    assert (tmp_path / "plan.html").read_text().count("<polyline") == 3
    assert run_plan("--output", "plan.html") == (0, output)


def test_costs_add_up_and_the_seed_changes_the_faults(read_plan):
    options = ["--duration", "1d", "--spot-price", "0.5", "--on-demand-price", "2"]
    plan = read_plan(*options, "--communication-overhead", "5%")
    prediction = plan["prediction"]
    assert prediction["lost_seconds"]["communication"] == pytest.approx(0.05 * 86_400)
    assert plan["on_demand"]["cost"] == pytest.approx(2 * 64 * 86_430 / 3600)
    assert prediction["node_hours"] == pytest.approx(65 * prediction["wall_seconds"] / 3600, 0.002)
    assert prediction["cost"] == pytest.approx(0.5 * prediction["node_hours"], 0.002)
    other = read_plan(*options, "--communication-overhead", "5%", "--seed", 1)
    assert other["prediction"]["wall_seconds"] != prediction["wall_seconds"]


def test_recommendations_follow_the_faults(read_plan):
    def recommend(*options):
        return read_plan("--duration", "1d", *options)["recommendation"]

    no_bursts = ["--burst-interval", "1h", "--burst-share", "0"]
    assert recommend("--reclaim-interval", "never", *no_bursts)["spare_count"] == 0
    assert recommend("--reclaim-interval", "3m", "--boot-delay", "10m")["spare_count"] >= 3
    sudden = recommend("--sudden-share", "100%", "--checkpoint-interval", "20s")
    assert 60 < sudden["checkpoint_interval_seconds"] < 250


def test_the_file_configures_the_plan_and_its_store_is_not_read(read_plan, tmp_path):
    lines = ["nodes = 8", 'store = "absent"', "replicas = 3", 'plan-state-size = "1 GB"']
    (tmp_path / "tideover.toml").write_text("\n".join([*lines, 'plan-duration = "2h"']))
    plan = read_plan("--nodes", 16)
    assert (plan["inputs"]["node_count"], plan["inputs"]["duration_seconds"]) == (16, 7200)
    assert plan["prediction"]["memory_bytes"] == pytest.approx(5.5e9 / 0.85)


def test_a_trace_replaces_the_random_faults(read_plan, tmp_path):
    plan = read_plan("--faults", TRACES / "lab.json", "--duration", "12h")
    counts = plan["prediction"]["event_counts"]
    assert (counts["takeover"], counts["rollback"]) == (17, 1)
    events = [
        {"time_s": 6000, "kind": "kill", "selector": "node_and_replica"},
        {"time_s": 7000, "kind": "reclaim", "selector": "failure_domain", "spread_s": 30},
        {"time_s": 8000, "kind": "store_outage", "duration_s": 5},
    ]
    (tmp_path / "trace.json").write_text(json.dumps({"events": events}))
    plan = read_plan("--faults", "trace.json", "--duration", "3h", "--notice", "1s")
    counts = plan["prediction"]["event_counts"]
    assert (counts["takeover"], counts["store_restore"]) == (16, 1)
    assert "store_outage, which is not simulated" in plan["notes"][0]


def test_a_job_that_cannot_finish_is_reported(run_plan):
    options = ["--duration", "2h", "--reclaim-interval", "10s", "--sudden-share", "100%"]
    exit_code, output = run_plan(*options, "--nodes", 4, "--output", "plan.html")
    assert exit_code == 0
    assert "none of the compared settings lets the job finish" in output


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--sudden-share 0.05", "as in 5%"),
        ("--flush-slowdown 100%", "below 100%"),
        ("--state-size 40", "the unit is missing"),
        ("--reclaim-interval 0", "greater than zero"),
        ("--duration 9999d", "plan a shorter --duration"),
        ("--nodes 999999", "exceeds the limit"),
        ("--store absent", "holds no job"),
        ("--output model.py", "is not a tideover plan"),
    ],
)
def test_invalid_input_is_refused(run_plan, tmp_path, options, message):
    (tmp_path / "model.py").write_text("import tideover\n")
    exit_code, output = run_plan(*options.split())
    assert exit_code != 0
    assert message in output


def test_a_finished_job_gives_the_inputs(job, read_plan):
    arguments = [*STENCIL, "--block-size", 62, "--steps", 150, "--step-seconds", 0.02]
    job.start("--nodes", 2, "--spares", 0, "--checkpoint-interval", "0.5s", *arguments)
    job.finish()
    plan = read_plan("--store", job.store_path, "--nodes", 6, "--reclaim-interval", "never")
    inputs, origins = plan["inputs"], plan["origins"]
    assert (inputs["node_count"], inputs["ranks_per_node"]) == (6, 1)
    # The size is that of an image with its interpreter, not that of the final state alone.
    bundles = (job.store_path / JOB_NAME / "checkpoints").glob("*/*/[01]")
    page_counts = (sum(int(path.name.split(".")[1]) for path in item.iterdir()) for item in bundles)
    image_bytes = 4096 * max(page_counts)
    assert image_bytes > 5 * 8 * 64**3
    assert inputs["state_bytes"] == pytest.approx(image_bytes, rel=0.1)
    assert inputs["duration_seconds"] == pytest.approx(150 * inputs["step_seconds"])
    names = ("step_seconds", "pause_seconds", "link_bytes_per_second", "store_bytes_per_second")
    assert {origins[name] for name in names} == {"measured"}
    assert origins["restore_seconds"] == "default"


def test_bill_has_traffic_requests_and_storage(run_plan, read_plan):
    assert re.search(
        r"^Write requests +[\d,]+ thousand +\$0.005 +\$\d+$", run_plan()[1], re.MULTILINE
    )
    options = ["--nodes", 2, "--ranks-per-node", 1, "--state-size", "1GiB", "--log-share", "50%"]
    options += ["--duration", "10h", "--reclaim-interval", "never", "--storage-price", 0]
    for zone_count, expected_cost in [(1, 0), (2, 36_000 * 0.5 * 0.02)]:
        prediction = read_plan(*options, "--zones", zone_count)["prediction"]
        bill = {item["name"]: item for item in prediction["bill"]}
        assert bill["Traffic between zones"]["cost"] == pytest.approx(expected_cost)
        flush_count = prediction["event_counts"]["flush"] + 1
        assert bill["Traffic to the store"]["quantity"] == 2 * flush_count
        assert bill["Write requests"]["quantity"] > 2 * 128 * flush_count / 1000
        assert bill["Checkpoints in the store"]["cost"] == 0
        assert bill["Machines"]["cost"] == prediction["cost"]
        assert prediction["total_cost"] == sum(item["cost"] for item in bill.values())
    # One more checkpoint than `--keep` is in the store during a flush.
    *_, stored = read_plan(*options, "--keep", 11)["prediction"]["bill"]
    assert stored["quantity"] == pytest.approx(4 * bill["Checkpoints in the store"]["quantity"])
