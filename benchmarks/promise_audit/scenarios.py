"""Drives the audited program through faults, under `tideover run` or as separate agents."""

import json
import random
import signal
import time
from collections import defaultdict
from pathlib import Path

from benchmarks.promise_audit.fault_checks import MAX_LOSS_SECONDS
from benchmarks.promise_audit.isolated_faults import FAULT_KINDS, IsolatedFaults
from benchmarks.soak import BOOT_DELAYS_S, create_events
from tests.harness import gated_jobs
from tests.harness.commands import kill_processes, send_signal
from tests.harness.mounts import create_disk_prefix
from tideover.protocol.history import RecordAppended

PROGRAM_PATH = Path(__file__).with_name("program.py")
BURST_PERIOD_SECONDS = 10
LEAD_GATE_COUNT = 3
# 75 follows a notice, a drain or an eviction.
AGENT_EXIT_CODES = (None, 0, 75, -signal.SIGKILL)


def describe_host(command):
    return {"lines": command.stdout.split("\n")[:-1], "exit_code": command.returncode}


class Scenario:
    """The part that both ways to start a job share. `arguments` are those of the command line."""

    def __init__(self, job, arguments, seed):
        self.job, self.record, self.arguments, self.seed = job, job.record, arguments, seed
        self.generator = random.Random(seed)
        self.options = [
            *("--nodes", arguments.nodes, "--ranks-per-node", arguments.ranks_per_node),
            *("--checkpoint-interval", self.generator.choice(["300ms", "1s", "3s"])),
            *("--store-interval", self.generator.choice(["1s", "5s"])),
            *("--pack-delay", self.generator.choice(["1s", "30s"])),
            *["--cache-memory=1B"] * arguments.tight,
            *(f"--max-loss={MAX_LOSS_SECONDS}s", "--bind-to=none"),
        ]
        self.program = [PROGRAM_PATH, arguments.mode]

    def wait_for_progress(self):
        """Wait for 10 further steps and a spare, and return the status."""
        count = len(gated_jobs.read_trace(self.job, 0)) + 2
        return self.job.wait_for_status(
            lambda status: (
                len(gated_jobs.read_trace(self.job, 0)) >= count
                and status.state == "running"
                and not all(node.ranks for node in status.nodes)
            ),
            "further steps",
        )

    def set_last_step(self):
        highest = max(gated_jobs.read_trace(self.job, 0))
        self.job.gates.final_step_count = highest + LEAD_GATE_COUNT

    def finish_launchers(self, launchers):
        self.set_last_step()
        assert self.job.launcher.wait() == 0, self.job.launcher.describe_result()
        self.record.hosts = list(map(describe_host, launchers))


class IsolatedScenario(Scenario):
    """Each kind of isolated fault once, in random order."""

    def run(self):
        job, launchers = self.job, []

        def start_launcher():
            launchers.append(job.start(*self.options, "--notice=20s", *self.program))

        start_launcher()
        job.wait_for_events(RecordAppended, predicate=lambda entry: entry.level == "store")
        faults = IsolatedFaults(job, self.generator, start_launcher)
        for kind in self.generator.sample(FAULT_KINDS, len(FAULT_KINDS)):
            faults.inject_fault(kind)
        self.finish_launchers(launchers)


class LauncherScenario(Scenario):
    """Isolated notices; a stop; bursts of faults; a stop or the loss of all; more bursts."""

    def run(self):
        job, seconds = self.job, self.arguments.seconds / 2
        launchers = [job.start(*self.options, "--failure-timeout=30s", *self.program)]
        faults = IsolatedFaults(job, self.generator, start_launcher=None)
        for _ in range(2):
            faults.inject_fault("notice")
        is_killed = self.record.may_repeat_lines = self.generator.random() < 0.4
        for index in range(2):
            if index and is_killed:
                job.kill_processes()
            else:
                job.run_command("stop")
                assert job.launcher.wait() == 130, job.launcher.describe_result()
            count = round(seconds / BURST_PERIOD_SECONDS * 6)
            events = create_events(2 * self.seed + index, count, BURST_PERIOD_SECONDS)
            events = [{"time_s": 0, **event} for event in events]
            trace = {"events": events, "seed": self.seed, "boot_delays_s": BOOT_DELAYS_S}
            (trace_path := job.root / f"trace-{index}.json").write_text(json.dumps(trace))
            options = ["--spares=2", "--failure-timeout=1500ms", "--store-bandwidth=200MB/s"]
            launchers += [job.start(*self.options, *options, "--faults", trace_path, *self.program)]
            self.wait_for_progress()
            time.sleep(seconds)
            self.wait_for_progress()
        self.finish_launchers(launchers)


