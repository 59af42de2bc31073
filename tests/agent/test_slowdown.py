"""The meter recovers the delays that were added to a series of steps."""

import random

import pytest

from tideover.agent.sandboxes.slowdown import SlowdownMeter, StepMark


class SteppingJob:
    """Steps of 1 s. The agent learns of a change of work in the middle of a step."""

    def __init__(self):
        self.slowdowns = []
        self.meter = SlowdownMeter(self.slowdowns.append)
        self.mark = StepMark(1, 1.0)

    def run_steps(self, work, step_count, delay_seconds=0.0):
        for _ in range(step_count):
            self.meter.update(work, self.mark, self.mark.time + 0.5)
            self.mark = StepMark(self.mark.step + 1, self.mark.time + 1 + delay_seconds)

    def hold(self, seconds):
        self.meter.update(None, self.mark, self.mark.time)
        self.meter.update(None, None, self.mark.time)
        self.mark = StepMark(self.mark.step + 1, self.mark.time + seconds + 1)

    def sum_seconds(self, cause):
        return sum(item.seconds for item in self.slowdowns if item.cause == cause)


def test_each_cause_gets_its_delays():
    job = SteppingJob()
    job.run_steps("checkpoint", 4, 2.0)  # No undisturbed step precedes the first checkpoint.
    for _ in range(3):
        job.run_steps(None, 10)
        job.run_steps("checkpoint", 3, 0.25)
        job.run_steps(None, 1, 0.25)  # The commit falls into this step.
    job.run_steps(None, 10)
    job.run_steps("flush", 200, 0.02)
    job.run_steps(None, 10)
    job.hold(500)
    job.run_steps("transfer", 5, 0.1)
    job.run_steps(None, 100)

    assert job.sum_seconds("checkpoint") == pytest.approx(8 + 3 * 1.0)
    assert job.sum_seconds("flush") == pytest.approx(4)
    assert job.sum_seconds("transfer") == pytest.approx(0.5)
    assert job.meter.checkpoint_seconds == pytest.approx(1.0)
    assert job.meter.flush_share == pytest.approx(0.02, rel=0.05)


def test_one_slow_step_between_frequent_checkpoints_is_no_baseline():
    job = SteppingJob()
    for index in range(40):
        job.run_steps("checkpoint", 10, 0.5)
        job.run_steps(None, 2, 0.8 if index == 20 else 0.0)
    assert min(item.seconds for item in job.slowdowns) > 4


def test_cost_is_unknown_without_an_undisturbed_step():
    job = SteppingJob()
    job.run_steps("checkpoint", 100, 0.5)
    job.hold(1)
    assert (job.meter.checkpoint_seconds, job.meter.flush_share) == (None, None)
    assert [(item.seconds, item.error_seconds) for item in job.slowdowns] == [(0, 150)]


def test_checkpoints_back_to_back_each_get_their_share():
    job = SteppingJob()
    job.run_steps(None, 20)
    for _ in range(40):
        job.run_steps("checkpoint", 1, 0.25)
        job.meter.count_capture()
        job.run_steps("checkpoint", 3, 0.25)
    assert job.meter.checkpoint_seconds == pytest.approx(1.0, rel=0.1)


@pytest.mark.parametrize(("noise_seconds", "known_counts"), [(0.03, [100]), (0.4, range(20))])
def test_reported_cost_is_accurate_or_unknown(noise_seconds, known_counts):
    costs = []
    for seed in range(100):
        job, generator = SteppingJob(), random.Random(seed)
        for work, step_count, delay_seconds in [(None, 20, 0), ("checkpoint", 5, 0.2)] * 9:
            for _ in range(step_count):
                job.run_steps(work, 1, delay_seconds + generator.gauss(0, noise_seconds))
        costs.append(job.meter.checkpoint_seconds)
    known_costs = [cost for cost in costs if cost is not None]
    assert len(known_costs) in known_counts
    assert sum(cost != pytest.approx(1.0, rel=0.3) for cost in known_costs) <= 5
