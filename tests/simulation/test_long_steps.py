"""Steps, and code after `job.run`, that last far longer than the mean step."""

import pytest
from msgspec.structs import replace

from tests.simulation.ranks import Instance
from tests.simulation.run import run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault, Scenario
from tests.simulation.test_operations import RARE_CHECKPOINTS
from tests.simulation.world import World
from tideover.protocol import history
from tideover.rank import shared_words


def prolong_steps(monkeypatch, steps, seconds):
    call_later = Instance._call_later

    def finish_step(instance, *arguments):
        host = instance._host
        host._measurements = replace(host._measurements, longest_step_seconds=seconds)
        instance._finish_step(*arguments)

    def call_after_long_step(instance, delay, callback, *arguments):
        if callback == instance._finish_step and instance.step in steps:
            call_later(instance, seconds, finish_step, instance, *arguments)
        else:
            call_later(instance, delay, callback, *arguments)

    monkeypatch.setattr(Instance, "_call_later", call_after_long_step)


def test_rank_remembers_its_longest_step_but_not_the_first(monkeypatch):
    words = memoryview(bytearray(256)).cast("q")
    monkeypatch.setattr(shared_words.time, "monotonic_ns", lambda: 10**15)
    for duration in (9000, 40, 5000, *[40] * 100):
        shared_words.record_step_time(words, 10**15 - duration)
    assert words[shared_words.LONGEST_STEP_NANOSECONDS] == 5000


@pytest.mark.parametrize("notice_time", range(22, 40, 3))
def test_notice_without_replacement_allows_for_periodic_long_step(notice_time, monkeypatch):
    prolong_steps(monkeypatch, range(20, 100, 20), 8.0)
    run_seeds(
        Fault(0, "capacity_outage", duration=65),
        Fault(notice_time, "reclaim", "follower", 20),
        spare_count=0,
        step_count=100,
        settings=RARE_CHECKPOINTS,
        forbidden_counts=LOSS_COUNTS,
        seed_count=1,
    )


@pytest.mark.parametrize(("step", "timeout_count"), [(10, 3.5), (30, 20), (10, 5)])
def test_default_step_timeout_adapts_to_slow_step_or_merge(step, timeout_count, monkeypatch):
    world = World(Scenario(step_count=30, settings={"is_step_timeout_fixed": False}))
    prolong_steps(monkeypatch, [step], timeout_count * world.parameters.step_timeout_seconds)
    while (outcome := world.store.records[-1].outcome) is None:
        world.run_next()
    assert outcome.state == "finished"


@pytest.mark.xfail(reason="K37: code after job.run cannot move to another node", strict=True)
def test_notice_after_last_step_does_not_relaunch_all_ranks(monkeypatch):
    prolong_steps(monkeypatch, [5], 30.0)
    [world] = run_seeds(Fault(10, "reclaim", "follower", 12), step_count=5, seed_count=1)
    assert "relaunch" not in [item.kind for item in select_entries(world, history.RecoveryFinished)]


def test_step_that_has_waited_for_a_pause_is_not_timed(monkeypatch):
    words = memoryview(bytearray(256)).cast("q")
    monkeypatch.setattr(shared_words.time, "monotonic_ns", lambda: 10**15)
    words[shared_words.PAUSE_END_NANOSECONDS] = 10**15 - 50
    for duration in (40, 40, 9000):
        shared_words.record_step_time(words, 10**15 - duration)
    assert (
        words[shared_words.STEP_NANOSECONDS] == words[shared_words.LONGEST_STEP_NANOSECONDS] == 40
    )
