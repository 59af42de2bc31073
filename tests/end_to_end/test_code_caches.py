"""Bytecode differs between machines, and stands in for sources that are then never read."""

import shutil
import sys

import pytest

OPTIONS = ("-n", 1, "--spares", 0)


def compile_modules(job, location, **sources):
    """Return the directory of the modules, and that of their bytecode."""
    directory = job.root / "library" if location == "library" else job.directory
    directory.mkdir(exist_ok=True)
    cache_directory = directory / "__pycache__"
    job.environment.pop("PYTHONPYCACHEPREFIX", None)
    job.environment["PYTHONPATH"] += f":{directory}"
    if location == "prefix":
        job.environment["PYTHONPYCACHEPREFIX"] = str(cache_directory := job.directory / "bytecode")
    for name, source in sources.items():
        (directory / f"{name}.py").write_text(source)
    paths = [directory / f"{name}.py" for name in sources]
    assert job.start_process(sys.executable, "-m", "py_compile", *paths).wait() == 0
    assert list(cache_directory.rglob("*.pyc"))
    return directory, cache_directory


@pytest.mark.parametrize("location", ["launch", "library", "prefix"])
def test_finished_job_is_refused_after_an_edit_of_a_compiled_module(job, location):
    """OPS-602"""
    directory, _ = compile_modules(job, location, parameters="VALUE = 1\n", unused="VALUE = 1\n")
    (job.directory / "model.py").write_text("import parameters\n")
    assert job.start(*OPTIONS, "model.py").wait() == 0
    (directory / "unused.py").write_text("VALUE = 2\n")
    (directory / "parameters.py").touch()
    assert job.start(*OPTIONS, "model.py").wait() == 0
    (directory / "parameters.py").write_text("VALUE = 2\n")

    assert job.start(*OPTIONS, "model.py").wait() == 1
    assert "parameters.py" in job.launcher.stderr


@pytest.mark.parametrize("location", ["launch", "library"])
@pytest.mark.parametrize("is_edited", [False, True])
def test_late_import_reads_the_source_if_the_bytecode_is_lost(job, location, is_edited):
    """OPS-603. The source is an input like any other."""
    directory, cache_directory = compile_modules(job, location, early="", late="VALUE = 1\n")
    end = "import late; open('late.txt', 'w').write(str(late.VALUE))"
    job.write_program(step_count=20, setup="import early", end=end, is_held=True)
    launcher = job.start_model(*OPTIONS)
    job.wait_for_step(2)
    job.run_command("stop")
    launcher.wait()
    shutil.rmtree(cache_directory)
    if is_edited:
        (directory / "late.py").write_text("VALUE = 2\n")

    launcher = job.start_model(*OPTIONS)
    job.gates.release()

    assert launcher.wait() == int(is_edited), launcher.describe_result()
    if is_edited:
        assert "late.py' is not as the job first saw it" in launcher.stderr
    else:
        assert job.read_output()["late.txt"] == b"1"
