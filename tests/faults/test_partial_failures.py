"""Nodes that answer the coordinator, but have a failing link to the store or to a peer."""

import signal
import subprocess
from textwrap import dedent

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import (
    is_running,
    poll_until,
    require_precondition,
    send_signal,
    wait_until,
)
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.mounts import UNSHARE, require_mount_namespaces
from tests.harness.operations import start_file_server, with_control
from tests.harness.proxy import TcpProxy, start_agent_behind_proxy, start_agent_with_store_proxy


@with_control
def test_spare_without_store_access_does_not_stall_recovery(job, has_fault):
    """One of two spares cannot reach the store when a node is lost."""
    job.write_program(
        step='if step == 3: (output_directory / f"frame_{comm.rank}").write_text(str(comm.rank))',
        step_count=UNBOUNDED_STEP_COUNT,
    )
    proxy = TcpProxy(start_file_server(job))
    options = ("--failure-timeout", "2s", "--checkpoint-interval", "1s")
    for _ in range(2):
        job.start_model_agent(*options)
    job.wait_for_step(10)
    start_agent_with_store_proxy(job, proxy, *options)
    job.start_model_agent(*options)
    status = job.wait_for_status(
        lambda item: len(item.nodes) == 4 and item.step > 150, "both spares join"
    )
    if has_fault:
        proxy.close()
    node = next(item for item in status.nodes if item.ranks and not item.is_coordinator)
    send_signal(job.list_node_processes(node), signal.SIGKILL)
    job.wait_for_status(lambda item: item.step > status.step + 100, "progress", 240)


@with_control
def test_node_without_store_access_does_not_prevent_finish(job, has_fault):
    """One node that runs ranks loses its access to the store. There is no other fault."""
    job.write_program(step_count=300, is_held=True)
    proxy = TcpProxy(start_file_server(job))
    options = ("--nodes", 3, "--failure-timeout", "2s")
    agent = job.start_model_agent(*options)
    job.start_model_agent(*options)
    job.wait_for_status(lambda item: item.nodes, "a coordinator")
    start_agent_with_store_proxy(job, proxy, *options)
    job.wait_for_step(10)
    job.start_model_agent(*options)
    if has_fault:
        proxy.close()
    job.gates.release()
    has_exited = poll_until(agent.has_exited, 300)
    assert has_exited, f"the job does not finish: {job.read_status()}"
    assert agent.returncode == 0, agent.describe_result()


@with_control
def test_link_that_drops_large_packets_does_not_fail_job(job, has_fault):
    """A link stalls at more than 1,400 bytes, as with a wrong MTU. The control's is reset."""
    source = """
    import time
    import numpy as np
    import tideover

    job = tideover.init()

    def advance(state, step):
        time.sleep(0.04)
        if job.comm.rank == 0:
            for rank in (1, 2):
                job.comm.Send(state["u"], rank)
        else:
            job.comm.Recv(state["u"], 0)
        job.comm.Barrier()

    job.run(advance, {"u": np.zeros(2000)}, step_count=10**7)
    """
    (job.directory / "model.py").write_text(dedent(source))
    options = ("--nodes=3", "--failure-timeout=2s", "--checkpoint-interval=2m")
    job.start_model_agent(*options)
    job.wait_for_status(lambda item: item.nodes, "a coordinator")
    job.start_model_agent(*options)
    warned_agent = job.start_model_agent(*options)
    job.wait_for_step(20)
    # The survivors open the connections to a replacement, so those pass through its proxy.
    proxy = start_agent_behind_proxy(job, *options)
    warned_agent.process.terminate()
    require_precondition(poll_until(warned_agent.has_exited), "the replacement takes over")
    job.start_model_agent(*options)
    status = job.wait_for_status(lambda item: len(item.nodes) == 4, "a spare joins")
    if has_fault:
        proxy.max_read_bytes = 1400
    else:
        proxy.close()
    job.wait_for_status(lambda item: item.step > status.step + 100, "progress", 240)


@pytest.mark.parametrize("is_read_only", [True, False], ids=["fault", "control"])
def test_flush_completes_if_one_node_cannot_write_to_store(job, is_read_only):
    """One node's mount of the store becomes read-only. The holder of its copies can write."""
    require_mount_namespaces()
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    job.store_path.mkdir()
    script = 'mount --bind "$1" "$1" && shift && exec "$@"'
    prefix = (*UNSHARE, "sh", "-c", script, "sh", job.store_location)
    options = ("--nodes", 3, "--failure-timeout", "2s", "--checkpoint-interval", "1s")
    for _ in range(4):
        job.start_model_agent(*options, prefix=prefix)
    status = job.wait_for_step(50)
    node = next(node for node in status.nodes if node.ranks and not node.is_coordinator)
    remount = (
        *("nsenter", "--user", "--mount", "--preserve-credentials", f"--target={node.pid}"),
        *("mount", "-o", f"remount,bind,{'ro' if is_read_only else 'rw'}", job.store_location),
    )
    is_remounted = poll_until(lambda: not subprocess.run(remount, check=False).returncode)
    require_precondition(is_remounted, "the remount succeeds")
    checkpoint = job.try_command("checkpoint", "--timeout", "96s")
    assert checkpoint.returncode == 0, checkpoint.describe_result()


def test_killed_agent_leaves_no_child_that_waits_for_the_file_server(job):
    """The file server is suspended, so the child's request is pending when the agent is killed."""
    step = 'if step == 1: gate.pass_gate(); os.system("touch started; sleep 1000")'
    job.write_program(step=step)
    agent = job.start_model_agent("--nodes", 1)
    job.wait_until(lambda: job.gates.arrivals, "the gate")
    (rank,) = gated.list_rank_processes(job, agent)
    (file_server,) = set(rank.parent().parent().children()) - {rank.parent()}
    file_server.suspend()
    job.gates.release()
    job.wait_until(rank.children, "a blocked child")
    processes = agent.list_processes()
    job.list_own_processes()  # The fixture then also kills those that lose their parent.
    agent.process.kill()
    wait_until(lambda: not any(is_running(item.pid) for item in processes), "their end")


def test_checkpoint_waits_for_the_steps_of_ranks_that_get_new_processes(job):
    """Steps 1 and 2 end, and a rank dies, between two samples of the ranks' steps."""
    step = """
    while step == 1 and not (gate.is_released() and gate.is_first_visit(comm.rank)):
        time.sleep(0.01)
    if step == 3:
        if comm.rank == 1:
            os.kill(os.getpid(), 9)
        comm.Barrier()
    """
    job.step_seconds = 0
    job.write_program(step=step)
    options = ("--spares=0", "--checkpoint-interval=5m", "--failure-timeout=30s")
    launcher = job.start_model(*options)
    job.wait_for_step(1, "committed_step")
    job.gates.release()
    job.wait_until(lambda: "rolled back" in launcher.stderr, "the rollback")
    command = job.start_command("checkpoint")
    job.wait_until(lambda: "repeated the steps to 3" in command.stderr, "the command's wait")
