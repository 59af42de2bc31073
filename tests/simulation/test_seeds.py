"""A quick, fixed set of random scenarios. `python -m tests.simulation` runs larger ranges."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.run import run_scenario
from tests.simulation.scenarios import FIRST_PARTIAL_FAULT_SEED, generate_scenario

BATCH_SIZE = 20
# Every seed of this generator that has failed, because of the protocol, the checker or the model.
FAILED_SEEDS = (
    *(747, 1179, 1239, 1469, 4990, 6563, 20002200, 20003040, 20021144),
    *(30010657, 30010696, 30021679),
)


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
    assert run_scenario(generate_scenario(seed)).store.records[-1].kind == "finish"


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
