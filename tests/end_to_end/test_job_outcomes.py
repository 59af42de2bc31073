"""A job ends with the outcome that its program has under mpiexec."""

import pytest

from tests.harness.commands import require_precondition


@pytest.mark.parametrize(
    "has_fault",
    [
        pytest.param(True, id="fault"),
        pytest.param(False, id="control"),
    ],
)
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


OVERWRITE_CODE = {
    "control_append": "open(path, 'a').write('x')",
    "control_read_first": "path.write_text(path.read_text().upper())",
    "truncate": "path.write_text('x')",
    "empty": "path.write_text('')",
    "replace": "new = output_directory / 'new'; new.write_text('x'); os.replace(new, path)",
}


@pytest.mark.parametrize(
    "variant",
    [
        "truncate",
        "empty",
        pytest.param("control_append", id="control_append"),
        pytest.param("control_read_first", id="control_read_first"),
        pytest.param("replace", id="control_replace"),
    ],
)
def test_overwrite_file_of_other_rank_after_run(job, variant):
    job.write_program(
        setup="path = output_directory / 'result.txt'",
        step="if comm.rank == 1:\n    path.write_text(f'step {step}')",
        end=f"comm.Barrier()\nif comm.rank == 0:\n    {OVERWRITE_CODE[variant]}",
        step_count=10,
    )
    expected = job.run_reference()
    job.assert_output(job.start_model("--spares", 0), expected)


def test_ranks_overwrite_one_file_in_turn_after_run(job):
    end = """
    for rank in (0, 1, 0, 1):
        if comm.rank == rank:
            (output_directory / "result").write_text(f"rank {rank}")
        comm.Barrier()
    (output_directory / f"copy_{comm.rank}").write_text((output_directory / "result").read_text())
    with open(output_directory / "summary", "w") as file:
        comm.Barrier()
        if comm.rank == 0:
            file.write("summary")
    """
    job.write_program(end=end, step_count=10)
    expected = job.run_reference()
    job.assert_output(job.start_model("--spares", 0), expected)


def test_empty_file_outlives_an_earlier_removal_by_another_rank(job):
    step = """
    if (step, comm.rank) == (0, 0):
        (output_directory / "flag").touch()
    if (step, comm.rank) == (30, 0):
        (output_directory / "flag").unlink()
    comm.Barrier()
    if (step, comm.rank) == (30, 1):
        (output_directory / "flag").touch()
    """
    job.write_program(step=step, step_count=40)
    expected = job.run_reference()
    job.assert_output(job.start_model("--spares", 0), expected)


def test_emptying_file_of_other_rank_without_barrier_is_an_error(job):
    job.write_program(
        step="if comm.rank == 1: (output_directory / 'result').write_text('data')",
        end="if comm.rank == 0: (output_directory / 'result').write_text('')",
        step_count=10,
    )
    launcher = job.start_model("--spares", 0)
    assert launcher.wait() == 1
    assert "rank 0 emptied output file 'result' of rank 1" in launcher.stderr


def test_progress_text_without_newline_is_bounded(job):
    job.write_program(step='print("#" * 20_000, end="\\r")', step_count=40)
    launcher = job.start_model("--spares", 0)
    assert launcher.wait() == 0, launcher.describe_result()
    text = launcher.stdout_path.read_bytes()
    assert text.count(b"#") == 2 * 40 * 20_000
    assert max(map(len, text.split(b"\n"))) < 300_000


def test_error_in_the_final_publication_ends_a_job_that_skips_its_final_flush(job):
    job.write_program(
        end='(output_directory / "summary.txt").write_text(str(comm.rank))', step_count=10
    )
    launcher = job.start_model("--skip-final-flush")
    assert launcher.wait() == 1
    assert "summary.txt" in launcher.stderr
