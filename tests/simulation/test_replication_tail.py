"""What follows a sudden loss, on links that a bundle occupies for `TRANSFER_SECONDS`."""

from tests.simulation.run import run_seeds, select_entries
from tests.simulation.scenarios import Fault
from tideover.protocol import history

TRANSFER_SECONDS, LOAD_SECONDS = 10.0, 5.0


def run_job(**settings):
    (world,) = run_seeds(
        Fault(150, "kill", "follower"),
        seed_count=1,
        group_count=4,
        step_count=150,
        step_seconds=2.0,
        time_spread=0.05,
        transfer_seconds=TRANSFER_SECONDS,
        load_seconds=LOAD_SECONDS,
        is_link_shared=True,
        repair_transfer_count=10,
        settings={
            "checkpoint_interval_seconds": 60.0,
            "max_loss_seconds": 900.0,
            "step_timeout_seconds": 100.0,
            "store_interval_seconds": 30.0,
        },
        **settings,
    )
    return world, select_entries(world, history.NodeKilled)[0].time


def test_replacement_loads_while_it_fetches():
    world, killed_at = run_job()
    recovered_at = select_entries(world, history.RecoveryFinished)[-1].time
    assert TRANSFER_SECONDS < recovered_at - killed_at < TRANSFER_SECONDS + LOAD_SECONDS / 2


def test_commit_is_repaired_before_the_checkpoint_of_a_flush():
    world, killed_at = run_job(upload_seconds=150.0)
    copies = [item for item in select_entries(world, history.BundleHeld) if item.time > killed_at]
    load, repair, *others = (item for item in copies if item.node_id == copies[0].node_id)
    assert repair.checkpoint_id == load.checkpoint_id != others[0].checkpoint_id
    assert repair.time - load.time < 1.2 * TRANSFER_SECONDS
