"""Long fault runs on real processes, each verified against an uninterrupted run.

python -m benchmarks.soak faults --count 1000     every kind, selector and trigger, overlapping
python -m benchmarks.soak compiled --count 300    the same for a C model, against MPICH
python -m benchmarks.soak stencil --count 300     the same for the stencil
python -m benchmarks.soak veros --count 300       the same for Veros's ACC set-up
python -m benchmarks.soak squeeze                 8 of 64 nodes of the scaled lab are reclaimed
python -m benchmarks.soak endurance               1,500 checkpoints and 200 replacements

`--shards N` divides the faults of the first four commands, and the cores, among N parallel jobs
with consecutive seeds.
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import random
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil

from benchmarks.scaled_lab import NOTICE_SECONDS, PIECE_BYTES, ScaledLab
from tests.harness import builds, gated_jobs
from tests.harness.commands import TIMEOUT_SECONDS, assert_equal_files, read_files
from tests.harness.workload import FaultDriver, Workload
from tests.veros.test_faults import ACC, run_references
from tideover.protocol import history

SQUEEZE_TRACE_PATH = Path(__file__).parents[1] / "examples/traces/squeeze.json"
KIND_WEIGHTS = {
    "reclaim": 8,
    "kill": 5,
    "pause": 3,
    "partition": 3,
    "store_outage": 1,
    "store_slowdown": 1,
    "no_capacity": 1,
}
SELECTOR_WEIGHTS = {
    "random": 12,
    "coordinator": 6,
    "rank_zero": 3,
    "largest_state": 3,
    "newest": 3,
    "spare": 3,
    "node_and_replica": 2,
    "failure_domain": 2,
    "all": 1,
}
# The selectors that have a node only in one phase.
PHASE_SELECTORS = {
    "snapshot": [],
    "commit": [],
    "store_flush": [],
    "takeover": ["takeover_source", "takeover_target"],
    "switch": ["takeover_source", "takeover_target"],
    "restore": ["restore_source"],
}
FAULTS_PER_BURST = 6
BURST_SECONDS = 1.5
STEP_SECONDS = 0.05
LEAD_STEP_COUNT = 50
BOOT_DELAYS_S = [0, 0.3, 0, 0.1, 1.2]
FAULT_OPTIONS = (
    *("--spares=2", "--failure-timeout=1s", "--pack-delay=1s", "--notice=2s"),
    *("--checkpoint-interval=300ms", "--store-interval=1s"),
    *("--store-bandwidth=50MB/s", "--link-bandwidth=50MB/s"),
)
C_SECTIONS = {
    "declarations": """
        #include <arpa/inet.h>
        /* The C form of `is_last_step` of tests/harness/programs/gate.py, for rank 0. */
        static int is_last_step(int step) {
            if (getenv("GATE_STEP_COUNT")) return step == atoi(getenv("GATE_STEP_COUNT"));
            int port = atoi(getenv("GATE_PORT")), descriptor = socket(AF_INET, SOCK_STREAM, 0);
            struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
            char response = 0;
            CHECK(!connect(descriptor, (struct sockaddr *)&address, sizeof address));
            dprintf(descriptor, "step 0 %d\\n", step - 1);
            CHECK(read(descriptor, &response, 1) == 1 && !close(descriptor));
            return response == '1';
        }
    """,
    "setup": """
        sprintf(path, "records.%d", rank), file = fopen(path, "w");
        int length = rank == 1 ? 1 << 20 : 1 << 14;
        double *field = calloc(length, sizeof *field);
    """,
    "step": """
        u += (field[step * 509L % length] += total) / 1e9;
        fprintf(file, "%d %a\\n", step, u);
        if (step % 10 == 0) printf("rank %d step %d %a\\n", rank, step, u), fflush(stdout);
        int is_last = rank == 0 && is_last_step(step);
        MPI_Bcast(&is_last, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (is_last) break;
    """,
    "end": "for (int index = 0; index < length; index++) u += field[index];",
}


def choose_weighted(generator, weights):
    return generator.choices(list(weights), list(weights.values()))[0]


def create_fault(generator, time_s):
    """Return a random event. Its durations lie on both sides of a failure timeout of 1 s."""
    kind = choose_weighted(generator, KIND_WEIGHTS)
    fault = {"time_s": time_s, "kind": kind}
    fault["selector"] = choose_weighted(generator, SELECTOR_WEIGHTS)
    if generator.random() < 0.35:
        fault["trigger"] = generator.choice(list(PHASE_SELECTORS))
        fault["trigger_delay_s"] = generator.choice([0, 0, generator.uniform(0, 0.05)])
        if PHASE_SELECTORS[fault["trigger"]] and generator.random() < 0.7:
            fault["selector"] = generator.choice(PHASE_SELECTORS[fault["trigger"]])
    if fault["selector"] in ("random", "failure_domain") and generator.random() < 0.2:
        fault.update(count=2, spread_s=generator.uniform(0, 0.5))
    if kind == "reclaim":
        fault["notice_s"] = generator.choice([0.05, 0.5, 2, 2])
        if generator.random() < 0.3:
            fault["kill_after_s"] = generator.choice([None, generator.uniform(0, 3)])
    elif kind == "kill":
        fault["is_silent"] = generator.random() < 0.5
    else:
        fault["duration_s"] = generator.uniform(0.1, 2.0)
    if kind == "partition":
        fault["store_reachable"] = generator.random() < 0.5
    if kind == "store_slowdown":
        fault["bandwidth_factor"] = generator.choice([0.01, 0.1])
    return fault


def create_events(seed, fault_count, period_seconds):
    """Return bursts of faults, one burst in each period, and two faults in the final output."""
    generator = random.Random(seed)
    events = [
        create_fault(
            generator,
            1 + index // FAULTS_PER_BURST * period_seconds + generator.uniform(0, BURST_SECONDS),
        )
        for index in range(fault_count)
    ]
    return [
        *events,
        {"kind": "kill", "selector": "coordinator", "trigger": "final_output"},
        {"kind": "reclaim", "notice_s": 0.5, "trigger": "final_output"},
    ]


def compute_overlap_share(entries):
    """Return the share of faults injected during an earlier fault, notice or recovery."""
    overlapping_count = fault_count = 0
    end_time, notice_deadlines, is_recovering = 0.0, {}, False
    for entry in sorted(entries, key=lambda entry: entry.time):
        match entry:
            case history.FaultInjected():
                fault_count += 1
                last_end_time = max([end_time, *notice_deadlines.values()])
                overlapping_count += is_recovering or entry.time < last_end_time
                end_time = max(end_time, entry.time + (entry.duration_seconds or 0))
            case history.NoticeReceived():
                notice_deadlines[entry.node_id] = entry.time + entry.notice_seconds
            case history.NodeKilled():
                notice_deadlines.pop(entry.member_id, None)
            case history.RecoveryStarted() | history.RecoveryFinished():
                is_recovering = isinstance(entry, history.RecoveryStarted)
    return overlapping_count / fault_count


def run_until(job, seconds):
    """Return `seconds` after the job's first step. The launcher must not exit before that."""
    start_time = job.wait_for_events(history.StepReached)[0].time
    while time.time() < start_time + seconds:
        assert job.launcher.process.poll() is None, job.launcher.stderr[-4000:]
        time.sleep(0.2)
    steps = {entry.step for entry in job.read_events(history.RecoveryFinished)}
    print(f"recoveries started from {len(steps)} steps, up to {max(steps)}", flush=True)


def print_summary(summary):
    print("result, files and lines match the uninterrupted run; tideover check passed")
    print(json.dumps({key: value for key, value in summary.items() if key != "interruptions"}))


def run_faults(job, arguments):
    events = create_events(arguments.seed, arguments.count, arguments.period)
    seconds = max(event.get("time_s", 0) for event in events) + arguments.period
    step_count = math.ceil(seconds / STEP_SECONDS) + 100
    job.workload = Workload(step_count, 0, STEP_SECONDS, output_interval=10)
    job.start_workload(
        *FAULT_OPTIONS,
        *["--cache-memory=1B"] * (arguments.seed % 4 == 3),  # Every bundle is on the disk.
        events=events,
        nodes=arguments.nodes,
        ranks_per_node=arguments.ranks_per_node,
        seed=arguments.seed,
        boot_delays_s=BOOT_DELAYS_S,
    )
    run_until(job, seconds)
    job.release()
    job.launcher.wait(TIMEOUT_SECONDS + 4 * seconds)  # The faults may have left most steps to do.
    print_faults(job, events)
    print_summary(job.verify())


def run_gated_program(job, arguments, *program):
    """Run a program that reports its steps, and end it after the faults.

    Return the summary and the events.
    """
    events = create_events(arguments.seed, arguments.count, arguments.period)
    seconds = max(event.get("time_s", 0) for event in events) + arguments.period
    events = [{"time_s": 0, **event} for event in events]
    trace = {"events": events, "seed": arguments.seed, "boot_delays_s": BOOT_DELAYS_S}
    (job.directory / "trace.json").write_text(json.dumps(trace))
    job.start(
        *("--nodes", arguments.nodes, "--ranks-per-node", arguments.ranks_per_node),
        *(*FAULT_OPTIONS, "--faults=trace.json", *program),
    )
    run_until(job, seconds)
    job.wait_for_commit()
    # No rank has reached this step, and no rollback changes it.
    job.gates.final_step_count = max(gated_jobs.read_trace(job, 0)) + LEAD_STEP_COUNT
    return job.finish(), events


def run_compiled(job, arguments):
    executable = builds.build_model(job, "c", 1 << 30, STEP_SECONDS, **C_SECTIONS)
    summary, events = run_gated_program(job, arguments, executable)
    builds.build_model(job, "c", 1 << 30, 0, **C_SECTIONS)
    directory = job.run_mpiexec(
        arguments.nodes * arguments.ranks_per_node,
        executable,
        executable=builds.CONDA_PROGRAMS / "mpiexec",
        GATE_STEP_COUNT=str(job.gates.final_step_count),
    )
    inputs = read_files(job.directory)
    expected = {name: data for name, data in read_files(directory).items() if name not in inputs}
    assert_equal_files(job.read_output(), expected)
    expected_lines = gated_jobs.read_reference_lines(directory)
    assert Counter(job.launcher.stdout.splitlines()) == Counter(expected_lines)
    print_summary(summary)
    print_faults(job, events)


def run_stencil(job, arguments):
    summary, events = run_gated_program(job, arguments, *gated_jobs.GATED_STENCIL)
    gated_jobs.assert_stencil_result(job, arguments.nodes * arguments.ranks_per_node)
    print_summary(summary)
    print_faults(job, events)


def run_veros(job, arguments):
    assert arguments.nodes * arguments.ranks_per_node == 4, "the reference run has 4 ranks"
    summary, events = run_gated_program(job, arguments, ACC)
    expected_files, expected_stdout = run_references(job, ACC)
    assert read_files(job.output_path) == expected_files, "the files differ from the reference's"
    assert job.launcher.stdout == expected_stdout, "the lines differ from the reference's"
    print_summary(summary)
    print_faults(job, events)


def print_faults(job, events):
    entries = job.read_events()
    injected = [entry for entry in entries if isinstance(entry, history.FaultInjected)]
    assert any(entry.step for entry in entries if isinstance(entry, history.Loaded)), (
        "no fault restored a step above 0; raise --period"
    )
    print(f"injected {len(injected)} faults, {compute_overlap_share(entries):.0%} overlapping")
    for field in ("kind", "trigger"):
        injected_counts = Counter(getattr(entry, field) for entry in injected)
        for name, count in Counter(event.get(field) for event in events).most_common():
            injected_count = injected_counts[name]
            print(f"{field} {name}: {injected_count} injected, {count - injected_count} skipped")


def run_squeeze(job, arguments):
    lab = ScaledLab(arguments.nodes, arguments.ranks_per_node, arguments.time_scale)
    trace = json.loads(SQUEEZE_TRACE_PATH.read_text())
    last_event_s = max(event["time_s"] for event in trace["events"])
    seconds = (last_event_s + NOTICE_SECONDS + max(trace["boot_delays_s"])) / lab.time_scale
    step_seconds = 1 / lab.time_scale
    job.workload = Workload(
        steps=math.ceil(seconds / step_seconds),
        slow_steps=0,
        step_seconds=step_seconds,
        state_bytes=round(PIECE_BYTES / lab.time_scale),
        large_rank_factor=1,
        output_interval=100,
    )
    job.start_workload(
        *lab.list_options(), nodes=lab.node_count, ranks_per_node=lab.ranks_per_node, **trace
    )
    run_until(job, seconds)
    summary = job.verify()
    print_summary(summary)
    assert not summary["revocation_count"], "a commit was revoked"
    assert not summary["skipped_fault_count"], "a fault was skipped"


def measure_resources(job, agent_pid):
    """Return the memory and descriptors of the launcher and one node, and the store's size."""
    agent = psutil.Process(agent_pid)
    groups = {"launcher": [psutil.Process(job.launcher.process.pid)], "agent": [agent]}
    sample = Counter()
    for name, processes in {**groups, "ranks": agent.children(recursive=True)}.items():
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):  # A helper may have exited.
                if name == "ranks" and process.children():
                    continue
                usage = process.memory_info()
                sample[f"{name} descriptors"] += process.num_fds()
                sample[f"{name} private kB"] += (usage.rss - usage.shared) // 1000
                sample[f"{name} shared kB"] += usage.shared // 1000
    job_path = job.output_path.parent
    for directory, _, names in os.walk(job_path):
        area = next(iter(Path(directory).relative_to(job_path).parts), ".")
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                size = Path(directory, name).stat().st_size
                sample[f"store {area} kB"] = sample.get(f"store {area} kB", 0) + size / 1000
    return sample


