"""Bounded caches, and nodes that work only in part. The faults outlast each job."""

from dataclasses import replace

import pytest

from tests.simulation.rank_links import RankLinks
from tests.simulation.ranks import GROUP_BYTES
from tests.simulation.run import check_world, run_scenario, run_seeds, select_entries
from tests.simulation.scenarios import LOSS_COUNTS, Fault, Scenario, generate_scenario
from tests.simulation.test_job_end import list_outcomes, run_until
from tests.simulation.test_operations import RARE_CHECKPOINTS
from tests.simulation.world import World
from tideover.protocol import history, instructions

FAULT_SECONDS = 1000


def assert_finished_during_fault(worlds):
    for world in worlds:
        assert list_outcomes(world) == ["finished"]
        assert world.now < FAULT_SECONDS / 2


@pytest.mark.parametrize("skips_final_flush", [False, True])
@pytest.mark.parametrize("spare_count", [0, 1])
@pytest.mark.parametrize("selector", ["follower", "coordinator", "node_and_replica"])
@pytest.mark.parametrize("kind", ["store_partition", "read_only_store", "full_cache", "disk_error"])
def test_job_finishes_while_some_nodes_work_in_part(kind, selector, spare_count, skips_final_flush):
    worlds = run_seeds(
        Fault(4, kind, selector, FAULT_SECONDS),
        group_count=4,
        spare_count=spare_count,
        has_output_files=True,
        settings={"skips_final_flush": skips_final_flush},
        forbidden_counts=("revocation_count",),
        seed_count=2,
    )
    assert_finished_during_fault(worlds)


def test_recovery_leaves_spare_without_store_access():
    faults = (Fault(3, "store_partition", "spare", FAULT_SECONDS), Fault(5, "kill", "follower"))
    assert_finished_during_fault(run_seeds(*faults, has_output_files=True))


def test_store_outage_during_recovery_evicts_no_node():
    faults = (Fault(5, "store_outage", duration=200), Fault(5.1, "kill", "follower"))
    for world in run_seeds(*faults, spare_count=2, has_output_files=True):
        problems = select_entries(world, history.Problem)
        assert not [entry for entry in problems if "evicting" in entry.message]


@pytest.mark.parametrize("warned_count", [1, 2, 4])
def test_notices_without_spare_repeat_no_step_with_smallest_caches(warned_count):
    run_seeds(
        Fault(0, "capacity_outage", duration=40),
        *(Fault(9, "reclaim", f"node-{index}", 20) for index in range(warned_count)),
        group_count=6,
        spare_count=0,
        step_count=100,
        cache_bundle_count=6,
        store_bundle_seconds=0.5,
        settings={"store_interval_seconds": 2.0},
        forbidden_counts=LOSS_COUNTS,
    )


@pytest.mark.parametrize(
    "earlier_faults",
    [
        (),
        (Fault(1, "save_request"),),
        (Fault(1, "save_request"), Fault(20, "drain", "coordinator")),
    ],
    ids=["unmeasured", "measured", "measured_by_predecessor"],
)
def test_notice_to_all_nodes_repeats_no_step_if_one_upload_fits(earlier_faults):
    run_seeds(
        *earlier_faults,
        Fault(29, "capacity_outage", duration=40),
        Fault(30, "reclaim", "all", 24),
        step_count=150,
        store_bundle_seconds=5.0,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 5.0},
        forbidden_counts=("revocation_count", "recomputed_step_count"),
        seed_count=3,
    )


def test_flush_bandwidth_does_not_limit_uploads_after_notice_to_all_nodes():
    def note_rate(now, node_id, item):
        if isinstance(item, instructions.SetUploadRate):
            rates[node_id] = item.bytes_per_second

    faults = (Fault(4, "capacity_outage", duration=40), Fault(5, "reclaim", "all", 12))
    rates, settings = {}, {"flush_bytes_per_second": 1e6, "store_interval_seconds": 2.0}
    world = World(Scenario(faults=faults, spare_count=0, settings=settings), note_rate)
    run_until(world, lambda: select_entries(world, history.NoticeReceived))
    assert rates and all(rates.values())
    run_until(world, lambda: not world.get_live_hosts())
    assert set(rates.values()) == {None}


