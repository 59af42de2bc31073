"""A change of a file that a model reads stops the job until it is undone."""

import copy
import os
import re
import signal
import time
from pathlib import Path

import pytest

from tests.compiled import builds
from tests.compiled.gated_models import assert_reference_result, prepare_job, read_steps
from tests.end_to_end import gated_jobs as gated
from tests.end_to_end.harness import wait_until
from tideover.rank.compiled.inputs import MAX_SMALL_INPUT_BYTES
from tideover.rank.failures import DivergenceError
from tideover.rank.files.fingerprints import Fingerprints
from tideover.rank.files.input_files import InputFiles
from tideover.rank.files.ledger import FileLedger
from tideover.rank.files.outside_logs import OutsideLogs
from tideover.rank.files.scope import FileScope
from tideover.rank.files.system_call_filter import FileRequest
from tideover.rank.files.temporary_files import TemporaryFiles
from tideover.rank.files.written_files import WrittenFiles

# Mode bits do not restrict root, whose inputs would therefore be copied and never linked.
ACCESS_PATCH = """
import os
check_access = os.access
os.access = lambda path, mode, **options: check_access(path, mode, **options) and (
    mode != os.W_OK or bool(os.stat(path).st_mode & 0o222)
)
"""


def test_edits_during_the_job_and_before_a_resume_are_refused(job):
    model = builds.C_MODEL
    executable = model.build(job.directory, has_client=True)[-1]
    velocity_path, modules_path = job.directory / "velocity", job.directory / "modules"
    modules_path.write_text("mpich")
    wrapper = job.directory / "wrapper.sh"
    optional_path = job.directory / "optional"
    wrapper.write_text(
        f"#!/bin/sh\n[ -e {optional_path} ] && . {optional_path}\n"
        f"ln -sf {velocity_path} .\nexec {executable} 1000\n"
    )
    wrapper.chmod(0o755)
    arguments = ["--nodes", 1, "--spares", 0, *prepare_job(job)]
    arguments += ["--input", "modules", "--exec", wrapper]

    def assert_refused(launcher, name, event="has changed"):
        assert launcher.wait() == 1
        assert re.search(f"{name!r}, which .* reads, {event}", launcher.stderr), launcher.stderr

    # The rollback starts no new driver, so no agent compares the job's identity.
    launcher = job.start(*arguments)
    job.wait_for_status(lambda status: status.committed_step > 2)
    modules_path.write_text("intel")
    os.kill(read_steps(job, 0)[-1][0], signal.SIGKILL)
    assert_refused(launcher, "modules")
    modules_path.write_text("mpich")

    # The identity has neither of these files.
    for path in (velocity_path, executable):
        content = path.read_bytes()
        path.write_bytes(content + b"1")
        assert_refused(job.start(*arguments), path.name)
        path.write_bytes(content)

    optional_path.touch()
    assert_refused(job.start(*arguments), "optional", "has appeared")
    optional_path.unlink()

    gated.open_gate(job)
    job.start(*arguments)
    job.finish()
    assert_reference_result(job, model, 1, 1000)


def test_edit_of_a_linked_input_while_the_model_runs_is_refused(job):
    model, path = builds.C_MODEL, job.directory / "bathymetry"
    (patch_directory := job.directory / "site-packages").mkdir()
    (patch_directory / "sitecustomize.py").write_text(ACCESS_PATCH)
    job.environment["PYTHONPATH"] = str(patch_directory)
    path.write_bytes(bytes(MAX_SMALL_INPUT_BYTES + 1))
    arguments = ["--nodes", 1, "--spares", 0, *prepare_job(job), "--input", path.name]
    arguments += [*model.build(job.directory, has_client=True), 1000]

    with open(path, "r+b", buffering=0) as file:
        path.chmod(0o444)
        launcher = job.start(*arguments)
        job.wait_for_status(lambda status: status.committed_step > 2)
        assert Path(f"/proc/{read_steps(job, 0)[-1][0]}/cwd/{path.name}").is_symlink()
        os.pwrite(file.fileno(), b"\1", 0)
        assert launcher.wait() == 1
        assert re.search("'bathymetry', which .* reads, has changed", launcher.stderr)
        os.pwrite(file.fileno(), b"\0", 0)

    gated.open_gate(job)
    job.start(*arguments)
    job.finish()
    assert_reference_result(job, model, 1, 1000)


def test_launch_may_read_a_cache_of_a_rolled_back_step_but_no_other_new_file(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    scope = FileScope([], [])
    inputs = InputFiles(scope, Fingerprints(1), 0, os.getpid())
    logs = OutsideLogs(bytes(tmp_path / "substitutes"), os.getpid(), is_repeated=False)
    temporary_files = TemporaryFiles(scope, 0, os.getpid())
    ledger = FileLedger(
        scope, inputs, WrittenFiles(scope, None), logs, temporary_files, is_strict=True
    )

    def open_file(name, flags):
        ledger.observe(FileRequest("open", [bytes(tmp_path / name)], flags), 1, lambda _: None)
        os.close(os.open(name, flags))

    def launch_and_read(name):
        def is_newer():
            Path(name).touch()
            return inputs.record.setup_end_ns < os.stat(name).st_ctime_ns < time.time_ns()

        wait_until(is_newer, "the next clock tick")
        ledger.begin_launch()
        open_file(name, os.O_RDONLY)
        ledger.end_launch()

    ledger.begin_launch()
    ledger.end_launch()
    for name in ("table_1", "restart_1"):
        open_file(name, os.O_WRONLY | os.O_CREAT)
    open_file("table_1", os.O_RDONLY)

    launch_and_read("table_2")
    with pytest.raises(DivergenceError, match=r"'restart_2', which .* has appeared"):
        launch_and_read("restart_2")


def test_rollback_to_the_beginning_finds_no_new_input(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "namelist").touch()
    inputs = InputFiles(FileScope([], []), Fingerprints(1), 0, os.getpid())
    first_record = copy.deepcopy(inputs.record)
    inputs.begin_launch()
    inputs.add(path := bytes(tmp_path / "namelist"), os.getpid(), is_setup=False)
    inputs.end_launch(())

    inputs.restore(first_record, (), ())

    assert inputs.record.setup_paths == {path}
