"""A job gives up only if it does not advance, with or without steps and under any coordinator."""

import pytest
from msgspec.structs import replace

from tests.protocol.scripted_job import HOST_IDS, ScriptedJob
from tests.simulation.ranks import Instance
from tests.simulation.scenarios import Fault, Scenario
from tests.simulation.world import World
from tideover.agent.progress import ProgressClock, describe_stall
from tideover.protocol.coordinator.attempts import MAX_LOSS_COUNT
from tideover.protocol.messages import Failure
from tideover.protocol.status import JobStatus

MAX_VIRTUAL_SECONDS = 1000


def run_until_outcome(world, is_interrupted=lambda: False):
    """Return the first recorded outcome, or None once `is_interrupted` returns True."""
    while not world.store.records[-1].outcome and not is_interrupted():
        assert world.now < MAX_VIRTUAL_SECONDS
        world.run_next()
    return world.store.records[-1].outcome


def test_faults_with_commits_between_them_do_not_fail_a_program_without_steps(monkeypatch):
    """CORE-108, KB-36. Three times, a sandbox stops answering until the rollback."""
    execute, get_progress = Instance.execute, Instance.get_progress

    def execute_unless_suspended(instance, order):
        if not instance.is_hung:
            execute(instance, order)

    def get_progress_of_suspended(instance):
        progress = get_progress(instance)
        return replace(progress, is_awaited=progress.is_awaited or instance.is_hung)

    def suspend_sandbox():
        instances = (item for host in world.get_live_hosts() for item in host.instances.values())
        next(item for item in instances if item.group == 1).is_hung = True

    monkeypatch.setattr(Instance, "execute", execute_unless_suspended)
    monkeypatch.setattr(Instance, "get_progress", get_progress_of_suspended)
    settings = {"step_timeout_seconds": 2.0}
    world = World(Scenario(boundary_stride=0, spare_count=0, step_count=250, settings=settings))
    for time in (5, 45, 85):
        world.call_later(time, suspend_sandbox)
    outcome = run_until_outcome(world)
    assert outcome.state == "finished", outcome.message


def report_calls_without_steps(monkeypatch):
    """The program's only collective of all ranks is in its set-up, so its step stays 1."""
    get_progress = Instance.get_progress

    def get_progress_with_calls(instance):
        return replace(get_progress(instance), step=1, call_count=instance.step)

    monkeypatch.setattr(Instance, "get_progress", get_progress_with_calls)


def replace_iteration(monkeypatch, is_affected, action):
    """Call `action` with the instance in place of the end of its computation."""
    finish_computation = Instance._finish_computation

    def finish_unless_affected(instance):
        (action if is_affected(instance) else finish_computation)(instance)

    monkeypatch.setattr(Instance, "_finish_computation", finish_unless_affected)


def kill_host(instance):
    instance._world.call_later(0, instance._world.kill, instance._host, False)


def test_step_timeout_accepts_ranks_that_keep_exchanging_messages(monkeypatch):
    """KB-37."""
    report_calls_without_steps(monkeypatch)
    settings = {"step_timeout_seconds": 10.0}
    world = World(Scenario(boundary_stride=0, step_count=100, settings=settings))
    outcome = run_until_outcome(world)
    assert outcome.state == "finished", outcome.message


def test_hang_without_steps_stops_the_job_although_it_is_committed(monkeypatch):
    report_calls_without_steps(monkeypatch)
    replace_iteration(monkeypatch, lambda item: (item.group, item.step) == (1, 10), lambda _: None)
    world = World(Scenario(boundary_stride=0, settings={"max_loss_seconds": 600.0}))
    assert run_until_outcome(world).message.startswith("giving up after 3 attempts: rank(s) 2")


def test_hangs_far_apart_do_not_fail_a_program_without_steps(monkeypatch):
    report_calls_without_steps(monkeypatch)
    iterations = list(range(20, 420, 60))

    def hang_once(instance):
        iterations.pop(0)
        instance.is_hung = True

    replace_iteration(monkeypatch, lambda item: [item.step] == iterations[:1], hang_once)
    outcome = run_until_outcome(World(Scenario(boundary_stride=0, step_count=420)))
    assert outcome.state == "finished", outcome.message
    assert not iterations


