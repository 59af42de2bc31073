"""Where the copies are after a recovery."""

from tests.harness.model import UNBOUNDED_STEP_COUNT
from tests.harness.operations import with_control


@with_control
def test_piece_has_holders_in_two_pools_after_rollback(job, has_fault):
    """The replacement is in the pool of the surviving holder, or in the control in another."""
    job.write_program(step_count=UNBOUNDED_STEP_COUNT)
    options = ("--nodes=3", "--store-interval=1h", "--checkpoint-interval=7m")
    for pool in "abc":
        job.start_model_agent(*options, "--failure-domain", pool)
    nodes = job.wait_for_step(1, "committed_step").nodes
    lost_node = next(node for node in nodes if not node.is_coordinator)
    holder = next(node for node in nodes if node.id in lost_node.replica_nodes)
    spare_pool = (holder if has_fault else lost_node).failure_domain
    job.start_model_agent(*options, "--failure-domain", spare_pool)
    job.wait_for_status(lambda item: len(item.nodes) == 4, "a spare")
    job.kill_nodes([lost_node])

    def has_two_pools(status):
        nodes = [node for node in status.nodes if node.id != lost_node.id]
        owners = [node for node in nodes if node.ranks == lost_node.ranks]
        holder_ids = [item for node in owners for item in (node.id, *node.replica_nodes)]
        return len({node.failure_domain for node in nodes if node.id in holder_ids}) >= 2

    job.wait_for_status(has_two_pools)
