"""Runs a range of seeds: `python -m tests.simulation --seeds 0:100000 --jobs 16`."""

import argparse
import multiprocessing
import sys
import time
import traceback

from tests.simulation.invariants import InvariantError
from tests.simulation.run import run_scenario
from tests.simulation.scenarios import generate_scenario
from tests.simulation.stored_scenarios import save_scenario


def run_seed(seed):
    """Return the seed and a description of its failure, if any."""
    try:
        run_scenario(generate_scenario(seed))
    except InvariantError as error:
        return seed, str(error)
    except Exception as error:
        frame = traceback.extract_tb(error.__traceback__)[-1]
        return seed, f"{type(error).__name__} in {frame.name}: {error}"
    return seed, None


def print_trace(seed):
    scenario = generate_scenario(seed)
    print(scenario)
    run_scenario(scenario, lambda now, node_id, item: print(f"{now:8.3f} {node_id:8} {item}"))


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulation", description=__doc__)
    parser.add_argument("--seeds", default="0:1000", metavar="A:B", help="seeds A to B - 1")
    parser.add_argument("--jobs", type=int, default=1, help="the number of processes")
    parser.add_argument("--trace", type=int, metavar="SEED", help="print every event of one seed")
    parser.add_argument("--save", type=int, metavar="SEED", help="add a seed to the regressions")
    arguments = parser.parse_args()
    if arguments.save is not None:
        save_scenario(generate_scenario(arguments.save))
        return 0
    if arguments.trace is not None:
        print_trace(arguments.trace)
        return 0
    seeds = range(*map(int, arguments.seeds.split(":")))
    start_time, failure_count = time.monotonic(), 0
    with multiprocessing.Pool(arguments.jobs) as pool:
        for seed, failure in pool.imap_unordered(run_seed, seeds, chunksize=5):
            if failure is not None:
                failure_count += 1
                print(f"seed {seed}: {failure}", flush=True)
    print(f"{failure_count} of {len(seeds)} seeds failed in {time.monotonic() - start_time:.0f} s")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
