"""Interrupts a model of `tests.sandbox.compiled_models` before its last step, on any machine."""

from tests.sandbox.compiled_models import JOB_TIMEOUT_SECONDS, run_job, start_job
from tests.sandbox.harness import require_precondition

# C code for a step. From step 60 on, each takes a second while the file $GATE_PATH exists.
GATE = 'if (step > 60 && getenv("GATE_PATH") && !access(getenv("GATE_PATH"), F_OK)) sleep(1);'


def close_gate(sandbox):
    (path := sandbox.root / "gate").touch()
    sandbox.environment["GATE_PATH"] = str(path)
    return path


def run_with_reclaim(sandbox, *options, rank=0, prefix=(), before_notice=lambda: None):
    gate_path = close_gate(sandbox)
    launcher = start_job(sandbox, *options, "--ignore-file", gate_path, prefix=prefix)
    if status := sandbox.wait_for_step(40):
        before_notice()
        node_id = next(node["id"] for node in status["nodes"] if rank in node["ranks"])
        sandbox.reclaim_node(status, rank)
        sandbox.wait_for_status(
            lambda item: any(
                rank in node["ranks"] and node["id"] != node_id for node in item["nodes"]
            )
        )
    gate_path.unlink()
    if launcher.wait_for_exit(JOB_TIMEOUT_SECONDS) == 0:
        sandbox.require_interruption()
    return launcher


def run_with_resume(sandbox, *options, prefix=(), before_resume=lambda: None):
    gate_path = close_gate(sandbox)
    options += ("--ignore-file", gate_path)
    launcher = start_job(sandbox, *options, prefix=prefix)
    assert sandbox.wait_for_step(40), launcher.describe_result()
    sandbox.run_tideover("stop")
    require_precondition(launcher.wait_for_exit() != 0, "the job stops before its last step")
    gate_path.unlink()
    before_resume()
    return run_job(sandbox, *options)
