"""After a sudden loss the survivors roll back, and the result does not change."""

from tests.harness import gated_jobs as gated
from tideover.protocol import history


def test_loss_of_rank_zero(job):
    gated.start_gated(job, 2, 2, *gated.FREQUENT_CHECKPOINTS, *gated.GATED_STENCIL)
    status = gated.wait_for_progress(job)
    lost = gated.find_node(status, 0)

    gated.kill(lost)
    gated.wait_for_progress(job, lost)
    gated.open_gate(job)

    summary = job.finish()
    gated.assert_stencil_result(job, 4)
    assert (summary["rollback_count"], summary["relaunch_count"]) == (1, 0)
    assert min(entry.step for entry in job.read_events(history.Loaded)) >= status.committed_step


def test_loss_before_the_first_step(job):
    job.write_program(setup="gate.pass_gate()", step_count=20)
    expected = job.run_reference()
    launcher = job.start_model(*gated.LONG_FAILURE_TIMEOUT)
    job.wait_until(lambda: job.gates.arrivals, "set-up")
    status = job.wait_for_status(lambda status: sum(len(node.ranks) for node in status.nodes) == 2)
    lost = gated.find_node(status, 1)
    assert status.committed_step == 0

    gated.kill(lost)
    job.wait_for_status(lambda status: lost.id not in {node.id for node in status.nodes})

    job.assert_output(launcher, expected)
    job.check_history()


def test_loss_before_the_first_periodic_checkpoint(job):
    gated.start_gated(job, 2, 1, "--checkpoint-interval", "9m", *gated.GATED_STENCIL)
    status = job.wait_for_status(lambda status: status.step > 20 and status.committed_step)
    lost = gated.find_node(status, 1)

    gated.kill(lost)
    gated.wait_for_progress(job, lost, is_committed=False)
    gated.open_gate(job)

    summary = job.finish()
    gated.assert_stencil_result(job, 2)
    assert summary["recomputed_step_count"] >= status.step - status.committed_step - 1
    assert (summary["rollback_count"], summary["relaunch_count"]) == (1, 0)
    assert job.read_events(history.RecoveryFinished)[-1].step >= status.committed_step


def test_many_losses_in_a_row(job):
    gated.start_gated(job, 3, 1, *gated.FREQUENT_CHECKPOINTS, *gated.GATED_STENCIL)
    status = gated.wait_for_progress(job)
    lost_ranks = (0, 1, 1, 0, 1, 0, 0, 1)
    for rank in lost_ranks:
        lost = gated.find_node(status, rank)
        gated.kill(lost)
        status = gated.wait_for_progress(job, lost)
    gated.open_gate(job)

    summary = job.finish()
    gated.assert_stencil_result(job, 3)
    assert (summary["rollback_count"], summary["relaunch_count"]) == (len(lost_ranks), 0)


def test_the_same_command_resumes_after_the_loss_of_every_node(job):
    arguments = [*gated.FREQUENT_CHECKPOINTS, "--store-interval", "0.3s", *gated.GATED_STENCIL]
    first = gated.start_gated(job, 2, 2, *arguments)
    status = job.wait_for_status(lambda status: status.store_step > 15)

    first.kill()
    gated.open_gate(job)
    gated.start_gated(job, 2, 2, *arguments)

    job.finish()
    assert min(entry.step for entry in job.read_events(history.Loaded)) >= status.store_step
    gated.assert_stencil_result(job, 4, is_resumed=True)
