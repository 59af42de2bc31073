"""The ranks start as they do under `mpiexec`."""

import pytest

pytestmark = pytest.mark.usefixtures("kernel_support")


def write_script(path, text):
    path.parent.mkdir(exist_ok=True)
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)


def test_ranks_of_all_nodes_have_distinct_pids(job):
    write_script(job.directory / "model", 'echo "$PMI_RANK" > scratch.$$')
    job.start("-n", 6, "--nodes", 3, "./model")
    job.finish()

    assert sorted(job.read_output().values()) == [b"%d\n" % rank for rank in range(6)]


def test_path_precedes_the_launch_directory(job):
    write_script(job.directory / "solver", "echo stale")
    write_script(job.root / "bin" / "solver", "echo installed")
    launcher = job.start("-n", 1, "solver", PATH=f"{job.root / 'bin'}:{job.environment['PATH']}")

    assert (launcher.wait(), launcher.stdout) == (0, "installed\n")


def test_variables_keep_their_bytes_or_are_named(job):
    write_script(job.directory / "model", 'echo "$AUTHOR_NAME $LOW_PASS" > result')
    variables = {"AUTHOR_NAME": "Jos\udce9", "LOW_PASS": "1000", "GRID_KEY": "x" * 20}
    launcher = job.start("-n", 1, "./model", **variables)
    job.finish()

    assert job.read_output() == {"result": b"Jos\xe9 1000\n"}
    assert "GRID_KEY" in launcher.stderr and "LOW_PASS" not in launcher.stderr


def test_post_waits_for_the_ranks_background_writers_and_not_for_those_of_pre(job):
    """A writer ends only after its rank's shell has, and a delay in which `--post` could start."""
    writer = "while kill -0 $PPID 2>/dev/null; do sleep 0.1; done; sleep 3; echo $PMI_RANK"
    write_script(job.directory / "model", f"({writer}) > part.$PMI_RANK &")
    commands = (
        "--pre",
        "sleep 1000 & echo $! > pid",
        "--post",
        "cat part.* > all; kill $(cat pid)",
    )
    job.start("-n", 3, "--nodes", 2, *commands, "./model")
    job.finish()

    assert job.read_output()["all"] == b"0\n1\n2\n"
    job.run_command("export", "--output", job.root / "export")
    assert not (job.root / "export" / "by-path").exists()
