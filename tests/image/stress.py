"""Captures and restores the corpus many times: `python -m tests.image.stress --help`."""

import argparse
import collections
import dataclasses
import difflib
import re
import statistics
import tempfile
import time
from pathlib import Path

from tests.image import corpus
from tests.image.driver import run_plan


def run_program(program, arguments):
    """Return whether each run of `program` gave the output of an uninterrupted run."""
    with tempfile.TemporaryDirectory() as directory:
        plan = corpus.create_plan(
            [program],
            Path(directory),
            captures_per_step=arguments.captures_per_step,
            restore_interval=arguments.restore_interval,
            has_file_server=arguments.file_server,
            has_user_namespace=arguments.user_namespace,
        )
        expected, start_time = corpus.run_uninterrupted(plan), time.monotonic()
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.runs)
        results = [run_plan(dataclasses.replace(plan, seed=seed)) for seed in seeds]
    failure_count = 0
    for seed, result in zip(seeds, results, strict=True):
        if (result.error, result.outputs, result.exit_codes) != (None, expected.outputs, [0]):
            failure_count += 1
            print(f"FAILED {program}, seed {seed}: {result.error}, exit {result.exit_codes}")
            lines = (item.outputs[0].decode().splitlines() for item in (expected, result))
            print(*list(difflib.unified_diff(*lines, n=0, lineterm=""))[:12], sep="\n")
    reasons = collections.Counter(
        re.sub(r"\d+", "N", reason) for result in results for reason in result.retry_reasons
    )
    kept_page_counts = [count for result in results for count in result.kept_page_counts]
    durations = {
        phase: round(1000 * statistics.median(values))
        for phase, values in results[-1].durations.items()
    }
    print(
        f"{program}: {len(results) - failure_count} of {len(results)} runs exact,"
        f" {sum(result.capture_count for result in results)} captures,"
        f" {sum(result.restore_count for result in results)} restores,"
        f" {sum(map(bool, kept_page_counts))} in place,"
        f" {time.monotonic() - start_time:.1f} s, median ms: {durations},"
        f" retries: {dict(reasons)}",
        flush=True,
    )
    return failure_count == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", help="such as 'files locks'; default: all")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--captures-per-step", type=int, default=10)
    parser.add_argument("--restore-interval", type=int, default=2, help="in captures")
    parser.add_argument("--file-server", action="store_true")
    parser.add_argument("--user-namespace", action="store_true")
    arguments = parser.parse_args()
    programs = corpus.MOUNT_PROGRAMS if arguments.file_server else corpus.PROGRAMS
    programs = arguments.programs or [*programs, *corpus.LONG_PROGRAMS]
    results = [run_program(program, arguments) for program in programs]
    raise SystemExit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
