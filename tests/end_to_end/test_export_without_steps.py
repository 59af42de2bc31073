"""`export` reads what `checkpoint` has confirmed, also if the program has no steps (OPS-108)."""

from tests.harness.chunks import get_only_chunk_key

PROGRAM = """
import sys, time
with open("result.txt", "w") as stream:
    stream.write("so far")
print("written", file=sys.stderr, flush=True)
time.sleep(3600)
"""


def test_export_writes_the_files_of_a_checkpoint_at_no_boundary(job):
    (job.directory / "model.py").write_text(PROGRAM)
    launcher = job.start("-n", 1, "model.py")
    job.wait_until(lambda: "written" in launcher.stderr, "the program's file")

    assert "step 0 is in the store" in job.run_command("checkpoint")
    job.run_command("export", "--step", 0, "--output", job.root / "export")

    assert [path.read_text() for path in (job.root / "export").rglob("result.txt")] == ["so far"]


def test_export_has_the_attributes_and_the_bytes_of_a_damaged_chunk(job):
    """OPS-405, KB-5."""
    attributes = 'import os; os.chmod("result.txt", 0o750); os.utime("result.txt", (1, 1))\nprint'
    (job.directory / "model.py").write_text(PROGRAM.replace("print", attributes))
    launcher = job.start("-n", 1, "model.py")
    job.wait_until(lambda: "written" in launcher.stderr, "the program's file")
    job.run_command("checkpoint")
    job.wait_until(lambda: job.store.get("output/result.txt"), "the file's publication")
    job.run_command("stop")
    launcher.wait()
    job.store.put(get_only_chunk_key(job.store, b"so far"), b"damage")

    job.run_command("export", "--output", job.root / "export")

    (path,) = (job.root / "export").rglob("result.txt")
    assert path.read_text() == "so far"
    assert (path.stat().st_mode & 0o777, path.stat().st_mtime) == (0o750, 1)
