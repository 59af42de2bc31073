"""Runs several entries as one job, and compares each with a run under `mpiexec`.

Each entry has its own directory, processes and communicator, and normally one rank on each node.
"""

import re
import shutil
import subprocess
from collections import Counter
from textwrap import dedent

from tests.harness import gated_jobs as gated
from tests.harness.builds import CONDA_PROGRAMS
from tests.harness.commands import MPIEXEC, read_files
from tests.harness.sandbox_job import SandboxJob

MAX_BATCH_SIZE = 12
DISPATCH_SCRIPT = """\
    world_rank=${{PMI_RANK:-$TIDEOVER_MPI_RANK}}
    export RANK=$((world_rank / {count}))
    index=$((world_rank % {count}))
    case $index in
    {cases}
    esac
    export TMPDIR="$TMPDIR/$index"
    mkdir -p "$TMPDIR" && cd "$name" && exec ./wrapper.sh "$@"
    """


def list_batches(entries):
    """Split `entries` into lists that can share a job. One that stops the job runs alone."""
    batches = [[entry] for entry in entries if entry.stop]
    groups = {}
    for entry in entries:
        if not entry.stop:
            groups.setdefault((entry.node_count, entry.get_kind()), []).append(entry)
    for group in groups.values():
        count = -(-len(group) // MAX_BATCH_SIZE)
        batches += [group[index::count] for index in range(count)]
    return batches


class Batch:
    """`job` is a `JobDriver` with an empty launch directory."""

    def __init__(self, job, entries):
        self._job, self._entries = job, entries
        cases = []
        for index, entry in enumerate(entries):
            command = entry.prepare(job.directory / entry.name, index)
            cases.append(f"{index}) name={entry.name}; set -- {command};;")
        script = dedent(DISPATCH_SCRIPT).format(count=len(entries), cases="\n".join(cases))
        (job.directory / "dispatch.sh").write_text(script)
        self._inputs = read_files(job.directory)

    def run_reference(self):
        """Return the files and each rank's lines under `mpiexec`, in the job's own paths."""
        job, rank_count = self._job, 2 * len(self._entries)
        pristine_directory = job.root / "pristine"
        subprocess.run(["cp", "--archive", job.directory, pristine_directory], check=True)
        is_python = self._entries[0].language == "python"
        executable = MPIEXEC if is_python else CONDA_PROGRAMS / "mpiexec"
        command = ("sh", "dispatch.sh")
        job.run_mpiexec(rank_count, *command, directory=job.directory, executable=executable)
        files = read_files(job.directory)
        # A link among the inputs is no output, even if its target is.
        files = {key: files[key] for key in files if not (pristine_directory / key).is_symlink()}
        lines = []
        for rank in range(rank_count):
            path = job.directory.parent / f".stdout-{rank}"
            lines.append(path.read_text(errors="replace").splitlines() if path.exists() else [])
            path.unlink(missing_ok=True)
        for directory in (job.directory, job.root / "tmp", job.root / "home"):
            shutil.rmtree(directory)
            directory.mkdir()
        pristine_directory.replace(job.directory)
        return files, lines

    def find_failures(self):
        """Return what differs from an uninterrupted run, by the name of the entry.

        An entry that declares a stop must cause it instead.
        """
        if not self._entries[0].stop:
            return self._find_differences()
        self._assert_stop()
        return {}

    def _assert_stop(self):
        (entry,) = self._entries
        self._job.gates.release()
        launcher = gated.start_gated(self._job, 2, 1, "--spares=0", "--exec", "sh", "dispatch.sh")
        assert launcher.wait() == 1, launcher.describe_result()
        message = launcher.stderr.partition("the job 'job' failed: ")[2]
        assert re.search(entry.stop.strip(), message), launcher.describe_result()

    def _find_differences(self):
        expected_files, expected_lines = self.run_reference()
        job, run = self._job, SandboxJob(self._job)
        node_count = self._entries[0].node_count
        layout = node_count, 2 * len(self._entries) // node_count
        run.start(*layout, "--skip-final-flush", "--exec", "sh", "dispatch.sh")
        run.run_through_faults()
        run.finish()
        output, differences = job.read_output(), {}
        for name in sorted(output.keys() | expected_files.keys()):
            if output.get(name, self._inputs.get(name)) != expected_files.get(name):
                differences.setdefault(name.partition("/")[0], []).append(name)
        logged_lines = job.run_command("logs").splitlines()
        for rank, expected in enumerate(expected_lines):
            label = f"[rank {rank}] "
            lines = [line.removeprefix(label) for line in logged_lines if line.startswith(label)]
            if lines != expected:
                name = self._entries[rank % len(self._entries)].name
                differences.setdefault(name, []).append(f"the lines of rank {rank}")
        all_lines = Counter(line for lines in expected_lines for line in lines)
        assert differences or Counter(run.stdout.splitlines()) == all_lines
        return differences
