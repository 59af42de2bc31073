"""Which uses of files outside the output directory stop a job, and which must not."""

import os
import shutil
import subprocess
import tempfile
import time
from contextlib import nullcontext
from pathlib import Path

import pytest

from tests.end_to_end.harness import wait_until
from tests.rank.file_processes import RankProcess, kill_processes
from tideover.errors import ProgramError
from tideover.output.scanner import has_current_timestamp
from tideover.rank.failures import DivergenceError
from tideover.rank.files.fingerprints import MAX_SMALL_FILE_BYTES, Fingerprints

INPUT = "../data/input"


def write_file(name, content="1"):
    """Return once a later change would have a later timestamp."""
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_text(content)
    wait_until(lambda: not has_current_timestamp(os.stat(name)), "the next clock tick")


def wait_for_clock_tick():
    write_file("../tick")


@pytest.fixture(autouse=True)
def enter_directory(tmp_path, monkeypatch):
    (tmp_path / "work/output").mkdir(parents=True)
    (tmp_path / "tmp").mkdir()
    monkeypatch.chdir(tmp_path / "work")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "tmp"))
    write_file(INPUT)
    yield
    kill_processes()


@pytest.mark.parametrize(
    "statement", [f"read('{INPUT}')", f"np.fromfile('{INPUT}')", f"shell('cat {INPUT} >&2')"]
)
def test_changed_input_stops_a_step_and_a_resume(statement):
    original = RankProcess(statement)
    piece = original.save()
    write_file(INPUT, "2")

    original.run_steps("")
    original.restore(original.save())  # It has finished with the file.
    with pytest.raises(DivergenceError, match="input', which the set-up of rank 0 reads, has chan"):
        RankProcess(statement).restore(piece)
    replacement = RankProcess(statement, original=original)  # It is given the original content.
    replacement.restore(piece)
    replacement.save()
    for process in (original, replacement):
        with pytest.raises(DivergenceError, match="has changed"):
            process.run_steps(statement)
    RankProcess(statement, is_strict=False).restore(piece)
    write_file(INPUT, "1")
    RankProcess(statement).restore(piece)


@pytest.mark.parametrize("change", [lambda name: write_file(name, "dt = 2"), os.remove])
def test_replacement_reads_what_the_original_read(change):
    write_file(INPUT, "dt = 1")
    setup = f"values = read('{INPUT}'), subprocess.check_output(['cat', '{INPUT}'])"
    original = RankProcess(setup)
    piece = original.save()
    change(INPUT)
    replacement = RankProcess(setup, original=original)
    replacement.restore(piece)
    assert replacement.evaluate("values") == (b"dt = 1", b"dt = 1")
    assert b"dt = 1" not in replacement.save()[0]


@pytest.mark.parametrize(
    ("name", "content", "mode"),
    [
        ("settings", "hunter2", 0o600),
        (".env", "hunter2", 0o644),
        ("api-token.txt", "hunter2", 0o644),
        ("settings", "dt = 1\nPassword = hunter2", 0o644),
        ("settings", "url = postgres://user:hunter2@localhost", 0o644),
        ("settings", "0123456789abcdef0123456789abcdef", 0o644),
        ("settings", "archive = correct-horse", 0o640),
        pytest.param(
            *("settings", "archive = correct-horse", 0o644),
            marks=pytest.mark.xfail(reason="K34: it looks like a parameter", strict=True),
        ),
        ("settings", "archive = x7Qm2ZpLw9Rt", 0o644),
        ("settings", "archive = 3f2a9c1e-7b4d-4e8a-9c6f-1d2e3a4b5c6d", 0o644),
    ],
)
def test_credential_is_not_stored_so_its_change_stops_a_replacement(name, content, mode):
    write_file(name, content)
    os.chmod(name, mode)
    original = RankProcess(f"read('{name}')")
    piece = original.save()
    assert content.encode() not in original.bootstrap_record + piece[0]
    write_file(name, "2")
    with pytest.raises(DivergenceError, match="has changed"):
        RankProcess(f"read('{name}')", original=original).restore(piece)


@pytest.mark.parametrize("may_filter", [True, False])
def test_input_of_a_step_is_remembered_across_processes(may_filter):
    original = RankProcess(may_filter=may_filter)
    original.run_steps(f"read('{INPUT}')")
    second, third = RankProcess(may_filter=may_filter), RankProcess(may_filter=may_filter)
    second.restore(original.save())
    third.restore(second.save())
    write_file(INPUT, "2")
    with pytest.raises(DivergenceError, match="which a step of rank 0 reads, has changed"):
        third.run_steps(f"read('{INPUT}')")


