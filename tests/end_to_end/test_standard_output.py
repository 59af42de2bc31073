"""Standard output has exactly the bytes that the program wrote."""

import random

PROGRAM = """
import random, sys
from gate import pass_gate
from mpi4py import MPI

generator = random.Random(1)
for step in range(4):
    sys.stdout.buffer.write(b"x" * 70_000 + b"\\r\\n" + generator.randbytes(5000))
    sys.stdout.buffer.write(b"y" * 70_000 + b"\\rz")
    sys.stdout.flush()
    pass_gate(MPI.COMM_WORLD)
"""


def test_binary_output_is_unchanged_through_faults(sandbox_job):
    sandbox_job.add_input("model.py", PROGRAM.encode())
    first = sandbox_job.start(1, 1, "model.py")
    sandbox_job.run_through_faults()
    sandbox_job.gates.release()
    sandbox_job.job.finish()

    generator, launchers = random.Random(1), (first, sandbox_job.job.launcher)
    parts = (b"x" * 70_000 + b"\r\n" + generator.randbytes(5000) + b"y" * 70_000 for _ in range(4))
    expected = b"".join(part + b"\rz" for part in parts)
    assert b"".join(launcher.stdout_path.read_bytes() for launcher in launchers) == expected


def test_run_fails_if_standard_output_stays_full(kernel_support, job):
    (job.directory / "model.py").write_text("print('result')")
    launcher = job.start("-n", 1, "model.py", prefix=("sh", "-c", 'exec "$@" > /dev/full', "sh"))

    assert launcher.wait() == 1
    assert "cannot write to standard output" in launcher.stderr
    assert "result" in job.run_command("logs")
