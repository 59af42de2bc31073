"""An image keeps the environment of its model, and stores no secret of it in clear."""

import shutil

import pytest

from tests.compiled.slow_models import build_gated_model, run_and_stop_job
from tests.sandbox.compiled_models import run_job
from tests.sandbox.harness import read_files

NAME = "PASSIVE_TRACER_COUNT"
SECTIONS_BY_USE = {
    "pointer": {"setup": f'char *text = getenv("{NAME}");', "end": "u += atoi(text);"},
    "late read": {"end": f'u += atoi(getenv("{NAME}"));'},
    "child": {"end": f'u += system("exit ${NAME}");'},
}


def stop_job_and_remove_variable(sandbox, **sections):
    sandbox.environment[NAME] = "3"
    expected = build_gated_model(sandbox, **sections)
    run_and_stop_job(sandbox)
    del sandbox.environment[NAME]
    return expected


@pytest.mark.parametrize("use", SECTIONS_BY_USE)
def test_variable_keeps_its_value_at_a_resume(sandbox, use):
    expected = stop_job_and_remove_variable(sandbox, **SECTIONS_BY_USE[use])
    sandbox.assert_output(run_job(sandbox), expected)


@pytest.mark.parametrize("use", SECTIONS_BY_USE)
def test_resume_with_another_token_needs_a_variable_that_is_used(sandbox, use):
    expected = stop_job_and_remove_variable(sandbox, **SECTIONS_BY_USE[use])
    sandbox.environment["TIDEOVER_TOKEN"] += "0"
    launcher = run_job(sandbox)
    assert launcher.returncode == 1
    assert f"the environment variable {NAME}" in launcher.stderr_path.read_text()
    sandbox.environment[NAME] = "3"
    sandbox.assert_output(run_job(sandbox), expected)


@pytest.mark.parametrize(
    ("end", "options"),
    [("", ()), ('u += system("true");', ("--ignore-check", "environment"))],
    ids=["unused", "ignored"],
)
def test_resume_with_another_token_needs_no_other_variable(sandbox, end, options):
    expected = stop_job_and_remove_variable(sandbox, end=end)
    sandbox.environment["TIDEOVER_TOKEN"] += "0"
    sandbox.assert_output(run_job(sandbox, *options), expected)


def test_value_is_not_stored_whatever_its_name(sandbox):
    sandbox.environment |= {"LAB_DOOR_CODE": "private-value", "SITE": "value-that-is-read"}
    build_gated_model(sandbox, step='u += *getenv("SITE");')
    run_and_stop_job(sandbox)
    stored = b"".join(read_files(sandbox.store).values())
    assert b"LAB_DOOR_CODE=" in stored
    assert b"private-value" not in stored
    assert b"value-that-is-read" not in stored


@pytest.mark.parametrize("directory", ['getenv("TMPDIR")', "first_directory"])
def test_scratch_file_can_be_created_on_a_node_with_another_tmpdir(sandbox, directory):
    setup = 'char *first_directory = strdup(getenv("TMPDIR"));'
    end = f'sprintf(path, "%s/scratchXXXXXX", {directory}), u += mkstemp(path) < 0;'
    expected = build_gated_model(sandbox, setup=setup, end=end)
    run_and_stop_job(sandbox)
    shutil.rmtree(sandbox.root / "tmp")
    (sandbox.root / "other-tmp").mkdir()
    sandbox.environment["TMPDIR"] = str(sandbox.root / "other-tmp")
    sandbox.assert_output(run_job(sandbox), expected)
