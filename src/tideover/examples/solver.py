"""A solver-heavy workload: each step solves a 3D Helmholtz equation by preconditioned conjugate
gradients, with 3 scalar reductions and 2 halo exchanges per iteration."""

import math
from collections.abc import Sequence

import numpy as np

import tideover
from tideover.examples import driver, kernels
from tideover.examples.grid import HaloExchange

_DIAGONAL = 6.01  # the operator is _DIAGONAL * center - neighbors
_FIELD_WEIGHT = 0.005  # in the right-hand side; keeps the field below 200 and that side below 2
_SQUARED_TOLERANCE = 1e-20
_FIXED_POINT_BIT_COUNT = 46


def _choose_scale(squared_norm: float) -> float:
    """Return the power of 2 that makes dot products near `squared_norm` fit into an int64."""
    return math.ldexp(1.0, _FIXED_POINT_BIT_COUNT - math.frexp(squared_norm)[1])


def main(arguments: Sequence[str] | None = None) -> None:
    parser = driver.create_parser("solver", __doc__, block_size=16, step_count=100)
    parser.add_argument(
        "--max-iterations", type=driver.create_range_parser(int, 1), default=150, help="per step"
    )
    options = parser.parse_args(arguments)
    job = tideover.init()
    comm = job.comm
    block = driver.create_rank_block(job, parser, options)

    residual, direction, product = (block.create_field() for _ in range(3))
    residual_exchange = HaloExchange(comm, block, residual)
    direction_exchange = HaloExchange(comm, block, direction)
    local_sum, global_sum = np.zeros(1, np.int64), np.zeros(1, np.int64)

    def reduce_dot_product(fixed_point_sum: int, scale: float) -> float:
        local_sum[0] = fixed_point_sum
        comm.Allreduce(local_sum, global_sum)
        return float(global_sum.item()) / scale

    def advance_model(state: driver.State) -> None:
        field = state["field"]
        driver.update_checksum(comm, state, kernels.hash_field(field, block.start, np.uint64(0)))
        kernels.fill_with_noise(residual, block.start, np.uint64(state["checksum"]))
        scale = _choose_scale(4.0 * math.prod(block.global_shape))
        total = kernels.combine_fields(residual, 1.0, field, _FIELD_WEIGHT, scale)
        squared_norm = reduce_dot_product(total, scale)
        threshold = _SQUARED_TOLERANCE * squared_norm
        field.fill(0.0)
        direction.fill(0.0)
        previous_rho = math.inf
        for _ in range(options.max_iterations):
            if squared_norm <= threshold:
                break
            scale = _choose_scale(squared_norm)
            # The preconditioner is the first two terms of the Neumann series of the inverse.
            residual_exchange.exchange_halo()
            total = kernels.apply_operator(residual, product, 1.0, 1.0 / _DIAGONAL, scale)
            rho = reduce_dot_product(total, scale)
            kernels.combine_fields(direction, rho / previous_rho, product, 1.0, 0.0)
            previous_rho = rho

            direction_exchange.exchange_halo()
            total = kernels.apply_operator(direction, product, _DIAGONAL, -1.0, scale)
            alpha = rho / reduce_dot_product(total, scale)
            kernels.combine_fields(field, 1.0, direction, alpha, 0.0)
            total = kernels.combine_fields(residual, 1.0, product, -alpha, scale)
            squared_norm = reduce_dot_product(total, scale)

    # --restart-from needs all that steps change in the state. A checkpoint has it in any case.
    scratch = [residual, direction, product, local_sum, global_sum]
    scratch += [*residual_exchange.buffers, *direction_exchange.buffers]
    state = {"field": block.create_field(), "checksum": options.seed, "scratch": scratch}
    driver.run_model(job, options, block, advance_model, state)


if __name__ == "__main__":
    main()
