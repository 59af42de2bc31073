"""No link of `output/` leads to a directory of the host that lacks the job's changes."""

import os

CREATE_LINKS = """
import os, pathlib
if comm.rank == 0:
    temporary = pathlib.Path(os.environ["TMPDIR"])
    pathlib.Path("case").mkdir()
    pathlib.Path("settings").write_text("new")
    (temporary / "scratch/field").write_text("new")
    os.symlink("..", "case/top")
    os.symlink("..", "parent")
    for name in ("scratch", "forcing"):
        os.symlink(temporary / name, name)
"""


def test_link_never_shows_the_bytes_that_the_job_has_replaced(job):
    temporary, output = (job.root / "tmp").resolve(), job.store_path / "job" / "output"
    (job.directory / "settings").write_text("old")
    for name in ("scratch", "forcing"):
        (temporary / name).mkdir()
        (temporary / name / "field").write_text("old")
    job.write_program(end=CREATE_LINKS, step_count=2)
    launcher = job.start_model("--spares", 0)
    job.finish()

    assert (output / "case/top/settings").read_text() == "new"
    assert os.readlink(output / "forcing") == str(temporary / "forcing")
    assert not any(os.path.lexists(output / name) for name in ("scratch", "parent"))
    assert "output/ lacks 2 symbolic links" in launcher.stderr