@pytest.mark.parametrize("seed", range(3))
def test_revocation_falls_back_to_flush_that_has_lost_no_bundle(seed):
    def find_dispensable_holders():
        tail = world.store.records[-1]
        for holder_ids in tail.newest_commit.holders if tail.flush else ():
            hosts = [world.hosts[node_id] for node_id in holder_ids]
            if all(key[0] != tail.flush.checkpoint_id for host in hosts for key in host.cache):
                return hosts
        return []

    world = World(Scenario(seed=seed, group_count=12, upload_seconds=60.0, step_count=200))
    run_until(world, find_dispensable_holders)
    step = world.store.records[-1].flush.step
    for host in find_dispensable_holders():
        world.kill(host, is_silent=False)
    world.scenario = replace(world.scenario, upload_seconds=1.0)  # For the uploads that follow.
    world.run()
    assert select_entries(world, history.RecoveryFinished)[1].step == step
    assert not any(verdict.violations for verdict in check_world(world))


@pytest.mark.parametrize("spare_count", [1, 2])
def test_notice_to_all_but_a_few_nodes_repeats_no_step_if_one_upload_fits(spare_count):
    run_seeds(
        Fault(1, "save_request"),
        Fault(59, "capacity_outage", duration=60),
        *(Fault(60, "reclaim", f"node-{index}", 24) for index in range(8)),
        group_count=8,
        spare_count=spare_count,
        step_count=250,
        store_bundle_seconds=1.8,
        transfer_seconds=7.0,
        time_spread=0.05,
        is_link_shared=True,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 20.0, "max_loss_seconds": 600},
        forbidden_counts=("revocation_count", "recomputed_step_count"),
        seed_count=3,
    )


@pytest.mark.parametrize(("boot_seconds", "transfer_seconds"), [(14.0, 12.0), (2.0, 5.0)])
def test_replacements_that_join_during_a_notice_revoke_no_commit(boot_seconds, transfer_seconds):
    run_seeds(
        Fault(1, "save_request"),
        Fault(60, "reclaim", "all", 24),
        group_count=4,
        spare_count=0,
        step_count=250,
        boot_seconds=boot_seconds,
        store_bundle_seconds=4.5,
        transfer_seconds=transfer_seconds,
        time_spread=0.05,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 20.0, "max_loss_seconds": 600},
        forbidden_counts=("revocation_count",),
        seed_count=3,
    )


def test_replacements_do_not_discard_the_evacuation_of_staggered_notices():
    run_seeds(
        Fault(1, "save_request"),
        *(Fault(60 + 0.6 * index, "reclaim", f"node-{index}", 24) for index in range(5)),
        group_count=6,
        spare_count=0,
        step_count=250,
        boot_seconds=12.0,
        store_bundle_seconds=2.3,
        transfer_seconds=7.0,
        time_spread=0.05,
        is_link_shared=True,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 20.0, "max_loss_seconds": 600},
        forbidden_counts=("revocation_count",),
        seed_count=6,
    )


@pytest.mark.parametrize("seed", [20003303, 20007482, 20011675, 20016166])
def test_disk_error_of_the_last_node_or_before_a_slow_first_record_fails_no_job(seed):
    assert list_outcomes(run_scenario(generate_scenario(seed)))[-1] == "finished"


@pytest.mark.parametrize("seed", [20043128, 20057600, 20043813, 20049746])
def test_seed_keeps_all_invariants(seed):
    assert list_outcomes(run_scenario(generate_scenario(seed)))[-1] == "finished"


def test_hold_leaves_time_for_an_upload_after_a_cache_has_refused_a_copy():
    scenario = generate_scenario(20010592)
    scenario.settings["replica_count"] = 2
    run_scenario(replace(scenario, boot_seconds=12.0, cache_bundle_count=6, group_count=6))


