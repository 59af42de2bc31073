"""Shows where the time of a job on several machines goes. Their clocks must be synchronized.

On every machine, with one Unix time T for all of them:

    python -m benchmarks.phases probe --output probes --start-time T --peer NEXT_MACHINE:7000
    python -m benchmarks.phases record --output reference --start-time T --executable model \\
        -- MPI_LAUNCHER ./model
    python -m benchmarks.phases record --output job --start-time T --executable model \\
        [--reclaim-at SECONDS | --lose-at SECONDS] -- tideover agent --node-id NAME ... ./model

NAME is the recording's `--name`. Then collect the three directories, and print the tables:

    python -m benchmarks.phases report job --reference reference --probes probes \\
        --store STORE --job JOB --step-line PATTERN
"""

import argparse
import socket
import sys
import time
from pathlib import Path


def parse_address(text):
    host, _, port = text.rpartition(":")
    return host, int(port)


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="action", required=True)
    probe, record, report = map(commands.add_parser, ("probe", "record", "report"))
    for command in (probe, record):
        command.add_argument("--output", type=Path, required=True, metavar="DIRECTORY")
        command.add_argument("--name", default=socket.gethostname())
        command.add_argument("--start-time", type=float, default=time.time())

    add = probe.add_argument
    add("--listen", type=parse_address, default=("0.0.0.0", 7000), metavar="HOST:PORT")
    add("--peer", type=parse_address, required=True, metavar="HOST:PORT", help="the next in a ring")
    add("--ranks-per-node", type=int, default=1)
    add("--seconds", type=float, default=8.0, help="the duration of the link's test")

    add, add_fault = record.add_argument, record.add_mutually_exclusive_group().add_argument
    add("--executable", required=True, help="the file name of the ranks' program")
    add("--directory", type=Path, help="the command's working directory")
    add("--delay", type=float, default=0.0, help="a spare starts this many seconds later")
    add("--timeout", type=float, default=float("inf"), help="kill the command after that")
    add_fault("--reclaim-at", type=float, metavar="SECONDS")
    add_fault("--lose-at", type=float, metavar="SECONDS")
    add("--notice", type=float, default=120.0, help="seconds from either fault to the kill")
    add("--boot-delay", type=float, help="start the command again that long after the node's end")
    add("command", nargs="+")

    add = report.add_argument
    add("recordings", type=Path)
    add("--reference", type=Path, help="the recordings under the MPI launcher")
    add("--probes", type=Path, required=True)
    add("--store", required=True)
    add("--job", required=True)
    add("--step-line", required=True, metavar="PATTERN", help="its group is the step's number")
    return parser.parse_args()


def main():
    # Each action imports only its own modules, since `record` shares a machine with the ranks.
    options = parse_options()
    if options.action == "probe":
        from benchmarks.phases.probe import run_probe

        return run_probe(options)
    if options.action == "record":
        from benchmarks.phases.recording import Recorder

        return Recorder(options).run()
    from benchmarks.phases.report import print_report

    return print_report(options)


if __name__ == "__main__":
    sys.exit(main())
