"""The microseconds of queries, and of the creation of datatypes and communicators, on one node.

python -m benchmarks.object_calls [--ranks 2] [--mpiexec]
"""

import argparse
import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.runs import MPIEXEC, PYTHON, create_tideover_command

SOURCE = Path(__file__).with_name("programs") / "object_calls.c"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=0.2, help="at least, for each sequence")
    parser.add_argument("--mpiexec", action="store_true", help="measure MPICH instead")
    options = parser.parse_args()
    with TemporaryDirectory() as directory, TemporaryDirectory() as store_directory:
        compiler = Path(PYTHON).with_name("mpicc")
        subprocess.run([compiler, "-O2", SOURCE, "-o", "calls"], cwd=directory, check=True)
        prefix = create_tideover_command(1, options.ranks, ["--spares", 0], Path(store_directory))
        prefix = [MPIEXEC, "-n", options.ranks] if options.mpiexec else prefix
        command = list(map(str, [*prefix, "./calls", options.seconds]))
        print(*subprocess.check_output(command, cwd=directory, text=True).split())


if __name__ == "__main__":
    main()
