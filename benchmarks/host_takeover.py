"""Time lost to warned reclaims between three hosts, where the link is a real limit.

    python -m benchmarks.host_takeover --store URL --job NAME --index 0|1|2 [-- AGENT OPTIONS]

Run it on each host at the same time, with the same TIDEOVER_TOKEN. Host 0 keeps rank 0 and prints
the result. The other group moves between hosts 1 and 2, whose agents get a notice in turn.
"""

import argparse
import os
import subprocess
import sys
import time
from pathlib import Path
from tempfile import gettempdir

from benchmarks.designs import create_design_environment
from benchmarks.host_costs import print_costs, read_run
from benchmarks.runs import compute_block_size
from benchmarks.time_lost import TIMED_STENCIL
from tideover.admin.client import query_status
from tideover.store.location import open_store
from tideover.support.job_token import load_token
from tideover.support.units import parse_size

POLL_SECONDS = 0.5


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--store", required=True)
    add("--job", required=True)
    add("--index", type=int, choices=range(3), required=True)
    add("--ranks-per-node", type=int, default=7)
    add("--piece-size", type=parse_size, default="66MB")
    add("--step-seconds", type=float, default=0.0, help="extra sleep in each step")
    add("--reclaims", type=int, default=3)
    add("--steps-per-reclaim", type=int, default=700)
    add("agent_options", nargs="*")
    return parser.parse_args()


def start_agent(options, timing_path):
    command = [sys.executable, "-m", "tideover", "agent", "--store", options.store]
    command += ["--job", options.job, "--node-id", f"host{options.index}", "--nodes", 2]
    command += ["--ranks-per-node", options.ranks_per_node, "--checkpoint-interval=5m"]
    command += ["--store-interval=1h", *options.agent_options, "-m", TIMED_STENCIL]
    command += ["--block-size", compute_block_size(options.piece_size), "--output-interval", 0]
    command += ["--steps", (options.reclaims + 1) * options.steps_per_reclaim]
    command += ["--step-seconds", options.step_seconds, "--timing-file", timing_path]
    environment = os.environ | create_design_environment("default")
    return subprocess.Popen(list(map(str, command)), env=environment)


def wait_for_ranks(store, token, host_index, step):
    """Wait until the job has reached `step` and the host runs ranks."""
    while not (
        (status := query_status(store, token))
        and status.step >= step
        and any(node.ranks and node.id.startswith(f"host{host_index}") for node in status.nodes)
    ):
        time.sleep(POLL_SECONDS)


def main():
    options, token = parse_arguments(), load_token(None)
    timing_path = Path(gettempdir(), f"{options.job}-timing.json")
    store = open_store(options.store, options.job, token, create=True)
    if options.index == 2:  # The first two hosts get the ranks.
        wait_for_ranks(store, token, 1, step=0)
    agent = start_agent(options, timing_path)
    for number in range(options.index, options.reclaims + 1, 2) if options.index else ():
        wait_for_ranks(store, token, options.index, number * options.steps_per_reclaim)
        agent.terminate()
        agent.wait()
        agent = start_agent(options, timing_path)
    if exit_code := agent.wait():
        raise RuntimeError(f"the agent exited with code {exit_code}")
    if options.index == 0:
        print_costs(read_run(store, timing_path))


if __name__ == "__main__":
    main()
