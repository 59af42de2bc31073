"""The temporary files of a job that starts from another job's checkpoint (TOOL-23)."""

import pytest

from tests.archive.test_changed_constants import run_extension
from tests.harness.operations import require_success

WRITE_PART = '(scratch / f"part_{step}").write_text("1")'
COUNT_PARTS = 'value = 1 + len(list(scratch.glob("part_*")))'
CASES = {
    "directory": ("scratch = pathlib.Path(tempfile.mkdtemp())", f"{WRITE_PART}; {COUNT_PARTS}"),
    "process_directory": (
        'scratch = pathlib.Path(f"scratch_{os.getpid()}"); scratch.mkdir()',
        f"{WRITE_PART}; {COUNT_PARTS}",
    ),
    "open_file": (
        'scratch = tempfile.TemporaryFile("w+")',
        'scratch.write("1"); scratch.seek(0); value = 1 + scratch.read().count("1")',
    ),
}
IMPORTS = "import pathlib, tempfile\n"


@pytest.mark.xfail(reason="TOOL-23", raises=AssertionError, strict=True)
@pytest.mark.parametrize("name", CASES)
def test_new_steps_find_the_files_of_the_source(job, name):
    setup, step = CASES[name]
    assert run_extension(job, IMPORTS + setup, step) == [2, 3, 4, 5]


def test_open_file_that_only_setup_writes_has_the_new_content(job):
    setup = 'file = tempfile.NamedTemporaryFile("w"); file.write(str(FACTOR)); file.flush()'
    step = "value = pathlib.Path(file.name).read_text()"
    assert run_extension(job, IMPORTS + setup, step) == [1, 1, 2, 2]


def test_files_of_the_source_are_not_changed(job):
    setup = CASES["process_directory"][0]
    run_extension(job, IMPORTS + setup, 'value = (scratch / "last").write_text(str(step))')
    paths = job.directory.glob("scratch_*/last")
    assert sorted(path.read_text() for path in paths) == ["3", "5"]


def test_state_may_name_a_file_of_step_0_of_the_source(job):
    options = ("--nodes=1", "--spares=0")
    setup = IMPORTS + 'state["paths"] = []'
    step = """
    with tempfile.NamedTemporaryFile("w", delete=False) as file:
        file.write(str(step)); state["paths"].append(file.name)
    """
    end = '(output_directory / "all").write_text("".join(open(x).read() for x in state["paths"]))'
    for step_count, option in ((3, "--job=source"), (5, "--restart-from=source")):
        job.write_program(setup, step, end, step_count)
        require_success(job.start_model(*options, option), "the job finishes")
    assert job.read_output()["all"] == b"01234"


def test_removed_cache_is_computed_with_the_new_constant(job):
    options = ("--nodes=1", "--spares=0")
    setup = IMPORTS + 'FACTOR = "{}"; cache = pathlib.Path(tempfile.gettempdir(), "table")'
    step = """
    if step > 0 and not cache.exists():
        cache.write_text(FACTOR)
    """
    end = '(output_directory / "factor").write_text(cache.read_text()); cache.unlink()'
    for factor, option in ((1, "--job=source"), (2, "--restart-from=source")):
        job.write_program(setup.format(factor), step, end, step_count=3 * factor)
        require_success(job.start_model(*options, option), "the job finishes")
    assert job.read_output()["factor"] == b"2"
