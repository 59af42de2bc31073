"""The notify command of slurm.sbatch, with stubs in place of Slurm's commands."""

import shlex
from pathlib import Path

from tests.harness.commands import TIDEOVER

RECIPE = Path(__file__).parents[2] / "examples" / "recipes" / "slurm.sbatch"
STUBS = {
    "sbatch": "echo 2",
    "squeue": "echo 1:00:00",
    "scancel": "true",
    "srun": 'while [ "${1#-}" != "$1" ]; do shift; done; exec "$@"',
}
PROGRAM = """
import os, sys
print("exposed:", [name for name, value in os.environ.items() if "secret" + "-url" in value])
sys.exit('$(touch expanded) "; touch quoted; "')
"""


def test_command_is_hidden_from_ranks_and_the_message_stays_text(kernel_support, job):
    (job.directory / "model.py").write_text(PROGRAM)
    (stub_directory := job.root / "stubs").mkdir()
    for name, text in STUBS.items():
        (stub_directory / name).write_text(f"#!/bin/sh\n{text}\n")
        (stub_directory / name).chmod(0o755)
    message_path = job.root / "message"
    # The quoting of the manual's example.
    command = (
        rf'sh -c "echo \"$TIDEOVER_EVENT_MESSAGE\" > {shlex.quote(str(message_path))}" secret-url'
    )
    options = ("--listen", "127.0.0.1:0", "--ignore-check", "software")
    script = job.start_process(
        *("bash", RECIPE, *options, "model.py"),
        PATH=f"{stub_directory}:{TIDEOVER.parent}:{job.environment['PATH']}",
        TIDEOVER_STORE=str(job.store_path),
        TIDEOVER_JOB="job",
        TIDEOVER_SPARES="0",
        TIDEOVER_NOTIFY_COMMAND=command,
        SLURM_JOB_ID="1",
        SLURM_JOB_NAME="job",
        SLURM_JOB_NUM_NODES="1",
        SLURM_JOB_PARTITION="main",
        SLURM_JWT="secret-url",
    )

    assert script.wait() == 1
    assert "exposed: []" in script.stdout
    assert '$(touch expanded) "; touch quoted; "' in message_path.read_text()
    assert [path.name for path in job.directory.iterdir()] == ["model.py"]
