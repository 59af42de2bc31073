"""The chunk collector deletes nothing that is needed, and the simulator catches wrong rules."""

import dataclasses

import pytest
from msgspec.structs import replace

from tests.simulation.chunks import REWRITE_PERIODS, Server, add_chunks
from tests.simulation.invariants import InvariantError
from tests.simulation.run import run_scenario
from tests.simulation.scenarios import (
    FIRST_CHUNK_SEED,
    FIRST_OVERLAP_SEED,
    FIRST_PARTIAL_FAULT_SEED,
    FIRST_TAKEOVER_SEED,
    Fault,
    Scenario,
    generate_scenario,
)
from tideover.filesystem.publication.chunk_collector import ChunkCollector

KEEP = Scenario(step_count=80, settings={"keep_count": 4})
LONG_FLUSH = Scenario(step_count=80, upload_seconds=8)
REVOCATION = Scenario(
    step_count=80,
    group_count=4,
    settings={"store_interval_seconds": 12.0},
    faults=(Fault(20, "kill", "node_and_replica"),),
)
LOST_FINAL_STATE = Scenario(
    step_count=40,
    group_count=4,
    store_bundle_seconds=3.0,
    faults=(Fault(0, "kill", "node_and_replica", trigger="final_output", delay=3),),
)


@pytest.fixture(autouse=True)
def chunks(monkeypatch):
    add_chunks(monkeypatch)


@pytest.mark.parametrize(
    "first_seed",
    [0, FIRST_PARTIAL_FAULT_SEED, FIRST_TAKEOVER_SEED, FIRST_OVERLAP_SEED, FIRST_CHUNK_SEED],
)
def test_no_needed_chunk_is_deleted(first_seed):
    worlds = [run_scenario(generate_scenario(first_seed + index)) for index in range(10)]
    assert any(world.chunks.deleted_keys for world in worlds)


@pytest.mark.parametrize("upload_seconds", [0.5, 8], ids=["short_flush", "long_flush"])
def test_garbage_does_not_grow_with_the_steps(upload_seconds):
    world = run_scenario(Scenario(step_count=600, upload_seconds=upload_seconds))
    kept_count = len(world.chunks.written_keys - world.chunks.deleted_keys)
    history_count = world.scenario.group_count * (600 // 11 + 1)
    assert len(world.chunks.deleted_keys) > 100 * len(REWRITE_PERIODS)
    assert kept_count - history_count < len(world.chunks.deleted_keys) / 4


def hide_field(name, value):
    def mutate(monkeypatch):
        read_tail = ChunkCollector._read_running_tail

        def read_wrong_tail(collector):
            tail = read_tail(collector)
            return tail and replace(tail, **{name: value(tail)})

        monkeypatch.setattr(ChunkCollector, "_read_running_tail", read_wrong_tail)

    return mutate


def skip_raise(name):
    return lambda monkeypatch: monkeypatch.setattr(Server, name, lambda *_: None)


def ignore_horizon(monkeypatch):
    sweep = ChunkCollector._sweep_origins
    monkeypatch.setattr(
        ChunkCollector, "_sweep_origins", lambda self, _, kept: sweep(self, (1 << 30, 0, 0), kept)
    )


def ignore_output(monkeypatch):
    monkeypatch.setattr(ChunkCollector, "_read_running_tail", lambda self: self._log.read_tail())


@pytest.mark.parametrize(
    ("mutate", "scenario"),
    [
        pytest.param(ignore_horizon, LONG_FLUSH, id="no_horizon"),
        pytest.param(hide_field("earlier", lambda _: ()), KEEP, id="no_kept_checkpoints"),
        pytest.param(hide_field("flush", lambda _: None), LONG_FLUSH, id="no_flush"),
        pytest.param(hide_field("commits", lambda tail: tail.commits[:1]), KEEP, id="one_commit"),
        pytest.param(ignore_output, LOST_FINAL_STATE, id="no_output_commit"),
        pytest.param(skip_raise("raise_for_snapshot"), KEEP, id="same_origin_after_snapshot"),
        pytest.param(skip_raise("raise_for_attach"), REVOCATION, id="same_origin_after_rollback"),
    ],
)
def test_simulator_catches_a_wrong_rule(monkeypatch, mutate, scenario):
    """At least one seed in about 12 shows each."""
    mutate(monkeypatch)
    with pytest.raises(InvariantError, match="needs the deleted"):
        for seed in range(200):
            run_scenario(dataclasses.replace(scenario, seed=seed))


@pytest.mark.parametrize("scenario", [KEEP, LONG_FLUSH, REVOCATION, LOST_FINAL_STATE])
def test_scenario_passes_with_the_right_rule(scenario):
    for seed in range(3):
        assert run_scenario(dataclasses.replace(scenario, seed=seed)).chunks.deleted_keys
