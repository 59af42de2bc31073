"""Under `job.run`, an extension continues each open file exactly, or refuses it by name."""

import textwrap

import pytest

from tests.archive.test_restart import OPTIONS, run_job
from tests.harness.commands import TIDEOVER
from tideover.filesystem.manifest import MAX_FORMER_NAME_COUNT

pytestmark = pytest.mark.usefixtures("kernel_support")

PROGRAM = """
import logging, logging.handlers, os, sys, tempfile
import tideover
job = tideover.init()
{setup}
def advance(state, step):
{step}
job.run(advance, {{}}, step_count=int(sys.argv[1]))
"""
SINGLE_RANK = [*OPTIONS, "-n", 1]
RECORDS = "".join(f"{index}\n" for index in range(100))


def write_program(job, setup, step):
    step = textwrap.indent(textwrap.dedent(step), "    ")
    text = PROGRAM.format(setup=textwrap.dedent(setup), step=step)
    (job.directory / "model.py").write_text(text)


def extend_job(job, *arguments):
    return job.try_command("run", *SINGLE_RANK, "--restart-from", "source", *arguments)


def test_renamed_closed_removed_linked_and_temporary_files_continue(job):
    setup = """
    forcing = open(f"{tempfile.gettempdir()}/forcing")
    replaced, spin_up, log = open("replaced"), open("spin-up", "w"), open("log.part", "w")
    open("history", "w").close()
    (logger := logging.getLogger("model")).addHandler(
        logging.handlers.RotatingFileHandler("rotated", maxBytes=12, backupCount=9)
    )
    """
    step = """
    with open("history", "a") as file:
        print(forcing.readline(), replaced.readline(), spin_up.closed, file=file)
    print(step, file=log)
    logger.warning("step %d", step)
    if not spin_up.closed:
        print(step, file=spin_up)
    if step == 1:
        spin_up.close()
        os.link("history", "latest")
        os.rename("log.part", "log")
        os.remove("replaced")
        open("replaced", "w").close()
    """
    write_program(job, setup, step)
    for path in (job.root / "tmp" / "forcing", job.directory / "replaced"):
        path.write_text(RECORDS)
    expected = run_job(job, "single", *SINGLE_RANK, "model.py", 7)
    run_job(job, "first", *SINGLE_RANK, "model.py", 3)
    run_job(job, "source", *SINGLE_RANK, "--restart-from", "first", "model.py", 5)
    assert run_job(job, "next", *SINGLE_RANK, "--restart-from", "source", "model.py", 7) == expected


def test_files_with_other_names_are_not_paired(job):
    setup = 'output, forcing = open(sys.argv[2], "a"), open(sys.argv[3])'
    write_program(job, setup, "output.write(forcing.readline())")
    for name in ("forcing.txt", "other.dat"):
        (job.directory / name).write_text(RECORDS)
    run_job(job, "source", *SINGLE_RANK, "model.py", 2, "a.csv", "forcing.txt")
    command = extend_job(job, "model.py", 4, "b.csv", "other.dat")
    assert command.returncode == 1 and "forcing.txt, but this program has" in command.stderr
    assert extend_job(job, "--fresh", "model.py", 4, "b.csv", "forcing.txt").returncode == 0
    assert job.read_output() == {"a.csv": b"0\n1\n", "b.csv": b"2\n3\n"}


def test_files_that_cannot_be_continued_are_named(job):
    setup = """
    logging.root.addHandler(logging.FileHandler("late.log", mode="w", delay=True))
    descriptor, scratch = os.open("native", os.O_WRONLY | os.O_CREAT), tempfile.TemporaryFile()
    """
    step = """
    logging.warning("step")
    scratch.write(b"1")
    os.close(descriptor)
    """
    write_program(job, setup, step)
    run_job(job, "source", *SINGLE_RANK, "model.py", 1)
    command = extend_job(job, "model.py", 2)
    texts = ["late.log, which a step has opened", "native, which a step has closed", "or removed"]
    assert command.returncode == 1
    assert [text for text in texts if text not in command.stderr] == [], command.stderr


