"""`checkpoint` after a stop that could not save the last steps (CORE-28)."""

import signal

from tests.harness.commands import poll_until, require_precondition, send_signal
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.operations import read_last_record, require_success, with_control

OPTIONS = ("--nodes=3", "--checkpoint-interval=5m", "--failure-timeout=60s")


@with_control
def test_checkpoint_confirms_no_older_step_after_a_loss_during_a_stop(job, has_fault):
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    for _ in range(3):
        job.start_model_agent(*OPTIONS)
    committed_step = job.wait_for_step(1, "committed_step").committed_step
    status = job.wait_for_step(committed_step + 5)
    lost_nodes = [node for node in status.nodes if not node.is_coordinator][:has_fault]
    for node in lost_nodes:
        send_signal(job.list_node_processes(node), signal.SIGSTOP)
    stop = job.start_command("stop")
    is_requested = poll_until(lambda: {"stop_request_index", "outcome"} & {*read_last_record(job)})
    require_precondition(is_requested, "the log has the stop request")
    job.kill_nodes(lost_nodes)
    require_success(stop, "stop succeeds")
    command = job.try_command("checkpoint")
    assert command.returncode == has_fault, command.stdout
    assert ("the store has the steps below" in command.stderr) == has_fault