@pytest.mark.parametrize(("boot_seconds", "transfer_seconds"), [(60, 3), (18, 3), (8, 7)])
def test_store_that_slows_to_a_fifth_during_a_notice_revokes_no_commit(
    boot_seconds, transfer_seconds
):
    """A checkpoint's upload then takes 20 s of the notice's 24 s."""
    scenario = Scenario(
        faults=(Fault(1, "save_request"), Fault(60, "reclaim", "all", 24)),
        group_count=4,
        spare_count=0,
        step_count=250,
        boot_seconds=boot_seconds,
        store_bundle_seconds=1.0,
        transfer_seconds=transfer_seconds,
        time_spread=0.05,
        is_link_shared=True,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 20.0, "max_loss_seconds": 600},
    )
    world = World(scenario)
    run_until(world, lambda: world.now > 60)
    world.scenario = replace(scenario, store_bundle_seconds=5.0)
    world.run()
    assert "revoke" not in [record.kind for record in world.store.records]
    assert not any(verdict.violations for verdict in check_world(world))


@pytest.mark.parametrize("group_count", [2, 3])
def test_job_fails_if_the_links_of_all_replacements_stall(monkeypatch, group_count):
    send = RankLinks.send

    def lose_later_messages(links, group, message, *, is_lost):
        return send(links, group, message, is_lost=message[0] >= 3)

    monkeypatch.setattr(RankLinks, "send", lose_later_messages)
    world = World(Scenario(group_count=group_count))
    while not (outcome := world.store.records[-1].outcome):
        assert world.now < FAULT_SECONDS
        world.run_next()
    assert outcome.message.startswith(f"giving up after {group_count + 3} evictions")


def test_repeated_disk_error_fails_the_job_although_every_node_is_evicted():
    settings = {**RARE_CHECKPOINTS, "pack_delay_seconds": 1.0}
    world = World(
        Scenario(
            group_count=2,
            spare_count=0,
            boot_seconds=40.0,
            time_spread=0.05,
            free_memory_bytes=10**9,
            settings=settings,
        )
    )
    faulty_hosts = []
    while not (outcome := world.store.records[-1].outcome):
        assert len(faulty_hosts) <= 3
        world.run_next()
        for host in world.get_live_hosts():
            instances = () if host in faulty_hosts else host.instances.values()
            if any(item.group == 0 and item.step == 8 for item in instances):
                faulty_hosts.append(host)
                world._injector._inject_disk_error([host], 0)
    tail = world.store.records[-1]
    assert outcome.message == "injected disk error"
    assert tail.fault_counts.attempt_count == 2
    assert tail.with_leader(tail.leader).fault_counts is None


def test_notice_to_all_nodes_during_the_final_output_saves_the_final_state():
    run_seeds(
        Fault(0, "capacity_outage", duration=60),
        Fault(0, "reclaim", "all", 18, trigger="final_output", delay=1),
        group_count=4,
        spare_count=0,
        step_count=10,
        store_bundle_seconds=3.0,
        upload_seconds=30.0,
        time_spread=0.05,
        settings=RARE_CHECKPOINTS,
        forbidden_counts=("revocation_count",),
        seed_count=3,
    )


def test_notice_to_most_nodes_during_the_final_output_pauses_the_publication():
    def note_pause(now, node_id, item):
        if item == instructions.SetPublicationPaused(True):
            paused_ids.add(node_id)

    scenario = Scenario(
        group_count=12, spare_count=0, step_count=10, transfer_seconds=2.0, upload_seconds=10.0,
        time_spread=0.05, settings=RARE_CHECKPOINTS,
    )  # fmt: skip
    paused_ids = set()
    world = World(scenario, note_pause)
    run_until(world, lambda: world.store.records[-1].output)
    hosts = world.get_live_hosts()
    run_until(world, lambda: all(host.machine.agent.directive.final_publications for host in hosts))
    for index in range(10):
        world._injector._fire(Fault(0, "reclaim", f"node-{index}", 15))
    end_time = world.now + 0.3
    run_until(world, lambda: world.now > end_time)
    assert len(paused_ids) == 12


def test_commit_that_no_upload_can_save_within_the_notice_is_revoked():
    """K21, a stated limit. The job resumes from the store, and keeps all other promises."""
    [world] = run_seeds(
        Fault(29, "capacity_outage", duration=40),
        Fault(30, "reclaim", "all", 10),
        step_count=150,
        store_bundle_seconds=5.0,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 5.0},
        seed_count=1,
    )
    assert [record.kind for record in world.store.records].count("revoke") == 1


