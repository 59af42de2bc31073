"""Drives the compiled models that run until a gate file appears, and verifies their results."""

from tests.compiled import builds
from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import read_files


def read_steps(job, rank):
    """Return each step's process id and number, except those of the restart check's trials."""
    path = job.directory / f"trace.{rank}"
    lines = path.read_text().splitlines() if path.exists() else []
    steps, last_indices = [], {}
    for pid, step in (map(int, line.split()) for line in lines):
        if pid in last_indices:  # Only a trial runs between two steps of one process.
            del steps[last_indices[pid] + 1 :]
        last_indices[pid] = len(steps)
        steps.append((pid, step))
    return steps


def wait_for_commit(job, *departed_nodes):
    """Wait until the job runs without these nodes, has a spare, and commits a further step."""
    departed_ids = {node.id for node in departed_nodes}

    def is_settled(status):
        has_spare = any(not node.ranks for node in status.nodes)
        has_departed = not departed_ids & {node.id for node in status.nodes}
        return status.state == "running" and has_spare and has_departed

    job.wait_for_status(is_settled, "a settled cluster")
    step = max((step for _, step in read_steps(job, 0)), default=0) + 3
    return job.wait_for_status(lambda status: is_settled(status) and status.committed_step > step)


def prepare_job(job):
    job.environment["CONTROL_DIRECTORY"] = str(job.directory)
    return gated.FREQUENT_CHECKPOINTS


def assert_reference_result(job, model, rank_count, restart_interval):
    files = read_files(job.output_path)
    history_data = files["history.0"]
    step_count = history_data.count(b"\n") if model is builds.C_MODEL else len(history_data) // 16
    command = [job.directory / model.source.stem, restart_interval, step_count]
    inputs = {model.input_name: model.input_text}
    expected, _ = builds.run_reference(job, model.programs, rank_count, command, inputs)
    assert files == expected
    assert any("restart" in name for name in files)
