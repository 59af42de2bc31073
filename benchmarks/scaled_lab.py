"""The ocean lab with every time, and each rank's bytes, divided by one factor."""

import random
from dataclasses import dataclass

from benchmarks.runs import compute_block_size, compute_piece_bytes

PIECE_BYTES = 40e9 / 48
NODE_TRANSFER_SECONDS = 12.8
SNAPSHOT_SECONDS = 256.0
SETUP_SECONDS = 30.0
NOTICE_SECONDS = 120.0
SECONDS_PER_RECLAIM = 2400.0
MEDIAN_BOOT_SECONDS = 150.0


@dataclass(frozen=True)
class ScaledLab:
    node_count: int = 4
    ranks_per_node: int = 4
    time_scale: float = 60.0
    # For functional runs: smaller pieces with the same transfer times, and a sleep in each step.
    piece_bytes: int | None = None
    sleep_seconds: float = 0.0

    @property
    def block_size(self):
        return compute_block_size(self.piece_bytes or PIECE_BYTES / self.time_scale)

    @property
    def node_bytes(self):
        return compute_piece_bytes(self.block_size) * self.ranks_per_node

    @property
    def link_bytes_per_second(self):
        return self.node_bytes * self.time_scale / NODE_TRANSFER_SECONDS

    @property
    def store_bytes_per_second(self):
        return self.node_bytes * self.node_count * self.time_scale / SNAPSHOT_SECONDS

    def list_options(self):
        """Return the options of `tideover run`."""
        return [
            *("--time-scale", self.time_scale),
            *("--link-bandwidth", f"{self.link_bytes_per_second:.0f}B/s"),
            *("--store-bandwidth", f"{self.store_bytes_per_second:.0f}B/s"),
        ]

    def list_arguments(self, step_count):
        """Return the stencil's arguments."""
        return [
            *("--block-size", self.block_size, "--steps", step_count),
            *("--setup-seconds", SETUP_SECONDS / self.time_scale),
            *("--step-seconds", self.sleep_seconds),
        ]

    def create_trace(self, reclaim_count, unwarned_count, seed):
        """Return a Poisson trace, given its number of events. An unwarned loss is silent."""
        generator = random.Random(seed)
        duration = reclaim_count * SECONDS_PER_RECLAIM
        # The last twentieth is free of events, so that a faster run does not skip one.
        times = sorted(generator.uniform(0, 0.95 * duration) for _ in range(reclaim_count))
        unwarned = generator.sample(range(reclaim_count), unwarned_count)
        warned_event = {"kind": "reclaim", "notice_s": NOTICE_SECONDS}
        return {
            "node_count": self.node_count,
            "failure_domain_count": 2,
            "duration_s": duration,
            "seed": seed,
            "boot_delays_s": [
                MEDIAN_BOOT_SECONDS * generator.lognormvariate(0, 0.3) for _ in range(reclaim_count)
            ],
            "events": [
                {
                    "time_s": time,
                    **({"kind": "kill"} if index in unwarned else warned_event),
                }
                for index, time in enumerate(times)
            ],
        }
