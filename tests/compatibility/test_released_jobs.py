"""A job that a release has stopped resumes with the same final bits, in every mode."""

import json
import subprocess
from pathlib import Path

import psutil
import pytest

from tests.compiled import builds
from tests.compiled.gated_models import assert_reference_result, prepare_job, read_steps
from tests.compiled.slow_models import build_gated_model
from tests.compiled.test_image_faults import FORCING, IGNORED_TRACES
from tests.compiled.test_inexact_restarts import MARKER_OPTIONS, build_marker_model
from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import read_files, wait_until
from tests.end_to_end.test_library_files import write_veros_program
from tests.sandbox import compiled_models
from tests.sandbox.compiled_models import run_job
from tests.sandbox.harness import TIDEOVER
from tests.sandbox.releases import RELEASES, RESUME_OPTIONS, install_release
from tests.store.gates import WAIT_FOR_GATE, open_gate
from tideover.agent.startup.program import describe_differences
from tideover.rank.compiled.process_files import list_mappings


def run_and_stop_release(sandbox, release, store, arguments, is_ready):
    """Run a job with `release` until `is_ready()`, and stop it."""
    executable, location = install_release(release), ("--store", store, "--job", "job")
    launcher = sandbox.start_command(executable, "run", *location, *arguments)
    wait_until(lambda: is_ready() or launcher.has_exited(), "steps of the release")
    assert sandbox.start_command(executable, "stop", *location).wait_for_exit() == 0
    assert launcher.wait_for_exit() == 130, launcher.describe_result()


def list_model_files(job):
    """Return the files that the models map. An upgrade removes the release's client library."""
    paths = [
        Path(mapping.name)
        for node in job.wait_for_status(lambda status: status.state == "running").nodes
        for process in psutil.Process(node.pid).children(recursive=True)
        for mapping in list_mappings(process.pid)
    ]
    assert any(path.is_relative_to(job.directory) for path in paths)
    return paths


def stop_and_resume_model(job, sandbox, release, arguments):
    """Return after this version has resumed the job, survived a loss and finished it."""
    sandbox.environment, sandbox.current_directory = job.environment, job.directory
    arguments = ["--nodes", 2, "--ranks-per-node", 2, *prepare_job(job), *arguments]
    run_and_stop_release(
        sandbox, release, job.store_path, arguments, lambda: len(read_steps(job, 0)) > 20
    )
    step_count = len(read_steps(job, 0))
    job.start(*arguments)
    wait_until(lambda: len(read_steps(job, 0)) > step_count + 3, "steps after the resume")
    assert read_steps(job, 0)[step_count][1] > 10
    release_directory = install_release(release).parents[1]
    assert not [path for path in list_model_files(job) if path.is_relative_to(release_directory)]
    gated.kill(gated.find_node(job.wait_for_status(lambda status: status.state == "running"), 2))
    gated.open_gate(job)
    job.finish()


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("has_client", [True, False], ids=["client", "marker"])
def test_model_with_restart_files_resumes(job, sandbox, release, has_client):
    arguments = builds.C_MODEL.build(job.directory, has_client=has_client)
    stop_and_resume_model(job, sandbox, release, [*arguments, 3])
    assert_reference_result(job, builds.C_MODEL, 4, 3)