@pytest.mark.parametrize("statement", [f"open('{INPUT}')", f"np.memmap('{INPUT}')"])
def test_change_of_an_open_input_prevents_the_checkpoint(statement):
    process = RankProcess(f"file = {statement}")
    process.save()
    write_file(INPUT, "2")
    with pytest.raises(DivergenceError, match="has changed"):
        process.save()


@pytest.mark.parametrize(
    "setup",
    [
        "shell('test ! -e option || cat option >&2')",
        "os.path.exists('option')",
        "Path('option').is_file()",
        "glob.glob('opt*')",
        "list(Path().rglob('opt*'))",
    ],
)
def test_optional_input_may_not_appear_or_vanish(setup):
    piece_without = RankProcess(setup).save()
    wait_for_clock_tick()
    write_file("unrelated")
    RankProcess(setup).restore(piece_without)
    write_file("option")
    with pytest.raises(DivergenceError, match=r"'option', which the set-up .* has appeared"):
        RankProcess(setup).restore(piece_without)

    piece_with = RankProcess(setup).save()
    os.remove("option")
    with pytest.raises(DivergenceError, match=r"opt.* has (been removed|lost a match)"):
        RankProcess(setup).restore(piece_with)


@pytest.mark.parametrize(
    "setup",
    [
        "glob.glob('forcing/*')",
        "glob.glob('forcing/*/wind')",
        "list(os.scandir('forcing'))",
        "list(os.walk('forcing'))",
        "read('forcing/1/wind'); os.path.isdir('forcing/2')",
    ],
)
def test_directory_may_not_appear_or_vanish(setup):
    write_file("forcing/1/wind")
    piece_without = RankProcess(setup).save()
    RankProcess(setup).restore(piece_without)
    wait_for_clock_tick()
    write_file("forcing/2/wind")
    with pytest.raises(DivergenceError, match=r"'forcing/2.* has appeared"):
        RankProcess(setup).restore(piece_without)

    piece_with = RankProcess(setup).save()
    shutil.rmtree("forcing/2")
    with pytest.raises(DivergenceError, match=r"has (been removed|lost a match)"):
        RankProcess(setup).restore(piece_with)


@pytest.mark.parametrize(
    "setup", ["os.path.exists('figures')", "glob.glob('*')", "glob.glob('*/')"]
)
def test_directory_of_another_rank_may_appear(setup):
    write_file("data/grid")
    piece = RankProcess(f"read('data/grid'); {setup}").save()
    wait_for_clock_tick()
    os.mkdir("figures")
    wait_for_clock_tick()
    RankProcess(f"read('data/grid'); {setup}").restore(piece)


def test_numbered_directory_of_another_rank_may_appear():
    setup = "[os.path.isdir(f'plots/{year}') for year in (1, 2)]"
    write_file("plots/1/map")
    piece = RankProcess(setup).save()
    wait_for_clock_tick()
    write_file("plots/2/map")
    wait_for_clock_tick()
    RankProcess(setup).restore(piece)


def test_directories_that_the_program_creates_may_appear():
    setup = "glob.glob('run/*'); os.makedirs('run/logs', exist_ok=True)"
    original = RankProcess(setup)
    wait_for_clock_tick()
    original.run_steps("os.mkdir('run/plots')")
    piece = original.save()
    os.rmdir("run/logs")  # The next node has another disk.
    RankProcess(setup).restore(piece)


@pytest.mark.parametrize("use", ["", "read('b.py')", "read('output/b.py')"])
def test_script_that_setup_only_archives_may_appear_and_change(use):
    write_file("a.py")
    setup = "[shutil.copy(name, 'output') for name in glob.glob('*.py')]"
    piece = RankProcess(setup).save()
    wait_for_clock_tick()
    write_file("a.py", "2")
    write_file("b.py")
    with pytest.raises(DivergenceError, match=r"'b\.py'") if use else nullcontext():
        RankProcess(f"{setup}; {use}").restore(piece)


@pytest.mark.parametrize("offset_seconds", [-300, 300])
def test_clock_that_differs_from_the_file_systems_changes_nothing(monkeypatch, offset_seconds):
    get_time = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: get_time() + offset_seconds * 10**9)
    statement = f"os.path.exists('option'); read('{INPUT}')"
    process = original = RankProcess(statement)
    for _ in range(2):
        process.run_steps(statement)
        piece, process = process.save(), RankProcess(statement, original=original)
        process.restore(piece)
    write_file("option")
    with pytest.raises(DivergenceError, match="has appeared"):
        RankProcess(statement).restore(piece)
    write_file(INPUT, "2")
    with pytest.raises(DivergenceError, match="has changed"):
        process.run_steps(statement)


