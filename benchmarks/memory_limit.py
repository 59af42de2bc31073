"""Runs a job whose nodes each have a real memory limit, through flushes, a reclaim and a kill.

    python -m benchmarks.memory_limit --cgroup DIRECTORY --factor 1.6 --directory DISK
    python -m benchmarks.memory_limit --cgroup DIRECTORY --factor 3.8 --directory DISK --no-disk \\
        --static-run 8

DIRECTORY is a control group in which this user may create groups with a memory limit. A node's
limit is `--factor` times its ranks' state, plus `--runtime-size` for the processes and the buffers
of a flush, which do not grow with it. The digest is compared with that under `mpiexec`.
"""

import argparse
import contextlib
import os
import secrets
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.checkpoints import list_captures, print_row
from benchmarks.runs import (
    COMPILED_STENCIL,
    JOB_NAME,
    PYTHON,
    Run,
    compute_block_size,
    compute_piece_bytes,
    run_under_mpiexec,
)
from tideover.protocol import history
from tideover.store.event_log import read_events
from tideover.store.location import open_store
from tideover.support.units import parse_size

NODE_COUNT = 2
SAMPLE_SECONDS = 0.05


class LimitedNode:
    """An agent in a control group of its own, of version 1 or 2."""

    def __init__(self, parent, limit_bytes, command, directory, environment):
        self.peak_bytes = 0
        self.cgroup = Path(tempfile.mkdtemp(dir=parent))
        self._is_version_2 = (self.cgroup / "memory.max").exists()
        name = "memory.max" if self._is_version_2 else "memory.limit_in_bytes"
        (self.cgroup / name).write_text(str(limit_bytes))
        script = 'echo $$ > "$0/cgroup.procs" && exec "$@"'
        with open(directory.parent / "output", "a") as output:
            self.process = subprocess.Popen(
                ["sh", "-c", script, self.cgroup, *map(str, command)],
                cwd=directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )

    def sample_memory(self):
        """Count what the kernel cannot reclaim."""
        counters = self._read_counters("memory.stat")
        used_bytes = counters["anon" if self._is_version_2 else "rss"] + counters["shmem"]
        self.peak_bytes = max(self.peak_bytes, used_bytes)

    def count_oom_kills(self):
        name = "memory.events" if self._is_version_2 else "memory.oom_control"
        return self._read_counters(name)["oom_kill"]

    def close(self):
        if self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)
            self.process.wait()
        while (self.cgroup / "cgroup.procs").read_text():
            time.sleep(SAMPLE_SECONDS)
        self.cgroup.rmdir()

    def _read_counters(self, name):
        lines = (self.cgroup / name).read_text().splitlines()
        return {key: int(value) for key, value in map(str.split, lines)}


