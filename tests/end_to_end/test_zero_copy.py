"""Checkpoints that were computed in place restore exactly, and the arrays in them stay usable."""

import pytest

from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import wait_until
from tideover.protocol import history
from tideover.rank.mappings import HUGE_PAGE_BYTES, allocate_huge_pages
from tideover.system_calls import create_memory_file

MODEL = gated.PROGRAMS / "rotating_model.py"


@pytest.fixture(autouse=True)
def require_huge_pages():
    with open(create_memory_file("probe")) as file:
        if not allocate_huge_pages(file.fileno(), HUGE_PAGE_BYTES):
            pytest.skip("without huge pages every capture is a copy")


def finish_and_compare(job, *program):
    gated.open_gate(job)
    summary = job.finish()
    _, expected_lines = gated.run_unprotected(job, 2, *program)
    assert sorted(job.launcher.stdout.splitlines()) == sorted(expected_lines) != []
    return summary


def test_rollback_to_a_checkpoint_whose_arrays_were_written_afterwards(job):
    gated.start_gated(job, 2, 1, "--takeover", "live", *gated.FREQUENT_CHECKPOINTS, MODEL)
    wait_until(lambda: job.read_events(history.Synchronized), "the rehearsal")

    def list_pinned_steps():
        paths = [job.directory / f"pinned-{rank}" for rank in range(2)]
        steps = [set(path.read_text().split()) if path.exists() else set() for path in paths]
        return [int(step) + 1 for step in steps[0] & steps[1]]

    job.wait_for_status(lambda status: status.committed_step in list_pinned_steps())
    lost = gated.find_node(job.wait_for_status(lambda status: True), 0)
    gated.kill(lost)
    status = gated.wait_for_progress(job, lost)
    gated.reclaim(job, gated.find_node(status, 1))

    summary = finish_and_compare(job, MODEL)
    assert (summary["rollback_count"], summary["revocation_count"]) == (1, 0)
    assert not any(entry.is_corrupt for entry in job.read_events(history.BundleReleased))
    assert job.list_takeover_methods() == ["live"]
