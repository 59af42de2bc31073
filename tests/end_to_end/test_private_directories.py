"""No variable's value makes the job discard a file, miss an input or fail at a resume."""

import os
import shutil
import sys
import tempfile
from pathlib import Path

import pytest

from tests.harness.commands import read_files
from tests.harness.driver import JobDriver

PRIVATE_DIRECTORIES = ("/tmp", "/var/tmp", "/dev/shm")
OPTIONS = ("-n", 1, "--spares", 0)
WAIT_FOR_INBOX = "echo started; until test -e CONTINUE; do sleep 0.1; done"


@pytest.fixture
def job():
    """Ranks treat all below /tmp and /var/tmp as private, so this one is in the checkout.

    If the checkout is in such a directory itself, this one is in the home directory.
    """
    parent = Path(__file__).resolve().parents[2] / "build"
    if any(parent.is_relative_to(Path(path).resolve()) for path in PRIVATE_DIRECTORIES):
        parent = Path.home()
    parent.mkdir(exist_ok=True)
    root = Path(tempfile.mkdtemp(dir=parent)).resolve()
    (root / "launch").mkdir()
    (root / "scratch").mkdir()
    driver = JobDriver(root / "launch", root)
    yield driver
    driver.close()
    driver.print_logs()
    shutil.rmtree(root)


@pytest.fixture
def staged_directory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        Path(path, "input").write_text("staged")
        yield Path(path)


def read_temporary_files(job):
    return read_files(job.output_path.with_name("temporary-files"))


def stop_and_resume(job, script, first_variables, second_variables, between=lambda: None):
    """`script` contains `WAIT_FOR_INBOX`, in which the job is stopped."""
    launcher = job.start(*OPTIONS, "sh", "-ec", script, **first_variables)
    job.wait_until(lambda: "started" in launcher.stdout, "the first line")
    job.run_command("stop")
    assert launcher.wait() == 130, launcher.stderr
    between()
    job.store.put("inbox/CONTINUE", b"")
    job.start(*OPTIONS, "sh", "-ec", script, **second_variables)
    job.finish()


def test_files_in_named_and_linked_caches_are_stored(job):
    names = ("MPLCONFIGDIR", "NUMBA_CACHE_DIR", "XDG_CACHE_HOME")
    (job.root / "home" / ".cache").symlink_to(job.root / "scratch")
    directories = " ".join(f"${name}" for name in names)
    script = f"for path in {directories} ~/.cache; do mkdir -p $path; echo >$path/a; done"
    job.start(*OPTIONS, "sh", "-ec", script, **{name: str(job.root / name) for name in names})
    job.finish()
    assert read_temporary_files(job) == {
        f"0{job.root}/{name}/a": b"\n" for name in (*names, "scratch")
    }


def test_changed_credentials_in_the_home_directory_are_not_stored(job):
    home = job.root / "home"
    (home / ".config").symlink_to(job.root / "scratch")
    for name in (".netrc", ".config/credentials"):
        (home / name).write_text("dummy")
    script = "chmod 600 ~/.netrc; echo >>~/.config/credentials; mkdir ~/.tool; echo >~/.tool/token"
    job.start(*OPTIONS, "sh", "-ec", script)
    job.finish()
    assert not job.output_path.with_name("temporary-files").exists()


@pytest.mark.parametrize("name", [".scratch", ".cache"])
def test_dot_link_does_not_make_a_directory_for_results_private(job, name):
    """The target of `.cache` contains the launch directory, and that of `.scratch` does not."""
    (job.root / "scratch" / "launch").mkdir()
    (job.root / "home" / name).symlink_to(job.root / "scratch")
    directory = job.root / "scratch" / "launch" if name == ".cache" else job.directory
    launcher = job.start(*OPTIONS, "touch", job.root / "scratch" / "result", directory=directory)
    assert (launcher.wait(), "--job-directory" in launcher.stderr) == (1, True), launcher.stderr


@pytest.mark.xfail(strict=True, reason="FILE-122: only ~/.cache, ~/.config and ~/.local may link")
def test_write_through_any_dot_link_is_private(job):
    (job.root / "home" / ".tool").symlink_to(job.root / "scratch")
    assert job.start(*OPTIONS, "sh", "-ec", "echo >~/.tool/a").wait() == 0


def test_resume_with_another_tmpdir_keeps_the_first(job):
    first, second = job.root / "scratch" / "1001", job.root / "scratch" / "1002"
    first.mkdir()
    script = f"{WAIT_FOR_INBOX}; echo 1 >$TMPDIR/a; ls $TMPDIR >result"
    variables = [{"TMPDIR": str(path)} for path in (first, second)]
    stop_and_resume(job, script, *variables, between=lambda: first.rename(second))
    assert job.read_output() == {"result": b"a\n"}
    assert read_temporary_files(job) == {f"0{first}/a": b"1\n"}


def test_tmpdir_in_shared_memory_has_its_inputs_and_is_stored(job, staged_directory):
    script = f"exec 3<$TMPDIR/input 4>$TMPDIR/a; {WAIT_FOR_INBOX}; cat <&3 >&4"
    variables = {"TMPDIR": str(staged_directory)}
    stop_and_resume(job, script, variables, variables)
    assert read_temporary_files(job) == {f"0{staged_directory}/a": b"staged"}


