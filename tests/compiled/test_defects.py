"""A defect of a model or of its wrapper script is repaired or named, and loses no data."""

import os
import queue
import re
import sys
from unittest.mock import Mock

import pytest

from tests.compiled import builds
from tests.end_to_end.gated_jobs import FREQUENT_CHECKPOINTS
from tests.end_to_end.harness import TIMEOUT_SECONDS, read_files
from tideover.rank.compiled import start_hints
from tideover.rank.compiled.settings import ModelSettings

MARKER = ["--restart-marker", "step ([0-9]+)", "--final-step", 3]
# It crashes once the file CONTROL_DIRECTORY/crash exists, and ends two steps after its restart.
LATE_MERGE_MODEL = """
import itertools, os, time
from pathlib import Path
from mpi4py import MPI
from tideover import client

rank, directory = MPI.COMM_WORLD.rank, client.get_restart_directory()
start_step = int(Path(directory, "step").read_text()) if directory else 0
Path(f"part_{rank}").touch()
for step in itertools.count(start_step + 1):
    time.sleep(0.01)
    MPI.COMM_WORLD.barrier()
    if not start_step and Path(os.environ["CONTROL_DIRECTORY"], "crash").exists():
        os._exit(1)
    if start_step and (step, rank) == (start_step + 1, 0):
        os.system("cat part_* > merged")
    is_last = start_step and step == start_step + 2
    if directory := client.begin_checkpoint(step, is_last):
        Path(directory, "step").write_text(str(step))
        client.end_checkpoint()
    if is_last:
        break
"""


def start_model(job, *defects, prologue=""):
    """The wrapper script hides the model's exit code."""
    job.environment["CONTROL_DIRECTORY"] = str(job.directory)
    script = job.directory / "wrapper.sh"
    model_path = builds.MODELS / "defects.py"
    script.write_text(f'#!/bin/sh\n{prologue}\n{sys.executable} {model_path} "$@"\nexit 0\n')
    script.chmod(0o755)
    return job.start(
        *("--nodes", 1, "--ranks-per-node", 2, "--spares", 0, "--restart-files", "restart*"),
        *(*MARKER * ("marker" in defects), "--exec", script, *defects),
    )


def test_kill_in_start_up_leaks_nothing_and_an_early_exit_is_repeated(job):
    start_model(job, "kill_node", "early_exit", "open_file", "background")

    job.finish()
    (segment,) = set((job.directory / "segments").read_text().split())
    assert not os.path.exists(segment)
    assert read_files(job.output_path)["summary.1"] == b"complete"
    assert len(list(job.output_path.glob("late.*"))) == len(list(job.output_path.glob("*.gz"))) == 6


@pytest.mark.parametrize("defects", [("marker", "open_file"), ("open_gzip",)], ids="-".join)
def test_open_file_with_an_unknown_buffer_is_refused(job, defects):
    launcher = start_model(job, *defects)

    assert launcher.wait() == 1
    assert "is open for writing at step" in launcher.stderr
    assert "add --flushed-files log." in launcher.stderr


def test_wrapper_that_deletes_earlier_output_is_refused(job):
    launcher = start_model(job, "crash", prologue="rm -f record.*")

    assert launcher.wait() == 1
    assert "the restart deleted the output file 'record." in launcher.stderr


@pytest.mark.parametrize(
    "defects",
    [("merge_glob", "crash"), ("merge_shell", "marker"), ("merge_shell", "crash")],
    ids="-".join,
)
def test_merge_that_misses_the_files_of_another_rank_is_refused(job, defects):
    launcher = start_model(job, *defects)

    assert launcher.wait() == 1
    assert re.search(r"rank 0 searched .* did not find '(\./)?record.\d.1'", launcher.stderr)


def test_merge_in_the_first_step_after_a_restart_is_refused(job):
    job.environment["CONTROL_DIRECTORY"] = str(job.directory)
    launcher = job.start(
        *("--nodes", 1, "--ranks-per-node", 2, "--spares", 0, *FREQUENT_CHECKPOINTS),
        *("--ignore-check", "restart"),  # The model ends two steps after any restart.
        *("--exec", sys.executable, "-c", LATE_MERGE_MODEL),
    )
    job.wait_for_status(lambda status: status.committed_step > 1)

    (job.directory / "crash").touch()

    assert launcher.wait() == 1
    assert "did not find 'part_1' of rank 1" in launcher.stderr


def test_searches_for_own_files_are_accepted(job):
    start_model(job, "own_searches", "crash", prologue='[ "$PMI_RANK" = 0 ] && ls > /dev/null')

    job.finish()
    assert read_files(job.output_path)["summary.1"] == b"complete"


@pytest.mark.parametrize(
    ("rank", "expected"),
    [(0, "unless all ranks print the --restart-marker"), (1, "needs --shared-directory")],
    ids=["marker_on_rank_0", "restart_file_on_rank_0"],
)
def test_cause_of_a_hang_is_named(monkeypatch, rank, expected):
    messages = queue.SimpleQueue()
    monkeypatch.setattr(start_hints, "DELAY_SECONDS", 0)
    monkeypatch.setattr(start_hints, "print_message", messages.put)
    settings = ModelSettings(restart_marker="step (.)")
    hints = start_hints.StartHints(Mock(rank=rank, rank_count=2), settings, Mock())

    hints.start_launch(lacks_files=bool(rank))
    if not rank:
        hints.reach_first_boundary()

    assert expected in messages.get(timeout=TIMEOUT_SECONDS)
