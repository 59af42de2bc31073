"""Compiled models end with the files of an uninterrupted run under mpiexec."""

import json
import os
import signal
import sys

import pytest

from tests.compiled import builds
from tests.compiled.gated_models import (
    assert_reference_result,
    prepare_job,
    read_steps,
    wait_for_commit,
)
from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import is_running, read_files, wait_until
from tideover.archive.loading import load_checkpoint
from tideover.errors import ConfigurationError
from tideover.protocol import history

# Every node gets its notice, and no replacement starts before all of them are gone.
SQUEEZE = [
    {"time_s": 0.2, "kind": "no_capacity", "duration_s": 2},
    {"time_s": 0.3, "kind": "reclaim", "selector": "all", "notice_s": 1.5},
]


@pytest.mark.parametrize("has_client", [True, False], ids=["client", "marker"])
@pytest.mark.parametrize(
    "model",
    [builds.C_MODEL, pytest.param(builds.FORTRAN_MODEL, marks=builds.needs_conda_mpich)],
    ids=["c", "fortran"],
)
def test_reclaim_sudden_loss_total_loss_and_squeeze(job, model, has_client):
    restart_interval = 7 if has_client else 3
    arguments = [*prepare_job(job), *model.build(job.directory, has_client=has_client)]
    arguments += [restart_interval]
    options = ["--store-interval", "0.3s", "--restart-directory", job.directory / "restart"]
    first = gated.start_gated(job, 2, 2, *options, *arguments)
    warned = gated.find_node(wait_for_commit(job), 0)

    gated.reclaim(job, warned)
    lost = gated.find_node(wait_for_commit(job, warned), 2)
    for rank in range(4):
        pids, steps = zip(*read_steps(job, rank), strict=True)
        assert (len(set(pids)), steps) == (2, tuple(range(len(steps))))

    gated.kill(lost)
    step = wait_for_commit(job, lost).committed_step
    stored_step = job.wait_for_status(lambda status: status.store_step >= step).store_step

    first.kill()
    load_count = len(job.read_events(history.Loaded))
    (job.directory / "trace.json").write_text(json.dumps({"events": SQUEEZE}))
    gated.start_gated(job, 2, 2, "--failure-timeout", "3s", "--faults", "trace.json", *arguments)
    wait_until(lambda: job.read_events(history.NoticeReceived)[1:], "the squeeze")
    wait_for_commit(job, *job.wait_for_status(lambda status: status.nodes).nodes)
    gated.open_gate(job)

    assert job.finish()["skipped_fault_count"] == 0
    assert "P5 not applicable" in job.run_command("check")
    assert min(entry.step for entry in job.read_events(history.Loaded)[load_count:]) >= stored_step
    assert_reference_result(job, model, 4, restart_interval)


def test_operations_and_a_crash_on_separate_agents(job):
    model = builds.C_MODEL
    options = model.build(job.directory, has_client=True)
    wrapper = job.directory / "wrapper.sh"
    wrapper.write_text(f'#!/bin/sh\nln -sf / link\n{options[-1]} "$@"\nexit\n')
    wrapper.chmod(0o755)
    arguments = ["--nodes", 2, *gated.LONG_FAILURE_TIMEOUT, *prepare_job(job), *options[:-1]]
    arguments += ["--restart-directory", job.directory / "restart", "./wrapper.sh", 1000]
    agents = [job.start_agent(*arguments) for _ in range(3)]
    status = wait_for_commit(job)

    os.kill(read_steps(job, 1)[-1][0], signal.SIGSEGV)
    wait_until(lambda: len({pid for pid, _ in read_steps(job, 0)}) == 2, "the relaunch")
    assert "is in the store" in job.run_command("checkpoint")
    job.run_command("drain", gated.find_node(status, 0).id)
    assert "the job has stopped" in job.run_command("stop")
    assert [agent.wait() for agent in agents] == [75] * 3
    assert "step 1: " in job.run_command("logs")
    with pytest.raises(ConfigurationError, match="ran with --exec"):
        load_checkpoint(job.store_path, "job")
    assert any("rank 1 failed after step" in agent.stderr for agent in agents)
    pids = {pid for rank in range(2) for pid, _ in read_steps(job, rank)}
    wait_until(lambda: not any(map(is_running, pids)), "the end of the models' processes")
    assert not list((job.directory / "restart").iterdir())

    gated.open_gate(job)
    job.start(*arguments)
    job.finish()
    assert_reference_result(job, model, 2, 1000)


@builds.needs_conda_mpich
def test_parallel_h5py_with_shared_files(job):
    command = [builds.CONDA_PROGRAMS / "python", builds.MODELS / "parallel_hdf5.py"]
    shared_directory = job.directory / "shared"
    options = ["--shared-directory", shared_directory, "--restart-files", "restart.h5"]
    job.environment["RUNTIME_PATH"] = os.pathsep.join(sys.path)
    gated.start_gated(job, 2, 1, *prepare_job(job), *options, "--exec", *command)
    status = wait_for_commit(job)

    for remove_node, rank in ((gated.reclaim, 0), (lambda _, node: gated.kill(node), 0)):
        node = gated.find_node(status, rank)
        remove_node(job, node)
        status = wait_for_commit(job, node)
    gated.open_gate(job)

    job.finish()
    files = read_files(job.output_path)
    command.append(int(files["step_count"]))
    assert files == builds.run_reference(job, builds.CONDA_PROGRAMS, 2, command, {})[0]
    assert files.keys() == {"history.h5", "restart.h5", "step_count"}
    assert not list(shared_directory.iterdir())
