"""Drives the audited program through faults, under `tideover run` or as separate agents."""

import json
import random
import signal
import time
from pathlib import Path

from benchmarks.soak import BOOT_DELAYS_S, create_events
from tests.harness import gated_jobs
from tests.harness.commands import is_running, kill_processes, send_signal
from tests.harness.mounts import create_disk_prefix

PROGRAM_PATH = Path(__file__).with_name("program.py")
BURST_PERIOD_SECONDS = 10
LEAD_GATE_COUNT = 3
# 75 follows a notice, a drain or an eviction.
AGENT_EXIT_CODES = (None, 0, 75, -signal.SIGKILL)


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
            "--bind-to=none",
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

    def send_isolated_notice(self):
        status = self.wait_for_progress()
        source, *others = self.generator.sample(
            nodes := [node for node in status.nodes if node.ranks], len(nodes)
        )
        pids = [p.pid for node in others for p in gated_jobs.list_rank_processes(self.job, node)]
        assert len(pids) == sum(len(node.ranks) for node in others), f"rank processes: {pids}"
        start_time = time.time()
        gated_jobs.reclaim(self.job, source)
        end_time = time.time()
        self.wait_for_progress()
        ended_pids = [pid for pid in pids if not is_running(pid)]
        self.record.notices.append({"start": start_time, "end": end_time, "ended_pids": ended_pids})

    def set_last_step(self):
        highest = max(gated_jobs.read_trace(self.job, 0))
        self.job.gates.final_step_count = highest + LEAD_GATE_COUNT


class LauncherScenario(Scenario):
    """Isolated notices; a stop; bursts of faults; a stop or the loss of all; more bursts."""

    def run(self):
        job, seconds = self.job, self.arguments.seconds / 2
        launchers = [job.start(*self.options, "--failure-timeout=30s", *self.program)]
        for _ in range(2):
            self.send_isolated_notice()
        is_killed = self.generator.random() < 0.4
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
        self.set_last_step()
        assert job.launcher.wait() == 0, job.launcher.describe_result()
        self.record.may_lack_lines = is_killed
        if not is_killed:
            self.record.lines = [line for item in launchers for line in item.stdout.splitlines()]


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
        elif kind in ("pause", "pause_agent"):
            send_signal(targets := processes if kind == "pause" else agents, signal.SIGSTOP)
            time.sleep(generator.uniform(0.2, 6))
            send_signal(targets, signal.SIGCONT)
        elif kind == "kill_all":
            job.kill_processes()
        elif kind in ("drain", "checkpoint"):
            job.start_command(kind, *[nodes[0].id] * (kind == "drain"))

    def run(self):
        self.agents, self.has_small_disks = [], False
        self.replace_agents()
        self.wait_for_progress()
        self.has_small_disks, self.record.may_lack_lines = True, True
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
        self.record.errors += [
            f"P6: an agent ended with {agent.describe_result()}"
            for agent in self.agents
            if agent.returncode not in AGENT_EXIT_CODES
        ]