def test_files_of_libraries_the_kernel_and_garbage_do_not_prevent_an_extension(job):
    (package := job.directory / "site-packages" / "fonts").mkdir(parents=True)
    (package / "regular").write_text(RECORDS)
    source = "import functools\nget_font = functools.cache(lambda: open(__path__[0] + '/regular'))"
    (package / "__init__.py").write_text(source)
    setup = """
    sys.path.append(os.path.abspath("site-packages"))
    import gc, fonts
    logging.root.addHandler(logging.FileHandler("late.log", delay=True))
    usage = open("/proc/self/statm")
    gc.set_threshold(10**9)
    (cycle := [open("model.py")]).append(cycle)
    del cycle
    """
    step = """
    fonts.get_font(), usage.seek(0), usage.read(), gc.collect()
    logging.warning("step %d", step)
    """
    write_program(job, setup, step)
    run_job(job, "source", *SINGLE_RANK, "model.py", 1)
    files = run_job(job, "next", *SINGLE_RANK, "--restart-from", "source", "model.py", 3)
    assert files == {"late.log": b"step 0\nstep 1\nstep 2\n"}


@pytest.mark.parametrize("mode", ["w", "a", "w+"])
def test_file_that_the_last_step_has_closed_continues(job, mode):
    """OPS-305."""
    step = """
    print(step, file=history)
    numpy.array([65 + step], "u1").tofile(binary)
    if step + 1 == int(sys.argv[1]):
        history.close(), binary.close()
    """
    setup = f"""
    import numpy
    history, binary = open("history", "{mode}", newline="\\r\\n"), open("binary", "{mode}b", 0)
    """
    write_program(job, setup, step)
    run_job(job, "source", *SINGLE_RANK, "model.py", 2)
    files = run_job(job, "next", *SINGLE_RANK, "--restart-from", "source", "model.py", 3)
    assert files == {"history": b"0\r\n1\r\n2\r\n", "binary": b"ABC"}
    files = run_job(job, "last", *SINGLE_RANK, "--restart-from", "next", "model.py", 4)
    assert files == {"history": b"0\r\n1\r\n2\r\n3\r\n", "binary": b"ABCD"}


def test_file_that_an_earlier_step_has_closed_stays_closed_unless_with_state_only(job):
    step = """
    if step == 0:
        history.close()
    if step > 1:
        print(step, file=history)
    """
    write_program(job, 'history = open("history", "w")', step)
    run_job(job, "source", *SINGLE_RANK, "model.py", 2)
    command = extend_job(job, "model.py", 4)
    assert command.returncode == 1 and "--state-only it stays open" in command.stderr
    assert extend_job(job, "--fresh", "--state-only", "model.py", 4).returncode == 0
    assert job.read_output() == {"history": b"2\n3\n"}


def test_piped_input_that_steps_read_is_refused(job):
    write_program(job, "input()", "sys.argv[2] == 'reads' and input()")

    def run_piped(*arguments):
        words = ["run", "--store", job.store_path, *SINGLE_RANK, *arguments]
        command = job.start_process("sh", "-c", 'seq 9 | "$@"', "sh", TIDEOVER, *words)
        command.wait()
        return command

    assert run_piped("--job", "source", "model.py", 2, "reads").returncode == 0
    command = run_piped("--restart-from", "source", "model.py", 4, "reads")
    assert command.returncode == 1 and "standard input from a pipe" in command.stderr
    write_program(job, "sys.stdin.read()", "pass")
    assert run_piped("--job", "other", "model.py", 2).returncode == 0
    assert run_piped("--restart-from", "other", "model.py", 4).returncode == 0


def test_directory_of_set_up_stays_removed_and_a_new_one_is_kept(job):
    step = (
        "os.rmdir(sys.argv[2]) if step == 0 else print(sorted(filter(os.path.isdir, os.listdir())))"
    )
    write_program(job, "list(map(os.mkdir, sys.argv[2:]))", step)
    run_job(job, "source", *SINGLE_RANK, "model.py", 1, "spin-up")
    assert extend_job(job, "model.py", 2, "spin-up", "new").stdout == "['new']\n"


def test_unknown_history_of_a_directory_is_refused(job):
    step = "os.mkdir(f'{step}'), os.rmdir(f'{step}')"
    write_program(job, "list(map(os.mkdir, sys.argv[2:]))", step)
    run_job(job, "source", *SINGLE_RANK, "model.py", MAX_FORMER_NAME_COUNT)
    command = extend_job(job, "model.py", MAX_FORMER_NAME_COUNT + 1, "new")
    assert command.returncode == 1 and "/new, which the source" in command.stderr
