"""A log outside the output directory has each line once, whatever is repeated."""

import time
from pathlib import Path

import pytest

from tests.rank.file_processes import RankProcess
from tests.rank.test_files import enter_directory, wait_for_clock_tick  # noqa: F401
from tideover.errors import ProgramError

# Set-up, and the statement that appends the line `{0}`.
WRITERS = {
    "opened for each line": ("", "with open('log', 'a') as log: print({0}, file=log)"),
    "buffered": ("log = open('log', 'a')", "print({0}, file=log)"),
    "unbuffered": ("log = open('log', 'ab', 0)", "log.write(b'{0}\\n')"),
    "readable": (
        "",
        "with open('log', 'a+') as log: log.seek(0); log.read(); print({0}, file=log)",
    ),
    "child process": ("", "shell('echo {0} >> log')"),
}


def append_text(text):
    with open("log", "a") as log:
        log.write(text)


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("name", WRITERS)
def test_repeated_steps_append_no_line_again(name, is_replaced):
    setup, statement = WRITERS[name]
    steps = [statement.format(step) for step in range(8)]
    append_text("0\n1\n2\n3\n4\n5\n6\n7\n")  # From an earlier run.
    process = RankProcess(setup, steps[0])
    process.run_steps(steps[1])
    piece = process.save()
    process.run_steps(*steps[2:6])
    for next_step in (2, 4):  # The second piece is from the middle of the repetition.
        process = RankProcess(setup, steps[0], process) if is_replaced else process
        process.restore(piece)
        process.run_steps(*steps[next_step : next_step + 2])
        piece = process.save()
    process.run_steps(*steps[6:])
    process.return_and_run("")
    assert Path("log").read_text().split() == list("01234567" * 2)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_log_that_a_lost_step_created_is_continued(is_replaced):
    process, step = RankProcess(), "write('log', 'a')"
    piece = process.save()
    wait_for_clock_tick()
    process.run_steps(step, step)
    wait_for_clock_tick()
    process = RankProcess(original=process) if is_replaced else process
    process.restore(piece)
    process.run_steps(step, step, step)
    process.return_and_run("")
    assert Path("log").read_text() == "data" * 3


def test_older_log_that_a_lost_step_first_appended_to_is_continued():
    append_text("old")
    wait_for_clock_tick()
    original = RankProcess()
    piece = original.save()
    original.run_steps("write('log', 'a')")
    replacement = RankProcess(original=original)
    replacement.restore(piece)
    replacement.run_steps("write('log', 'a')")
    replacement.save()
    assert Path("log").read_text() == "olddata"


def test_lines_of_other_writers_stay_and_a_partial_line_is_completed():
    steps = [f"shell('echo step {step} >> log')" for step in range(4)]
    process = RankProcess("", steps[0])
    piece = process.save()
    append_text("other step 1\n")
    process.run_steps(steps[1])
    append_text("other\nst")
    process.restore(piece)
    process.run_steps(steps[1])
    process.save()
    assert Path("log").read_text() == "step 0\nother step 1\nstep 1\nother\nst"
    Path("log").write_text("step 0\nstep 1\nst")
    process.restore(piece)
    process.run_steps(*steps[1:])
    assert Path("log").read_text() == "step 0\nstep 1\nstep 2\nstep 3\n"


def test_line_that_differs_in_the_repeated_step_is_appended():
    process = RankProcess("log = open('log', 'a')")
    piece = process.save()
    process.run_steps("print('10:00', file=log)")
    process.restore(piece)
    process.run_steps("print('10:05', file=log)")
    process.save()
    assert Path("log").read_text() == "10:00\n10:05\n"


@pytest.mark.parametrize("line", ["t = {}.5 s", "speed 2.{} m/s", "2000-01-03 0{}:00:00 snapshot"])
def test_model_values_are_not_taken_for_clock_text(line):
    process = RankProcess("log = open('log', 'a', 1)")
    piece = process.save()
    append_text(line.format(1) + "\n")  # From another rank.
    process.restore(piece)
    process.run_steps(f"print({line.format(2)!r}, file=log)")
    process.save()
    assert Path("log").read_text().splitlines() == [line.format(1), line.format(2)]


