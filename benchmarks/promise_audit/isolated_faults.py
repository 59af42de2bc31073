"""Faults that each start after the recovery from the previous one, so that each cost is known."""

import os
import signal
import time
from pathlib import Path

from benchmarks.promise_audit.history import read_log
from tests.harness import gated_jobs
from tests.harness.commands import is_running, kill_processes, send_signal
from tests.harness.driver import JOB_NAME
from tideover.store.commit_log import CommitLog

FAULT_KINDS = (
    *("notice", "notice_coordinator", "notice_largest", "notice_pair", "notice_all"),
    *("drain", "drain_coordinator", "stop", "interrupt"),
    *("kill", "kill_coordinator", "kill_largest", "kill_agent", "kill_rank", "kill_pair"),
    *("pause_coordinator", "pause_largest", "kill_all", "corrupt_store"),
)
LAUNCHER_FAULT_KINDS = ("stop", "interrupt", "kill_all", "corrupt_store")
PAUSE_SECONDS = 8
STOPPED_EXIT_CODE = 130


class IsolatedFaults:
    """Adds each fault to the record. `start_launcher` resumes the job."""

    def __init__(self, job, generator, start_launcher):
        self._job, self._generator, self._start_launcher = job, generator, start_launcher

    def inject_fault(self, kind):
        job, status = self._job, self.wait_for_recovery()
        nodes = self._select_nodes(kind, status)
        survivors = [node for node in status.nodes if node.ranks and node not in nodes]
        pids = [p.pid for node in survivors for p in gated_jobs.list_rank_processes(job, node)]
        assert len(pids) == sum(len(node.ranks) for node in survivors), f"rank processes: {pids}"
        start_time = time.time()
        self._apply_fault(kind, nodes)
        self.wait_for_recovery([] if kind.startswith(("pause", "kill_rank")) else nodes)
        ended_pids = [pid for pid in pids if not is_running(pid)]
        job.record.isolated_faults.append(
            {"kind": kind, "start": start_time, "end": time.time(), "ended_pids": ended_pids}
        )

    def wait_for_recovery(self, departing_nodes=()):
        """Return a status with a spare and none of `departing_nodes`, after steps and commits."""
        job, departing_pids = self._job, {node.pid for node in departing_nodes}

        def is_settled(status):
            return (
                status.state == "running"
                and not all(node.ranks for node in status.nodes)
                and not any(node.incoming_ranks for node in status.nodes)
                and departing_pids.isdisjoint(node.pid for node in status.nodes)
                and all(node.seconds_to_deadline is None for node in status.nodes)
            )

        def read_cut_number():
            return CommitLog(job.store).read_tail().newest_commit.cut_number

        job.wait_for_status(is_settled, "the recovery")
        report_count = len(gated_jobs.read_trace(job, 0)) + 2
        job.wait_until(lambda: len(gated_jobs.read_trace(job, 0)) >= report_count, "further steps")
        cut_number = read_cut_number()
        return job.wait_for_status(
            lambda status: is_settled(status) and read_cut_number() > cut_number, "a further commit"
        )

    def _select_nodes(self, kind, status):
        owners = [node for node in status.nodes if node.ranks]
        node = self._generator.choice(owners)
        if kind.endswith("coordinator"):
            return [node for node in status.nodes if node.is_coordinator]
        if kind.endswith("largest"):
            return [max(owners, key=lambda node: node.state_bytes)]
        if kind.endswith("pair"):
            return [node, *(item for item in status.nodes if item.id in node.replica_nodes)]
        return list(status.nodes) if kind in ("notice_all", *LAUNCHER_FAULT_KINDS) else [node]

    def _apply_fault(self, kind, nodes):
        job = self._job
        if kind in LAUNCHER_FAULT_KINDS:
            self._end_launcher(kind)
            self._start_launcher()
        elif kind.startswith("notice"):
            for node in nodes:
                os.kill(node.pid, signal.SIGTERM)
        elif kind.startswith("drain"):
            job.run_command("drain", nodes[0].id)
        elif kind.startswith("pause"):
            send_signal(processes := job.list_node_processes(nodes[0]), signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            send_signal(processes, signal.SIGCONT)
        elif kind == "kill_agent":
            os.kill(nodes[0].pid, signal.SIGKILL)
        elif kind == "kill_rank":
            self._generator.choice(gated_jobs.list_rank_processes(job, nodes[0])).kill()
        else:
            job.kill_nodes(nodes)

    def _end_launcher(self, kind):
        job = self._job
        if kind == "stop":
            job.run_command("stop")
        elif kind == "interrupt":
            job.launcher.process.send_signal(signal.SIGINT)
        else:
            kill_processes(job.list_own_processes())
            job.record.may_repeat_lines = True
        expected = STOPPED_EXIT_CODE if kind in ("stop", "interrupt") else -signal.SIGKILL
        assert job.launcher.wait() == expected, f"after {kind}: {job.launcher.describe_result()}"
        if kind == "corrupt_store":
            self._corrupt_newest_checkpoint()

    def _corrupt_newest_checkpoint(self):
        """Flip one bit in the largest object of the newest commit in the store."""
        directory = self._job.store_path / JOB_NAME
        commit = next(c for c in read_log(directory)[-1]["commits"] if c["level"] == "store")
        paths = directory.glob(f"checkpoints/*/{commit['checkpoint_id']}/**/*")
        path = max(filter(Path.is_file, paths), key=lambda path: path.stat().st_size)
        data = bytearray(path.read_bytes())
        data[len(data) // 3] ^= 1
        path.write_bytes(data)
        self._job.record.corrupt_steps.append(commit["step"])
