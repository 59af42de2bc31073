"""A finished job does not present its output as the result of other inputs."""

import shlex

import pytest

OPTIONS = ("-n", 1, "--spares", 0)


def run_script(job, script, *options, stdin="", **variables):
    """Return the exit code and the standard error of `tideover run`, with a piped `stdin`."""
    prefix = ("sh", "-c", f'printf %s {shlex.quote(stdin)} | "$@"', "sh")
    launcher = job.start(*OPTIONS, *options, "sh", "-ec", script, prefix=prefix, **variables)
    return launcher.wait(), launcher.stderr


def replace_with_link(path, target):
    path.unlink()
    path.symlink_to(target)


@pytest.mark.parametrize("is_cleaned", [False, True], ids=["kept", "cleaned"])
def test_each_kind_of_changed_input_is_refused(job, is_cleaned):
    directory, script = job.directory, "cat - link empty plain ~/home $TMPDIR/staged >result"
    paths = [
        directory / "first",
        directory / "plain",
        job.root / "home/home",
        job.root / "tmp/staged",
    ]
    for path in paths:
        path.write_text("dt = 1")
    (directory / "second").write_text("dt = 2")
    for name in ("empty", "unused"):
        (directory / name).touch()
    (directory / "link").symlink_to("first")
    assert run_script(job, script, stdin="5")[0] == 0
    if is_cleaned:
        job.run_command("clean", "--final-state")
    (directory / "unused").write_text("new")
    assert run_script(job, script, stdin="5")[0] == 0
    code, error = run_script(job, script, stdin="6")
    assert (code, "another standard input" in error) == (1, True), error

    replace_with_link(directory / "link", "second")
    replace_with_link(directory / "plain", "second")
    for path in (directory / "empty", *paths[2:]):
        path.write_text("dt = 2")
    code, error = run_script(job, script, stdin="5")
    assert (code, "5 of the files that it read have changed" in error) == (1, True), error


def test_agent_refuses_a_changed_input(job):
    (job.directory / "rate").write_text("1")
    command = ("--nodes", 1, "-n", 1, "cp", "rate", "result")
    for _ in range(2):
        assert job.start_agent(*command).wait() == 0
    (job.directory / "rate").write_text("2")
    agent = job.start_agent(*command)
    assert agent.wait() == 1
    assert "have changed" in agent.stderr


def test_exported_value_is_compared_unless_it_is_a_credential(job):
    script, options = (
        "echo $RATE >result",
        ("-x", "RATE", "-x", "API_TOKEN", "-x", "OMP_NUM_THREADS"),
    )
    assert run_script(job, script, *options, RATE="1", API_TOKEN="a")[0] == 0
    assert run_script(job, script, *options, RATE="1", API_TOKEN="b")[0] == 0
    code, error = run_script(job, script, *options, RATE="2", API_TOKEN="a")
    assert (code, "-x RATE" in error) == (1, True), error


@pytest.mark.xfail(strict=True, reason="KB-8: only the variables of -x and -env are compared")
def test_inherited_value_is_compared(job):
    assert run_script(job, "echo $RATE >result", RATE="1")[0] == 0
    assert run_script(job, "echo $RATE >result", RATE="2")[0] == 1
