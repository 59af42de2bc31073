import asyncio

import pytest

from tideover.support import ticks


@pytest.mark.parametrize(
    ("now", "expected"), [(100.25, 0.75), (100.0, 1.0), (100.9, 0.1), (100.999, 1.001)]
)
def test_delay_ends_at_a_multiple_that_is_not_imminent(now, expected, monkeypatch):
    monkeypatch.setattr(ticks.time, "time", lambda: now)
    assert ticks.get_tick_delay(1.0) == pytest.approx(expected)


def test_period_counter_accepts_an_early_timer_and_a_clock_that_steps_back(monkeypatch):
    counter, results = ticks.PeriodCounter(), []
    for now in (100.0, 101.0, 101.999, 103.001, 50.0, 51.0):
        monkeypatch.setattr(ticks.time, "time", lambda now=now: now)
        results.append(counter.advance(2.0))
    assert results == [True, False, True, False, True, False]


def test_end_of_idleness_wakes_every_waiting_task():
    async def run():
        ticker = ticks.Ticker(idle_period_seconds=1e9)
        ticker.set_idle(True)
        tasks = [asyncio.create_task(ticker.wait(1e-9)) for _ in range(2)]
        for _ in range(10):
            await asyncio.sleep(1e-4)
        assert not any(task.done() for task in tasks)
        ticker.set_idle(False)
        await asyncio.wait_for(asyncio.gather(*tasks), 60)

    asyncio.run(run())