@pytest.mark.parametrize(
    ("earlier_text", "read_clock"),
    [
        ("2021-01-09 23:59:59,120", lambda: time.strftime("%Y-%m-%d %H:%M:%S,003")),
        ("Sat Jan  9 23:59:59", lambda: time.ctime()[:-5]),
        ("1599999999.25", lambda: f"{time.time():.3f}"),
        ("took  9.52 s", lambda: "took 10.10 s"),
    ],
)
def test_line_that_differs_only_in_clock_text_is_not_repeated(earlier_text, read_clock):
    process = RankProcess("log = open('log', 'a', 1)")
    piece = process.save()
    first = [f"{earlier_text} rank 0 step {step}" for step in range(3)]
    other_lines = [line.replace("rank 0", "rank 1") for line in first]
    append_text("\n".join([*other_lines, ""]))
    process.run_steps(*(f"print({line!r}, file=log)" for line in first[:2]))
    process.restore(piece)
    second = [f"{read_clock()} rank 0 step {step}" for step in range(3)]
    process.run_steps(*(f"print({line!r}, file=log)" for line in second))
    process.save()
    assert Path("log").read_text().splitlines() == other_lines + first[:2] + second[2:]


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("is_delayed", [False, True])
def test_repeated_steps_do_not_rotate_a_log_again(is_replaced, is_delayed):
    setup = (
        "import logging.handlers; logger = logging.Logger('model')\n"
        f"handler = logging.handlers.RotatingFileHandler('log', 'a', 10, 9, delay={is_delayed})\n"
        "logger.addHandler(handler)"
    )
    steps = [f"logger.error('{step:02}')" for step in range(14)]
    process = RankProcess(setup, steps[0])
    process.run_steps(steps[1])
    piece = process.save()
    process.run_steps(*steps[2:9])
    for next_step in (2, 5):
        process = RankProcess(setup, steps[0], process) if is_replaced else process
        process.restore(piece)
        process.run_steps(*steps[next_step : next_step + 3])
        piece = process.save()
    process.run_steps(*steps[8:])
    process.return_and_run("")
    parts = [
        path.read_text().split()
        for path in [*sorted(Path().glob("log.*"), reverse=True), Path("log")]
    ]
    lines = [f"{step:02}" for step in range(14)]
    assert parts == [lines[index : index + 3] for index in range(0, 14, 3)]


def test_file_that_is_opened_in_append_mode_for_a_mapping_is_not_substituted():
    setup = "import mmap; f = open('log', 'a+b'); f.truncate(8); data = mmap.mmap(f.fileno(), 8)"
    original = RankProcess(setup)
    replacement = RankProcess(setup, original=original)
    replacement.restore(original.save())
    replacement.run_steps("data[:] = b'12345678'")
    assert Path("log").read_text() == "12345678"


def test_truncation_through_the_descriptor_reaches_the_log():
    process = RankProcess("log = open('log', 'a')", "print('first line', file=log)")
    piece = process.save()
    process.run_steps("print('second', file=log)")
    process.restore(piece)
    process.run_steps("log.truncate(0); print('new', file=log)")
    process.save()
    assert Path("log").read_text() == "new\n"


def test_open_compressed_log_is_refused():
    with pytest.raises(ProgramError, match=r"compressed file .*log\.gz"):
        RankProcess("import gzip; log = gzip.open('log.gz', 'at')")


@pytest.mark.parametrize("earlier_text", ["", "0\n1\n"])
@pytest.mark.parametrize("name", WRITERS)
def test_relaunch_before_the_first_commit_appends_no_line_again(name, earlier_text):
    setup, statement = WRITERS[name]
    steps = [statement.format(step) for step in range(5)]
    if earlier_text:
        append_text(earlier_text)
    RankProcess(setup, steps[0]).run_steps(*steps[1:3])
    process = RankProcess(setup, steps[0])
    process.run_steps(*steps[1:])
    process.save()
    assert Path("log").read_text() == earlier_text + "0\n1\n2\n3\n4\n"


FORTRAN_APPEND = """
with open(os.open('log', os.O_RDWR | os.O_CREAT), 'r+') as log:
    log.seek(0, os.SEEK_END)
    print({0}, file=log)
"""


def create_k8_case(*values, reason):
    return pytest.param(*values, marks=pytest.mark.xfail(reason=f"K8: {reason}", strict=True))


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize(
    ("statement", "saved_count"),
    [
        (FORTRAN_APPEND, 2),
        create_k8_case(FORTRAN_APPEND, 0, reason="the piece does not have gfortran's log"),
        create_k8_case("shell('echo {0} $$ >> log')", 2, reason="a line has a process id"),
    ],
    ids=["fortran", "first_fortran_append", "pid"],
)
def test_log_has_one_line_for_each_step(statement, saved_count, is_replaced):
    steps = [statement.format(step) for step in range(6)]
    process = RankProcess()
    process.run_steps(*steps[:saved_count])
    piece = process.save()
    process.run_steps(*steps[saved_count:4])
    process = RankProcess(original=process) if is_replaced else process
    process.restore(piece)
    process.run_steps(*steps[saved_count:])
    process.save()
    assert [line[0] for line in Path("log").read_text().splitlines()] == list("012345")


@pytest.mark.xfail(reason="K8: a log does not show which rank wrote a line", strict=True)
def test_equal_line_of_another_rank_is_not_taken_for_the_own():
    process = RankProcess()
    process.run_steps("shell('echo 0 >> log')")
    piece = process.save()
    append_text("1\n")
    process.restore(piece)
    process.run_steps("shell('echo 1 >> log')")
    process.save()
    assert Path("log").read_text() == "0\n1\n1\n"
