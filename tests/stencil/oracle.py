"""Single-process NumPy versions of the examples. They share no code with the product.

Each function takes the rank count and the example's command-line arguments. The default example
is "stencil"; the other is "solver".
"""

import argparse
import functools
import io
import itertools
import math
from fractions import Fraction
from typing import NamedTuple

import numpy as np


class ExpectedResult(NamedTuple):
    digest: str
    output_files: dict  # file name -> bytes
    stdout_lines: list
    iteration_counts: list  # of the solver, per step


def compute_expected_digest(rank_count, arguments, example="stencil"):
    """Return the hexadecimal digest that the last line of standard output contains."""
    return compute_expected_result(rank_count, arguments, example).digest


def compute_expected_result(rank_count, arguments, example="stencil"):
    return _simulate_run(rank_count, tuple(arguments), example)


def _parse_arguments(arguments, example):
    block_size, step_count = {"stencil": (32, 1000), "solver": (16, 100)}[example]
    parser = argparse.ArgumentParser()
    parser.add_argument("--size", type=int, nargs=3)
    parser.add_argument("--block-size", type=int, default=block_size)
    parser.add_argument("--steps", type=int, default=step_count)
    parser.add_argument("--output-interval", type=int, default=step_count // 4)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--max-iterations", type=int, default=150)
    parser.add_argument("--land", action="store_true")
    parser.add_argument("--uneven", action="store_true")
    for option_without_effect in ("--setup-seconds", "--step-seconds", "--timing-file"):
        parser.add_argument(option_without_effect)
    return parser.parse_args(arguments)


def _compute_block_edges(rank_count, options):
    candidates = []
    for x, y in itertools.product(range(1, rank_count + 1), repeat=2):
        z, remainder = divmod(rank_count, x * y)
        if remainder or (options.uneven and x < min(rank_count, 8)):
            continue
        pairs = list(zip((x, y, z), options.size or (rank_count,) * 3, strict=True))
        if all(count <= length for count, length in pairs):
            candidates.append((-sum(Fraction(*pair) for pair in pairs), x, y, z))
    all_edges = []
    for axis, count in enumerate(max(candidates)[1:]):
        weights = [1] * count
        if options.uneven and axis == 0 and count > 1:
            weights[0] = 10
        length = options.size[axis] if options.size else options.block_size * sum(weights)
        edges = [length * sum(weights[:index]) // sum(weights) for index in range(count + 1)]
        for index in reversed(range(count)):
            edges[index] = min(edges[index], edges[index + 1] - 1)
        all_edges.append(edges)
    return all_edges


def _mix_bits(values):
    values = np.array(values, np.uint64, ndmin=1) + 0x9E3779B97F4A7C15
    values = (values ^ values >> 30) * 0xBF58476D1CE4E5B9
    values = (values ^ values >> 27) * 0x94D049BB133111EB
    return values ^ values >> 31


def _hash_indexes(key, indexes):
    hashes = np.uint64(key)
    for index in indexes:
        hashes = _mix_bits(hashes + index)
    return hashes


def _hash_cells(key, shape):
    return _hash_indexes(key, np.indices(shape, np.uint64, sparse=True))


def _create_noise(key, shape):
    return (_hash_cells(key, shape) >> 11) / 2.0**53


def _hash_field(key, field):
    return int(_mix_bits(_hash_cells(key, field.shape) ^ field.view(np.uint64)).sum())


def _sum_neighbors(field):
    padded = np.pad(field, 1)
    x = padded[:-2, 1:-1, 1:-1] + padded[2:, 1:-1, 1:-1]
    y = padded[1:-1, :-2, 1:-1] + padded[1:-1, 2:, 1:-1]
    z = padded[1:-1, 1:-1, :-2] + padded[1:-1, 1:-1, 2:]
    return x + y + z


def _create_ocean_mask(options, shape):
    if not options.land:
        return np.ones(shape, bool)
    tiles = np.indices(shape[:2], np.uint64) // 4
    hashes = _hash_indexes(2**64 - 1 - options.seed, tiles) >> 32
    depths = shape[2] - hashes // 4 % (shape[2] // 2 + 1)
    depths[(hashes % 4 == 0) & tiles.any(axis=0)] = 0
    return np.arange(shape[2]) < depths[:, :, None]


def _generate_stencil_states(options, shape):
    is_ocean = _create_ocean_mask(options, shape)
    field, checksum = np.where(is_ocean, _create_noise(options.seed, shape), 0.0), options.seed
    while True:
        yield field, checksum, 0
        rate = 3.7 + (checksum >> 11) / 2.0**55
        checksum = _mix_bits(checksum ^ int(field.view(np.uint64).sum())).item()
        mean = 0.4 * field + 0.1 * _sum_neighbors(field)
        field = np.where(is_ocean, rate * mean * (1.0 - mean), 0.0)


def _compute_dot_product(first, second, magnitude):
    scale = 2.0 ** (46 - math.frexp(magnitude)[1])
    return int((first * second * scale).astype(np.int64).sum()) / scale


def _generate_solver_states(options, shape):
    field, checksum, iteration_count = np.zeros(shape), options.seed, 0
    while True:
        yield field, checksum, iteration_count
        checksum = _mix_bits(checksum ^ _hash_field(0, field)).item()
        residual = _create_noise(checksum, shape) + 0.005 * field
        initial_norm = norm = _compute_dot_product(residual, residual, 4 * field.size)
        field, direction, rho, iteration_count = np.zeros(shape), np.zeros(shape), math.inf, 0
        while norm > 1e-20 * initial_norm and iteration_count < options.max_iterations:
            preconditioned = residual + 1 / 6.01 * _sum_neighbors(residual)
            previous_rho, rho = rho, _compute_dot_product(residual, preconditioned, norm)
            direction = rho / previous_rho * direction + preconditioned
            product = 6.01 * direction - _sum_neighbors(direction)
            alpha = rho / _compute_dot_product(direction, product, norm)
            field = field + alpha * direction
            residual = residual - alpha * product
            norm = _compute_dot_product(residual, residual, norm)
            iteration_count += 1


@functools.lru_cache(maxsize=8)
def _simulate_run(rank_count, arguments, example):
    options = _parse_arguments(arguments, example)
    edges = _compute_block_edges(rank_count, options)
    shape = tuple(axis_edges[-1] for axis_edges in edges)
    slices = [[slice(*pair) for pair in itertools.pairwise(axis_edges)] for axis_edges in edges]
    generate_states = _generate_stencil_states if example == "stencil" else _generate_solver_states
    states = generate_states(options, shape)
    field, checksum, _ = next(states)
    files, lines, iteration_counts = {}, [], []
    for step in range(1, options.steps + 1):
        field, checksum, iteration_count = next(states)
        iteration_counts.append(iteration_count)
        if options.output_interval and step % options.output_interval == 0:
            for rank, block in enumerate(itertools.product(*slices)):
                stream = io.BytesIO()
                np.save(stream, field[block].copy())
                files[f"field_{step:06d}_{rank:04d}.npy"] = stream.getvalue()
            mean = int((field * 2**20).astype(np.int64).sum()) / 2**20 / field.size
            lines.append(f"step {step} mean {mean:.6f} checksum {checksum:016x}")
    if options.output_interval:
        title = f"size {shape[0]} {shape[1]} {shape[2]} ranks {rank_count}"
        files["log.txt"] = "".join(f"{line}\n" for line in [title, *lines]).encode()
    digest = f"{_hash_field(checksum, field):016x}"
    return ExpectedResult(digest, files, [*lines, f"digest {digest}"], iteration_counts)