def test_crashes_with_one_commit_between_them_do_not_fail_a_program_without_steps():
    faults = tuple(Fault(3 + 23 * index, "rank_crash") for index in range(4))
    settings = {"checkpoint_interval_seconds": 20.0, "max_loss_seconds": 600.0}
    world = World(Scenario(boundary_stride=0, step_count=250, faults=faults, settings=settings))
    outcome = run_until_outcome(world)
    assert outcome.state == "finished", outcome.message


@pytest.mark.parametrize("boundary_stride", [0, 1])
@pytest.mark.parametrize(
    ("group_count", "groups"), [(3, {1}), (3, {0}), (1, {0}), (3, {0, 1, 2})], ids=str
)
def test_job_stops_if_one_iteration_kills_every_node_that_runs_it(
    monkeypatch, group_count, groups, boundary_stride
):
    """READ-3. With `memory.oom.group`, the kernel kills the agent together with the rank."""
    replace_iteration(monkeypatch, lambda item: item.group in groups and item.step == 10, kill_host)
    scenario = Scenario(group_count=group_count, spare_count=0, boundary_stride=boundary_stride)
    world = World(scenario)
    outcome = run_until_outcome(world, lambda: len(world.hosts) >= 30 * len(groups))
    assert outcome, f"the job still runs after {len(world.hosts)} nodes"
    assert outcome.message.startswith(f"giving up after {MAX_LOSS_COUNT} nodes of group")
    assert world.store.records[-1].with_leader(None).failed_attempts is None


@pytest.mark.parametrize("is_rank_killed", [False, True])
def test_job_stops_if_each_kill_comes_with_a_notice(monkeypatch, is_rank_killed):
    """A service manager stops the unit that has exceeded its memory."""

    def warn_and_kill(instance):
        world, host = instance._world, instance._host
        world._injector._inject_false_notice([host], 120)
        world.call_later(0.5 if is_rank_killed else 0.05, world.kill, host, False)
        if is_rank_killed:
            world.call_later(0.05, instance.fail, "crash")

    replace_iteration(monkeypatch, lambda item: (item.group, item.step) == (1, 10), warn_and_kill)
    world = World(Scenario(spare_count=0))
    outcome = run_until_outcome(world, lambda: len(world.hosts) >= 30)
    assert outcome.message.startswith(f"giving up after {MAX_LOSS_COUNT} nodes of group 1")


def test_crashes_count_across_coordinators(monkeypatch):
    """After each crash, the next attempt loses its coordinator."""
    crashed_ids = []

    def crash_or_kill_coordinator(instance):
        world = instance._world
        leader = world.hosts[world.store.records[-1].leader.node_id]
        crashed_ids.append(instance.id)
        instance.fail("crash")
        world.call_later(1.0, world.kill, leader, False)

    def is_affected(instance):
        return (instance.group, instance.step) == (1, 10)

    replace_iteration(monkeypatch, is_affected, crash_or_kill_coordinator)
    outcome = run_until_outcome(World(Scenario()), lambda: len(crashed_ids) > 6)
    assert outcome.message.startswith("giving up after 3 attempts: injected crash")


def test_storm_without_progress_does_not_fail_the_job(monkeypatch):
    """Each of 24 attempts loses another group's node before it has passed iteration 10."""
    victim_ids = []

    def is_affected(instance):
        is_due = len(victim_ids) < 2 * MAX_LOSS_COUNT and instance.group == len(victim_ids) % 4
        return is_due and instance.step == 10

    def kill_and_count(instance):
        victim_ids.append(instance.id)
        kill_host(instance)

    replace_iteration(monkeypatch, is_affected, kill_and_count)
    assert run_until_outcome(World(Scenario(group_count=4))).state == "finished"
    assert len(victim_ids) == 2 * MAX_LOSS_COUNT


