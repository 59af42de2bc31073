"""Measures the run directory beside a plain directory, and checks that the files are equal.

    python -m benchmarks.run_directory job own:1024 slabs:1024 rows:8 strided:64
    python -m benchmarks.run_directory job --events create:250000 list:250000
    python -m benchmarks.run_directory job --disk 512m own:1024
    python -m benchmarks.run_directory servers --groups 64
    python -m benchmarks.run_directory names --groups 4000

`programs/file_workloads.c` describes the workloads. `benchmarks.model` measures a real model.
"""

import argparse

from benchmarks.run_directory import jobs, names, servers


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("job", help="a real job")
    command.set_defaults(function=jobs.compare_jobs)
    add = command.add_argument
    add("workloads", nargs="*", metavar="NAME:COUNT")
    add("--nodes", type=int, default=2)
    add("--ranks-per-node", type=int, default=2)
    add("--repeats", type=int, default=3)
    add("--events", action="store_true", help="then time checkpoints, takeovers and a resume")
    add("--disk", metavar="SIZE", help="of a tmpfs that is the disk of all nodes")
    add("--directory", help="holds the plain directory and the nodes' disks")
    add("--store", default="/dev/shm", help="holds the store; by default it is in memory")
    command = commands.add_parser("servers", help="mounted servers with no agent, MPI or store")
    command.set_defaults(function=servers.measure_servers)
    command.add_argument("--groups", type=int, default=64)
    command.add_argument("--ranks-per-group", type=int, default=48)
    command = commands.add_parser("names", help="count the calls between servers in one process")
    command.set_defaults(function=names.count_calls)
    command.add_argument("--groups", type=int, default=4000)
    command.add_argument("--ranks-per-group", type=int, default=48)
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
