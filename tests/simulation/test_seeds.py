"""A quick, fixed set of random scenarios. `python -m tests.simulation` runs larger ranges."""

import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from tests.simulation.run import run_scenario
from tests.simulation.scenarios import FIRST_PARTIAL_FAULT_SEED, generate_scenario

BATCH_SIZE = 20
# Every seed that has failed, because of the protocol, the checker or the simulator.
FAILED_SEEDS = (
    160, 259, 319, 494, 512, 591, 777, 948, 992, 1291, 2564, 2621, 2659, 2999, 3164, 4843, 5269,
    5282, 5393, 5539, 5951,
    5611, 7167, 7322, 7386, 8217, 8543, 16950, 25464, 56195, 71010, 73547, 87074, 101456, 102712,
    104284, 105356, 108298, 116532, 139261, 139381, 146784, 164681, 183935, 312442, 345450, 356034,
    356794, 360297, 381342, 410261, 422233, 464758, 466391, 491949, 1002720, 1008266, 1016060,
    1025700, 1095767, 55605, 76629,
)  # fmt: skip


@pytest.mark.parametrize(
    "first_seed",
    [
        *range(0, 8 * BATCH_SIZE, BATCH_SIZE),
        FIRST_PARTIAL_FAULT_SEED,
        FIRST_PARTIAL_FAULT_SEED + BATCH_SIZE,
    ],
)
def test_batch_of_seeds(first_seed):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        print(f"seed {seed}")
        assert run_scenario(generate_scenario(seed)).store.records[-1].kind == "finish"


@pytest.mark.parametrize("seed", FAILED_SEEDS)
def test_seed_that_has_failed(seed):
    scenario = generate_scenario(seed)
    # Most of these seeds failed with a fixed step count.
    for is_open_ended in sorted({False, scenario.is_open_ended}):
        world = run_scenario(replace(scenario, is_open_ended=is_open_ended))
        assert world.store.records[-1].kind == "finish"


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