class AgentScenario(Scenario):
    """Agents that are replaced as by an autoscaler, with faults from signals and commands."""

    def replace_agents(self):
        while sum(not agent.has_exited() for agent in self.agents) < self.arguments.nodes + 2:
            options, prefix = ["--failure-timeout=3s", "--notice=20s"], ()
            if self.arguments.tight and self.has_small_disks and self.generator.random() < 0.5:
                directory = self.job.root / f"node-{len(self.agents)}"
                prefix = create_disk_prefix(directory, self.generator.choice(["150m", "300m"]))
                options += ["--cache-directory", directory / "disk"]
            agent = self.job.start_agent(*self.options, *options, *self.program, prefix=prefix)
            self.agents.append(agent)

    def wait_for_progress(self):
        count = len(gated_jobs.read_trace(self.job, 0)) + 1
        self.job.wait_until(
            lambda: self.replace_agents() or len(gated_jobs.read_trace(self.job, 0)) > count,
            "further steps",
        )
        self.replace_agents()
        return self.job.wait_for_status(
            lambda status: self.replace_agents() or not all(node.ranks for node in status.nodes)
        )

    def inject_fault(self, status):
        job, generator = self.job, self.generator
        nodes = generator.sample(status.nodes, min(len(status.nodes), generator.choice([1, 1, 2])))
        processes = [process for node in nodes for process in job.list_node_processes(node)]
        kinds = ["notice", "short_notice", "kill", "pause", "pause_agent", "drain"] * 3
        kind = generator.choice([*kinds, "kill_all", "checkpoint"])
        print(time.time(), kind, [node.id for node in nodes], file=self.fault_file, flush=True)
        agents = [item for item in processes if item.pid in {node.pid for node in nodes}]
        if kind in ("notice", "short_notice"):
            send_signal(agents, signal.SIGTERM)
            time.sleep(generator.uniform(0, 1))
        if kind in ("kill", "short_notice"):
            kill_processes(processes)
            self.note_kills(agents)
        elif kind in ("pause", "pause_agent"):
            send_signal(targets := processes if kind == "pause" else agents, signal.SIGSTOP)
            start_time = time.time()
            time.sleep(generator.uniform(0.2, 6))
            send_signal(targets, signal.SIGCONT)
            for agent in agents:
                self.pauses[agent.pid].append((start_time, time.time()))
        elif kind == "kill_all":
            job.kill_processes()
            self.note_kills(self.agents)
        elif kind in ("drain", "checkpoint"):
            job.start_command(kind, *[nodes[0].id] * (kind == "drain"))

    def note_kills(self, agents):
        self.kill_times = (
            dict.fromkeys((item.pid for item in agents), time.time()) | self.kill_times
        )

    def run(self):
        self.agents, self.has_small_disks = [], False
        self.kill_times, self.pauses = {}, defaultdict(list)
        self.record.may_repeat_lines = self.record.has_separate_agents = True
        self.replace_agents()
        self.wait_for_progress()
        self.has_small_disks = True
        end_time = time.time() + self.arguments.seconds
        with (self.job.root / "faults.txt").open("w") as self.fault_file:
            while time.time() < end_time:
                status = self.wait_for_progress()
                for _ in range(self.generator.choice([1, 2, 3])):
                    self.inject_fault(status)
                    self.replace_agents()
                    time.sleep(self.generator.uniform(0, 1.5))
        self.wait_for_progress()
        self.set_last_step()
        self.job.wait_until(
            lambda: any(agent.returncode == 0 for agent in self.agents) or self.replace_agents(),
            "the job's end",
        )
        self.job.wait_until(lambda: all(item.has_exited() for item in self.agents), "all exits")
        self.record.hosts = [
            describe_host(agent)
            | {"end": self.kill_times.get(agent.pid, time.time()), "pauses": self.pauses[agent.pid]}
            for agent in self.agents
        ]
        self.record.errors += [
            f"P6: an agent ended with {agent.describe_result()}"
            for agent in self.agents
            if agent.returncode not in AGENT_EXIT_CODES
        ]
