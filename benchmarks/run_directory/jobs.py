"""Runs the workloads of `programs/file_workloads.c` under `mpiexec` and as a real job."""

import contextlib
import os
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import psutil
import xxhash

from benchmarks.runs import MPIEXEC, PYTHON, create_mpich_environment
from tests.harness.driver import JobDriver
from tideover.protocol import history

PROGRAM = Path(__file__).parents[1] / "programs" / "file_workloads.c"
BYTE_WORKLOADS = ("own", "slabs", "rows", "strided")
TIMEOUT_SECONDS = 3600


def compute_tree_digest(directory):
    digest = xxhash.xxh3_128()
    for parent, _, names in sorted(os.walk(directory)):
        for path in sorted(os.path.join(parent, name) for name in names):
            digest.update(os.fsencode(os.path.relpath(path, directory)))
            with open(path, "rb") as file:
                while data := file.read(1 << 20):
                    digest.update(data)
    return digest.hexdigest()


def print_workloads(label, output, options):
    seconds, parts = dict(re.findall(r"^(\w+) ([\d.]+)$", output, re.MULTILINE)), []
    for name, _, count in (workload.partition(":") for workload in options.workloads):
        parts.append(f"{name} {float(seconds[name]):.3f} s")
        if name in BYTE_WORKLOADS:
            node_bytes = options.ranks_per_node * int(count) << 20
            parts[-1] += f" ({node_bytes / float(seconds[name]) / 1e6:.0f} MB/s a node)"
    print(f"{label}: {'; '.join(parts)}", flush=True)


def run_in_plain_directory(options, executable, directory):
    """Return the digest of the files."""
    directory.mkdir()
    rank_count = str(options.nodes * options.ranks_per_node)
    output = subprocess.check_output(
        [MPIEXEC, "-n", rank_count, executable, *options.workloads],
        cwd=directory,
        env=os.environ | create_mpich_environment(options.nodes),
        text=True,
    )
    print_workloads("plain directory", output, options)
    digest = compute_tree_digest(directory)
    shutil.rmtree(directory)
    return digest


@contextlib.contextmanager
def report_event(job, label):
    """Print the block's duration, and the time that the ranks lost in it."""
    start_time, output_size = time.monotonic(), len(job.launcher.stdout)
    yield
    seconds = time.monotonic() - start_time
    time.sleep(0.5)  # The ranks' lines arrive in batches.
    pauses = re.findall(r"^pause (\S+)$", job.launcher.stdout[output_size:], re.MULTILINE)
    print(f"  {label}: {seconds:.2f} s; ranks paused {sum(map(float, pauses)):.2f} s", flush=True)


def list_resident_mebibytes(job):
    """Return the sizes of the six largest processes."""
    sizes = [0]
    for process in job.launcher.list_processes():
        with contextlib.suppress(psutil.Error):
            sizes.append(process.memory_info().rss >> 20)
    return sorted(sizes)[:-7:-1]


def run_events(job, start_job):
    """The ranks have finished their workloads, and wait in short steps."""
    for label in ("first checkpoint, flushed", "next checkpoint, flushed"):
        with report_event(job, label):
            job.start_command("checkpoint").process.wait()
    print(f"  the largest processes: {list_resident_mebibytes(job)} MiB", flush=True)
    for count in (1, 2, 3):
        status = job.wait_for_status(lambda status: any(not node.ranks for node in status.nodes))
        with report_event(job, "takeover"):
            job.reclaim_node(status)
            job.wait_for_events(history.TakeoverFinished, count)
    start_time = time.monotonic()
    job.start_command("stop")
    job.launcher.process.wait()
    print(f"  stop: {time.monotonic() - start_time:.2f} s", flush=True)
    start_time = time.monotonic()
    start_job()
    job.wait_for_status(lambda status: status.state == "running", "a resume", TIMEOUT_SECONDS)
    print(f"  resume: {time.monotonic() - start_time:.2f} s", flush=True)


def run_job(options, executable, root):
    """Return the digest of `output/`."""
    (root / "launch").mkdir(parents=True)
    job, prefix = JobDriver(root / "launch", root), []
    job.environment["HOME"] = os.path.expanduser("~")  # It has the compiled engine.
    if options.disk:
        mount = f'mount -t tmpfs -o size={options.disk} none "$TMPDIR" && exec "$@"'
        prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, "-"]
    arguments = ["--nodes", options.nodes, "--ranks-per-node", options.ranks_per_node]
    arguments += ["--spares", int(options.events), "--failure-timeout", "30s"]
    arguments += ["--exec", executable, *options.workloads, "steps"]
    with tempfile.TemporaryDirectory(dir=options.store) as store, contextlib.closing(job):
        job.store_path.symlink_to(store)
        job.start(*arguments, prefix=prefix)
        job.wait_until(lambda: "stepping" in job.launcher.stdout, "the steps", TIMEOUT_SECONDS)
        print_workloads("run directory", job.launcher.stdout, options)
        if options.events:
            run_events(job, lambda: job.start(*arguments, prefix=prefix))
        start_time = time.monotonic()
        job.store.put("inbox/STOP", b"")
        peak_mebibytes = 0
        while not job.launcher.has_exited():
            peak_mebibytes = max(peak_mebibytes, *list_resident_mebibytes(job))
            with contextlib.suppress(subprocess.TimeoutExpired):
                job.launcher.process.wait(2)
        if job.launcher.process.wait():
            raise SystemExit(job.launcher.stderr)
        seconds = time.monotonic() - start_time
        print(f"  finish: {seconds:.2f} s; the largest process: {peak_mebibytes} MiB", flush=True)
        print(f"  chunks in the store: {len(job.store.list_keys('chunks'))}", flush=True)
        digest = compute_tree_digest(job.output_path)
    shutil.rmtree(root)
    return digest


def compare_jobs(options):
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        directory = Path(name).resolve()
        compiler, executable = Path(PYTHON).with_name("mpicc"), directory / "workloads"
        subprocess.run([compiler, "-O2", PROGRAM, "-o", executable], check=True)
        for _ in range(options.repeats):
            expected = run_in_plain_directory(options, executable, directory / "plain")
            if run_job(options, executable, directory / "job") != expected:
                raise SystemExit("wrong result: output/ differs from the plain directory")
