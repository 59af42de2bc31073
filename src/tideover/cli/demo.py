"""`tideover demo`."""

import dataclasses
import secrets
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING

import typer

from tideover.cli.cluster_settings import create_cluster_settings
from tideover.cli.console import INTERRUPTED_EXIT_CODE
from tideover.cli.options import JobOptions
from tideover.errors import TideoverError
from tideover.support.units import format_duration

if TYPE_CHECKING:
    from tideover.launcher.cluster import Observer
    from tideover.launcher.launcher import RunResult

NODE_COUNT = 4
STEP_COUNT = 1500
# The sleep leaves a replacement time to start on a fast machine. It does not affect the result.
STEP_SECONDS = 0.008
_STENCIL = ["tideover.examples.stencil", "--block-size", "24", "--steps", str(STEP_COUNT)]


@dataclasses.dataclass(frozen=True)
class StencilResult:
    """The digest of the final state, and the output files by name."""

    digest: str
    files: dict[str, bytes]


def run_demo() -> None:
    """Run a simulation through a reclaim and a sudden loss, and check that its result is exact."""
    from tideover.launcher.faults.demo import DemoFaults

    with tempfile.TemporaryDirectory(prefix="tideover-demo-") as name:
        directory = Path(name)
        typer.echo(f"1. A 3D stencil runs {STEP_COUNT} steps on {NODE_COUNT} nodes, undisturbed.")
        _, expected = _run_stencil(directory, "reference", [], [])
        typer.echo("2. It runs again. One node is reclaimed with a notice, and one dies without.")
        faults = DemoFaults(STEP_COUNT)
        run, actual = _run_stencil(
            directory, "demo", ["--step-seconds", str(STEP_SECONDS)], [faults]
        )
        summary = run.compute_summary()
    if not (faults.takeover and faults.recovery):
        missing = "the recovery from the sudden loss" if faults.takeover else "the takeover"
        raise TideoverError(f"the job finished, but {missing} did not happen")
    lost = summary.lost_seconds
    typer.echo(
        f"\nReclaim: {faults.takeover.source_id} got a notice, and {faults.takeover.target_id} "
        f"took over its ranks at step {faults.takeover.step}. No step was repeated, and the job "
        f"stalled for {format_duration(lost.takeovers)}.\n"
        f"Sudden loss: {faults.killed_id} was killed near step {faults.kill_step}. The job went "
        f"back to the checkpoint of step {faults.recovery.step} and lost "
        f"{format_duration(lost.recovery + lost.recomputation)}."
    )
    if differences := find_differences(expected, actual):
        raise TideoverError("the results differ:\n  " + "\n  ".join(differences))
    typer.echo(
        f"Result: the final state (digest {actual.digest}) and all {len(actual.files)} output "
        "files are bit-identical to the uninterrupted run."
    )


def find_differences(expected: StencilResult, actual: StencilResult) -> list[str]:
    """Return one line for each difference."""
    from tideover.support.comparison import compare_contents

    differences = []
    if actual.digest != expected.digest:
        differences.append(f"the digest is {actual.digest}, expected {expected.digest}")
    problems = compare_contents(expected.files, actual.files)
    return differences + [f"{name} {problems[name]}" for name in sorted(problems)]


def _run_stencil(
    directory: Path, job_name: str, arguments: list[str], observers: "list[Observer]"
) -> "tuple[RunResult, StencilResult]":
    from tideover.launcher.launcher import run_job

    options = JobOptions(
        command=[*_STENCIL, *arguments],
        is_module=True,
        nodes=NODE_COUNT,
        store=str(directory),
        job=job_name,
        checkpoint_interval=2.0,
    )
    settings = create_cluster_settings(options, token=secrets.token_hex())
    with tempfile.TemporaryFile(dir=directory) as printed:
        run = run_job(settings, observers, printed.fileno())
        printed.seek(0)
        digests = [line.split()[1].decode() for line in printed if line.startswith(b"digest ")]
    if run.outcome.state == "stopped":
        raise typer.Exit(INTERRUPTED_EXIT_CODE)
    if run.outcome.state == "failed":
        raise TideoverError(f"the {job_name} run failed: {run.outcome.message}")
    files = {path.name: path.read_bytes() for path in (directory / job_name / "output").glob("*")}
    if len(digests) != 1 or not files:
        raise TideoverError(
            f"the {job_name} run printed {len(digests)} digests and wrote {len(files)} output "
            "files; expected one digest and at least one file"
        )
    return run, StencilResult(digests[0], files)
