"""A shadow repeats its original's run from the log alone.

The shadows are the second group of another job, which has run to the same step.
"""

import contextlib
import socket
import sys
from pathlib import Path

import pytest

from tests.data_plane.harness import NO_LIMIT, MpiJob

PROGRAM = Path(__file__).with_name("programs") / "dependent_rounds.py"
SHADOW_RANKS = (2, 3)


class ShadowedJob(contextlib.ExitStack):
    def __init__(self, round_count, capacity_bytes, program=PROGRAM):
        super().__init__()
        command = [sys.executable, program, round_count]
        self.shadow = self._start_job(command)
        self.replica = self.shadow.services[1]
        self.replica.drop_connections({0})
        self.shadow.services.pop(0).close()  # One process has addresses for only six arenas.
        self.original = self._start_job(command)
        self.source = self.original.services[1]
        self.source.start_log(capacity_bytes)
        assert self.replica.start_replay([1, 1]) == list(SHADOW_RANKS)
        self.original.unpark()

    def _start_job(self, command):
        job = self.enter_context(MpiJob(command, 4, 2, limit=1))
        job.run_to_step(1)
        job.park()
        return job

    def start_shadow(self):
        for rank in SHADOW_RANKS:
            for service, end in zip((self.source, self.replica), socket.socketpair(), strict=True):
                service.add_log_connection(rank, end.detach())
        self.replica.unpark()

    def wait_until(self, predicate):
        self.original.wait_until(lambda: self.shadow.serve_once(0) or predicate())

    def read_outputs(self, job):
        return [job.read_outputs()[rank] for rank in SHADOW_RANKS]

    def has_equal_outputs(self):
        return self.read_outputs(self.shadow) == self.read_outputs(self.original)


def test_shadow_catches_up_through_cuts_and_ends_in_the_call_of_its_original():
    with ShadowedJob(10**6, 1 << 26) as job:
        job.original.run_to_step(20)
        job.start_shadow()
        job.original.set_limit(NO_LIMIT)
        for step in range(30, 130, 10):
            job.wait_until(lambda step=step: min(job.original.get_steps()) >= step)
            job.original.cut_anywhere([0])
        job.wait_until(lambda: job.replica.measure_lag() is not None)
        assert not job.replica.is_replay_finished()
        job.source.park_in_calls(60)
        job.wait_until(job.replica.is_replay_finished)
        job.wait_until(job.source.is_parked)

        assert job.has_equal_outputs()
        assert job.read_outputs(job.shadow)[0].count("\n") >= 50
        assert job.shadow.get_steps() == [1] * 4


def test_shadow_gets_the_last_records_of_an_original_that_makes_no_further_call():
    with ShadowedJob(10**6, 1 << 26) as job:
        job.start_shadow()
        job.original.set_limit(12)
        job.wait_until(lambda: job.original.get_steps() == [12] * 4)
        job.wait_until(job.has_equal_outputs)
        assert job.read_outputs(job.shadow)[0]
        assert not job.replica.is_replay_finished()


def test_shadow_follows_its_original_through_races_that_it_decides_otherwise():
    with ShadowedJob(10**6, 1 << 28, PROGRAM.with_name("racing_rounds.py")) as job:
        job.start_shadow()
        job.original.set_limit(40)
        job.wait_until(lambda: job.original.get_steps() == [40] * 4)
        job.wait_until(job.has_equal_outputs)
        assert job.read_outputs(job.shadow)[0].count("\n") >= 30


def test_shadow_follows_its_original_through_deferred_messages():
    with ShadowedJob(10**6, 1 << 28, PROGRAM.with_name("deferred_rounds.py")) as job:
        job.start_shadow()
        job.original.set_limit(12)
        job.wait_until(lambda: job.original.get_steps() == [12] * 4)
        job.wait_until(job.has_equal_outputs)
        assert job.read_outputs(job.shadow)[0].count("\n") >= 5


def test_shadow_follows_its_original_through_detaches_behind_a_full_window():
    with ShadowedJob(10**6, 1 << 28, PROGRAM.with_name("buffered_rounds.py")) as job:
        job.start_shadow()
        job.original.set_limit(12)
        job.wait_until(lambda: job.original.get_steps() == [12] * 4)
        job.wait_until(job.has_equal_outputs)
        assert job.read_outputs(job.shadow)[0].count("\n") >= 5


@pytest.mark.parametrize("capacity_bytes", [1 << 13, 1 << 21])
def test_full_log_ends_the_shadow_and_never_blocks_the_original(capacity_bytes):
    with ShadowedJob(60, capacity_bytes) as job:
        job.original.run_to_step(50)
        job.start_shadow()
        job.wait_until(job.replica.is_replay_finished)
        job.source.stop_log()
        job.original.set_limit(NO_LIMIT)
        job.original.finish()

        outputs = zip(job.read_outputs(job.shadow), job.read_outputs(job.original), strict=True)
        for partial_output, output in outputs:
            assert output.startswith(partial_output)
            assert partial_output.count("\n") < 24
            assert output.count("\n") == 60


def test_ranks_that_were_stopped_in_calls_continue_on_a_new_engine():
    program = [sys.executable, PROGRAM.with_name("busy_links.py")]
    with MpiJob(program, 4, 2, limit=1) as job:
        job.run_to_step(1)
        job.set_limit(NO_LIMIT)
        for index in range(12):
            service = job.services[index % 2]
            service.park_in_calls(60)
            if index % 3:  # Otherwise the stop is cancelled.
                job.wait_until(service.is_parked)
                job.cut_anywhere([index % 2])
            job.unpark()
        assert job.finish() == ["verified\n"] * 4