def test_resume_in_another_directory_compares_relative_names(monkeypatch):
    setup = "os.path.exists('parameters') and read('parameters')"
    write_file("parameters")
    piece = RankProcess(setup).save()
    write_file("../copy/parameters")
    monkeypatch.chdir("../copy")
    RankProcess(setup).restore(piece)
    write_file("parameters", "2")
    with pytest.raises(DivergenceError, match="'parameters'"):
        RankProcess(setup).restore(piece)


@pytest.mark.parametrize("watched_name", [".cache/a", "../.cache/pooch/a.nc", "../.named/a.so"])
def test_hidden_directory_is_watched_except_for_the_files_of_tools(watched_name):
    names = ["output/a", "__pycache__/a.nbi", "../site-packages/a", ".git/HEAD", ".build/a.so"]
    names += ["../.cache/matplotlib/fonts.json", "../.nv/ComputeCache/index", watched_name]
    for name in names:
        write_file(name)
    process = RankProcess(f"[read(name) for name in {names}]")
    piece = process.save()
    for name in names:
        write_file(name, "2")
    process.run_steps(f"[read(name) for name in {names[:-1]}]; read('/proc/uptime')")
    with pytest.raises(DivergenceError, match=watched_name.removeprefix("../")):
        process.run_steps(f"read('{watched_name}')")
    with pytest.raises(DivergenceError, match="has changed"):
        RankProcess(f"read('{watched_name}')").restore(piece)


@pytest.mark.parametrize("pattern", ["../data", "../*/inp?t", INPUT])
def test_ignored_file_may_change_even_if_the_piece_records_it(pattern):
    statement = "[read(name) for name in glob.glob('../data/*')]"
    piece = RankProcess(statement).save()
    write_file(INPUT, "2")
    with pytest.raises(DivergenceError, match=r"--ignore-file /.*/data/input$"):
        RankProcess(statement).restore(piece)
    process = RankProcess(statement, ignored_files=(pattern,))
    process.restore(piece)
    process.run_steps(f"{statement}; write('{INPUT}')", statement)
    with pytest.raises(DivergenceError, match="step 4 writes 'a'"):
        process.run_steps("write('a')", "read('a'); write('a')")


@pytest.mark.parametrize("byte_count", [1, MAX_SMALL_FILE_BYTES + 1])
@pytest.mark.parametrize(
    ("setup", "step"), [("", f"np.fromfile('{INPUT}', 'u1', 1)"), (f"f = open('{INPUT}')", "")]
)
def test_input_that_steps_read_may_grow(setup, step, byte_count):
    write_file(INPUT, "1" * byte_count)
    original = RankProcess(setup, step)
    piece = original.save()
    write_file(INPUT, "1" * byte_count + "2")
    original.run_steps(step)
    original.save()
    RankProcess(setup, step).restore(piece)
    write_file(INPUT, "2" * (byte_count + 2))
    with pytest.raises(DivergenceError, match="has changed"):
        RankProcess(setup, step).restore(piece)


@pytest.mark.parametrize("setup", [f"read('{INPUT}')", f"f = open('{INPUT}'); f.read()"])
def test_input_that_setup_has_read_may_not_grow(setup):
    piece = RankProcess(setup).save()
    write_file(INPUT, "12")
    with pytest.raises(DivergenceError, match="has changed"):
        RankProcess(setup).restore(piece)


@pytest.mark.skipif(not shutil.which("git"), reason="needs git")
def test_files_that_git_reads_are_no_inputs():
    write_file("notes")
    subprocess.run("git init -q && git add notes", shell=True, check=True)
    setup = "shell('git hash-object notes >&2; git status >&2')"
    piece = RankProcess(setup).save()
    write_file("notes", "2")
    RankProcess(setup).restore(piece)


def read_copies():
    paths = Path("output/outside-files/rank-0").rglob("*")
    return {path.name: path.read_text() for path in paths if path.is_file()}


