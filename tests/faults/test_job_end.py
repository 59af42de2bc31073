"""Losses between the decision on an outcome and its record."""

import signal

from tests.sandbox.harness import TIMEOUT_SECONDS, require_precondition, send_signal, wait_until
from tests.sandbox.jobs import (
    UNBOUNDED_STEP_COUNT,
    describe_job,
    kill_nodes,
    list_store_steps,
    read_last_record,
    read_messages,
    require_step,
    start_file_server,
    start_request,
    with_control,
)
from tests.sandbox.proxy import TcpProxy, start_agent_behind_proxy, start_agent_with_store_proxy


@with_control
def test_finished_job_has_final_state_after_loss_of_both_holders(sandbox, has_fault):
    """Both holders of a piece are lost during the final flush. The control loses one."""
    step_count = 20
    sandbox.write_program(
        setup='state["field"] = np.random.default_rng(comm.rank).random(400_000)',
        step_count=step_count,
    )
    options = ("--nodes", 4, "--flush-bandwidth", "1MB/s", "--failure-timeout", "3s")
    agents = [sandbox.start_agent(*options) for _ in range(4)]
    is_published = wait_until(lambda: "output is complete" in read_messages(agents))
    require_precondition(is_published, "the output is published")
    record = read_last_record(sandbox)
    commit, leader_id = record["commits"][0], record["leader"]["node_id"]
    require_precondition(commit["level"] == "memory", "the final flush is in progress")
    holder_ids = next(ids for ids in commit["holders"] if leader_id not in ids)
    lost_ids = set(holder_ids[: 2 if has_fault else 1])
    by_name = {f"host{index}": agent for index, agent in enumerate(agents)}
    kill_nodes(sandbox, [{"pid": by_name[item.split("-")[0]].pid} for item in lost_ids])
    for _ in lost_ids:
        sandbox.start_agent(*options)
    leader = by_name[leader_id.split("-")[0]]
    assert leader.wait_for_exit(3 * TIMEOUT_SECONDS) == 0, leader.describe_result()
    assert list_store_steps(sandbox)[:1] == [step_count], leader.describe_result()
    assert len(sandbox.read_output()) == 4


@with_control
def test_detected_divergence_survives_reclaim_of_coordinator(sandbox, has_fault):
    """The coordinator gets a notice while the failing job flushes its last commit."""
    sandbox.write_program(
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
    launcher = sandbox.start_launcher(*options, "--notice=2s")
    status = require_step(sandbox, 180)
    nodes = sorted(status["nodes"], key=lambda node: node["is_coordinator"])
    start_request(sandbox, "drain", nodes[0]["id"])
    is_failing = sandbox.wait_for_status(lambda item: item["state"] == "stopping")
    require_precondition(is_failing, "the live takeover finds the divergence")
    if has_fault:
        send_signal(sandbox.list_node_processes(nodes[-1])[:1], signal.SIGTERM)
    assert launcher.wait_for_exit() == 1
    assert "not in the state" in read_messages([launcher])

    resumed = sandbox.start_launcher(*options)
    assert resumed.wait_for_exit() == 1
    assert "when another node repeated steps" in read_messages([resumed])
    sandbox.start_launcher(*options, "--ignore-divergence")
    assert sandbox.wait_for_step(list_store_steps(sandbox)[0] + 10)


@with_control
def test_stop_ends_although_link_between_holders_fails(sandbox, has_fault):
    """One node accepts no new connection. It reaches the coordinator and the store."""
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    options = ("--nodes", 3, "--failure-timeout", "2s", "--checkpoint-interval", "2m")
    for _ in range(2):
        sandbox.start_agent(*options)
    require_precondition(sandbox.wait_for_status(lambda item: item["nodes"]), "a coordinator")
    proxy = start_agent_behind_proxy(sandbox, *options)
    require_precondition(sandbox.wait_for_step(50), "the job runs")
    if has_fault:
        proxy.refuse_new_connections()
    stop = start_request(sandbox, "stop")
    has_exited = wait_until(stop.has_exited, 2 * TIMEOUT_SECONDS)
    assert has_exited, f"stop does not return: {describe_job(sandbox)}"
    assert stop.returncode == 0, stop.describe_result()


@with_control
def test_stop_ends_although_coordinator_has_no_store_access(sandbox, has_fault):
    """Only the coordinator cannot reach the store. The control waits for a successor."""
    sandbox.write_program(step_count=UNBOUNDED_STEP_COUNT)
    proxy = TcpProxy(start_file_server(sandbox))
    options = ("--nodes", 3, "--failure-timeout", "2s", "--checkpoint-interval", "1s")
    start_agent_with_store_proxy(sandbox, proxy, *options)
    require_precondition(sandbox.wait_for_status(lambda item: item["nodes"]), "a coordinator")
    for _ in range(3):
        sandbox.start_agent(*options)
    require_precondition(sandbox.wait_for_step(50), "the job runs")
    leader = read_last_record(sandbox)["leader"]
    proxy.close()
    if not has_fault:
        has_successor = wait_until(lambda: read_last_record(sandbox)["leader"] != leader)
        require_precondition(has_successor, "the coordinator delegates its role")
    stop = start_request(sandbox, "stop")
    has_exited = wait_until(stop.has_exited, 2.5 * TIMEOUT_SECONDS)
    assert has_exited, f"stop does not return: {describe_job(sandbox)}"
    assert stop.returncode == 0, stop.describe_result()