def test_link_leads_to_the_hosts_shared_memory(job, staged_directory):
    (job.directory / "forcing").symlink_to(staged_directory)
    script = f"exec 4>result; cd -P forcing; (cd $OLDPWD; {WAIT_FOR_INBOX}); cat * >&4"
    stop_and_resume(job, script, {}, {})
    assert job.read_output() == {"result": b"staged"}


def test_shared_memory_itself_may_be_the_tmpdir(job, staged_directory):
    name = staged_directory.name
    script = f"cd $TMPDIR; cp {name}/input {name}.a; cd $OLDPWD; {WAIT_FOR_INBOX}"
    script += f"; mkdir $TMPDIR/{name}.b; cp /dev/shm/{name}.a $TMPDIR/{name}.b/c"
    stop_and_resume(job, script, {"TMPDIR": "/dev/shm"}, {})
    assert read_temporary_files(job) == {
        f"0{staged_directory}{suffix}": b"staged" for suffix in (".a", ".b/c")
    }


def test_argument_leads_to_the_hosts_shared_memory(job, staged_directory):
    job.start(*OPTIONS, "cp", staged_directory / "input", "result")
    job.finish()
    assert job.read_output() == {"result": b"staged"}


@pytest.mark.parametrize("has_file", [False, True])
def test_scratch_directory_in_shared_memory_is_a_directory(job, staged_directory, has_file):
    (staged_directory / "inner").mkdir()
    if not has_file:
        (staged_directory / "input").unlink()
    script = f"echo >{staged_directory}/inner/a; cp -r {staged_directory} copy"
    job.start(*OPTIONS, "sh", "-ec", script)
    job.finish()
    assert job.read_output().get("copy/inner/a") == b"\n"


def test_directory_in_shared_memory_can_be_moved_and_removed(job, staged_directory):
    old, new = staged_directory, f"{staged_directory}.new"
    (old / "inner").mkdir()
    script = f"""
        exec 4>result; cd {old}/inner; (cd $OLDPWD; {WAIT_FOR_INBOX})
        ls -d ../../{old.name} >&4; cat ../input >&4; rmdir {old} || echo kept >&4
        mv {old} {new}; env pwd -P >&4; find {new} -type f >&4
        rm -r {new}; test ! -e {old}; mkdir {new}
    """
    stop_and_resume(job, script, {}, {})
    expected = f"../../{old.name}\nstagedkept\n{new}/inner\n{new}/input\n"
    assert job.read_output() == {"result": expected.encode()}


@pytest.fixture
def staged_file():
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        Path(file.name).write_text("staged")
        yield Path(file.name)


def test_file_in_shared_memory_is_no_link_and_can_be_replaced(job, staged_file):
    script = f"{WAIT_FOR_INBOX}; test ! -L {staged_file}; cp {staged_file} result"
    script += f"; echo >/dev/shm/new; mv /dev/shm/new {staged_file}; cat {staged_file} >>result"
    stop_and_resume(job, script, {}, {})
    assert job.read_output() == {"result": b"staged\n"}


def test_path_in_a_file_leads_to_the_hosts_shared_memory(job, staged_directory, staged_file):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as empty_directory:
        paths = f"{staged_directory} {staged_file} {empty_directory}"
        (job.directory / "paths").write_text(paths)
        script = f"set -- $(cat paths); {WAIT_FOR_INBOX}; cp -r $1 copy; cat $2 >$3/a; cp $3/a ."
        stop_and_resume(job, script, {}, {})
    assert job.read_output() == {"copy/input": b"staged", "a": b"staged"}


@pytest.mark.parametrize("flags", [os.O_CREAT, os.O_CREAT | os.O_EXCL])
def test_segment_of_another_program_is_not_the_ranks(job, staged_file, flags):
    source = f"""if True:
        import os, _posixshmem
        descriptor = _posixshmem.shm_open("{staged_file.name}", os.O_RDWR | {flags}, 0o600)
        assert os.fstat(descriptor).st_size == 0
    """
    job.start(*OPTIONS, sys.executable, "-c", source)
    job.finish()


def test_link_to_a_replaced_input_is_not_published_from_the_host(job):
    for path in (job.root / "tmp" / "a", job.root / "tmp" / "b", job.directory / "c"):
        path.write_text("an earlier run")
    (job.directory / "d").write_text("unchanged")
    script = """
        echo new >$TMPDIR/a; rm $TMPDIR/b c; echo new >$TMPDIR/b
        ln -s $TMPDIR/a written; ln -s $TMPDIR/b replaced; ln -s c removed; ln -s d kept
    """
    launcher = job.start(*OPTIONS, "sh", "-ec", script)
    job.finish()
    assert job.read_output() == {"kept": b"unchanged"}
    assert "removed" in launcher.stderr


def test_names_in_shared_memory_need_not_be_utf8(job):
    """Only the job's own mount namespace has these entries."""
    script = r"""
        mount -t tmpfs tmpfs /dev/shm; name=/dev/shm/$(printf '\377')
        mkdir -p $name.empty/inner $name.full; touch $name.full/file $name.file; exec "$@"
    """
    prefix = ("unshare", "--mount", *["--map-root-user"] * bool(os.getuid()), "sh", "-ec", script)
    job.start(*OPTIONS, "sh", "-c", "ls -d /dev/shm/*/* >result", prefix=(*prefix, "sh"))
    job.finish()
    assert job.read_output() == {"result": b"/dev/shm/\xff.empty/inner\n/dev/shm/\xff.full/file\n"}
