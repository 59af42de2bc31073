"""Runs a job under a real release, stops it, and continues it under this version."""

import shutil
import signal
import subprocess
from pathlib import Path
from textwrap import dedent, indent

from tests.harness import builds, gated_jobs
from tests.harness.commands import TIDEOVER, assert_equal_files, read_files
from tests.harness.driver import JOB_NAME, PROGRAMS
from tests.harness.releases import ROOT, install_release
from tests.harness.sandbox_job import SandboxJob

MODELS = Path(__file__).with_name("programs")
MARKER_OPTIONS = (
    *("--restart-marker", "wrote restart ([0-9]+)", "--final-step", 800),
    *("--restart-files", "restart.{step}.{rank}"),
    *("--restart-hook", "sh -c 'echo {step} 0.25 > settings.txt'"),
)
UPGRADE_MESSAGE = "upgraded the job to format version 4"
FINISH_MESSAGE = "an earlier release runs it to its end"
SCRIPT = """
import glob, os, time
import gate
import numpy as np
import tideover

job = tideover.init()
comm, directory, state = job.comm, job.output_directory, {{"total": 0}}
{setup}

def advance(state, step):
    if step >= 12 and os.path.exists(os.path.expanduser("~/gate")):
        print("gate", flush=True)
        time.sleep(0.3)
    while step == 290 and os.path.exists("/tideover/output") and not gate.is_open(0):
        time.sleep(0.05)
    state["total"] += comm.allreduce(step)
{step}

job.run(advance, state, 300)
(directory / f"result_{{comm.rank}}.txt").write_text(repr(state))
"""


class ReleasedJob(SandboxJob):
    """`command` is the job's command line after `run`, without the store's options."""

    def __init__(self, job):
        super().__init__(job)
        self.gate_path = job.root / "home" / "gate"
        self.executable, self.command, self._migrate_options = None, (), None
        # The pinned commit compiles its engine once for all tests.
        (cache := ROOT / ".ci" / "releases" / "cache" / "tideover").mkdir(
            parents=True, exist_ok=True
        )
        (job.root / "home" / ".cache").mkdir()
        (job.root / "home" / ".cache" / "tideover").symlink_to(cache)
        self.add_programs(*MODELS.glob("*.py"))
        self.add_input("input.txt", b"".join(b"%d\n" % index for index in range(1000)))
        self.add_input("settings.txt", b"0 0.25\n")

    def select(self, release, *arguments, node_count=2, ranks_per_node=2):
        """Choose the release and the job."""
        self.executable, self._rank_count = install_release(release), node_count * ranks_per_node
        layout = ("--nodes", node_count, "--ranks-per-node", ranks_per_node)
        self.command = (*layout, *gated_jobs.LONG_FAILURE_TIMEOUT, *arguments)

    def select_model(self, release, mode, *options, gate_step=300):
        """Build the compiled model. `mode` is "CLIENT", "MARKERS" or "IMAGES"."""
        command = [install_release(release), "include-directory"]
        include_directory = subprocess.check_output(command, text=True).strip()
        sources = (MODELS / "compiled_model.c", PROGRAMS / "gate.c")
        flags = (f"-D{mode}", f"-I{include_directory}", "-o", "model")
        builds.run_compiler(self.job.directory, "mpicc", *sources, *flags)
        options += ("--input", "settings.txt", *MARKER_OPTIONS * (mode == "MARKERS"))
        self.select(release, *options, "--exec", "./model", self.gate_path, gate_step)

    def select_script(self, release, *options, setup="", step=""):
        """Write `script.py`. After an upgrade it waits at gate 0 in step 290 of 300."""
        sections = {"setup": dedent(setup), "step": indent(dedent(step), "    ")}
        self.add_input("script.py", SCRIPT.format(**sections).encode())
        self.select(release, *options, "script.py", ranks_per_node=1)

    def run_release(self, store_path):
        """Finish the job in `store_path` with the release, and return its output files."""
        options = ("--store", store_path, "--job", JOB_NAME, "--spares", 0)
        command = self.job.start_process(self.executable, "run", *options, *self.command)
        assert command.wait() == 0, command.describe_result()
        return read_files(store_path / JOB_NAME / "output")

    def run_reference(self):
        """Return the output of the release's uninterrupted run."""
        return self.run_release(self.job.root / "reference-store")

    def finish_copy(self):
        """Return the output of a copy of the stopped job, which the release resumes."""
        return self.run_release(shutil.copytree(self.job.store_path, self.job.root / "copy"))

    def start_release(self, *options):
        """Return the release's launcher once its steps are slow."""
        self.gate_path.touch()
        arguments = ("--spares", 0, *options, *self.command)
        launcher = self.job.start_command("run", *arguments, executable=self.executable)
        self.job.wait_until(lambda: "gate" in launcher.stdout, "the release's slow steps")
        return launcher

    def stop_release(self):
        """Leave a job that the release has stopped."""
        launcher = self.start_release()
        self.job.run_command("stop", executable=self.executable)
        assert launcher.wait() == 130, launcher.describe_result()
        self.gate_path.unlink()

    def resume(self, *options, migrate_options=None):
        """Start `run`, or with `migrate_options` `migrate`. Return the launcher."""
        self._migrate_options, keywords = migrate_options, {}
        if migrate_options is not None:
            *prefix, executable = (TIDEOVER, "migrate", *migrate_options)
            keywords = {"prefix": prefix, "executable": executable}
        return self.job.start(*options, *self.command, **keywords)

    def kill(self, rank):
        """The newest commit may lie after the previous gate, so no gate need be repeated."""
        status = self.advance_to_gate(self.gates.open_count)
        gated_jobs.kill_and_recover(self.job, gated_jobs.find_node(status, rank))

    def stop_and_resume(self):
        launcher = self.job.launcher
        launcher.process.send_signal(signal.SIGINT)
        assert launcher.wait() == 130, launcher.stderr
        self.stdout += launcher.stdout
        self.resume(migrate_options=self._migrate_options)

    def assert_finishes(self, expected):
        """Assert that the launcher ends with the output `expected`, and keeps the promises."""
        self.finish()
        assert_equal_files(self.job.read_output(), expected)
        assert not (self.job.store_path / JOB_NAME / "unknown-output").exists()

    def stop_upgraded_job(self, *options, migrate_options=None):
        """Upgrade the job, and stop it at gate 0."""
        launcher = self.resume(*options, migrate_options=migrate_options)
        self.advance_to_gate(0)
        self.job.run_command("stop")
        assert launcher.wait() == 130, launcher.describe_result()

    def assert_refused(self, text, *options, migrate_options=None):
        """Assert that the command fails with `text`, and changes no object of the job."""

        def read_objects():
            files = read_files(self.job.store_path / JOB_NAME)
            return {name: data for name, data in files.items() if "launchers/" not in name}

        expected = read_objects()
        launcher = self.resume(*options, migrate_options=migrate_options)
        assert launcher.wait() == 1, launcher.describe_result()
        assert text in launcher.stderr
        assert_equal_files(read_objects(), expected)
        return launcher.stderr
