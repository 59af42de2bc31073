"""What a rank's process inherits, and what it leaves behind at its exit."""

import hashlib
import random

from tests.harness import gated_jobs as gated
from tests.harness.commands import read_files
from tideover.store.commit_log import CommitLog

PROGRAM = """
import os, subprocess, sys
from pathlib import Path
import tideover

key = os.urandom(16)
job = tideover.init()
output = job.output_directory
environments = [repr(os.environ).encode(), Path("/proc/self/environ").read_bytes()]
(output / "environments").write_bytes(b"".join(environments) + subprocess.check_output("env"))

def advance(state, step):
    print("step", step)
    if step == 1:
        print("x" * 300_000)
        for stream in ("stdout", "stderr"):
            with open(f"/dev/{stream}", "w") as file:
                print("reopened", stream, file=file)
        os.system("echo shell > /dev/stdout")

job.run(advance, {}, 3)
(output / "key").write_bytes(key)
script = 'while kill -0 $RANK_PID; do sleep 0.01; done; sleep 0.5; echo late > "$TARGET"'
os.environ.update(RANK_PID=str(os.getpid()), TARGET=str(output / "late"))
os.system(f"({script}) > /dev/null 2>&1 &")
"""
SCALED_PROGRAM = """
import os, sys
sys.path.append({programs!r})
from gate import run_until_gate
import tideover

scale, host_name = os.environ["MODEL_SCALE"], os.environ["HOSTNAME"]
state = dict(scales=[])
run_until_gate(tideover.init(), lambda state, step: state["scales"].append(scale), state)
print(set(state["scales"]))
"""


def test_rank_has_no_token_and_loses_no_output(job):
    (job.directory / "model.py").write_text(PROGRAM)
    job.environment["TIDEOVER_TOKEN"] = token = "the-token-of-this-job"
    job.start("--nodes", 1, "--spares", 0, "model.py")
    job.finish()

    lines = ["step 0", "step 1", "x" * 300_000, "reopened stdout", "shell", "step 2"]
    assert job.launcher.stdout.splitlines() == lines
    assert "reopened stderr" in job.launcher.stderr
    files = read_files(job.output_path)
    assert files["late"] == b"late\n"
    assert files["environments"].count(b"PYTHONHASHSEED") == 3
    assert token.encode() not in files["environments"]

    def compute_key(seed):
        entropy = random.Random(f"{seed} 0")
        *_, bits = (entropy.getrandbits(128) for _ in range(3))
        return hashlib.shake_128(bits.to_bytes(16)).digest(16)

    description = CommitLog(job.store).read_job()
    assert compute_key(description.seed) == files["key"] != compute_key(description.job_id)


def test_resume_refuses_a_changed_parameter_and_accepts_another_host(job):
    (job.directory / "model.py").write_text(SCALED_PROGRAM.format(programs=str(gated.PROGRAMS)))

    def start(scale, host_name):
        job.environment.update(MODEL_SCALE=scale, HOSTNAME=host_name)
        job.start("--nodes", 1, "--spares", 0, "model.py")
        return job.launcher

    launcher = start("1", "first")
    job.wait_for_status(lambda status: status.step > 2)
    launcher.process.terminate()
    assert launcher.wait() == 130
    gated.open_gate(job)

    launcher = start("2", "first")
    assert launcher.wait() == 1
    assert "MODEL_SCALE has another value" in launcher.stderr

    launcher = start("1", "second")
    assert launcher.wait() == 0
    assert launcher.stdout == "{'1'}\n"


def test_unsupported_value_is_refused_before_the_first_checkpoint(job):
    (job.directory / "model.py").write_text(
        "import tideover\n"
        "def advance(state, step):\n"
        "    state['value'] = iter([]) if 3 <= step < 9 else None\n"
        "tideover.init().run(advance, {}, 12)\n"
    )
    launcher = job.start("--nodes", 1, "--spares", 0, *gated.RARE_CHECKPOINTS, "model.py")
    assert launcher.wait() == 1
    assert "state['value'] cannot be restored exactly" in launcher.stderr


def test_ordinary_values_and_background_writers_survive_a_takeover_and_a_rollback(job):
    program = gated.PROGRAMS / "ordinary_values.py"
    gated.start_gated(job, 2, 1, *gated.FREQUENT_CHECKPOINTS, program)
    reclaimed = gated.find_node(gated.wait_for_progress(job), 0)
    gated.reclaim(job, reclaimed)
    killed = gated.find_node(gated.wait_for_progress(job, reclaimed), 1)
    gated.kill(killed)
    gated.wait_for_progress(job, killed)

    assert gated.finish_and_compare(job, 2, program)["rollback_count"] == 1
