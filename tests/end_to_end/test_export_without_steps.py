"""`export` reads what `checkpoint` has confirmed, also if the program has no steps (OPS-108)."""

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
