"""The recipes for Slurm, on a real controller and several node daemons on loopback."""

import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from tests.harness import gated_jobs as gated
from tests.harness.commands import wait_until
from tests.harness.driver import JOB_NAME

RECIPES = Path(__file__).parents[2] / "examples/recipes"
NODE_COUNT = 5

pytestmark = pytest.mark.skipif(
    not shutil.which("slurmctld") or os.geteuid(), reason="needs root; .ci/run installs Slurm"
)


def find_free_ports(count):
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in listeners]
    for listener in listeners:
        listener.close()
    return ports


class Slurm:
    def __init__(self, job):
        self.job, self.directory = job, job.root / "slurm"
        self.directory.mkdir()
        controller_port, *ports = find_free_ports(NODE_COUNT + 1)
        directory = self.directory
        (directory / "key").touch(0o600)
        (directory / "key").write_bytes(os.urandom(64))
        (directory / "slurm.conf").write_text(
            f"""ClusterName=test
SlurmctldHost={socket.gethostname().partition(".")[0]}(127.0.0.1)
SlurmctldPort={controller_port}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
AuthInfo=socket={directory}/munge
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/%n
SlurmctldPidFile={directory}/controller.pid
SlurmdPidFile={directory}/%n.pid
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
KillWait=5
MailProg=/bin/true
PartitionName=batch Nodes=ALL Default=YES
"""
            + "".join(
                f"NodeName=n{index} NodeHostname=localhost NodeAddr=127.0.0.1 Port={port}\n"
                for index, port in enumerate(ports)
            )
        )
        job.environment |= {
            "SLURM_CONF": str(directory / "slurm.conf"),
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "TIDEOVER_STORE": str(job.store_path),
            "TIDEOVER_JOB": JOB_NAME,
            "TIDEOVER_LISTEN": "127.0.0.1:0",
            "TIDEOVER_TOKEN_FILE": str(directory / "token"),
            "SBATCH_OUTPUT": os.devnull,
            "SBATCH_ERROR": str(job.root / "logs" / "slurm-%j.err"),
        }
        (directory / "token").touch(0o600)
        (directory / "token").write_text(job.environment["TIDEOVER_TOKEN"])
        files = [f"--{name}-file={directory}/munge.{name}" for name in ("pid", "seed", "log")]
        job.start_process(
            "munged", "-Ff", f"--socket={directory}/munge", f"--key-file={directory}/key", *files
        )
        wait_until((directory / "munge").exists, "munge's socket")
        job.start_process("slurmctld", "-D")
        for index in range(NODE_COUNT):
            job.start_process("slurmd", "-D", "-N", f"n{index}")
        wait_until(
            lambda: self.run("sinfo", "-h", "-t", "idle", "-o", "%D") == [str(NODE_COUNT)], "nodes"
        )

    def run(self, *command):
        arguments = {"env": self.job.environment, "cwd": self.job.directory, "text": True}
        return subprocess.check_output(list(map(str, command)), **arguments).split()

    def list_jobs(self, *options):
        return self.run("squeue", "-h", "-o", "%i", *options)

    def find_job(self, node):
        """Return the id and the node name of the Slurm job that runs the agent of `node`."""
        entries = Path(f"/proc/{node.pid}/environ").read_text().split("\0")
        variables = dict(entry.split("=", 1) for entry in entries if "=" in entry)
        return variables["SLURM_JOB_ID"], variables["SLURMD_NODENAME"]

    def lose_node(self, node):
        name = self.find_job(node)[1]
        os.kill(node.pid, signal.SIGKILL)
        self.run("scontrol", "update", f"nodename={name}", "state=down", "reason=lost")

    def assert_finishes(self):
        gated.open_gate(self.job)
        wait_until(lambda: not self.list_jobs(), "the end of every Slurm job")
        assert self.job.read_status().state == "finished"
        assert self.job.read_output() == gated.run_unprotected(self.job, 2, gated.VARIED_MODEL)[0]


@pytest.fixture
def slurm(job, kernel_support):
    cluster = Slurm(job)
    yield cluster
    print(*map(Path.read_text, (job.root / "logs").glob("slurm-*.err")))
    cluster.run("scontrol", "update", "partition=batch", "state=inactive")
    cluster.run("scancel", "--me")
    wait_until(lambda: not cluster.list_jobs(), "the end of every Slurm job")


def test_one_node_jobs_replace_a_node_at_its_time_limit_and_a_lost_one(job, slurm):
    options = (
        "--nodes",
        2,
        "--spares",
        1,
        "--failure-domain",
        "it's a pool",
        *gated.FREQUENT_CHECKPOINTS,
    )
    slurm.run("sbatch", "--time", 60, RECIPES / "slurm-node.sbatch", *options, gated.VARIED_MODEL)
    first = gated.find_node(gated.wait_for_progress(job), 0)
    job.wait_for_status(lambda status: len(status.nodes) == 3)

    slurm.run("scancel", "--batch", "--signal=USR1", slurm.find_job(first)[0])
    status = gated.wait_for_progress(job, first)
    steps = gated.read_trace(job, 0)
    assert steps == list(range(len(steps)))
    slurm.lose_node(second := gated.find_node(status, 1))
    gated.wait_for_progress(job, second)
    status = job.wait_for_status(lambda status: len(status.nodes) >= 3)
    assert {node.failure_domain for node in status.nodes} == {"it's a pool"}
    slurm.assert_finishes()


def test_allocation_that_lacks_nodes_yields_to_its_successor(job, slurm):
    options = (
        "--notify-delay",
        "2s",
        "--pack-delay",
        "1h",
        *gated.FREQUENT_CHECKPOINTS,
        gated.VARIED_MODEL,
    )
    job.environment["TIDEOVER_SPARES"] = "0"
    slurm.run("sbatch", "--nodes", 2, "--time", 60, RECIPES / "slurm.sbatch", *options)
    status = gated.wait_for_progress(job, spare_count=0)
    first_id = slurm.find_job(status.nodes[0])[0]
    batch_host = slurm.run("squeue", "-h", "-o", "%B", "-j", first_id)[0]
    lost = next(node for node in status.nodes if slurm.find_job(node)[1] != batch_host)
    slurm.lose_node(lost)
    status = gated.wait_for_progress(job, lost, spare_count=0)
    assert slurm.find_job(status.nodes[0])[0] != first_id
    slurm.assert_finishes()
