"""Losses between the decision on an outcome and its record."""

import signal

import pytest

from tests.harness.commands import poll_until, require_precondition, send_signal
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.operations import (
    list_store_steps,
    read_last_record,
    start_file_server,
    with_control,
)
from tests.harness.proxy import TcpProxy, start_agent_behind_proxy, start_agent_with_store_proxy


@pytest.mark.timeout(600)  # The default would end it before its own limit of 360 s.
@with_control
def test_finished_job_has_final_state_after_loss_of_both_holders(job, has_fault):
    """Both holders of a piece are lost during the final flush. The control loses one."""
    step_count = 20
    job.write_program(
        setup='state["field"] = np.random.default_rng(comm.rank).random(400_000)',
        step_count=step_count,
    )
    options = ("--nodes", 4, "--flush-bandwidth", "1MB/s", "--failure-timeout", "3s")
    agents = [job.start_model_agent(*options) for _ in range(4)]

    def get_final_record():
        record = read_last_record(job)
        return step_count in [item["step"] for item in record.get("commits", [])] and record

    record = job.wait_until(get_final_record, "the commit of the last step")
    commit, leader_id = record["commits"][0], record["leader"]["node_id"]
    require_precondition(commit["level"] == "memory", "the final flush is in progress")
    holder_ids = next(ids for ids in commit["holders"] if leader_id not in ids)
    lost_ids = set(holder_ids[: 2 if has_fault else 1])
    by_name = {f"host{index}": agent for index, agent in enumerate(agents)}
    job.kill_nodes([by_name[item.split("-")[0]] for item in lost_ids])
    for _ in lost_ids:
        job.start_model_agent(*options)
    leader = by_name[leader_id.split("-")[0]]
    assert leader.wait(360) == 0, leader.describe_result()
    assert list_store_steps(job)[:1] == [step_count], leader.describe_result()
    assert len(job.read_output()) == 4


@with_control
def test_failure_of_the_program_survives_reclaim_of_coordinator(job, has_fault):
    """The coordinator gets a notice while the failing job flushes its last commit."""
    job.write_program(
        setup='state["field"] = np.random.default_rng(comm.rank).random(400_000)',
        step="""
        if step == 180:
            gate.pass_gate(comm)
            if comm.rank == 1 and gate.is_first_visit(comm.rank):
                raise FloatingPointError("unstable field")
        """,
        step_count=UNBOUNDED_STEP_COUNT,
    )
    options = ("--nodes=3", "--flush-bandwidth=1MB/s", "--spares=0", "--checkpoint-interval=2s")
    launcher = job.start_model(*options, "--notice=2s")
    status = job.wait_for_status(lambda item: item.step >= 180 and item.committed_step)
    job.gates.release()
    job.wait_for_status(lambda item: item.state == "stopping", "the failure")
    if has_fault:
        coordinator = next(node for node in status.nodes if node.is_coordinator)
        send_signal(job.list_node_processes(coordinator)[:1], signal.SIGTERM)
    assert launcher.wait() == 1
    assert "unstable field" in job.read_status().message

    job.start_model(*options)
    job.wait_for_step(190)


@with_control
def test_stop_ends_although_link_between_holders_fails(job, has_fault):
    """One node accepts no new connection. It reaches the coordinator and the store."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    options = ("--nodes", 3, "--failure-timeout", "2s", "--checkpoint-interval", "2m")
    for _ in range(2):
        job.start_model_agent(*options)
    job.wait_for_status(lambda item: item.nodes, "a coordinator")
    proxy = start_agent_behind_proxy(job, *options)
    job.wait_for_step(50)
    if has_fault:
        proxy.refuse_new_connections()
    stop = job.start_command("stop")
    has_exited = poll_until(stop.has_exited, 240)
    assert has_exited, f"stop does not return: {job.read_status()}"
    assert stop.returncode == 0, stop.describe_result()


@with_control
def test_stop_ends_although_coordinator_has_no_store_access(job, has_fault):
    """Only the coordinator cannot reach the store. The control waits for a successor."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    proxy = TcpProxy(start_file_server(job))
    options = ("--nodes", 3, "--failure-timeout", "2s", "--checkpoint-interval", "1s")
    start_agent_with_store_proxy(job, proxy, *options)
    job.wait_for_status(lambda item: item.nodes, "a coordinator")
    for _ in range(3):
        job.start_model_agent(*options)
    job.wait_for_step(50)
    leader = read_last_record(job)["leader"]
    proxy.close()
    if not has_fault:
        has_successor = poll_until(lambda: read_last_record(job)["leader"] != leader)
        require_precondition(has_successor, "the coordinator delegates its role")
    stop = job.start_command("stop")
    has_exited = poll_until(stop.has_exited, 300)
    assert has_exited, f"stop does not return: {job.read_status()}"
    assert stop.returncode == 0, stop.describe_result()
