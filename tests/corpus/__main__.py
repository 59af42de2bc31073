"""Runs the corpus, or the entries whose name or issue matches a pattern, and names each that fails.

A job that fails as a whole is run again in halves.
"""

import argparse
import contextlib
import os
import re
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.corpus.batch import Batch, list_batches
from tests.corpus.entry import load_entries
from tests.harness.driver import RANK_VARIABLES, JobDriver

# C, Fortran and Python, with threads, children and files: few enough for an emulated machine.
CORE_NAMES = (
    "compiled.every_part_of_a_process",
    "compiled.fortran_units_and_openmp_threads",
    "compiled.objects_that_exist_for_one_step",
    "compiled.pthread_cancel_and_pthread_kill_work_after_reclaim",
    "compiled.record_updated_in_an_open_file",
    "compiled.unreaped_child_of_compiled_model",
    "models.open_file",
    "models.scratch_file_of_a_child",
    "models.thread_pool_and_late_array",
)


def run_batch(entries):
    """Return the names of the entries that fail. The files of their jobs are kept."""
    root = Path(tempfile.mkdtemp(prefix="corpus-"))
    (root / "launch").mkdir()
    try:
        with contextlib.closing(JobDriver(root / "launch", root)) as job:
            failures = Batch(job, entries).find_failures()
    except Exception as error:
        if len(entries) > 1:
            print(f"splitting the job in {root}: {str(error)[-300:]!r}", flush=True)
            return run_batch(entries[::2]) + run_batch(entries[1::2])
        failures = {entries[0].name: error}
    for name, reason in failures.items():
        print(f"FAILED {name} in {root}: {reason}", flush=True)
    passed_count, arrivals = len(entries) - len(failures), job.gates.arrivals
    print(f"{passed_count} of {len(entries)} passed, with gates {arrivals}", flush=True)
    if not failures:
        shutil.rmtree(root)
    return list(failures)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="")
    parser.add_argument("--core", action="store_true", help="only the entries of CORE_NAMES")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    arguments = parser.parse_args()
    os.environ.update(RANK_VARIABLES, MPIR_CVAR_ENABLE_HEAVY_YIELD="1")
    entries = [
        entry
        for entries in load_entries().values()
        for entry in entries
        if any(re.search(arguments.pattern, text) for text in (entry.name, *entry.issues))
        and (entry.name in CORE_NAMES or not arguments.core)
    ]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        names = [name for names in executor.map(run_batch, list_batches(entries)) for name in names]
    print(f"{len(names)} of {len(entries)} entries failed", *names, sep="\n")
    return bool(names)


sys.exit(main())
