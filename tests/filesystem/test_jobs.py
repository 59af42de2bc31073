"""The run directory under `tideover run`, with real images and the real store."""

import sys
from pathlib import Path

from tests.harness.commands import read_files


def test_files_of_all_kinds_equal_mpiexec_through_faults(sandbox_job):
    program = Path(__file__).with_name("programs") / "file_habits.py"
    sandbox_job.add_input(program.name, program.read_bytes())
    sandbox_job.add_input("physics.py", b"advance = lambda a, b: (31 * a + b) % 1000003\n")
    sandbox_job.add_input("history.txt", b"an earlier run\n")
    sandbox_job.start(2, 2, program.name)
    sandbox_job.run_through_faults()
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, program.name)
    assert (sandbox_job.job.directory / "history.txt").read_bytes() == b"an earlier run\n"


def test_ignored_write_outside_the_job_stops_it_and_keeps_its_files(sandbox_job):
    job = sandbox_job.job
    (job.directory / "model.sh").write_text("echo kept > log; echo lost > /results; exit 0")
    layout = ["--nodes", 1, "--spares", 0, "--failure-timeout", "100s"]
    launcher = job.start(*layout, "--exec", "sh", "model.sh")
    assert launcher.wait() == 1
    assert "the program writes '/results'" in launcher.stderr
    assert b"kept\n" in read_files(job.output_path.with_name("failures")).values()


def test_copies_and_mappings_see_another_nodes_append(sandbox_job):
    sandbox_job.add_programs(Path(__file__).with_name("programs") / "growing_file.py")
    sandbox_job.start(2, 1, "growing_file.py")
    sandbox_job.finish()
    sandbox_job.assert_equal_to_mpiexec(sys.executable, "growing_file.py")


def test_moved_input_directory_is_published_and_caches_are_private(sandbox_job):
    job = sandbox_job.job
    for name in ("kept", "changed", "removed", "deep/kept", "gone/file"):
        (path := job.directory / "tables" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(name)
    (job.directory / "tables").chmod(0o755)
    script = """
        stat -c %a tables > mode; mv tables old; cd old; rm -r removed gone; echo ! >> changed
        mkdir -p $XDG_CACHE_HOME/numba
    """
    options = ["--nodes", 1, "--spares", 0, "--failure-timeout", "100s"]
    launcher = job.start(*options, "sh", "-ec", script, XDG_CACHE_HOME=str(job.root / "cache"))
    assert launcher.wait() == 0, launcher.stderr
    assert read_files(job.output_path) == {
        "mode": b"755\n",
        "old/kept": b"kept",
        "old/changed": b"changed!\n",
        "old/deep/kept": b"deep/kept",
    }