@pytest.mark.parametrize("growth_factor", [1, 10])
def test_notice_to_all_nodes_repeats_no_step_if_the_pieces_grow(growth_factor):
    """Output makes the hold's upload take 20 s of the notice's 60 s, instead of 2 s."""
    scenario = Scenario(
        faults=(Fault(9, "capacity_outage", duration=70), Fault(10, "reclaim", "all", 60)),
        group_count=4,
        spare_count=0,
        step_count=200,
        store_bundle_seconds=0.5,
        time_spread=0.05,
        settings={
            **RARE_CHECKPOINTS,
            "checkpoint_interval_seconds": 200.0,
            "max_loss_seconds": 600,
        },
    )
    world = World(scenario)
    run_until(world, lambda: world.now > 0.5)
    world._injector._fire(Fault(0, "save_request"))
    run_until(world, lambda: world.now > 25)
    world.scenario = replace(scenario, store_bundle_seconds=0.5 * growth_factor)
    run_until(world, lambda: not world.get_live_hosts())
    held_step = select_entries(world, history.Captured)[-1].step
    assert world.store.records[-1].newest_store_commit.step == held_step


@pytest.mark.parametrize(("spread_seconds", "step_seconds"), [(0, 0.4), (0.05, 0.4), (0, 0.8)])
def test_notice_to_all_nodes_starts_no_upload_that_the_hold_replaces(spread_seconds, step_seconds):
    """The requests of a cancelled upload would still take the store's bandwidth."""
    notices = (Fault(12 + i * spread_seconds, "reclaim", f"node-{i}", 10) for i in range(3))
    scenario = Scenario(
        faults=(Fault(9, "capacity_outage", duration=30), *notices),
        step_seconds=step_seconds,
        group_count=3,
        spare_count=0,
        step_count=200,
        store_bundle_seconds=2.0,
        time_spread=0.05,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 5.0},
    )
    world = World(scenario)
    run_until(world, lambda: world.now > 12 and not world.get_live_hosts())
    uploads = [item for item in select_entries(world, history.UploadStarted) if item.time > 12]
    stored_id = world.store.records[-1].newest_store_commit.checkpoint_id
    assert [item.checkpoint_id for item in uploads[:3]] == [stored_id] * 3


def test_measured_upload_awaits_the_hold_after_a_long_step():
    """CORE-29. Two steps exceed 10% of the notice, and the upload still fits after them."""
    scenario = Scenario(
        faults=(
            Fault(1, "save_request"),
            Fault(9, "capacity_outage", duration=60),
            Fault(32, "reclaim", "all", 10),
        ),
        step_seconds=0.8,
        group_count=3,
        spare_count=0,
        step_count=200,
        store_bundle_seconds=1.8,
        time_spread=0.05,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 5.0},
    )
    world = World(scenario)
    run_until(world, lambda: world.now > 32 and not world.get_live_hosts())
    uploads = [item for item in select_entries(world, history.UploadStarted) if item.time > 32]
    stored = world.store.records[-1].newest_store_commit
    assert {item.checkpoint_id for item in uploads[:3]} == {stored.checkpoint_id}
    assert stored.step == select_entries(world, history.Captured)[-1].step


def test_notice_that_leaves_one_safe_node_starts_an_upload_at_once():
    """CORE-35."""
    scenario = Scenario(
        faults=(
            Fault(1, "save_request"),
            Fault(9, "capacity_outage", duration=60),
            Fault(12, "reclaim", "node-1", 20),
        ),
        group_count=2,
        spare_count=0,
        step_count=400,
        time_spread=0.05,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 2.0},
    )
    world = World(scenario)
    run_until(world, lambda: world.now > 13)
    assert select_entries(world, history.UploadStarted)[-1].time > 12


def test_upload_of_the_final_output_is_not_taken_for_that_of_a_checkpoint():
    [world] = run_seeds(group_count=1, spare_count=0, has_output_files=True, seed_count=1)
    record = next(item for item in world.store.records if item.kind == "output")
    assert record.output.level == "store"
    assert record.upload_seconds == world.store.records[record.index - 1].upload_seconds


