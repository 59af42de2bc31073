"""Each notice source against the mock metadata service, on a clock that the test sets."""

import asyncio
import contextlib
import json
import time
from types import SimpleNamespace

import pytest

from examples.mock_metadata import VM_NAME
from tideover.agent.notices import sources, watcher
from tideover.agent.settings import NoticeSettings
from tideover.errors import ConfigurationError
from tideover.protocol.events import DrainRequested, Noticed, NoticeWithdrawn
from tideover.support.listener import create_listener

NOTICE_PATHS = {
    "aws": "/latest/meta-data/spot/instance-action",
    "gcp": "/computeMetadata/v1/instance/preempted",
    "azure": "/metadata/scheduledevents",
}


@pytest.fixture
def server(start_metadata_server, monkeypatch):
    monkeypatch.setattr(sources, "REQUEST_TIMEOUT_SECONDS", 200)
    return start_metadata_server()


@pytest.fixture
def clock(monkeypatch):
    # The mock uses the real clock, on which these times are in the future.
    clock = SimpleNamespace(now=float(int(time.time()) + 86400), monotonic=time.monotonic)
    clock.time = lambda: clock.now
    for module in (sources, watcher):
        monkeypatch.setattr(module, "time", clock)
    return clock


@pytest.fixture
def open_node(server, clock):
    with asyncio.Runner() as runner:
        stack = contextlib.AsyncExitStack()

        def open_node(source_name):
            settings = NoticeSettings(source=source_name, url=server.url, preemption_seconds=30)
            source, domain = runner.run(stack.enter_async_context(watcher.open_source(settings)))
            node = SimpleNamespace(failure_domain=domain, events=[], problems=[])
            context = SimpleNamespace(
                settings=SimpleNamespace(
                    notice_seconds=120.0, parameters=SimpleNamespace(failure_timeout_seconds=5.0)
                ),
                submit=node.events.append,
                record=node.problems.append,
            )
            node.watcher = watcher.NoticeWatcher(source, context)

            def poll():
                node.events.clear()
                runner.run(node.watcher.poll())
                return node.events

            node.poll = poll
            return node

        yield open_node
        runner.run(stack.aclose())


@pytest.mark.parametrize(
    ("source_name", "failure_domain", "notice_seconds"),
    [
        ("aws", "zone-a/large", 90),
        ("gcp", "zone-a/large", 30),
        ("azure", "region/zone-a/large", 90),
    ],
)
def test_notice_is_submitted_once_and_withdrawn(
    open_node, server, clock, source_name, failure_domain, notice_seconds
):
    node = open_node(source_name)
    assert node.failure_domain == failure_domain
    assert node.poll() == []
    server.deadline = clock.now + 90
    assert node.poll() == [Noticed(notice_seconds)]
    clock.now += 10
    assert node.poll() == []
    server.deadline = None
    assert node.poll() == [NoticeWithdrawn()]
    assert node.problems == []


@pytest.mark.parametrize("source_name", NOTICE_PATHS)
@pytest.mark.parametrize("reply", [(500, "x"), (429, ""), (302, "x"), (200, ""), (200, "{}")])
def test_failed_poll_neither_starts_nor_withdraws_a_notice(
    open_node, server, clock, source_name, reply
):
    node = open_node(source_name)
    server.overrides[NOTICE_PATHS[source_name]] = reply
    assert node.poll() == []
    server.deadline, server.overrides = clock.now + 30, {}
    assert node.poll() == [Noticed(30)]
    server.overrides[NOTICE_PATHS[source_name]] = reply
    assert node.poll() == []
    assert len(node.problems) == 1


@pytest.mark.parametrize(("elapsed_seconds", "expected_seconds"), [(20, 70), (95, 0)])
def test_signal_does_not_extend_a_notice_and_is_not_withdrawn(
    open_node, server, clock, elapsed_seconds, expected_seconds
):
    node = open_node("azure")
    server.deadline = clock.now + 90
    node.poll()
    clock.now += elapsed_seconds
    node.watcher.handle_signal()
    assert node.events == [Noticed(90), Noticed(expected_seconds)]
    server.deadline = None
    assert node.poll() == []


