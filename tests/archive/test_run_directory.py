"""An extension starts with its source's run directory."""

import json
import os
import random
import shutil
import textwrap
from pathlib import Path

import pytest

from tests.archive import tree_operations
from tests.archive.test_restart import OPTIONS, run_job
from tests.archive.tree_operations import apply_random_operations, create_inputs, describe_tree
from tideover.archive.importer import _pair_directories
from tideover.errors import ConfigurationError
from tideover.filesystem.settings import FileServerSettings

pytestmark = pytest.mark.usefixtures("kernel_support")

SEEDS = os.environ.get("CHAIN_SEEDS", "").split()
HEADER = """
import json, sys
import tideover
from tree_operations import apply_operation, describe_tree
job = tideover.init()
comm, years, year = job.comm, json.load(open("years.json")), int(sys.argv[1])

def apply_operations(operations):
    for index, operation in enumerate(operations):
        if index % comm.size == comm.rank:
            apply_operation(*operation)
        comm.Barrier()
"""
# A description looks every name up, so some years leave the inputs without a record.
FOOTER = """
if comm.rank == 0 and year % 2 == 0:
    print(json.dumps(describe_tree()))
"""
STEPS = """
apply_operations(years[0])
job.run(lambda state, step: apply_operations(years[step + 1]), {}, step_count=year)
"""


@pytest.fixture
def plain_directory(job, monkeypatch):
    """The current directory. It has the same inputs as the launch directory."""
    shutil.copy(tree_operations.__file__, job.directory)
    (job.root / "plain").mkdir()
    for directory in (job.directory, job.root / "plain"):
        monkeypatch.chdir(directory)
        create_inputs()


def run_year(job, year, *options):
    """Run the job that follows `year - 1`, and compare it with the current directory."""
    source = ["--restart-from", f"year-{year - 1}"] * (year > 1)
    arguments = ["--job", f"year-{year}", *OPTIONS, *source, *options, "model.py", year]
    output = job.run_command("run", *arguments)
    if year % 2 == 0:
        assert json.loads(output) == describe_tree()
    if year > 1:
        shutil.rmtree(job.store_path / f"year-{year - 1}")


def stage_files(job, generator, year):
    """Put new files at paths that the launch directory has or could have, and the tree lacks."""
    directories = sorted(Path(path) for path, _, _ in os.walk(job.directory / "tree"))
    for directory in generator.sample(directories, 4):
        host_path = directory / generator.choice(["b", "c", f"staged-{year}"])
        path = host_path.relative_to(job.directory)
        parents = [item for item in reversed(path.parents) if os.path.lexists(item)]
        if os.path.lexists(path) or any(item.is_symlink() or not item.is_dir() for item in parents):
            continue
        for parent in reversed(path.parents):
            if not parent.exists():
                parent.mkdir()
                shutil.copymode(job.directory / parent, parent)
        host_path.unlink(missing_ok=True)
        for item in (host_path, path):
            item.write_text(f"staged for {year}")


@pytest.mark.parametrize("seed", SEEDS or ["8", "11"])
@pytest.mark.usefixtures("plain_directory")
def test_chain_of_jobs_equals_one_directory(job, seed):
    (job.directory / "model.py").write_text(f"{HEADER}apply_operations(years[-1]){FOOTER}")
    generator = random.Random(seed)
    for year, node_count in enumerate([2, 1, 3, 2], 1):
        operations = apply_random_operations(generator, 12)
        (job.directory / "years.json").write_text(json.dumps([operations]))
        run_year(job, year, "--nodes", node_count)
        stage_files(job, generator, year + 1)


@pytest.mark.parametrize("seed", SEEDS or ["13", "16"])
@pytest.mark.usefixtures("plain_directory")
def test_chain_of_jobs_with_steps_equals_one_directory(job, seed):
    (job.directory / "model.py").write_text(HEADER + STEPS + FOOTER)
    generator = random.Random(seed)
    years = [apply_random_operations(generator, 10)]
    for year in range(1, 5):
        years.append(apply_random_operations(generator, 10))
        (job.directory / "years.json").write_text(json.dumps(years))
        run_year(job, year)


def run_script(job, name, script, *options):
    arguments = ["--job", name, *OPTIONS, "-n", 1, *options, "--exec", "sh", "-ec", script]
    return job.try_command("run", *arguments)


def write_files(job, files):
    for name, text in files.items():
        (path := job.directory / name).parent.mkdir(exist_ok=True)
        path.write_text(text)


def test_restart_directories_are_rotated_and_staged_files_are_seen_or_named(job):
    write_files(job, dict.fromkeys(["INPUT/old", "RESTART/old", "run.nml", "cold-start"], "1"))
    script = """
    mv RESTART RESTART.1; mkdir RESTART; echo 1 > RESTART/new; rm -r INPUT; mv RESTART INPUT
    mv run.nml used.nml; rm cold-start; chmod 750 .
    """
    assert run_script(job, "source", script).returncode == 0
    write_files(job, {"run.nml": "2", "INPUT/forcing": "2", "cold-start": "1", "used.nml": "3"})
    script = "echo $(find . -type f | sort) $(cat run.nml used.nml) $(stat -c %a .)"
    command = run_script(job, "next", script, "--restart-from", "source")
    expected = "./INPUT/forcing ./INPUT/new ./RESTART.1/old ./run.nml ./used.nml 21 750\n"
    assert command.stdout == expected, command.stderr
    hidden_text, visible_text = command.stderr.split("new or modified")[1].split("The program sees")
    assert "/cold-start" in hidden_text and "/used.nml" in hidden_text
    assert "/run.nml" in visible_text and "/INPUT/forcing" in visible_text


