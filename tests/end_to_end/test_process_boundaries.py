"""What a rank's process inherits, and what it leaves behind at its exit."""

from tests.harness import gated_jobs as gated
from tests.harness.commands import read_files

PROGRAM = """
import os, subprocess, sys
from pathlib import Path
import tideover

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
script = 'while kill -0 $RANK_PID; do sleep 0.01; done; sleep 0.5; echo late > "$TARGET"'
os.environ.update(RANK_PID=str(os.getpid()), TARGET=str(output / "late"))
os.system(f"({script}) > /dev/null 2>&1 &")
"""
SCALED_PROGRAM = """
import os
from gate import run_until_gate
import tideover

state = dict(scales=[])
advance = lambda state, step: state["scales"].append(os.environ["MODEL_SCALE"])
run_until_gate(tideover.init(), advance, state)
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


def test_resume_keeps_the_variables_of_the_first_start(job):
    (job.directory / "model.py").write_text(SCALED_PROGRAM)

    def start(scale, host_name):
        job.environment.update(MODEL_SCALE=scale, HOSTNAME=host_name)
        job.start("--nodes", 1, "--spares", 0, "model.py")
        return job.launcher

    launcher = start("1", "first")
    job.wait_for_status(lambda status: status.step > 2)
    launcher.process.terminate()
    assert launcher.wait() == 130
    gated.open_gate(job)

    launcher = start("2", "second")
    assert launcher.wait() == 0, launcher.stderr
    assert launcher.stdout == "{'1'}\n"
