"""A quick, fixed set of random scenarios. `python -m tests.simulation` runs larger ranges."""

import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import msgspec
import pytest

from tests.simulation.run import run_scenario
from tests.simulation.scenarios import (
    FIRST_CHUNK_SEED,
    FIRST_FILE_SEED,
    FIRST_LINK_SEED,
    FIRST_OVERLAP_SEED,
    FIRST_PARTIAL_FAULT_SEED,
    FIRST_TAKEOVER_SEED,
    Scenario,
    generate_scenario,
)
from tests.simulation.stored_scenarios import encode_scenario, load_scenarios

BATCH_SIZE = 20


@pytest.mark.parametrize(
    "first_seed",
    [
        *range(0, 8 * BATCH_SIZE, BATCH_SIZE),
        FIRST_PARTIAL_FAULT_SEED,
        FIRST_PARTIAL_FAULT_SEED + BATCH_SIZE,
        FIRST_TAKEOVER_SEED,
        FIRST_OVERLAP_SEED,
        FIRST_FILE_SEED,
        FIRST_FILE_SEED + BATCH_SIZE,
        FIRST_CHUNK_SEED,
        FIRST_CHUNK_SEED + BATCH_SIZE,
    ],
)
def test_batch_of_seeds(first_seed):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"seed {seed}")
        assert run_scenario(generate_scenario(seed)).store.records[-1].kind == "finish"


@pytest.mark.parametrize("scenario", load_scenarios(), ids=lambda scenario: str(scenario.seed))
def test_scenario_that_has_failed(scenario):
    # Most of these scenarios failed with a fixed step count.
    for is_open_ended in sorted({False, scenario.is_open_ended}):
        world = run_scenario(replace(scenario, is_open_ended=is_open_ended))
        assert world.store.records[-1].kind == "finish"


@pytest.mark.parametrize("seed", [2, FIRST_PARTIAL_FAULT_SEED, FIRST_LINK_SEED])
def test_stored_scenario_equals_the_generated_one(seed):
    scenario = generate_scenario(seed)
    assert msgspec.json.decode(encode_scenario(scenario), type=Scenario) == scenario


def test_trace_is_the_same_in_every_process():
    def read_trace(hash_seed):
        return subprocess.run(
            [sys.executable, "-m", "tests.simulation", "--trace", "163"],
            cwd=Path(__file__).parents[2],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            capture_output=True,
            check=True,
        ).stdout

    trace = read_trace("1")
    assert b"JobEnded" in trace
    assert trace == read_trace("2")
