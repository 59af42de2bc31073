"""Jobs that `bba3f8ca` has stopped resume with the same bits, once its files have been replaced.

Their images hold that release's MPI client, and under `job.run` its Python modules.
"""

import shutil
import signal
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

import tideover
from tests.compatibility.released_job import MODELS
from tests.faults.test_messages_in_flight import UNRECEIVED_MESSAGES
from tests.harness import builds, gated_jobs
from tests.harness.commands import assert_equal_files, read_files
from tests.harness.driver import PROGRAMS
from tests.harness.releases import ROOT, SCRIPT, install_release
from tideover import load_checkpoint
from tideover.protocol.records import FORMAT_VERSION
from tideover.store.commit_log import CommitLog

RELEASE = "bba3f8ca"
PYTHON_PROGRAMS = {
    "pending_messages": ROOT / "tests/supervisor/programs/pending_messages.py",
    "lasting_objects": ROOT / "tests/mpi/programs/lasting_objects.py",
    "coupled_model": ROOT / "tests/mpi/programs/coupled_model.py",
}
FORTRAN_STEP = """
    call MPI_Irecv(halo, 1, MPI_REAL8, modulo(rank + 1, 4), 0, MPI_COMM_WORLD, request, error)
    write (10, *) step, u
    if (step == 3 .or. step == 6 .or. step == 9) call pass_gate()
    call MPI_Send(u, 1, MPI_REAL8, modulo(rank - 1, 4), 0, MPI_COMM_WORLD, error)
    call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    call MPI_Allreduce(MPI_IN_PLACE, halo, 1, MPI_REAL8, MPI_MAX, MPI_COMM_WORLD, error)
    u = u + 1 / halo
"""
STEPPED_PROGRAM = """
import gate, numpy as np, tideover
job = tideover.init()
log = open(job.output_directory / f"log-{job.comm.rank}", "w")

def advance(state, step):
    if step in (3, 6, 9):
        gate.pass_gate(job.comm)
    state["field"] = np.sin(state["field"] + job.comm.allreduce(int(1000 * state["field"].sum())))
    print(step, state["field"].sum(), file=log)

job.run(advance, {"field": np.arange(9.0) + job.comm.rank}, step_count=12)
log.close()
"""


class UpgradedInstallation:
    """An environment with the release, whose package `upgrade` replaces as pip would."""

    def __init__(self, sandbox_job):
        self.sandbox_job, self.job = sandbox_job, sandbox_job.job
        directory = self.job.root / "environment"
        subprocess.run([sys.executable, "-m", "venv", "--without-pip", directory], check=True)
        site_directory = Path(sysconfig.get_path("purelib", vars={"base": str(directory)}))
        (site_directory / "libraries.pth").write_text(sysconfig.get_path("purelib"))
        self._package_path = site_directory / "tideover"
        shutil.copytree(install_release(RELEASE).parents[1] / "src/tideover", self._package_path)
        self.executable = directory / "bin" / "tideover"
        self.executable.write_text(SCRIPT.format(python=self.executable.with_name("python")))
        self.executable.chmod(0o755)

    def upgrade(self):
        shutil.rmtree(self._package_path)
        shutil.copytree(Path(tideover.__file__).parent, self._package_path)

    def start(self, *arguments):
        options = (*gated_jobs.LONG_FAILURE_TIMEOUT, *gated_jobs.RARE_CHECKPOINTS)
        return self.job.start(*options, *arguments, executable=self.executable)

    def assert_resume_is_exact(self, gate_index, *arguments):
        """Stop the release at that gate. The resumed job is taken over at the next one."""
        job, store_options = self.job, ("--store", self.job.root / "reference", "--job", "job")
        reference = job.start_tideover(
            "run", *store_options, *arguments, executable=self.executable, GATE_PORT=None
        )
        assert reference.wait() == 0, reference.describe_result()
        first = self.start(*arguments)
        self.sandbox_job.advance_to_gate(gate_index)
        first.process.send_signal(signal.SIGINT)
        assert first.wait() == 130, first.describe_result()
        assert CommitLog(job.store).read_job().format_version == 3

        self.upgrade()
        second = self.start(*arguments)
        self.sandbox_job.advance_to_gate(gate_index + 1)
        self.sandbox_job.reclaim(0)
        self.sandbox_job.finish()

        assert job.gates.arrivals == sorted(job.gates.arrivals)
        assert_equal_files(job.read_output(), read_files(job.root / "reference/job/output"))
        lines = (first.stdout + second.stdout).splitlines()
        assert sorted(lines) == sorted(reference.stdout.splitlines())
        assert CommitLog(job.store).read_job().format_version == FORMAT_VERSION


@pytest.fixture
def installation(sandbox_job):
    return UpgradedInstallation(sandbox_job)


@pytest.mark.parametrize("gate_index", [0, 1])
def test_c_job_with_unfinished_calls_resumes(installation, gate_index):
    arguments = (MODELS / "unfinished_calls.c", f"-I{PROGRAMS}", "-o", "model")
    builds.run_compiler(installation.job.directory, "mpicc", *arguments)
    installation.assert_resume_is_exact(gate_index, "-n", 12, "--nodes", 2, "./model")


def test_job_with_messages_beyond_the_window_resumes(installation):
    executable = builds.build_model(installation.job, "c", 9, **UNRECEIVED_MESSAGES)
    installation.assert_resume_is_exact(1, "-n", 2, "--nodes", 2, executable)


def test_fortran_job_resumes(installation):
    executable = builds.build_model(
        installation.job,
        "f90",
        declarations="integer :: request\nreal(8), asynchronous :: halo",
        setup="write (path, '(\"log.\", i0)') rank\nopen (10, file=path)",
        step=FORTRAN_STEP,
    )
    installation.assert_resume_is_exact(1, "-n", 4, "--nodes", 2, executable)


@pytest.mark.parametrize("name", PYTHON_PROGRAMS)
def test_python_job_resumes(installation, name):
    installation.sandbox_job.add_programs(PYTHON_PROGRAMS[name])
    installation.assert_resume_is_exact(1, "-n", 4, "--nodes", 2, f"{name}.py")


def test_job_with_state_resumes_and_is_readable(installation):
    job = installation.job
    installation.sandbox_job.add_input("model.py", STEPPED_PROGRAM.encode())
    installation.assert_resume_is_exact(1, "-n", 2, "--nodes", 2, "model.py")

    expected = load_checkpoint(job.root / "reference", "job")
    actual = load_checkpoint(job.store_path, "job")
    assert (actual.step, expected.step) == (12, 12)
    assert actual.states[1]["field"].tolist() == expected.states[1]["field"].tolist()


def test_versions_never_share_a_job(kernel_support, job):
    release = install_release(RELEASE)
    executable = builds.build_model(job, "c", step="if (step == 3 || step == 6) pass_gate();")
    options = ("--nodes", 1, "--ignore-check", "software")  # Each has its own environment.
    arguments = (*options, *gated_jobs.LONG_FAILURE_TIMEOUT, executable)

    def assert_refused(agent):
        assert agent.wait() == 1, agent.describe_result()
        assert "format version" in agent.stderr

    agent = job.start_agent(*arguments, executable=release)
    job.wait_until(lambda: job.gates.arrivals, "the first gate")
    assert_refused(job.start_agent(*arguments))
    job.run_command("stop")
    agent.wait()

    job.gates.open_count = 1
    agent = job.start_agent(*arguments)
    job.wait_until(lambda: 1 in job.gates.arrivals, "the second gate")
    assert_refused(job.start_agent(*arguments, executable=release))
    job.assert_output(agent, job.run_reference(rank_count=1))
