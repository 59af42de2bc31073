"""`--input` with a directory. See the README's known issues."""

import pytest


@pytest.mark.xfail(reason="TOOL-10", strict=False)
@pytest.mark.parametrize("writes_bytecode", [True, False], ids=["bytecode", "control"])
def test_job_with_own_module_in_input_directory_survives_reclaim(sandbox, writes_bytecode):
    (sandbox.current_directory / "physics.py").write_text("GRAVITY = 9.81\n")
    sandbox.write_program(setup="import physics")
    expected = sandbox.run_reference()
    sandbox.environment.pop("PYTHONPYCACHEPREFIX", None)
    sandbox.environment["PYTHONDONTWRITEBYTECODE"] = "" if writes_bytecode else "1"
    sandbox.assert_output(sandbox.run_with_reclaim("--input", "."), expected)
