"""Replication and a silent loss on links that have a queue, which no socket's priority passes.

    unshare --net python -m benchmarks.capped_links [--rates 100 50 100] [--random-percent 35]

It needs root. Each node has a network namespace, and `tc-tbf` caps both directions of its link. The
last node is the spare, and the second is lost. `BENCHMARK_PYTHON` is as in `runs`.
"""

import argparse
import contextlib
import os
import re
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.runs import JOB_NAME, MPICH_LOOPBACK_ENVIRONMENT, MPIEXEC, PYTHON
from tideover.protocol import history
from tideover.store.event_log import read_events
from tideover.store.location import open_store

SOURCE = Path(__file__).with_name("programs") / "round_trips.c"
UPLINK_FACTOR = 1.1  # A node sends this much faster than it receives, so the queue is the router's.
COMMIT_COUNT = 3  # Before the loss: that of the launch, a whole one and a later one.


def run_commands(*commands, pid=None):
    prefix = ["nsenter", f"--net=/proc/{pid}/ns/net"] if pid else []
    for command in commands:
        subprocess.run([*prefix, *command.split()], check=True)


def start_node(index, megabytes_per_second, command, directory):
    """Return the agent, which starts once its namespace has a link."""
    address, gateway = f"10.99.{index}.2", f"10.99.{index}.1"
    arguments = ["unshare", "--net", "sh", "-c", 'echo; read line; exec "$@" >&2', "sh"]
    arguments += [PYTHON, "-m", "tideover", "agent", "--listen", f"{address}:0"]
    arguments += ["--node-id", f"node{index}", "--failure-domain", f"pool{index}"]
    with open(directory / f"node{index}.log", "w") as log:
        agent = subprocess.Popen(
            [*arguments, "--work-directory", tempfile.mkdtemp(dir=directory), *command],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            env=os.environ | {"TIDEOVER_TOKEN": "benchmark" * 4},
            start_new_session=True,
        )
    agent.stdout.readline()
    cap = "root tbf rate {}mbps burst 256k limit 32m".format
    run_commands(
        f"ip link add name port{index} type veth peer name uplink netns {agent.pid}",
        f"ip address add {gateway}/24 dev port{index}",
        f"ip link set port{index} up",
        f"tc qdisc add dev port{index} {cap(megabytes_per_second)}",
    )
    run_commands(
        "ip link set lo up",
        f"ip address add {address}/24 dev uplink",
        "ip link set uplink up",
        f"ip route add default via {gateway}",
        f"tc qdisc add dev uplink {cap(UPLINK_FACTOR * megabytes_per_second)}",
        pid=agent.pid,
    )
    agent.stdin.write(b"\n")
    agent.stdin.close()
    return agent


def select_entries(directory, entry_type):
    store_path = directory / "store"
    entries = read_events(open_store(str(store_path), JOB_NAME)) if store_path.exists() else []
    return [entry for entry in entries if isinstance(entry, entry_type)]


def list_commits(directory):
    records = select_entries(directory, history.RecordAppended)
    return [item for item in records if item.kind == "commit" and item.level == "memory"]


def run_job(options, program, directory):
    """Return the time of the loss."""
    rates, agents = options.rates, []
    command = ["--store", str(directory / "store"), "--job", JOB_NAME, "--skip-final-flush"]
    command += ["--nodes", str(len(rates) - 1), "-ppn", str(options.ranks_per_node)]
    command += ["--checkpoint-interval", options.interval, "--store-interval", "1h", *program]
    try:
        for index, rate in enumerate(rates):
            agents.append(start_node(index, rate, command, directory))
            while len(select_entries(directory, history.NodeJoined)) <= index:
                assert agents[-1].poll() is None, (directory / f"node{index}.log").read_text()
                time.sleep(0.5)
        while len(list_commits(directory)) < COMMIT_COUNT:
            assert agents[0].poll() is None, "the job has ended before the loss"
            time.sleep(0.5)
        run_commands("ip link set port1 down")
        lost_at = time.time()
        os.killpg(agents[1].pid, signal.SIGKILL)
        assert agents[0].wait() == 0, (directory / "node0.log").read_text()
        return lost_at
    finally:
        for agent in agents:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(agent.pid, signal.SIGKILL)
            agent.wait()


def print_times(directory, lost_at, output):
    step_ends = np.array(sorted(map(float, re.findall(r"STEP (\S+)", output))))
    step_seconds, captures = np.diff(step_ends), select_entries(directory, history.Captured)
    for name, commit in zip(("whole", "later"), list_commits(directory)[1:], strict=False):
        start = max(item.time for item in captures if item.checkpoint_id == commit.checkpoint_id)
        seconds = step_seconds[(step_ends[1:] > start) & (step_ends[:-1] < commit.time)]
        steps = f", steps meanwhile {seconds.mean():.2f} s" if len(seconds) else ""
        print(f"{name} replication {commit.time - start:.1f} s{steps}", end="; ")
    if len(step_seconds):
        print(f"undisturbed step {np.quantile(step_seconds, 0.1):.2f} s", end="; ")
    recoveries = select_entries(directory, history.RecoveryFinished)
    end = min(item.time for item in recoveries if item.time > lost_at)
    copies = select_entries(directory, history.BundleHeld)
    held_at = min(item.time for item in copies if item.time > lost_at)
    print(f"silent loss {end - lost_at:.1f} s, of which {end - held_at:.2f} s after the fetch")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=[100, 100, 100], help="in MB/s")
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--mebibytes", type=int, default=400, help="of each rank")
    parser.add_argument("--random-percent", type=int, default=100)
    parser.add_argument("--steps", type=int, default=250)
    parser.add_argument("--interval", default="15s")
    parser.add_argument("program", nargs="*", help="another one, whose result is not checked")
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("run it in a new network namespace, with `unshare --net`")
    run_commands("ip link set lo up", "sysctl -q net.ipv4.ip_forward=1")
    with tempfile.TemporaryDirectory() as name, tempfile.TemporaryDirectory() as program_name:
        directory, executable = Path(name), f"{program_name}/round_trips"
        subprocess.run([MPIEXEC.with_name("mpicc"), "-O2", SOURCE, "-o", executable], check=True)
        sizes = (options.mebibytes, options.random_percent, options.steps)
        program = options.program or [executable, *map(str, sizes)]
        with contextlib.chdir("." if options.program else program_name):
            lost_at = run_job(options, program, directory)
        output = "".join(path.read_text() for path in directory.glob("node*.log"))
        print_times(directory, lost_at, output)
        if not options.program:
            rank_count = (len(options.rates) - 1) * options.ranks_per_node
            reference = subprocess.run(
                [MPIEXEC, "-n", str(rank_count), *program],
                env=os.environ | MPICH_LOOPBACK_ENVIRONMENT,
                capture_output=True,
                text=True,
                check=True,
            )
            assert re.search(r"DIGEST \w+", reference.stderr)[0] in output


if __name__ == "__main__":
    main()
