"""Directories that set-up creates outside the output directory."""

import pytest

from tests.sandbox.jobs import stop_and_resume_job


@pytest.mark.xfail(reason="K30: every process of a rank draws the same name", strict=True)
def test_resume_accepts_directory_named_with_urandom(sandbox):
    sandbox.write_program(setup="import os\nos.mkdir(os.urandom(8).hex())")
    expected = sandbox.run_reference()
    sandbox.assert_output(stop_and_resume_job(sandbox, step=12), expected)