def test_copy_of_the_launch_directory_revives_no_removed_input(job):
    write_files(job, {"RESTART/old": "1"})
    assert run_script(job, "source", "rm -r RESTART; mkdir RESTART").returncode == 0
    job.directory = job.copy_launch_directory()
    os.utime(job.directory / "RESTART" / "old", (5, 5))
    command = run_script(job, "next", "find . -mindepth 1", "--restart-from", "source")
    assert command.stdout == "./RESTART\n", command.stderr


def test_moved_input_comes_from_the_output_once_the_host_lacks_it(job):
    (job.directory / "forcing").write_bytes(data := random.Random(0).randbytes(17 << 20))
    assert run_script(job, "source", "mv forcing used").returncode == 0
    (job.directory / "forcing").write_bytes(bytes(len(data)))
    script = "cmp -n 99 forcing /dev/zero"
    files = run_job(job, "next", *OPTIONS, "--restart-from", "source", "--exec", "sh", "-c", script)
    assert files == {"used": data}
    (job.store_path / "source" / "output" / "used").write_bytes(bytes(len(data)))
    command = run_script(job, "other", "true", "--restart-from", "source")
    assert command.returncode == 1 and "forcing, which this machine no longer" in command.stderr


def test_corrected_command_is_accepted_and_a_file_staged_since_is_named(job):
    write_files(job, {"run.nml": "1"})
    assert run_script(job, "source", "rm run.nml").returncode == 0
    options = ["--restart-from", "source"]
    assert run_script(job, "next", "cat run.nml", *options).returncode == 1
    write_files(job, {"run.nml": "22", "other.nml": "3\n"})
    command = run_script(job, "next", "cat other.nml", *options)
    assert (command.returncode, command.stdout) == (0, "3\n"), command.stderr
    assert "the import hides" in command.stderr and "/run.nml" in command.stderr


def finish_after_checkpoint(job):
    def save_boundary():
        job.run_command("checkpoint")
        return json.loads(job.run_command("checkpoints", "--json"))

    job.wait_for_step(2)
    job.wait_until(save_boundary, "a checkpoint at a boundary")
    job.gates.release()
    assert job.launcher.wait() == 0, job.launcher.stderr


def test_finished_job_without_its_final_state_is_not_continued_from_an_earlier_step(job):
    source = """
    import gate, time
    from mpi4py import MPI
    while not MPI.COMM_WORLD.bcast(gate.is_released()):
        time.sleep(0.05)
    open("result", "w").close()
    """
    (job.directory / "model.py").write_text(textwrap.dedent(source))
    job.start(*OPTIONS, "--skip-final-flush", "--store-interval", "1h", "model.py")
    finish_after_checkpoint(job)
    command = run_script(job, "next", "ls result", "--restart-from", "job")
    assert command.returncode == 1 and "pass --restart-from job@" in command.stderr


def test_corrected_job_directory_is_imported_and_a_replaced_source_is_refused(job):
    (directory := job.root / "scratch").mkdir()
    script, option = (
        f"echo 1 >> {directory}/history; cat {directory}/history",
        ["--job-directory", directory],
    )
    assert run_script(job, "first", "true").returncode == 0
    assert run_script(job, "second", "false", "--restart-from", "first").returncode == 1
    assert run_script(job, "second", script, "--restart-from", "first", *option).stdout == "1\n"
    assert run_script(job, "third", script, "--restart-from", "second", *option).stdout == "1\n1\n"
    assert run_script(job, "first", "true", "--fresh").returncode == 0
    command = run_script(job, "second", script, "--restart-from", "first", *option)
    assert command.returncode == 1 and "an earlier job of that name" in command.stderr


def test_final_commit_outranks_one_of_a_higher_step(job):
    source = """
    import gate, time, tideover
    from mpi4py import MPI
    while not MPI.COMM_WORLD.bcast(gate.is_released()):
        time.sleep(0.05)
    tideover.init()
    open("result", "w").close()
    """
    (job.directory / "model.py").write_text(textwrap.dedent(source))
    job.start(*OPTIONS, "model.py")
    finish_after_checkpoint(job)
    assert run_script(job, "next", "ls result", "--restart-from", "job").stdout == "result\n"


def pair_directories(old, new):
    settings = (
        FileServerSettings(
            job_id="",
            group=0,
            group_count=1,
            shared_directories=tuple(paths.split()),
            output_directory="/out",
            work_directory="",
        )
        for paths in (old, new)
    )
    pairs = _pair_directories(*settings)
    return " ".join(pairs[path] for path in old.split())


def test_job_directories_are_paired_by_path():
    assert pair_directories("/a/run /a/x", "/a/run /a/new /a/x") == "/a/run /a/x"
    assert pair_directories("/a/run /a/x /y", "/b/run /y /b/z /b/x") == "/b/run /b/x /y"
    assert pair_directories("/run /x /y", "/run /z /x") == "/run /x /z"
    for new in ("/run /x", "/run /v /w", "/run /x /v /w"):
        with pytest.raises(ConfigurationError, match="--job-directory"):
            pair_directories("/run /x /y", new)
