"""A job ends with the outcome that its program has under mpiexec."""

from tests.harness.commands import require_precondition
from tests.harness.operations import with_control


@with_control
def test_exception_with_long_message_stops_job(job, has_fault):
    """The message has 20 MB. That of the control has 10 MB."""
    item_count = 1_000_000 if has_fault else 500_000
    step = f"""
    if comm.rank == 1 and step == 30:
        field = np.random.default_rng(0).random({item_count})
        raise ValueError(f"unstable field: {{field.tolist()}}")
    """
    job.write_program(step=step)
    agents = [job.start_model_agent("--pack-delay", "never")]
    require_precondition(job.wait_for_status(lambda item: item.nodes), "a coordinator runs")
    agents.append(job.start_model_agent("--pack-delay", "never"))
    assert [agent.wait() for agent in agents] == [1, 1]
    assert "unstable field" in job.read_status().message


def test_progress_text_without_newline_is_bounded(job):
    job.write_program(step='print("#" * 20_000, end="\\r")', step_count=40)
    launcher = job.start_model("--spares", 0)
    assert launcher.wait() == 0, launcher.describe_result()
    text = launcher.stdout_path.read_bytes()
    assert text.count(b"#") == 2 * 40 * 20_000
    assert max(map(len, text.split(b"\n"))) < 300_000
