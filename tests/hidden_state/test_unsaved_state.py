"""Hidden state in libraries and in the environment is saved or found, whatever is exempted."""

from tests.sandbox.jobs import run_until_stopped


def test_library_global_that_reaches_only_output(sandbox):
    sandbox.write_program(
        setup="os.call_count = 0",
        step="os.call_count += 1",
        end='np.save(output_directory / f"count_{comm.rank}.npy", os.call_count)',
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.run_with_reclaim(), expected)


def test_changed_environment_parameter_with_name_of_credential(sandbox):
    sandbox.write_program(step='state["u"] += float(os.environ["RUN_KEY"]) * step')
    sandbox.environment["RUN_KEY"] = "1"
    expected = sandbox.run_reference()
    run_until_stopped(sandbox)
    sandbox.environment["RUN_KEY"] = "2"
    sandbox.assert_output_or_error(sandbox.start_launcher(), expected, "RUN_KEY")


def test_ignore_divergence_keeps_input_check(sandbox):
    (path := sandbox.current_directory / "rate.txt").write_text("1")
    sandbox.write_program(step='state["u"] += np.loadtxt("rate.txt")')
    expected = sandbox.run_reference()
    run_until_stopped(sandbox, "--ignore-divergence")
    path.write_text("2")
    launcher = sandbox.start_launcher("--ignore-divergence")
    sandbox.assert_output_or_error(launcher, expected, "rate.txt")
    assert "--ignore-divergence" not in launcher.stderr_path.read_text()


def test_each_exemption_keeps_other_checks(sandbox):
    sandbox.write_program(
        setup="numbers = (index for index in range(99))",
        step='state["u"] += next(numbers)',
        step_count=20,
    )
    launcher = sandbox.start_launcher("--ignore-divergence", "--ignore-check", "files")
    assert launcher.wait_for_exit() == 1, launcher.describe_result()
    assert "resume with --ignore-check variables" in launcher.stderr_path.read_text()
    options = ("--spares", 0, "--ignore-divergence", "--ignore-check", "variables")
    launcher = sandbox.start_launcher(*options)
    assert launcher.wait_for_exit() == 0, launcher.describe_result()
