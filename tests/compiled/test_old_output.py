"""With images, a file of the launch directory may be old output or a forgotten input."""

import pytest

from tests.compiled.test_working_directory import assert_error
from tests.sandbox.compiled_models import build_model, run_job, run_reference


@pytest.mark.xfail(reason="EXEC-4: the test may be for a forgotten input", strict=True)
def test_model_may_test_for_old_output_and_replace_it(sandbox):
    (sandbox.current_directory / "history").write_text("2.5\n")
    setup = """
    if (!rank && !access("history", F_OK)) remove("history");
    if (!rank) fputs("new", file = fopen("history", "a")), fclose(file);
    """
    build_model(sandbox, "c", setup=setup)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


@pytest.mark.parametrize(
    "text",
    [
        "u++",
        'u += fgetc(file = fopen("history", "r")), fclose(file), remove("history")',
        'u += link("history", "backup"), remove("history")',
        'u += system("gzip history")',
    ],
    ids=["append", "read", "link", "gzip"],
)
def test_model_that_needs_the_content_of_a_tested_file_is_stopped(sandbox, text):
    (sandbox.current_directory / "history").write_text("2.5\n")
    setup = f"""
    struct stat status;
    if (!rank && !stat("history", &status)) {text};
    if (!rank) fputs("new", file = fopen("history", "a")), fclose(file);
    """
    build_model(sandbox, "c", setup=setup)
    assert_error(run_job(sandbox), "tests for 'history'")


def test_missed_input_that_is_read_after_a_collective_is_reported(sandbox):
    (sandbox.current_directory / "history").write_text("2.5\n")
    step = "if (rank == 0) read (10, *, iostat=status) u"
    build_model(sandbox, "f90", setup='if (rank == 0) open (10, file="history")', step=step)
    assert_error(run_job(sandbox), "tests for 'history'")


def test_old_output_that_a_shell_tests_for_is_replaced_or_reported(sandbox):
    (sandbox.current_directory / "history").write_text("2.5\n")
    setup = """
    if (!rank) u += system("[ -f history ] && rm history && echo first > history");
    if (!rank) fputs("new", file = fopen("history", "a")), fclose(file);
    """
    build_model(sandbox, "c", setup=setup)
    expected = run_reference(sandbox)
    sandbox.assert_output_or_error(run_job(sandbox), expected, "history")