def run_endurance(job, arguments):
    """The first coordinator is never replaced, so that its leaks accumulate."""
    interval_seconds = 0.1
    job.workload = Workload(arguments.steps, 0, STEP_SECONDS, output_interval=20)
    job.start_workload(
        *(f"--checkpoint-interval={interval_seconds}s", "--store-interval=1s", "--notice=1s"),
        nodes=arguments.nodes,
        ranks_per_node=arguments.ranks_per_node,
    )
    status = job.wait_for_status(lambda status: status.committed_step > 1)
    survivor = next(node for node in status.nodes if node.is_coordinator)
    generator, samples, removed_ids = random.Random(arguments.seed), [], set()
    for signal_number in itertools.cycle([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]):
        for _ in range(math.ceil(arguments.checkpoints / arguments.replacements)):
            status = job.wait_for_status(
                lambda current, previous=status: (
                    current.state == "running"
                    and current.committed_step > previous.committed_step
                    and not any(node.ranks and node.id in removed_ids for node in current.nodes)
                )
            )
        samples.append(measure_resources(job, survivor.pid))
        if len(removed_ids) == arguments.replacements:
            break
        node = generator.choice([n for n in status.nodes if n.ranks and n.id != survivor.id])
        removed_ids.add(node.id)
        (os.kill if signal_number == signal.SIGTERM else os.killpg)(node.pid, signal_number)
    print_summary(job.verify())
    print(f"{len(removed_ids)} replacements; medians of each fifth of the run:")
    medians = defaultdict(list)
    for part in range(5):
        selected = samples[part * len(samples) // 5 : (part + 1) * len(samples) // 5]
        for name in sorted({name for sample in samples for name in sample}):
            medians[name].append(round(statistics.median(s.get(name, 0) for s in selected)))
    for name, values in medians.items():
        print(f"{name}: {values}")


def run_shards(arguments):
    """Run this command once for each shard, print all reports, and return the exit code."""
    cores, shard_count = sorted(os.sched_getaffinity(0)), arguments.shards
    shards, injected_count, failed_seeds = [], 0, []
    with contextlib.ExitStack() as stack:
        for index in range(shard_count):
            seed, output = arguments.seed + index, stack.enter_context(tempfile.TemporaryFile("w+"))
            command = [sys.executable, "-m", "benchmarks.soak", *sys.argv[1:], "--shards=1"]
            command += [f"--seed={seed}", f"--count={math.ceil(arguments.count / shard_count)}"]
            process = subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT)
            os.sched_setaffinity(process.pid, cores[index % len(cores) :: shard_count])
            shards.append((seed, process, output))
        for seed, process, output in shards:
            if process.wait():
                failed_seeds.append(seed)
            output.seek(0)
            text = output.read()
            injected_count += sum(map(int, re.findall(r"^injected (\d+) faults", text, re.M)))
            print(f"== seed {seed}: exit code {process.returncode}\n{text}", flush=True)
    print(f"{shard_count} shards injected {injected_count} faults; failed seeds: {failed_seeds}")
    return bool(failed_seeds)


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)

    def add_command(name, function, **defaults):
        command = commands.add_parser(name)
        command.set_defaults(function=function, shards=1)
        if "count" in defaults:
            defaults["shards"] = 1
        for option, default in defaults.items():
            flag = f"--{option.replace('_', '-')}"
            command.add_argument(flag, type=type(default), default=default, help="%(default)s")

    add_command(
        "faults",
        run_faults,
        nodes=8,
        ranks_per_node=2,
        seed=1,
        count=1100,
        period=4.5,
    )
    add_command("compiled", run_compiled, nodes=4, ranks_per_node=2, seed=1, count=300, period=4.5)
    add_command("stencil", run_stencil, nodes=4, ranks_per_node=2, seed=1, count=300, period=4.5)
    add_command("veros", run_veros, nodes=4, ranks_per_node=1, seed=1, count=300, period=9.0)
    add_command("squeeze", run_squeeze, nodes=64, ranks_per_node=4, time_scale=60.0)
    add_command(
        "endurance",
        run_endurance,
        nodes=4,
        ranks_per_node=2,
        seed=1,
        checkpoints=1500,
        replacements=200,
        steps=16_000,
    )
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    if arguments.shards > 1:
        return run_shards(arguments)
    root = Path(tempfile.mkdtemp(prefix="tideover-soak-"))
    (root / "launch").mkdir()
    job = FaultDriver(root / "launch", root)
    print(f"the job's directory is {root}; it is kept after a failure", flush=True)
    with contextlib.closing(job):
        arguments.function(job, arguments)
    shutil.rmtree(root)
    return 0


if __name__ == "__main__":
    sys.exit(main())
