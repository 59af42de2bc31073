"""The recipes for Slurm and Google Cloud, with stubs that record their commands."""

import os
import subprocess
from pathlib import Path

import pytest

RECIPES = Path(__file__).parents[2] / "examples/recipes"


@pytest.fixture
def run_recipe(tmp_path):
    def run(name, stubs, **variables):
        for command, body in stubs.items():
            (tmp_path / command).write_text(f'#!/bin/sh\necho {command} "$@" >>calls\n{body}\n')
            (tmp_path / command).chmod(0o700)
        environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", **variables}
        result = subprocess.run(["bash", RECIPES / name, "heat.py"], env=environment, cwd=tmp_path)
        return result.returncode, (tmp_path / "calls").read_text().splitlines()

    return run


@pytest.mark.parametrize(
    ("event", "state", "has_successor"),
    [
        ("", "finished", False),
        ("", "stopped", False),
        ("kill -USR1 $PPID", "stopped", True),
        ("kill -USR1 $PPID", "failed", False),
        ("kill -TERM $PPID", "recovering", True),
        ("kill -KILL $PPID", "recovering", True),
    ],
    ids=["finish", "stop", "time_limit", "failure", "preemption", "lost_batch_host"],
)
def test_slurm_keeps_the_successor_of_an_interrupted_job(run_recipe, event, state, has_successor):
    stubs = {
        "sbatch": "echo '8;cluster'",
        "squeue": "echo 1-00:00:00",
        "scancel": "",
        "srun": event,
        "tideover": f"""echo '  "state": "{state}",'""",
    }
    slurm = {"ID": "7", "NAME": "heat", "NUM_NODES": "3", "PARTITION": "batch"}
    variables = {f"SLURM_JOB_{name}": value for name, value in slurm.items()}
    exit_code, calls = run_recipe(
        "slurm.sbatch", stubs, TIDEOVER_STORE="store", TIDEOVER_JOB="heat", **variables
    )
    assert calls[1].startswith("sbatch --parsable --dependency afterany:7")
    assert calls[1].endswith(f"--time 1-00:00:00 {RECIPES}/slurm.sbatch heat.py")
    assert calls[2].endswith("agent --nodes 2 --run-id slurm-7 heat.py")
    assert ("scancel 8" not in calls) == has_successor
    assert (exit_code == 0) == (state == "finished")


def test_google_request_passes_its_names_to_the_agent(run_recipe, start_metadata_server):
    _, (call,) = run_recipe(
        "gcp-request.sh", {"gcloud": ""}, TIDEOVER_NODE_ID="a", TIDEOVER_RUN_ID="2"
    )
    *_, metadata, _, startup_script = call.split()
    assert startup_script == f"startup-script={RECIPES}/gcp-startup.sh"
    server = start_metadata_server()
    for name, value in (item.split("=") for item in metadata.split(",")):
        server.overrides[f"/computeMetadata/v1/instance/attributes/{name}"] = (200, value)
    host = server.url.removeprefix("http://")
    _, calls = run_recipe("gcp-startup.sh", {"systemd-run": ""}, GCE_METADATA_HOST=host)
    assert "tideover agent --node-id a --run-id 2 " in calls[-1]


def test_slurm_node_announces_its_time_limit_early_enough_for_an_upload(run_recipe):
    """READ-1. 64 nodes of 40 GB need 256 s at 10 GB/s, and Slurm signals up to 60 s early."""
    stubs = {"tideover": "echo $TIDEOVER_SCHEDULER_NOTICE >>calls"}
    _, calls = run_recipe("slurm-node.sbatch", stubs, TIDEOVER_STORE="store", TIDEOVER_JOB="heat")
    lead_seconds = int((RECIPES / "slurm-node.sbatch").read_text().split("USR1@")[1].split()[0])
    assert 3 * 256 < int(calls[-1].removesuffix("s")) <= lead_seconds
