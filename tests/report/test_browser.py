"""The page in Chromium."""

import json

from tests.harness import gated_jobs as gated
from tests.harness.commands import wait_until
from tests.report.histories import generate_fleet_history
from tests.simulation.run import list_entries_of_separate_machines, run_scenario
from tests.simulation.scenarios import Fault, Scenario
from tideover.analysis.report.page import render_page
from tideover.protocol import history
from tideover.protocol.status import JobStatus

MARKUP = '</script></title><img src=x onerror="document.body.remove()">\'&amp; {{ 1 }} <!-- ü'


def read_figures(page):
    names = page.locator("#figures dt").all_text_contents()
    return dict(zip(names, page.locator("#figures b").all_text_contents(), strict=True))


def count_marks(page, *styles):
    return [page.locator(f"#timeline rect.{style}").count() for style in styles]


def has_horizontal_overflow(page):
    return page.evaluate("document.documentElement.scrollWidth > window.innerWidth")


def test_report_of_a_run_with_a_reclaim_and_a_loss(open_page, job):
    def create_report():
        command = job.start_command("report")
        assert command.wait() == 0, command.stderr
        return (job.directory / command.stdout.strip()).read_text(encoding="utf-8")

    gated.start_gated(job, 2, 1, *gated.FREQUENT_CHECKPOINTS, *gated.GATED_STENCIL)
    source = gated.find_node(gated.wait_for_progress(job), 1)
    wait_until(lambda: ">running</span>" in create_report(), "the report of a running job")
    gated.reclaim(job, source)
    lost = gated.find_node(gated.wait_for_progress(job, source), 1)
    gated.kill(lost)
    gated.wait_for_progress(job, lost, spare_count=0)
    gated.open_gate(job)
    assert job.launcher.wait() == 0, job.launcher.stderr

    page, summary = open_page(create_report()), job.read_summary()
    figures = read_figures(page)
    assert page.text_content("#state") == "finished"
    assert figures["Committed step"] == f"{gated.read_step_count(job):,}"
    assert figures["Checkpoints"] == f"{summary['checkpoint_count']:,}"
    assert figures["Takeovers"] == str(summary["takeover_count"])
    assert figures["Rollbacks"] == str(summary["rollback_count"])
    assert count_marks(page, "notice", "takeover") == [1, summary["takeover_count"]]
    assert any(lost.id in text for text in page.locator("#timeline .loss").all_text_contents())


def test_user_text_stays_text(open_page):
    node_id = MARKUP + "n" * 200
    entries = [
        history.NodeStarted(1, MARKUP, 600, time=0, node_id=node_id),
        history.Resumed("a", 0, (1, 0), (1, 0, 1), "launch", 1, time=1, node_id=node_id),
        history.TakeoverFinished(0, node_id, MARKUP, 1, "live", time=2, node_id=node_id),
        history.Problem(f"problem {MARKUP}", time=3, node_id=node_id),
        history.RecoveryStarted(MARKUP, time=4, node_id=node_id),
        history.Resumed("a", 0, (1, 0), (1, 0, 2), "launch", 1, time=5, node_id=node_id),
    ]
    status = JobStatus(state="failed", message=MARKUP)
    page = open_page(render_page(MARKUP, status, entries, is_live=False), width=360)
    assert page.locator("img").count() == 0
    assert page.title() == f"{MARKUP}: tideover report"
    for selector in ("h1", "#message", "#usage td", "#interruptions .wide", "#problems pre"):
        assert page.text_content(selector).endswith(MARKUP)
    assert f"{node_id} ({MARKUP})\nTakeover by {MARKUP}" in page.text_content("#timeline .takeover")
    assert not has_horizontal_overflow(page)


def test_incomplete_logs_are_drawn(open_page):
    faults = (Fault(3, "reclaim", "node-1", duration=12), Fault(5.9, "kill"), Fault(9, "stop"))
    entries = list_entries_of_separate_machines(run_scenario(Scenario(faults=faults)))
    for part in ([], entries[:1], entries[: len(entries) // 2], entries[len(entries) // 2 :]):
        page = open_page(render_page("job", JobStatus(state="recovering"), part, is_live=False))
        assert page.locator("#progress polyline").count() == (3 if part else 0)


def test_fleet_can_be_paged_filtered_and_zoomed(open_page):
    entries = generate_fleet_history(logged_group_count=1, sample_step_count=30)
    html = render_page("fleet", JobStatus(state="finished"), entries, is_live=False)
    assert len(html) < 1_200_000
    page = open_page(html)
    node_count = len(json.loads(page.text_content("#chart-data"))["nodes"])
    assert node_count > 3700
    assert page.locator("*").count() < 6000

    page.uncheck("#changed-only")
    page.click("#next-page")
    assert page.text_content("#node-range") == f"33 to 64 of {node_count:,}"
    page.fill("#node-filter", entries[0].node_id.upper())
    assert page.text_content("#node-range") == "1 to 1 of 1"
    page.fill("#node-filter", "")

    page.check("#changed-only")
    page.click("#interruptions a")
    lost_id = page.text_content("#interruptions .wide").split()[1]
    assert any(lost_id in text for text in page.locator("#timeline .loss").all_text_contents())
    assert page.locator("#progress .recovery").count() > 0

    page.click("#zoom-reset")
    assert page.is_disabled("#zoom-reset")
    page.drag_and_drop(
        "#progress",
        "#progress",
        source_position={"x": 500, "y": 50},
        target_position={"x": 520, "y": 50},
    )
    assert 0 < page.locator("#events .store").count() < 4
