from tideover.agent.cache.fetch_meter import FetchMeter


def test_projection_follows_the_recent_rate_and_ends_with_the_pages():
    meter, times = FetchMeter(1000, now=0), {}
    for now in range(1, 31):
        meter.add_pages(50 if now <= 10 else 10 if now <= 20 else 0, 0)
        times[now] = meter.project_seconds(now)
    assert (times[5], times[20], times[30]) == (15, 40, None)
    meter.add_pages(400, 0)
    assert meter.project_seconds(31) is None
