"""Properties of the examples, in one process with a job that can alter the state between steps."""

import math

import numpy as np
import pytest

import tideover
from tests.stencil.oracle import compute_expected_digest
from tideover.examples import solver, stencil
from tideover.examples.grid import INTERIOR, create_block
from tideover.state.codec import StateOrigins, encode_state, record_origins, restore_state


class SingleRankCommunicator:
    rank = 0
    size = 1

    def Allreduce(self, source, target):
        target[...] = source


class ScriptedJob:
    """Passes `advance` and the state to `run_steps` instead of running the step loop."""

    comm = SingleRankCommunicator()

    def __init__(self, run_steps):
        self.run_steps = run_steps

    def create_array(self, shape):
        return np.zeros(shape)

    def discard(self, array):
        array.fill(np.nan)

    def run(self, advance, state, step_count):
        self.run_steps(advance, state, step_count)


@pytest.fixture
def compute_digest(monkeypatch, capsys):
    def run_example(example, command_line, run_steps):
        monkeypatch.setattr(tideover, "init", lambda: ScriptedJob(run_steps))
        example.main([*command_line.split(), "--output-interval", "0"])
        return capsys.readouterr().out.split()[-1]

    return run_example


def create_step_loop(fault_step=None, inject_fault=None, final_fields=None):
    def run_steps(advance, state, step_count):
        previous_field = None
        for step in range(step_count):
            if step == fault_step:
                inject_fault(state["field"][INTERIOR], previous_field)
            if step + 1 == fault_step:
                previous_field = state["field"][INTERIOR].copy()
            advance(state, step)
        if final_fields is not None:
            final_fields.append(state["field"][INTERIOR])

    return run_steps


def make_block_stale(field, previous_field):
    field[:3, :3, :3] = previous_field[:3, :3, :3]


def create_bit_flip(index):
    def flip_lowest_bit(field, previous_field):
        field.view(np.uint64)[index] ^= 1

    return flip_lowest_bit


@pytest.mark.parametrize(
    ("example", "command_line"),
    [
        (stencil, "--size 6 6 6 --steps 3000"),
        (stencil, "--size 12 12 6 --steps 3000 --land"),
        (solver, "--size 6 6 6 --steps 100"),
    ],
)
def test_small_fault_changes_the_final_field_and_digest(compute_digest, example, command_line):
    indexes = [(0, 0, 0), (5, 5, 5), (2, 3, 1), (4, 0, 5), (1, 5, 3)]
    faults = [None, make_block_stale, *map(create_bit_flip, indexes)]
    final_fields = []
    digests = [
        compute_digest(example, command_line, create_step_loop(fault and 10, fault, final_fields))
        for fault in faults
    ]
    assert digests[0] not in digests[1:]
    assert not any(np.array_equal(final_fields[0], field) for field in final_fields[1:])


def test_bit_flip_before_the_last_step_changes_the_digest(compute_digest):
    command_line = "--size 3 3 3 --steps 5"
    expected = compute_expected_digest(1, command_line.split())
    assert compute_digest(stencil, command_line, create_step_loop()) == expected
    for index in np.ndindex(3, 3, 3):
        run_steps = create_step_loop(4, create_bit_flip(index))
        assert compute_digest(stencil, command_line, run_steps) != expected


def test_field_stays_bounded_and_varied_for_432000_steps(compute_digest):
    final_fields = []
    run_steps = create_step_loop(final_fields=final_fields)
    compute_digest(stencil, "--size 6 5 4 --steps 432000", run_steps)
    assert 0.01 < final_fields[0].min() < final_fields[0].max() - 0.01 < 0.99


@pytest.mark.parametrize("example", [stencil, solver])
@pytest.mark.parametrize("saved_step_count", [4, 5])
def test_new_process_continues_from_a_saved_state(compute_digest, example, saved_step_count):
    saved = {}

    def run_steps(advance, state, step_count):
        origins = StateOrigins()
        record_origins(state, origins)
        advance(state, 0)
        record_origins(state, origins)
        first_step = saved_step_count if saved else 1
        if saved:
            restore_state(state, saved[first_step], origins)
        for step in range(first_step, step_count):
            buffer = encode_state(state, origins).pack()
            assert saved.setdefault(step, buffer) == buffer
            advance(state, step)

    command_line = "--size 5 4 3 --steps 9"
    expected = compute_expected_digest(1, command_line.split(), example.__name__.split(".")[-1])
    assert compute_digest(example, command_line, run_steps) == expected
    assert compute_digest(example, command_line, run_steps) == expected


@pytest.mark.parametrize("rank_count", [1, 2, 5, 7, 12, 16, 27, 48])
@pytest.mark.parametrize("size", [None, (31, 9, 4)])
@pytest.mark.parametrize("is_uneven", [False, True])
def test_blocks_tile_the_grid_and_neighbors_touch(rank_count, size, is_uneven):
    blocks = [create_block(rank, rank_count, size, 2, is_uneven) for rank in range(rank_count)]
    owner_counts = np.zeros(blocks[0].global_shape, int)
    for rank, block in enumerate(blocks):
        assert min(block.shape) >= 1
        owner_counts[tuple(map(slice, block.start, np.add(block.start, block.shape)))] += 1
        for axis, direction, neighbor_rank in block.neighbors:
            neighbor = blocks[neighbor_rank]
            assert (axis, -direction, rank) in neighbor.neighbors
            if direction == 1:
                assert neighbor.start[axis] == block.start[axis] + block.shape[axis]
    assert (owner_counts == 1).all()


@pytest.mark.parametrize(("rank_count", "large_count"), [(2, 1), (8, 1), (16, 2), (48, 6)])
def test_uneven_makes_a_few_blocks_ten_times_larger(rank_count, large_count):
    blocks = [create_block(rank, rank_count, None, 2, True) for rank in range(rank_count)]
    cell_counts = [math.prod(block.shape) for block in blocks]
    assert cell_counts == [80] * large_count + [8] * (rank_count - large_count)


def test_grid_with_too_few_cells_is_refused():
    with pytest.raises(ValueError, match="--size 2 2 2 cannot be divided into 3 blocks"):
        create_block(0, 3, (2, 2, 2), 1, False)


@pytest.mark.parametrize(
    ("command_line", "message"),
    [
        ("--size 4 0 4", "--size: expected an integer >= 1, not '0'"),
        ("--steps many", "--steps: expected an integer >= 0, not 'many'"),
        ("--step-seconds nan", "--step-seconds: expected a finite number >= 0, not 'nan'"),
        ("--seed 18446744073709551616", "< 18446744073709551616"),
        ("--size 4 4 4 --block-size 32", "not allowed with argument --size"),
        ("--timing-file missing/timing.json", "not a file in an existing directory"),
    ],
)
def test_invalid_option_is_a_usage_error(compute_digest, capsys, command_line, message):
    with pytest.raises(SystemExit, match="2"):
        compute_digest(stencil, command_line, create_step_loop())
    assert message in capsys.readouterr().err
