"""Unmodified C, Fortran and HDF5 programs through every kind of fault."""

import json

import pytest

from tests.end_to_end.paths import PROGRAMS
from tests.harness import gated_jobs as gated
from tests.harness.builds import CONDA_PROGRAMS, build_model
from tests.harness.commands import is_running, read_files, wait_until
from tests.harness.driver import TOKEN
from tideover.protocol import history

SQUEEZE = [
    {"time_s": 0.2, "kind": "no_capacity", "duration_s": 2},
    {"time_s": 0.3, "kind": "reclaim", "selector": "all", "notice_s": 1.5},
]
SECRETS = {
    "CHAT_WEBHOOK_URL": "https://host/third-secret",
    "AWS_SECRET_ACCESS_KEY": "first-secret",
    "DATABASE": "postgres://me:second-secret@host",
}
SECTIONS = {
    "c": {
        "setup": 'sprintf(path, "history.%d", rank), file = fopen(path, "w");',
        "step": 'fprintf(file, "%d %a\\n", step, u); if (step % 20 == 0) pass_gate();',
    },
    "f90": {
        "setup": "open (10, file='history.' // achar(48 + rank))",
        "step": "write (10, *) step, u\nif (mod(step, 20) == 0) call pass_gate()",
    },
}


@pytest.mark.parametrize("language", SECTIONS)
def test_reclaim_crash_sudden_loss_total_loss_and_squeeze(sandbox_job, language):
    job = sandbox_job.job
    build_model(job, language, 110, **SECTIONS[language])
    job.environment |= SECRETS
    arguments = [*gated.FREQUENT_CHECKPOINTS, "--store-interval", "0.3s", "--exec", job.executable]
    launcher = sandbox_job.start(2, 2, *arguments)
    status = sandbox_job.advance_to_gate(0)
    gated.reclaim_and_check_survivors(job, status, gated.find_node(status, 0))

    status = sandbox_job.advance_to_gate(1)
    gated.list_rank_processes(job, gated.find_node(status, 1))[-1].kill()
    job.wait_until(lambda: "rolled back" in launcher.stderr, "the rollback")
    sandbox_job.advance_to_gate(2)
    sandbox_job.kill(2)

    step = sandbox_job.advance_to_gate(3).step
    job.wait_for_step(step, "store_step")
    processes = launcher.list_processes()
    launcher.kill()
    wait_until(lambda: not any(is_running(item.pid) for item in processes), "the processes' end")
    stored = b"".join(read_files(job.store_path).values())
    assert b"GATE_PORT=" in stored
    secrets = ("first-secret", "second-secret", "third-secret", TOKEN)
    assert not [text for text in secrets if text.encode() in stored]

    (trace_path := job.root / "trace.json").write_text(json.dumps({"events": SQUEEZE}))
    job.environment["LONGER"] = "environment " * 1000
    sandbox_job.start(2, 2, "--failure-timeout", "3s", "--faults", trace_path, *arguments)
    warned_ids = set(job.wait_for_events(history.FaultInjected, 2)[1].member_ids)
    job.wait_for_status(lambda status: warned_ids.isdisjoint(node.id for node in status.nodes))
    sandbox_job.advance_to_gate(4)

    assert sandbox_job.finish()["skipped_fault_count"] == 0
    assert "P5 not applicable" not in job.run_command("check")
    sandbox_job.assert_equal_to_mpiexec(job.executable, executable=CONDA_PROGRAMS / "mpiexec")


def test_parallel_hdf5_with_an_open_file(sandbox_job):
    command = [CONDA_PROGRAMS / "python", PROGRAMS / "parallel_hdf5.py"]
    sandbox_job.start(2, 1, "--exec", *command)
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(*command, executable=CONDA_PROGRAMS / "mpiexec")