@pytest.mark.parametrize("boundary_stride", [0, 1])
@pytest.mark.parametrize("selector", ["owner", "all"])
def test_losses_far_apart_do_not_fail_the_job(selector, boundary_stride):
    faults = tuple(Fault(5 + 30 * index, "kill", selector) for index in range(MAX_LOSS_COUNT + 2))
    scenario = Scenario(
        group_count=1, step_count=1100, boundary_stride=boundary_stride, faults=faults
    )
    outcome = run_until_outcome(World(scenario))
    assert outcome.state == "finished", outcome.message


def test_nodes_that_are_lost_while_the_job_waits_for_capacity_do_not_count():
    """Each of them is alone, so it becomes the coordinator and runs no rank."""
    world, killed_ids = World(Scenario(spare_count=0, faults=(Fault(5, "kill", "all"),))), []
    provision = world.provision

    def replace_sole_node():
        for host in world.get_live_hosts():
            killed_ids.append(host.id)
            world.kill(host, False)
        if len(killed_ids) > MAX_LOSS_COUNT + 2:
            world.provision = provision
            provision()
        else:
            world._booting_count += 1
            world._finish_boot()
            world.call_later(15, replace_sole_node)

    world.provision = lambda: None
    world.call_later(20, replace_sole_node)
    outcome = run_until_outcome(world)
    assert outcome.state == "finished", outcome.message


def test_ranks_that_communicate_without_steps_have_not_stalled():
    """KB-30. The same job has stalled once its calls have ended."""
    clock, reasons = ProgressClock(), []
    for now, call_count in [(0, 1), (700, 2), (1400, 2)]:
        status = JobStatus(state="running", step=1, call_count=call_count)
        reasons.append(describe_stall(clock.annotate_status(status, now), 600))
    assert list(map(bool, reasons)) == [False, False, True]


def test_recovery_of_a_program_without_steps_is_no_stall():
    clock = ProgressClock()
    for now, state in [(0, "running"), (700, "running"), (701, "recovering")]:
        status = JobStatus(state=state, step=1, call_count=min(now, 700))
        assert describe_stall(clock.annotate_status(status, now), 600) is None


def test_post_command_that_uses_no_cpu_time_is_a_stall():
    """CORE-803."""
    job, clock = ScriptedJob(stage="collectives", step_timeout_seconds=1.0), ProgressClock()
    job.report_step("node-0", 11, busy_ranks=(0,), is_in_post=True)
    for node_id in HOST_IDS[1:]:
        job.report_step(node_id, 11)
    for _ in range(10):
        job.run_rounds(1)
        status = clock.annotate_status(job.coordinator.get_status(job.now), job.now)
    assert status.state == "running"
    assert describe_stall(status, 2).endswith("the --post command uses no CPU time")


def test_post_command_has_no_step_timeout_and_is_no_stall():
    job, clock = ScriptedJob(stage="collectives", step_timeout_seconds=1.0), ProgressClock()
    job.report_step("node-0", 11, busy_ranks=(0,), is_in_post=True, is_computing=True)
    for node_id in HOST_IDS[1:]:
        job.report_step(node_id, 11)
    for _ in range(10):
        job.run_rounds(1)
        status = clock.annotate_status(job.coordinator.get_status(job.now), job.now)
        assert (status.state, describe_stall(status, 2)) == ("running", None)


def test_kills_that_the_cache_explains_do_not_count():
    """LIMIT-109. Each node in turn moves its cache to the disk."""
    job = ScriptedJob()
    for node_id in HOST_IDS:
        for _ in range(2):
            failure = Failure("crash", "killed by signal 9", is_cause_removed=True)
            job.report_instance(node_id, phase="failed", failure=failure)
            job.run_round()
    assert job.coordinator.get_status(job.now).state == "recovering"


def test_losses_between_commits_that_repeat_revoked_ones_do_not_fail_the_job():
    """CORE-802. Each loss after that of all nodes follows new commits with lower cut numbers."""
    settings = {"store_interval_seconds": 300.0, "max_loss_seconds": 900.0}
    faults = [Fault(280, "kill", "all")]
    faults += [Fault(300 + 15 * index, "kill", "owner") for index in range(MAX_LOSS_COUNT + 2)]
    world = World(Scenario(group_count=1, step_count=800, faults=tuple(faults), settings=settings))
    outcome = run_until_outcome(world)
    assert outcome.state == "finished", outcome.message
