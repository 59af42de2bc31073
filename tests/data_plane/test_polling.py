from tideover.transport.engine import waiting
from tideover.transport.engine.state import PollingPolicy
from tideover.transport.engine.waiting import SLEEP, SPIN, YIELD

SHORT_YIELD_TIME, LONG_YIELD_TIME = 1000, 5_000_000


class FakeRank:
    def __init__(self):
        self.now = 10**9
        self.policy = PollingPolicy.create()

    def begin_wait(self):
        waiting.begin_idle_period(self.policy, self.now)

    def pause(self, yield_time=SHORT_YIELD_TIME):
        choice = waiting.choose_pause(self.policy, self.now)
        if choice == YIELD:
            waiting.record_yield(self.policy, self.now, self.now + yield_time)
            self.now += yield_time
        return choice


def create_rank_after_spin():
    rank = FakeRank()
    rank.begin_wait()
    assert rank.pause() == SPIN
    rank.now += 2 * waiting.SPIN_TIME
    return rank


def test_isolated_contended_yields_do_not_suspend_polling():
    rank = create_rank_after_spin()
    for index in range(1000):
        assert rank.pause(SHORT_YIELD_TIME if index % 100 else LONG_YIELD_TIME) == YIELD


def test_repeated_contended_yields_suspend_polling_temporarily():
    rank = create_rank_after_spin()
    assert all(rank.pause(LONG_YIELD_TIME) == YIELD for _ in range(waiting.CONTENDED_YIELD_LIMIT))
    assert rank.pause() == SLEEP
    rank.now += waiting.MAX_SUSPENSION_TIME
    assert rank.pause() == YIELD


def test_spins_become_rare_when_they_fail():
    rank, spin_count = FakeRank(), 0
    for _ in range(1000):
        rank.begin_wait()
        spin_count += rank.pause() == SPIN
        rank.now += 2 * waiting.SPIN_TIME
        rank.pause()
    assert 10 < spin_count < 30
