"""Open bugs: failures and progress are counted by step, and losses of nodes are not counted."""

import pytest
from msgspec.structs import replace

from tests.harness.commands import require_precondition
from tests.simulation.ranks import Instance
from tests.simulation.scenarios import Scenario
from tests.simulation.world import World
from tideover.agent.progress import ProgressClock, describe_stall
from tideover.protocol.status import JobStatus

MAX_VIRTUAL_SECONDS = 1000


def run_until_outcome(world, is_interrupted=lambda: False):
    """Return the first recorded outcome, or None once `is_interrupted` returns True."""
    while not world.store.records[-1].outcome and not is_interrupted():
        require_precondition(world.now < MAX_VIRTUAL_SECONDS, "the simulation ends")
        world.run_next()
    return world.store.records[-1].outcome


@pytest.mark.xfail(strict=True, reason="CORE-108, KB-36: three distant faults fail the job")
def test_faults_with_commits_between_them_do_not_fail_a_program_without_steps(monkeypatch):
    """Three times, a sandbox stops answering until the rollback."""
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


@pytest.mark.xfail(strict=True, reason="KB-37: --step-timeout fails a program without steps")
def test_step_timeout_accepts_ranks_that_keep_exchanging_messages(monkeypatch):
    """The program's only collective of all ranks is in its set-up, so its step stays 1."""
    get_progress = Instance.get_progress
    monkeypatch.setattr(Instance, "get_progress", lambda self: replace(get_progress(self), step=1))
    settings = {"step_timeout_seconds": 10.0}
    world = World(Scenario(boundary_stride=0, step_count=100, settings=settings))
    outcome = run_until_outcome(world)
    assert outcome.state == "finished", outcome.message


@pytest.mark.xfail(strict=True, reason="READ-3: a node that always dies is replaced for ever")
def test_job_stops_if_one_iteration_kills_every_node_that_runs_it(monkeypatch):
    """With `memory.oom.group`, the kernel kills the agent together with the rank."""
    world, killed_ids = World(Scenario()), set()
    finish_computation = Instance._finish_computation

    def kill_host_or_finish(instance):
        if (instance.group, instance.step) == (1, 10):
            killed_ids.add(instance._host.id)
            world.call_later(0, world.kill, instance._host, False)
        else:
            finish_computation(instance)

    monkeypatch.setattr(Instance, "_finish_computation", kill_host_or_finish)
    outcome = run_until_outcome(world, lambda: len(killed_ids) >= 30)
    assert outcome, f"the job still runs after {len(killed_ids)} losses in one iteration"
    assert outcome.state == "failed"


def test_ranks_that_communicate_without_steps_have_not_stalled():
    """KB-30. The same job has stalled once its calls have ended."""
    clock, reasons = ProgressClock(), []
    for now, call_count in [(0, 1), (700, 2), (1400, 2)]:
        status = JobStatus(state="running", step=1, call_count=call_count)
        reasons.append(describe_stall(clock.annotate_status(status, now), 600))
    assert list(map(bool, reasons)) == [False, False, True]
