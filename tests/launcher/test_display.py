import os

from tideover.agent.logs.descriptions import describe_progress
from tideover.launcher.display import Display
from tideover.protocol import history
from tideover.protocol.status import JobStatus


def test_text_is_passed_on_unchanged(capfdbinary):
    display = Display()
    display.show_output(b"[red]\xff\n\n")
    display.handle_entry(history.Problem(node_id="node-1", message="[/bold] is full"))
    display.handle_entry(history.NodeJoined(member_id="node-1"))
    display.close()
    assert capfdbinary.readouterr() == (b"[red]\xff\n\n", b"tideover: node-1: [/bold] is full\n")


def test_closed_output_is_reported_once(capfd):
    reader, writer = os.pipe()
    os.close(reader)
    display = Display(writer)
    for _ in range(3):
        display.show_output(b"line\n")
    display.close()
    os.close(writer)
    assert capfd.readouterr().err.count("the job continues") == 1


def test_progress_has_the_work_at_risk_and_the_eta():
    status = JobStatus(
        state="running",
        step=100,
        step_count=400,
        committed_step=90,
        step_seconds=0.5,
        seconds_at_risk=5,
    )
    expected = "running: step 100/400, committed 90, 5s at risk, ETA 2m 30s"
    assert describe_progress(status) == expected
