"""A 3D reaction-diffusion stencil, with a halo exchange and a global reduction in every step."""

from collections.abc import Sequence

import numpy as np

import tideover
from tideover.examples import driver, kernels
from tideover.examples.grid import INTERIOR, HaloExchange


def main(arguments: Sequence[str] | None = None) -> None:
    parser = driver.create_parser("stencil", __doc__, block_size=32, step_count=1000)
    parser.add_argument("--land", action="store_true", help="add coasts and a sea floor")
    parser.add_argument(
        "--copy-capture", action="store_true", help="omit job.discard, for comparison"
    )
    options = parser.parse_args(arguments)
    job = tideover.init()
    block = driver.create_rank_block(job, parser, options)
    seed = np.uint64(options.seed)

    levels = [job.create_array(block.field_shape) for _ in range(2)]
    exchanges = [HaloExchange(job.comm, block, level) for level in levels]
    depths = np.full(block.shape[:2], block.shape[2], np.int64)
    kernels.fill_with_noise(levels[0], block.start, seed)
    if options.land:
        kernels.fill_depths(depths, block.start, block.global_shape[2], ~seed)
        depths = np.clip(depths - block.start[2], 0, block.shape[2])
        levels[0][INTERIOR] *= np.arange(block.shape[2]) < depths[..., np.newaxis]
    exchanges[0].exchange_halo()

    def advance_model(state: driver.State) -> None:
        # The state alone determines which level is scratch, also after --restart-from.
        target_index = 1 if state["field"] is levels[0] else 0
        target, exchange = levels[target_index], exchanges[target_index]
        if not options.copy_capture:
            job.discard(target)
        # The checksum sets the growth rate, within the chaotic range of the logistic map.
        rate = 3.7 + 0.25 * (state["checksum"] >> 11) * 2.0**-53
        bit_sum = kernels.apply_stencil(state["field"], target, depths, rate)
        requests = exchange.start_exchange()
        driver.update_checksum(job.comm, state, bit_sum)
        exchange.finish_exchange(requests)
        state["field"] = target

    # --restart-from needs all that steps change in the state, except what they discard.
    scratch = [buffer for exchange in exchanges for buffer in exchange.buffers]
    state = {"field": levels[0], "checksum": options.seed, "scratch": scratch}
    driver.run_model(job, options, block, advance_model, state)


if __name__ == "__main__":
    main()
