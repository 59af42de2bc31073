"""With images, a model may test for an earlier run's output in order to replace it."""

import pytest

from tests.compiled.test_working_directory import assert_error, build_gated_model, run_with_resume
from tests.sandbox.compiled_models import build_model, run_job, run_reference

C_WRITE = 'fputs("new", file = fopen("history", "a")), fclose(file);'
FORTRAN_OPEN = 'open (10, file="history"'
READ_SIZE = "inquire (10, size=status); u = u + status"


def build_testing_model(sandbox, suffix, text):
    (sandbox.current_directory / "history").write_text("2.5\n")
    if suffix == "c":
        build_model(sandbox, "c", setup=f"struct stat status; if (!rank) {{ {text} {C_WRITE} }}")
        return
    setup = f"""
    if (rank == 0) then
      inquire (file="history", exist=is_present)
      if (is_present) then
        u = u + 1
        {text}
      end if
      {FORTRAN_OPEN}); write (10, *) u; close (10)
    end if
    """
    build_model(sandbox, "f90", declarations="logical :: is_present", setup=setup)


@pytest.mark.parametrize(
    ("suffix", "text"),
    [
        ("c", 'if (!access("history", F_OK)) u += 1 + remove("history");'),
        ("c", 'if (!stat("history", &status)) u += status.st_size, fclose(fopen("history", "w"));'),
        ("c", 'u += system("[ -f history ] && rm history && echo first > history");'),
        ("c", 'remove("history"), u += access("history", F_OK);'),
        ("f90", f'{FORTRAN_OPEN}, status="old"); close (10, status="delete")'),
        ("f90", f'{FORTRAN_OPEN}, status="replace"); close (10)'),
        ("f90", f'{FORTRAN_OPEN}); read (10, *, iostat=status) u; close (10, status="delete")'),
        ("f90", f'{FORTRAN_OPEN}); {READ_SIZE}; close (10, status="delete")'),
        ("c", 'if (!access("history", F_OK)) rename("history", "backup");'),
        ("c", 'stat("history", &status), u += ftruncate(open("history", O_RDWR | O_CREAT, 0), 0);'),
        pytest.param(
            *("f90", ""),
            marks=pytest.mark.xfail(reason="EXEC-4: this OPEN may also append", strict=True),
        ),
    ],
    ids=[
        "access",
        "stat",
        "shell",
        "removed_first",
        "delete",
        "replace",
        "read",
        "size",
        "backup",
        "ftruncate",
        "overwrite",
    ],
)
def test_model_may_test_for_old_output_and_replace_it(sandbox, suffix, text):
    build_testing_model(sandbox, suffix, text)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)
    assert (sandbox.current_directory / "history").read_text() == "2.5\n"


@pytest.mark.parametrize(
    ("suffix", "text"),
    [
        ("c", "u++"),
        ("c", 'u += fgetc(file = fopen("history", "r")), fclose(file), remove("history")'),
        ("c", 'u += link("history", "backup"), remove("history")'),
        ("c", 'u += system("gzip history")'),
    ],
    ids=["append", "read", "link", "gzip"],
)
def test_model_that_needs_the_content_of_a_tested_file_is_stopped(sandbox, suffix, text):
    if suffix == "c":
        text = f'if (!stat("history", &status)) {text};'
    build_testing_model(sandbox, suffix, text)
    assert_error(run_job(sandbox), "tests for 'history'")


def test_old_output_stays_removed_after_a_resume(sandbox):
    (sandbox.current_directory / "history").write_text("2.5\n")
    step = 'if (!rank && !access("history", F_OK)) u += 1 + remove("history");'
    build_gated_model(sandbox, uses_client=False, step=step)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_with_resume(sandbox), expected)


def test_missed_input_that_is_read_after_a_collective_is_reported(sandbox):
    (sandbox.current_directory / "history").write_text("2.5\n")
    step = "if (rank == 0) read (10, *, iostat=status) u"
    build_model(sandbox, "f90", setup=f"if (rank == 0) {FORTRAN_OPEN})", step=step)
    assert_error(run_job(sandbox), "tests for 'history'")