class Benchmark:
    def __init__(self, options, stack):
        self.options, self.stack, self.nodes = options, stack, []
        self.root = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory)))
        self.cache_directory = stack.enter_context(
            tempfile.TemporaryDirectory(dir="/dev/shm" if options.no_disk else self.root)
        )
        block_size = compute_block_size(options.piece_size)
        self.state_bytes = compute_piece_bytes(block_size) * options.ranks_per_node
        self.arguments = ["--block-size", block_size, "--steps", options.steps]
        self.arguments += [
            "--changed-share",
            options.changed_share,
            "--static-run",
            options.static_run,
        ]
        (self.root / "run").mkdir()
        compiler = Path(PYTHON).with_name("mpicc")
        subprocess.run([compiler, "-O2", COMPILED_STENCIL, "-o", self.root / "run/a"], check=True)
        self.environment = os.environ | {"TIDEOVER_TOKEN": secrets.token_hex(16)}

    def start_node(self):
        options, name = self.options, f"node{len(self.nodes)}"
        command = [PYTHON, "-m", "tideover", "agent", "--nodes", NODE_COUNT, "--job", JOB_NAME]
        command += ["--ranks-per-node", options.ranks_per_node, "--store", self.root / "store"]
        command += ["--listen", "127.0.0.1:0", "--node-id", name, "--failure-domain", name]
        command += ["--cache-directory", self.cache_directory, "--notice", "30s"]
        command += ["--checkpoint-interval", "3s", "--store-interval", "6s"]
        command += ["--exec", "./a", *self.arguments]
        limit_bytes = int(options.factor * self.state_bytes) + options.runtime_size
        node = LimitedNode(
            options.cgroup, limit_bytes, command, self.root / "run", self.environment
        )
        self.stack.callback(node.close)
        self.nodes.append(node)

    def read_run(self):
        events = []
        with contextlib.suppress(Exception):  # The first node has yet to create the store.
            events = read_events(open_store(str(self.root / "store"), JOB_NAME))
        return Run(0.0, "", None, events=events)

    def sample_nodes(self):
        """Return after a second whether any node runs."""
        for _ in range(round(1 / SAMPLE_SECONDS)):
            time.sleep(SAMPLE_SECONDS)
            for node in self.nodes:
                node.sample_memory()
        return any(node.process.poll() is None for node in self.nodes)

    def wait_for_events(self, entry_type, count, **fields):
        """Wait for `count` more entries that have `fields`."""
        start_time = time.time()
        while count > sum(
            entry.time > start_time and all(getattr(entry, key) == fields[key] for key in fields)
            for entry in self.read_run().select(entry_type)
        ):
            if not self.sample_nodes():
                raise SystemExit(f"the job ended too early:\n{(self.root / 'output').read_text()}")

    def run(self):
        for _ in range(NODE_COUNT):
            self.start_node()
        self.wait_for_events(history.RecordAppended, 2, level="store")
        for node_index, number, entry_type in (
            (0, signal.SIGTERM, history.TakeoverFinished),
            (1, signal.SIGKILL, history.RecoveryFinished),
        ):
            self.start_node()
            self.wait_for_events(history.RecordAppended, 1, level="memory")
            self.nodes[node_index].process.send_signal(number)
            self.wait_for_events(entry_type, 1)
            self.wait_for_events(history.RecordAppended, 1, level="store")
        while self.sample_nodes():
            pass

    def report(self):
        run, output = self.read_run(), (self.root / "output").read_text()
        expected = run_under_mpiexec(NODE_COUNT, self.options.ranks_per_node, self.arguments).digest
        if expected not in output or self.options.verbose:
            print(output)
        if expected not in output:
            raise SystemExit(f"the job did not print the digest {expected}")
        pauses, latencies = [], []
        for record in run.select(history.RecordAppended):
            if record.level == "memory" and (captures := list_captures(run, record.checkpoint_id)):
                pauses.append(max(item.pause_seconds for item in captures))
                latencies.append(record.time - min(i.time - i.pause_seconds for i in captures))
        peaks = [node.peak_bytes for node in self.nodes]
        shares = [round((peak - self.options.runtime_size) / self.state_bytes, 2) for peak in peaks]
        print(f"digest {expected}; processes killed for lack of memory: ", end="")
        print(sum(node.count_oom_kills() for node in self.nodes))
        print(f"peak MiB: {[peak >> 20 for peak in peaks]}; less the runtime, in states: {shares}")
        for name, values in (("blocked", pauses), ("capture to commit", latencies)):
            print_row(name, values, " s")
        print(f"problems: {sorted({item.message for item in run.select(history.Problem)})}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cgroup", required=True)
    parser.add_argument("--directory", required=True, help="on a disk, for the store and the cache")
    parser.add_argument("--factor", type=float, default=1.6)
    parser.add_argument("--runtime-size", type=parse_size, default="400MiB")
    parser.add_argument("--no-disk", action="store_true")
    parser.add_argument("--ranks-per-node", type=int, default=2)
    parser.add_argument("--piece-size", type=parse_size, default="256MiB")
    parser.add_argument("--changed-share", default="0.5")
    parser.add_argument("--static-run", default="1", help="8 lets static pages compress 6-fold")
    parser.add_argument("--steps", type=int, default=1500)
    parser.add_argument("--verbose", action="store_true", help="print the nodes' messages")
    with contextlib.ExitStack() as stack:
        benchmark = Benchmark(parser.parse_args(), stack)
        benchmark.run()
        benchmark.report()


if __name__ == "__main__":
    main()
