"""The stencil, with a `--timing-file` that survives takeovers and relaunches.

Rank 0 stores the earliest end time of each step in a shared mapping of a file. It calls no write()
and keeps no descriptor, since either would exclude it from live takeover.
"""

import argparse
import ctypes
import json
import mmap
import os
import time
from pathlib import Path

import tideover
from tideover.examples import stencil


def map_doubles(path, count):
    """Return an array of `count` doubles in the file. `mmap.mmap` would keep a descriptor."""
    array_type = ctypes.c_double * count
    size = ctypes.sizeof(array_type)
    map_file = ctypes.CDLL(None, use_errno=True).mmap
    map_file.restype = ctypes.c_ssize_t
    map_file.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
    with path.open("a+b") as file:
        file.truncate(size)
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = map_file(None, size, protection, mmap.MAP_SHARED, file.fileno(), 0)
    if address == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(path))
    return array_type.from_address(address)


def main():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--timing-file", type=Path, required=True)
    options, stencil_arguments = parser.parse_known_args()
    job = tideover.init()
    run_steps = job.run

    def run_timed_steps(advance, state, step_count, **run_options):
        end_times = map_doubles(options.timing_file.with_suffix(".doubles"), step_count)

        def advance_and_record(state, step):
            advance(state, step)
            if not end_times[step]:
                end_times[step] = time.time()

        run_steps(advance_and_record, state, step_count, **run_options)
        options.timing_file.write_text(json.dumps({"step_end_times": list(end_times)}))

    if job.comm.rank == 0:
        job.run = run_timed_steps
    stencil.main(stencil_arguments)


if __name__ == "__main__":
    main()
