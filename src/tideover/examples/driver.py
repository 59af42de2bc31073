"""What the examples share: options, exact reductions, output files, timing and the digest.

The state of each example has a `field` and a 64-bit `checksum` of all earlier fields.
"""

import argparse
import json
import math
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np

from tideover import Job
from tideover.examples import kernels
from tideover.examples.grid import INTERIOR, Block, create_block

State: TypeAlias = dict[str, Any]

_MEAN_SCALE = 2.0**20


def create_range_parser(
    convert: Callable[[str], float], minimum: int, limit: float = math.inf
) -> Callable[[str], float]:
    """Return an argparse type for a number in [minimum, limit)."""

    def parse_number(text: str) -> float:
        try:
            value = convert(text)
        except ValueError:
            value = math.nan
        if not minimum <= value < limit:
            kind = "an integer" if convert is int else "a finite number"
            upper_bound = f" and < {limit}" if limit < math.inf else ""
            raise argparse.ArgumentTypeError(
                f"expected {kind} >= {minimum}{upper_bound}, not {text!r}"
            )
        return value

    return parse_number


def create_parser(
    name: str, description: str | None, *, block_size: int, step_count: int
) -> argparse.ArgumentParser:
    """Return a parser for the shared options, with the given defaults."""
    positive, count = create_range_parser(int, 1), create_range_parser(int, 0)
    seconds = create_range_parser(float, 0)
    parser = argparse.ArgumentParser(
        f"tideover.examples.{name}",
        description=description,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add_size = parser.add_mutually_exclusive_group().add_argument
    add_size("--size", type=positive, nargs=3, metavar=("NX", "NY", "NZ"), help="global cells")
    # A string default lets argparse detect a conflict when the given value equals the default.
    add_size("--block-size", type=positive, default=str(block_size), help="cells per rank per axis")
    add = parser.add_argument
    add("--steps", type=count, default=step_count, help="number of steps")
    add("--output-interval", type=count, default=step_count // 4, help="in steps; 0: no output")
    add("--uneven", action="store_true", help="make a few blocks 10 times larger than the others")
    add("--seed", type=create_range_parser(int, 0, 2**64), default=0, help="of the initial field")
    add("--setup-seconds", type=seconds, default=0.0, help="extra sleep in set-up")
    add("--step-seconds", type=seconds, default=0.0, help="extra sleep in each step")
    add("--timing-file", type=Path, help="JSON file for the time at which each step ended")
    return parser


def create_rank_block(job: Job, parser: argparse.ArgumentParser, options: Any) -> Block:
    """Return this rank's block, or exit with a usage error if the options cannot work."""
    path = options.timing_file
    if job.comm.rank == 0 and path and (path.is_dir() or not path.parent.is_dir()):
        parser.error(f"--timing-file {path} is not a file in an existing directory")
    try:
        return create_block(
            job.comm.rank, job.comm.size, options.size, options.block_size, options.uneven
        )
    except ValueError as error:
        parser.error(str(error))


def sum_modulo_64(comm: Any, value: int | np.uint64) -> int:
    """Sum `value` over the ranks modulo 2**64, in two halves that cannot overflow."""
    totals = np.zeros(2, np.int64)
    comm.Allreduce(np.array(divmod(int(value), 2**32), np.int64), totals)
    high, low = totals.tolist()
    return int((high << 32) + low) % 2**64


def update_checksum(comm: Any, state: State, local_sum: np.uint64) -> None:
    """Chain the global sum into the checksum. The mix is bijective, so a difference persists."""
    combined = state["checksum"] ^ sum_modulo_64(comm, local_sum)
    state["checksum"] = int(kernels.mix_bits(np.uint64(combined)))


def _write_output(job: Job, block: Block, state: State, step_count: int) -> None:
    comm = job.comm
    snapshot = np.ascontiguousarray(state["field"][INTERIOR])
    np.save(job.output_directory / f"field_{step_count:06d}_{comm.rank:04d}.npy", snapshot)
    total = comm.allreduce(kernels.sum_field(state["field"], _MEAN_SCALE))
    if comm.rank == 0:
        mean = total / _MEAN_SCALE / math.prod(block.global_shape)
        line = f"step {step_count} mean {mean:.6f} checksum {state['checksum']:016x}"
        with (job.output_directory / "log.txt").open("a") as log:
            log.write(line + "\n")
        print(line, flush=True)


def _write_timing_file(comm: Any, path: Path, start_time: float, end_times: Any) -> None:
    """Write the earliest time over the ranks. A step that was rolled back has its last time."""
    rank_times = comm.gather(np.append(start_time, end_times))
    if comm.rank == 0:
        times = [None if math.isinf(value) else value for value in np.min(rank_times, 0).tolist()]
        path.write_text(json.dumps({"start_time": times[0], "step_end_times": times[1:]}) + "\n")


def run_model(
    job: Job, options: Any, block: Block, advance_model: Callable[[State], None], state: State
) -> None:
    """Run the steps with periodic output, then print the digest of the global field."""
    comm = job.comm
    if comm.rank == 0 and options.output_interval:
        size = " ".join(map(str, block.global_shape))
        (job.output_directory / "log.txt").write_text(f"size {size} ranks {comm.size}\n")
    time.sleep(options.setup_seconds)
    # Times differ between runs, so they must stay out of the state.
    end_times = np.full(options.steps if options.timing_file else 0, math.inf)

    def advance(state: State, step: int) -> None:
        if options.step_seconds:
            time.sleep(options.step_seconds)
        advance_model(state)
        if options.output_interval and (step + 1) % options.output_interval == 0:
            _write_output(job, block, state, step + 1)
        if options.timing_file:
            end_times[step] = time.time()

    start_time = time.time()
    job.run(advance, state, step_count=options.steps)

    if options.timing_file:
        _write_timing_file(comm, options.timing_file, start_time, end_times)
    local_hash = kernels.hash_field(state["field"], block.start, np.uint64(state["checksum"]))
    digest = sum_modulo_64(comm, local_hash)
    if comm.rank == 0:
        print(f"digest {digest:016x}", flush=True)