def test_hold_that_has_outgrown_the_notice_does_not_replace_the_commit(monkeypatch):
    scenario = Scenario(
        faults=(
            Fault(1, "save_request"),
            Fault(9, "capacity_outage", duration=40),
            Fault(22, "reclaim", "all", 8),
        ),
        group_count=4,
        spare_count=0,
        step_count=200,
        store_bundle_seconds=1.0,
        time_spread=0.05,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 5.0},
    )
    world = World(scenario)
    run_until(world, lambda: select_entries(world, history.NoticeReceived))
    commit_id = world.store.records[-1].newest_commit.checkpoint_id
    monkeypatch.setattr("tests.simulation.ranks.GROUP_BYTES", 10 * GROUP_BYTES)
    run_until(world, lambda: not world.get_live_hosts())
    assert all((commit_id, group) in world.store.bundles for group in range(4))


def test_long_notice_to_all_nodes_before_the_first_flush_does_not_pause_the_job():
    faults = (Fault(1, "capacity_outage", duration=3600), Fault(5, "reclaim", "all", 3600))
    world = World(Scenario(faults=faults, spare_count=0, step_count=200, settings=RARE_CHECKPOINTS))
    run_until(world, lambda: world.now > 30)
    assert select_entries(world, history.NoticeReceived)
    assert not any(item.is_hold for item in select_entries(world, history.Captured))


def test_hold_replaces_the_upload_of_a_grown_commit_if_only_one_fits(monkeypatch):
    scenario = Scenario(
        faults=(
            Fault(1, "save_request"),
            Fault(9, "capacity_outage", duration=60),
            Fault(22, "reclaim", "all", 24),
        ),
        group_count=4,
        spare_count=0,
        step_count=200,
        store_bundle_seconds=0.25,
        time_spread=0.05,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 5.0},
    )
    world = World(scenario)
    run_until(world, lambda: world.now > 10)
    monkeypatch.setattr("tests.simulation.ranks.GROUP_BYTES", 14 * GROUP_BYTES)
    world.scenario = replace(scenario, store_bundle_seconds=14 * 0.25)
    run_until(world, lambda: not world.get_live_hosts())
    held_step = select_entries(world, history.Captured)[-1].step
    assert world.store.records[-1].newest_store_commit.step == held_step


def run_notice_after_growth(monkeypatch, growth_factor):
    scenario = Scenario(
        faults=(
            Fault(1, "save_request"),
            Fault(9, "capacity_outage", duration=60),
            Fault(22, "reclaim", "all", 24),
        ),
        group_count=4,
        spare_count=0,
        step_count=200,
        step_seconds=1.5,
        store_bundle_seconds=0.25,
        time_spread=0.05,
        settings={**RARE_CHECKPOINTS, "checkpoint_interval_seconds": 5.0},
    )
    world = World(scenario)
    run_until(world, lambda: world.now > 10)
    monkeypatch.setattr("tests.simulation.ranks.GROUP_BYTES", growth_factor * GROUP_BYTES)
    world.scenario = replace(scenario, store_bundle_seconds=growth_factor * 0.25)
    run_until(world, lambda: not world.get_live_hosts())
    return world


@pytest.mark.parametrize("growth_factor", [14, 18])
def test_hold_that_fits_is_stored_after_the_state_has_grown(monkeypatch, growth_factor):
    world = run_notice_after_growth(monkeypatch, growth_factor)
    held_step = select_entries(world, history.Captured)[-1].step
    assert world.store.records[-1].newest_store_commit.step == held_step


def test_started_upload_of_a_grown_commit_is_not_cancelled(monkeypatch):
    world = run_notice_after_growth(monkeypatch, 14)
    uploads = [item for item in select_entries(world, history.UploadStarted) if item.time > 22]
    assert all((uploads[0].checkpoint_id, group) in world.store.bundles for group in range(4))


def test_upload_of_a_grown_commit_is_finished_if_the_store_has_slowed(monkeypatch):
    """CORE-36. By the last flush the hold would fit, but the running upload shows otherwise."""
    run = World.run_next

    def run_with_slower_store(world):
        if world.now > 20:
            world.scenario = replace(world.scenario, store_bundle_seconds=22.5 / 4)
        run(world)

    monkeypatch.setattr(World, "run_next", run_with_slower_store)
    world = run_notice_after_growth(monkeypatch, 18)
    commit = world.store.records[-1].newest_commit
    assert commit.step < select_entries(world, history.Captured)[-1].step
    assert all((commit.checkpoint_id, group) in world.store.bundles for group in range(4))