def test_files_on_a_local_disk_are_copied_to_the_output_directory():
    setup = "write('grid'); log = open('log', 'a', buffering=1); write('../shared')"
    options = {"local_prefix": os.getcwdb() + b"/", "ignored_files": ("*.tmp",)}
    original = RankProcess(setup, **options)
    original.run_steps("write('old'); print(1, file=log); write('a.tmp')")
    piece = original.save()
    original.run_steps("print('rolled back', file=log)")
    original.restore(piece)
    original.run_steps("print(2, file=log); os.rename('old', 'new'); write('a'); os.remove('a')")
    original.run_steps("f = tempfile.NamedTemporaryFile(dir='.')")
    piece = original.save()
    os.remove("log")  # The next node has another disk.
    replacement = RankProcess(setup, **options)
    replacement.restore(piece)
    replacement.run_steps("print(3, file=log)")
    replacement.return_and_run("write('result')")
    assert read_copies() == {"grid": "data", "new": "data", "result": "data", "log": "1\n2\n3\n"}


def test_late_append_to_a_file_that_setup_erases_is_copied_and_does_not_stop_the_job():
    original = RankProcess("write('log')")
    original.run_steps(*[""] * 10, "write('log', 'a')")
    replacement = RankProcess("write('log')", original=original)
    replacement.restore(original.save())
    replacement.run_steps("write('log', 'a')", "append_like_fortran('log')")
    assert read_copies() == {"log": "datadatadataline"}


# Set-up and every step. A replacement runs them beside the original, and then takes over.
HARMLESS_PROGRAMS = {
    "log": ("write('log', 'a')", "write('log', 'a'); shell('echo >> other.log')"),
    "open log": ("log = open('log', 'a+')", "print(file=log, flush=True)"),
    "Fortran log": ("", "'started' in dir() and append_like_fortran('log'); started = True"),
    "overwritten status": ("write('parameters')", "write('new'); os.replace('new', 'status')"),
    "NetCDF dump": ("netCDF4.Dataset('grid.nc', 'w').close()", ""),
    "later NetCDF snapshots and scratch": (
        "count = 0",
        "count += 1\nif count > 1: netCDF4.Dataset('a.nc', 'w').close(); write('b'); read('b')",
    ),
    "temporary files": (
        "file = tempfile.NamedTemporaryFile(dir='.'); directory = tempfile.mkdtemp(dir='.')\n"
        "write(f'{directory}/table')",
        "read(f'{directory}/table'); write(f'{directory}/a'); read(f'{directory}/a')\n"
        "with tempfile.TemporaryDirectory() as name: shell(f'echo > {name}/a; cat {name}/a >&2')",
    ),
    "cache": ("read('cache') if os.path.exists('cache') else write('cache')", ""),
    "index of a library": (
        "os.makedirs('.library', exist_ok=True); write('.library/index', 'a')",
        "read('.library/index'); write('.library/index', 'a')",
    ),
    "cache of step 0": ("", "read('cache') if os.path.exists('cache') else write('cache')"),
    "output and devices": (
        "write('output/a'); write(os.devnull)",
        "read('output/a'); write('output/a', 'a'); write(os.devnull, 'a')",
    ),
}


@pytest.mark.parametrize("name", HARMLESS_PROGRAMS)
def test_harmless_program_is_taken_over(name):
    setup, step = HARMLESS_PROGRAMS[name]
    process = original = RankProcess(setup, step)
    for _ in range(2):
        process.run_steps(step, step)
        wait_for_clock_tick()
        piece, process = process.save(), RankProcess(setup, step, original)
        process.restore(piece)
    process.run_steps(step, step)
    assert process.save()[1] == 7


# Set-up, step 0 and a later step, which leaves its data in the file "a".
CONFLICTS = {
    "read in set-up": ("write('a'); read('a')", "", "read('a')"),
    "child process": ("", "shell('echo > a; cat a >&2')", "write('a'); read('a')"),
    "mapping": ("", "np.memmap('a', mode='w+', shape=1)", "np.memmap('a', mode='w+', shape=1)"),
    "clean-up": ("shell('rm -f a')", "", "write('a'); read('a')"),
    "backup": ("os.path.exists('a') and os.rename('a', 'b')", "write('a', 'a')", "write('a', 'a')"),
}


@pytest.mark.parametrize(
    ("name", "may_filter"), [*((name, True) for name in CONFLICTS), ("read in set-up", False)]
)
def test_replacement_fails_before_it_changes_a_file_of_the_original(name, may_filter):
    setup, first_step, step = CONFLICTS[name]
    original = RankProcess(setup, first_step, may_filter=may_filter)
    original.run_steps(step, step)
    write_file("a", "in use")
    with pytest.raises(ProgramError, match="would overwrite or remove 'a'"):
        RankProcess(setup, first_step, original, may_filter=may_filter)
    assert Path("a").read_text() == "in use"


