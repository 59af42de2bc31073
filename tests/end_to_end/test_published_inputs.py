"""Inputs whose bytes a link or a rename brings into `output/`."""

import os
import random

from tideover.filesystem.inputs.records import SPAN_BYTES

OPTIONS = ("-n", 1, "--spares", 0)


def test_link_to_a_private_file_is_not_copied(job):
    """OPS-606"""
    home = job.root / "home"
    for name, mode in {".netrc": 0o644, "key": 0o600, "grid": 0o644}.items():
        (home / name).write_text(name)
        (home / name).chmod(mode)

    launcher = job.start(*OPTIONS, "sh", "-c", "ln -s ~/.netrc ~/key ~/grid .")

    assert launcher.wait() == 0, launcher.describe_result()
    output_directory = job.output_path
    assert {path.name for path in output_directory.iterdir() if path.is_symlink()} == {
        ".netrc",
        "key",
    }
    assert os.stat(output_directory / "grid").st_mtime_ns == os.stat(home / "grid").st_mtime_ns


def test_renamed_large_input_may_be_removed_after_the_finish(job):
    data = random.Random(0).randbytes(SPAN_BYTES + 1000)
    (job.directory / "input.bin").write_bytes(data)
    arguments = (*OPTIONS, "sh", "-c", "mv input.bin restart.bin")
    assert job.start(*arguments).wait() == 0
    (job.directory / "input.bin").unlink()

    assert job.start(*arguments).wait() == 0, job.launcher.describe_result()
    job.run_command("export", "--output", "exported")
    assert [
        path.read_bytes() == data for path in job.directory.glob("exported/**/restart.bin")
    ] == [True]
    job.store.put("output/restart.bin", bytes(len(data)))
    assert job.start(*arguments).wait() == 1
