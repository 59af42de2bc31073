"""The ranks' side of `benchmarks.turns`. Rank 0 talks to it, on the port in the first argument."""

import functools
import json
import socket
import sys
import time

PORT = int(sys.argv[1])
# No checkpoint can hold the connection to the benchmark, so it is opened after the first commit.
FIRST_TURN_STEP = 250
# Resuming a job delivers its overdue timers, and its caches are cold.
SETTLING_SECONDS = 0.02


@functools.cache
def connect_to_benchmark():
    return socket.create_connection(("127.0.0.1", PORT)).makefile("rw")


def receive_turn(comm):
    """Return the next turn's workload and repetition count, on every rank."""
    turn = None
    if comm.rank == 0:
        if not connect_to_benchmark.cache_info().currsize:
            print("ready", file=connect_to_benchmark(), flush=True)
        turn = json.loads(connect_to_benchmark().readline())
        time.sleep(SETTLING_SECONDS)
    return comm.bcast(turn)


def report_turn(comm, start_time, digest):
    """End a turn that began at `start_time`. `digest` is this rank's result."""
    seconds = time.perf_counter() - start_time
    digests = comm.gather(digest)
    if comm.rank == 0:
        print(json.dumps([seconds, repr(digests)]), file=connect_to_benchmark(), flush=True)