# Set-up, the steps from 1 on, and the error.
STATE_IN_FILES = {
    "set-up's file as scratch": ("write('a')", ["write('a'); read('a')"], "every spare overwrites"),
    "set-up's file rewritten": ("write('a')", ["write('a')", "read('a')"], "an earlier step"),
    "counter": ("", ["shell('echo > a')", "np.fromfile('a'); write('a')"], "step 2 writes 'a'"),
    "temporary file": ("a = tempfile.mkdtemp() + '/a'", ["write(a)", "read(a)"], "an earlier step"),
    "read of a log": ("write('a', 'a')", ["write('a', 'a'); read('a')"], "an earlier step"),
    "append": ("write('a')", ["shell('echo >> a')"], "set-up creates 'a'"),
    "append after removal": ("shell('rm -f a')", ["write('a', 'a')"] * 2, "set-up creates 'a'"),
    "open file": ("file = netCDF4.Dataset('a', 'w')", [], "'a' is open for writing"),
    "NetCDF history": (
        "",
        ["netCDF4.Dataset('a', 'w').close()", "with netCDF4.Dataset('a', 'a') as a: a.b = 1"],
        "step 2 writes 'a'",
    ),
    "NetCDF read and overwritten": (
        "",
        ["netCDF4.Dataset('a', 'w').close()", "[netCDF4.Dataset('a', m).close() for m in 'rw']"],
        "step 2 writes 'a'",
    ),
    "overwritten input": ("", [f"read('{INPUT}'); write('{INPUT}')"], "step 1 writes"),
    "updated input": ("", [f"write('{INPUT}', 'r+')"], "step 1 writes"),
}


@pytest.mark.parametrize("name", STATE_IN_FILES)
def test_state_in_a_file_is_refused(name):
    setup, steps, message = STATE_IN_FILES[name]
    with pytest.raises(ProgramError, match=message):
        RankProcess(setup).run_steps(*steps)


def test_file_that_steps_write_once_survives_a_rollback_and_a_move():
    process, steps = RankProcess(), ["", "write('a')", "read('a')"]
    first_piece = process.save()
    for _ in range(2):
        process.restore(first_piece)
        process.run_steps(*steps)
    replacement = RankProcess()
    replacement.restore(process.save())
    os.remove("a")  # The node has another disk.
    replacement.run_steps("os.path.exists('a') or write('a')", "read('a')")

    process.restore(first_piece)
    with pytest.raises(DivergenceError, match="which a step wrote that was then rolled back"):
        process.run_steps("read('a')")


def test_spare_that_rewrites_a_file_in_use_prevents_the_checkpoint():
    original = RankProcess("write('table')")
    original.run_steps("read('table')")
    original.save()
    original.run_steps("read('table')")
    wait_for_clock_tick()
    RankProcess("write('table')", original=original)
    with pytest.raises(DivergenceError, match="set-up overwrote 'table' while rank 0 was using"):
        original.save()


def test_log_may_be_read_after_the_run_only_without_a_fault():
    original, replacement = RankProcess(), RankProcess()
    original.run_steps("write('log', 'a'); write('snapshot')")
    replacement.restore(original.save())
    original.return_and_run("read('log')")
    replacement.return_and_run("read('snapshot')")
    with pytest.raises(DivergenceError, match=r"after job\.run reads 'log'"):
        replacement.return_and_run("read('log')")


def test_large_file_is_compared_by_content_on_another_node():
    path = os.fsencode(os.path.abspath(INPUT))
    os.truncate(path, MAX_SMALL_FILE_BYTES + 1)
    shutil.copyfile(path, b"copy")
    wait_for_clock_tick()
    recorded = Fingerprints(node_count=10**9).get(path)  # Its background hashing takes days.
    assert recorded.digest is None
    assert Fingerprints(10**9).is_unchanged(b"copy", recorded)

    hashed = Fingerprints(node_count=1).get(path)
    wait_until(lambda: hashed.digest, "the digest")
    shutil.copyfile(path, b"later copy")
    assert Fingerprints(10**9).is_unchanged(b"later copy", hashed)
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), b"2", 500_000)  # Between two sampled blocks.
    assert not Fingerprints(10**9).is_unchanged(path, hashed)
    assert not Fingerprints(10**9).is_unchanged(path, recorded)
