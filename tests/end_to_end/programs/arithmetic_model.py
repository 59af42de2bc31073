"""Accumulates a digest per library of results that depend on the CPU features in use.

Each rank also prints the features that it observes.
"""

import json
import math
import zlib

import numba
import numpy as np
from gate import run_until_gate

import tideover
from tideover.agent.startup.cpu_features import describe_cpu_features


@numba.njit(cache=True, fastmath=True)
def sum_squares(values):
    total = 0.0
    for value in values:
        total += value * value
    return total


def advance(state, step):
    matrix = np.random.default_rng([job.comm.rank, step]).random((120, 120)) * 10
    results = {
        "numpy": [np.exp(matrix), np.log(matrix), np.tanh(matrix)],
        "numba": [sum_squares(row) for row in matrix],
        "blas": matrix @ matrix,
        "libm": [(math.exp(value), math.sin(value)) for value in matrix.ravel().tolist()],
    }
    for library, result in results.items():
        state[library] = zlib.crc32(np.array(result).tobytes(), state.get(library, 0))


job = tideover.init()
print(json.dumps(describe_cpu_features()))
state = {}
run_until_gate(job, advance, state)
(job.output_directory / f"digests-{job.comm.rank}.json").write_text(
    json.dumps(state, sort_keys=True)
)
