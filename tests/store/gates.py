"""Keeps the job of a sandbox from finishing, while it still takes steps and checkpoints."""

WAIT_FOR_GATE = """
for _ in range(20 * (step >= 30)):
    if not os.path.exists(os.path.expanduser("~/gate")):
        time.sleep(0.05)
"""


def open_gate(sandbox):
    (sandbox.root / "home" / "gate").touch()


def run_reference(sandbox, rank_count=2):
    """Return the output under mpiexec, and leave the gate closed."""
    open_gate(sandbox)
    expected = sandbox.run_reference(rank_count)
    (sandbox.root / "home" / "gate").unlink()
    return expected