@pytest.mark.parametrize("release", RELEASES[1:])
def test_process_images_resume(job, sandbox, release):
    executable = builds.build_unmodified(job.directory, "process_state.c")
    arguments = [*IGNORED_TRACES, *builds.write_inputs(job, FORCING), "--exec", executable, 0, 5000]
    stop_and_resume_model(job, sandbox, release, arguments)
    files = read_files(job.output_path)
    command = [executable, len(files["records.0"]) // 8]
    assert files == builds.run_reference(job, builds.WHEEL_PROGRAMS, 4, command, FORCING)[0]


@pytest.mark.parametrize("release", RELEASES)
def test_python_program_resumes(sandbox, release):
    sandbox.write_program(
        setup="""
        np.random.seed(comm.rank)
        state["generator"] = np.random.default_rng(comm.rank)
        log = open(output_directory / f"log_{comm.rank}.txt", "a")
        """,
        step="""
        state["u"] += state["generator"].random(4) + np.random.random()
        print(step, state["u"].sum().hex(), file=log)
        print("step", step, flush=True)
        """,
        step_count=400,
    )
    expected = sandbox.run_reference()
    arguments = ("model.py", sandbox.step_seconds)
    run_and_stop_release(
        sandbox,
        release,
        sandbox.store,
        arguments,
        lambda: "step 10" in sandbox.commands[1].stdout_path.read_text(),
    )
    launcher = sandbox.start_launcher(*RESUME_OPTIONS[release])
    sandbox.assert_output(launcher, expected)
    assert "resumed from step" in launcher.stderr_path.read_text()
    assert sandbox.run_tideover("check").returncode == 0


def test_first_release_job_resumes_only_if_the_user_accepts_its_checkpoint(sandbox):
    """OPS-44. `history` reaches only a file after the last step, so no rehearsal misses it."""
    sandbox.write_program(
        setup="history = []",
        step=f"history.append(step)\n{WAIT_FOR_GATE}",
        end='np.save(output_directory / f"history_{comm.rank}.npy", history)',
    )
    sandbox.step_seconds = 0
    arguments = ("model.py", 0)
    run_and_stop_release(
        sandbox,
        "bf84b0a",
        sandbox.store,
        arguments,
        lambda: (sandbox.query_coordinator().get("step") or 0) >= 10,
    )
    open_gate(sandbox)
    for _ in range(2):
        launcher = sandbox.start_launcher()
        assert launcher.wait_for_exit() == 1, launcher.describe_result()
        assert "--ignore-check upgrade" in launcher.stderr_path.read_text()
    launcher = sandbox.start_launcher("--ignore-check", "upgrade")
    assert launcher.wait_for_exit() == 0, launcher.describe_result()


@pytest.mark.parametrize("release", RELEASES)
def test_veros_resumes(sandbox, release):
    write_veros_program(sandbox, 'print("step", variables.itt, flush=True)')
    expected = sandbox.run_reference()
    run_and_stop_release(
        sandbox,
        release,
        sandbox.store,
        ("model.py", sandbox.step_seconds),
        lambda: "step 5" in sandbox.commands[1].stdout_path.read_text(),
    )
    launcher = sandbox.start_launcher(*RESUME_OPTIONS[release])
    sandbox.assert_output(launcher, expected)
    assert "resumed from step" in launcher.stderr_path.read_text()


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("name", ["acc", "stencil"])
def test_example_has_the_identity_of_the_release(sandbox, release, name):
    """Another identity would refuse the resume of the release's job."""
    code = (
        "import json, tideover.agent.startup.program as p;"
        f"program = p.Program('tideover.examples.{name}', True, ());"
        "print(json.dumps(p.compute_identity(program, ())))"
    )
    expected, actual = (
        json.loads(subprocess.check_output([Path(executable).with_name("python"), "-c", code]))
        for executable in (install_release(release), TIDEOVER)
    )
    assert describe_differences(expected, actual) == []


@pytest.mark.xfail(reason="EXEC-35: an image holds the client library of its release", strict=True)
def test_resumed_image_has_the_fixes_of_the_client_library(sandbox):
    """The fix of EXEC-23 stands for those of K34, PUB-10, EXEC-24 and EXEC-32."""
    expected = build_gated_model(sandbox, end='u += system("kill -TERM $$");')
    run_and_stop_release(
        sandbox,
        "6543837",
        sandbox.store,
        ("--exec", sandbox.root / "model"),
        lambda: "gate" in sandbox.commands[1].stdout_path.read_text(),
    )
    (sandbox.root / "gate").unlink()
    sandbox.assert_output(run_job(sandbox), expected)


def test_marker_job_of_a_release_is_not_repeated_for_a_replaced_file(sandbox):
    step = f"""
    if (!rank && step % 180 == 10) fprintf(file = fopen("latest", "w"), "%a", u), fclose(file);
    if (step > 40 && !access("{sandbox.root}/gate", F_OK)) puts("gate"), usleep(300000);
    """
    build_marker_model(sandbox, step=step, step_seconds=0)
    expected = compiled_models.run_reference(sandbox)
    (sandbox.root / "gate").touch()
    run_and_stop_release(
        sandbox,
        "6543837",
        sandbox.store,
        (*MARKER_OPTIONS, "--exec", sandbox.root / "model"),
        lambda: "gate" in sandbox.commands[1].stdout_path.read_text(),
    )
    (sandbox.root / "gate").unlink()
    sandbox.assert_output(launcher := run_job(sandbox, *MARKER_OPTIONS), expected)
    assert "repeating the run" not in launcher.stderr_path.read_text()