def test_proxy_variables_are_ignored(open_node, start_metadata_server, monkeypatch):
    for name in ("http_proxy", "HTTP_PROXY"):
        monkeypatch.setenv(name, start_metadata_server("proxy-zone").url)
    for name in ("no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    assert open_node("gcp").failure_domain == "zone-a/large"


def test_unusable_service_is_refused_at_the_start(open_node, server, monkeypatch):
    monkeypatch.setattr(watcher, "POLL_SECONDS", 0)
    server.overrides["/latest/api/token"] = (403, "")
    with pytest.raises(ConfigurationError, match=f"{server.url}: 403"):
        open_node("aws")


def test_aws_renews_its_session_token_and_bounds_the_notice(open_node, server, clock):
    node = open_node("aws")
    server.session_token, server.deadline = "renewed", clock.now + 1000
    assert node.poll() == [Noticed(120)]


def test_aws_hibernation_leaves_no_time(open_node, server):
    notice = {"action": "hibernate", "time": "2100-01-01T00:00:00Z"}
    server.overrides[NOTICE_PATHS["aws"]] = (200, json.dumps(notice))
    assert open_node("aws").poll() == [Noticed(0)]


def test_aws_rebalance_is_optional_and_withdrawn_before_its_deadline(open_node, server, clock):
    server.recommended_at = clock.now
    assert open_node("aws").poll() == []
    node = open_node("aws-rebalance")
    assert node.poll() == [DrainRequested(is_recommendation=True)]
    clock.now += 600
    assert node.poll() == [DrainRequested(is_cancelled=True, is_recommendation=True)]
    assert node.poll() == []
    server.deadline = clock.now + 120
    assert node.poll() == [Noticed(120)]


@pytest.mark.parametrize(
    ("event_type", "resources", "expected"),
    [
        ("Preempt", [VM_NAME + "0"], []),
        ("Freeze", ["other"], []),
        ("Reboot", ["other", VM_NAME.upper()], [Noticed(0)]),
    ],
)
def test_azure_filters_events(open_node, server, event_type, resources, expected):
    event = {"EventType": event_type, "Resources": resources, "NotBefore": ""}
    server.overrides[NOTICE_PATHS["azure"]] = (200, json.dumps({"Events": [event]}))
    node = open_node("azure")
    assert node.poll() == expected
    assert node.problems == []


@pytest.mark.parametrize(
    ("duration_seconds", "expected"), [(0, []), (2, []), (9, [Noticed(900)]), (-1, [Noticed(900)])]
)
@pytest.mark.parametrize("time_format", ["%a, %d %b %Y %H:%M:%S GMT", "%Y-%m-%dT%H:%M:%SZ"])
def test_azure_freeze_that_may_outlast_the_failure_timeout_is_a_notice(
    open_node, server, clock, duration_seconds, expected, time_format
):
    event = {
        "EventType": "Freeze",
        "Resources": [VM_NAME],
        "NotBefore": time.strftime(time_format, time.gmtime(clock.now + 900)),
        "DurationInSeconds": duration_seconds,
    }
    server.overrides[NOTICE_PATHS["azure"]] = (200, json.dumps({"Events": [event]}))
    node = open_node("azure")
    assert node.poll() == expected
    assert node.problems == []


def test_google_maintenance_is_a_notice_unless_the_machine_migrates(open_node, server, clock):
    path, node = "/computeMetadata/v1/instance/maintenance-event", open_node("gcp")
    server.overrides[path] = (200, "MIGRATE_ON_HOST_MAINTENANCE")
    assert node.poll() == []
    server.overrides[path] = (200, "TERMINATE_ON_HOST_MAINTENANCE")
    assert node.poll() == [Noticed(60)]
    clock.now += 10
    assert node.poll() == []
    server.deadline = clock.now
    assert node.poll() == [Noticed(30)]


def test_missing_token_reply_names_the_hop_limit(open_node, server, monkeypatch):
    monkeypatch.setattr(watcher, "POLL_SECONDS", 0)
    monkeypatch.setattr(sources, "REQUEST_TIMEOUT_SECONDS", 0.01)
    with create_listener("127.0.0.1", 0) as silent_listener:
        server.url = f"http://127.0.0.1:{silent_listener.getsockname()[1]}"
        with pytest.raises(ConfigurationError, match="hop limit of 2"):
            open_node("aws")
