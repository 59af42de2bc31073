"""Losses between the decision on an outcome and its record."""

import signal

from tests.harness.commands import TIMEOUT_SECONDS, poll_until, require_precondition, send_signal
from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.operations import (
    list_store_steps,
    read_last_record,
    read_messages,
    start_file_server,
    with_control,
)
from tests.harness.proxy import TcpProxy, start_agent_behind_proxy, start_agent_with_store_proxy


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
    is_published = poll_until(lambda: "output is complete" in read_messages(agents))
    require_precondition(is_published, "the output is published")
    record = read_last_record(job)
    commit, leader_id = record["commits"][0], record["leader"]["node_id"]
    require_precondition(commit["level"] == "memory", "the final flush is in progress")
    holder_ids = next(ids for ids in commit["holders"] if leader_id not in ids)
    lost_ids = set(holder_ids[: 2 if has_fault else 1])
    by_name = {f"host{index}": agent for index, agent in enumerate(agents)}
    job.kill_nodes([{"pid": by_name[item.split("-")[0]].pid} for item in lost_ids])
    for _ in lost_ids:
        job.start_model_agent(*options)
    leader = by_name[leader_id.split("-")[0]]
    assert leader.wait(3 * TIMEOUT_SECONDS) == 0, leader.describe_result()
    assert list_store_steps(job)[:1] == [step_count], leader.describe_result()
    assert len(job.read_output()) == 4


@with_control
def test_detected_divergence_survives_reclaim_of_coordinator(job, has_fault):
    """The coordinator gets a notice while the failing job flushes its last commit."""
    job.write_program(
        setup="""
        state["field"] = np.random.default_rng(comm.rank).random(400_000)
        """,
        step="""
        if step >= 170:  # After the rehearsals.
            state["u"] += os.getpid()
        """,
        step_count=UNBOUNDED_STEP_COUNT,
    )
    options = ("--nodes=3", "--takeover=live", "--flush-bandwidth=1MB/s", "--spares=0")
    launcher = job.start_model(*options, "--notice=2s")
    status = job.wait_for_step(180)
    nodes = sorted(status.nodes, key=lambda node: node.is_coordinator)
    job.start_command("drain", nodes[0].id)
    is_failing = job.wait_for_status(lambda item: item.state == "stopping")
    require_precondition(is_failing, "the live takeover finds the divergence")
    if has_fault:
        send_signal(job.list_node_processes(nodes[-1])[:1], signal.SIGTERM)
    assert launcher.wait() == 1
    assert "not in the state" in read_messages([launcher])

    resumed = job.start_model(*options)
    assert resumed.wait() == 1
    assert "when another node repeated steps" in read_messages([resumed])
    job.start_model(*options, "--ignore-divergence")
    assert job.wait_for_step(list_store_steps(job)[0] + 10)


@with_control
def test_stop_ends_although_link_between_holders_fails(job, has_fault):
    """One node accepts no new connection. It reaches the coordinator and the store."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    options = ("--nodes", 3, "--failure-timeout", "2s", "--checkpoint-interval", "2m")
    for _ in range(2):
        job.start_model_agent(*options)
    require_precondition(job.wait_for_status(lambda item: item.nodes), "a coordinator")
    proxy = start_agent_behind_proxy(job, *options)
    job.wait_for_step(50)
    if has_fault:
        proxy.refuse_new_connections()
    stop = job.start_command("stop")
    has_exited = poll_until(stop.has_exited, 2 * TIMEOUT_SECONDS)
    assert has_exited, f"stop does not return: {job.read_status()}"
    assert stop.returncode == 0, stop.describe_result()


@with_control
def test_stop_ends_although_coordinator_has_no_store_access(job, has_fault):
    """Only the coordinator cannot reach the store. The control waits for a successor."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    proxy = TcpProxy(start_file_server(job))
    options = ("--nodes", 3, "--failure-timeout", "2s", "--checkpoint-interval", "1s")
    start_agent_with_store_proxy(job, proxy, *options)
    require_precondition(job.wait_for_status(lambda item: item.nodes), "a coordinator")
    for _ in range(3):
        job.start_model_agent(*options)
    job.wait_for_step(50)
    leader = read_last_record(job)["leader"]
    proxy.close()
    if not has_fault:
        has_successor = poll_until(lambda: read_last_record(job)["leader"] != leader)
        require_precondition(has_successor, "the coordinator delegates its role")
    stop = job.start_command("stop")
    has_exited = poll_until(stop.has_exited, 2.5 * TIMEOUT_SECONDS)
    assert has_exited, f"stop does not return: {job.read_status()}"
    assert stop.returncode == 0, stop.describe_result()
