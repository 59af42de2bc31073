"""`checkpoint` after a stop that could not save the last steps (CORE-28)."""

import signal

from tests.sandbox.harness import require_precondition, send_signal, wait_until
from tests.sandbox.jobs import (
    UNBOUNDED_STEP_COUNT,
    kill_nodes,
    read_last_record,
    require_step,
    require_success,
    start_request,
    with_control,
)

OPTIONS = ("--nodes=3", "--checkpoint-interval=5m", "--failure-timeout=60s")


@with_control
def test_checkpoint_confirms_no_older_step_after_a_loss_during_a_stop(sandbox, has_fault):
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    for _ in range(3):
        sandbox.start_agent(*OPTIONS)
    committed_step = require_step(sandbox, 1, "committed_step")["committed_step"]
    status = require_step(sandbox, committed_step + 5)
    lost_nodes = [node for node in status["nodes"] if not node["is_coordinator"]][:has_fault]
    for node in lost_nodes:
        send_signal(sandbox.list_node_processes(node), signal.SIGSTOP)
    stop = start_request(sandbox, "stop")
    is_requested = wait_until(
        lambda: {"stop_request_index", "outcome"} & {*read_last_record(sandbox)}
    )
    require_precondition(is_requested, "the log has the stop request")
    kill_nodes(sandbox, lost_nodes)
    require_success(stop, "stop succeeds")
    command = sandbox.run_tideover("checkpoint")
    assert command.returncode == has_fault, command.stdout_path.read_text()
    assert ("the store has the steps below" in command.stderr_path.read_text()) == has_fault
