"""Stops a job with a released version, and compares its continuation with that release's run."""

import os
import signal
import subprocess
from pathlib import Path

from tests.harness import gated_jobs as gated
from tests.harness.builds import CONDA_PROGRAMS
from tests.harness.commands import assert_equal_files, read_files
from tests.harness.driver import PROGRAMS
from tests.harness.releases import install_release
from tests.harness.sandbox_job import SandboxJob

MODELS = Path(__file__).with_name("programs")


def build_executable(job, source_name, *flags, library="mpich"):
    """Compile a model of `MODELS` with the MPI `library`, outside the launch directory."""
    programs, executable = CONDA_PROGRAMS.parents[1] / library / "bin", job.root / "model"
    compiler = ["mpicc"] if source_name.endswith(".c") else ["mpifort", "-ffree-line-length-none"]
    sources = [MODELS / source_name, PROGRAMS / "gate.c"]
    subprocess.run(
        [*compiler, "-w", "-O1", *sources, *flags, "-lm", "-o", executable],
        cwd=job.root,
        env={**os.environ, "PATH": f"{programs}:{os.environ['PATH']}"},
        check=True,
    )
    return executable


class ReleasedJob(SandboxJob):
    """A job whose first command, up to gate 0, is that of `release`.

    `prefix` has the words before `tideover` in the release's commands and in `resume`.
    """

    def __init__(self, job, release, prefix=()):
        super().__init__(job)
        self._executable, self._prefix = install_release(release), prefix

    def stop_release(self, node_count, ranks_per_node, *arguments):
        """Run the release until gate 0, and as another job without interruption."""
        self._rank_count = node_count * ranks_per_node
        self._arguments = [node_count, ranks_per_node, *gated.RARE_CHECKPOINTS, *arguments]
        self._options = ["--nodes", node_count, "--ranks-per-node", ranks_per_node]
        self._options += [*gated.LONG_FAILURE_TIMEOUT, *self._arguments[2:]]
        keywords = {"executable": self._executable, "prefix": self._prefix}
        store = self.job.root / "reference-store"
        reference_options = ["--store", store, "--job", "job", *self._options]
        reference = self.job.start_tideover("run", *reference_options, GATE_PORT=None, **keywords)
        assert reference.wait() == 0, reference.stderr
        self._expected_files = read_files(store / "job" / "output")
        self._expected_lines = reference.stdout.splitlines()
        launcher = self.job.start(*self._options, **keywords)
        self._wait_for_arrival(0, 0)
        launcher.process.send_signal(signal.SIGINT)
        assert launcher.wait() == 130, launcher.stderr
        self.stdout += launcher.stdout
        self.gates.request_count = 0

    def resume(self, omitted_words=(), **variables):
        """Start the same command with the present version."""
        options = [word for word in self._options if word not in omitted_words]
        return self.job.start(*options, prefix=self._prefix, **variables)

    def finish_and_compare(self):
        self.finish()
        assert self._expected_files
        assert_equal_files(self.job.read_output(), self._expected_files)
        assert self.stdout.splitlines() == self._expected_lines
