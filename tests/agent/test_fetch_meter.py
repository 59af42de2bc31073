from tideover.agent.cache.fetch_meter import FetchMeter


def test_projection_follows_the_recent_rate_and_ends_with_the_pages():
    meter, times = FetchMeter(1000, now=0), {}
    for now in range(1, 31):
        meter.received_counts = {"a": 50 * min(now, 10), "b": 10 * (min(max(now, 10), 20) - 10)}
        times[now] = meter.project_seconds(now)
    assert (times[5], times[20], times[30]) == (15, 40, None)
    meter.received_counts["b"] = 500
    assert meter.project_seconds(31) is None
