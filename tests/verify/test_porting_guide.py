"""Executes the programs, diffs and commands of docs/porting.md."""

import difflib
import re
import shlex
import subprocess
import sys
from pathlib import Path

import xarray

from tests.harness.commands import MPIEXEC, TIMEOUT_SECONDS, read_files
from tideover.cli.options import JobOptions
from tideover.cli.verify import create_runner
from tideover.verify.record import IgnoredNames

GUIDE = (Path(__file__).parents[2] / "docs/porting.md").read_text()


def list_blocks(language):
    return re.findall(rf"^```{language}\n(.*?)^```", GUIDE, re.DOTALL | re.MULTILINE)


def apply_diff(source, diff):
    for hunk in diff.split("@@\n"):
        lines = [line if line != "\n" else " \n" for line in hunk.splitlines(keepends=True)]
        old, new = ("".join(line[1:] for line in lines if line[0] != sign) for sign in "+-")
        assert source.count(old) == 1, old
        source = source.replace(old, new)
    return source


RING, OSCILLATORS, HISTORY = (
    (source, apply_diff(source, diff))
    for source, diff in zip(list_blocks("python"), list_blocks("diff"), strict=True)
)
VERIFY, RUN, RESTART = (shlex.split(block)[1:] for block in list_blocks("sh"))


def count_changed_lines(before, after):
    """A replaced line counts once, and so does each added or removed line."""
    matcher = difflib.SequenceMatcher(None, before.splitlines(), after.splitlines())
    changes = (change for change in matcher.get_opcodes() if change[0] != "equal")
    return sum(
        max(end - start, new_end - new_start) for _, start, end, new_start, new_end in changes
    )


def run_mpiexec(directory, source, *arguments):
    """Return the output files and the printed text of two ranks."""
    (directory / "output").mkdir(parents=True)
    (directory / "program.py").write_text(source)
    process = subprocess.run(
        [MPIEXEC, "-n", "2", sys.executable, "program.py", *arguments],
        cwd=directory,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        text=True,
        check=True,
        timeout=TIMEOUT_SECONDS,
    )
    return read_files(directory / "output"), process.stdout


def run_tideover(job, *arguments, exit_code=0):
    command = job.start_tideover(*arguments)
    assert command.wait() == exit_code, command.stdout + command.stderr
    return command.stdout


def test_ports_change_at_most_ten_lines():
    assert f"## 2. The port: {count_changed_lines(*RING)} changed lines" in GUIDE
    assert count_changed_lines(*RING) <= 10
    assert count_changed_lines(*OSCILLATORS) <= 10
    assert count_changed_lines(*HISTORY) <= 10


def test_ported_ring_equals_the_original_and_can_be_extended(job):
    before, after = RING
    (job.directory / "ring.py").write_text(after)
    (job.directory / "faults.json").write_text(*list_blocks("json"))
    store = job.directory / "tideover-store"

    expected = run_mpiexec(job.directory / "before", before, "30")
    assert len(expected[0]) == 5
    assert run_mpiexec(job.directory / "after", after, "30") == expected
    # The trace's faults may come after so short a run. Those of `verify` cannot.
    assert run_tideover(job, *VERIFY, "30").startswith("SAFE: in each of 30 steps")
    printed = run_tideover(job, *RUN, "30")
    assert (read_files(store / "ring/output"), printed) == expected

    printed = run_tideover(job, *RESTART[:-1], "45")
    expected = run_mpiexec(job.directory / "longer", before, "45")
    assert (read_files(store / "longer/output"), printed) == expected


def test_omitted_accumulator_gives_the_quoted_result(job):
    (job.directory / "ring.py").write_text(RING[1].replace('"total": total, ', ""))
    result = run_tideover(job, VERIFY[0], "--state-only", *VERIFY[1:], "12", exit_code=1)
    assert result.startswith(*list_blocks("text"))


def test_ported_class_equals_the_original_through_faults(job, monkeypatch):
    before, after = OSCILLATORS
    _, expected = run_mpiexec(job.directory / "before", before)
    (job.directory / "oscillators.py").write_text(after)
    monkeypatch.chdir(job.directory)
    options = JobOptions(command=["oscillators.py"], nodes=1, ranks_per_node=2)
    step_count = int(expected.split()[0])
    record = create_runner(options, job.directory, IgnoredNames(())).run_with_faults(step_count)
    assert (len(record.faults), record.schedule_problem, record.is_truncated) == (3, None, False)
    assert record.lines == {(0, step_count): [expected.strip().encode()]}


def test_ported_history_file_equals_the_original_and_is_safe(job):
    before, after = HISTORY
    (job.directory / "history.py").write_text(after)
    run_mpiexec(job.directory / "before", before)
    run_mpiexec(job.directory / "after", after)
    expected, actual = (
        xarray.load_dataset(job.directory / name / "output/history.nc")
        for name in ("before", "after")
    )
    assert expected["u"].shape == (20, 16)
    assert actual.identical(expected)
    assert run_tideover(job, "verify", "history.py").startswith("SAFE: in each of 40 steps")
