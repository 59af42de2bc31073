"""An image restores the mappings, descriptors and scratch files of a process, or refuses them."""

import shutil
import subprocess
import sys

import pytest

from tests.compiled.slow_models import build_gated_model, run_and_stop_job, start_gated_job
from tests.sandbox.compiled_models import build_model, run_job, run_reference, start_job

UNLINKED_FILE = """
    sprintf(path, "scratch.%d", rank);
    int descriptor = open(path, O_RDWR | O_CREAT, 0644);
    pwrite(descriptor, &u, 8, 0);
"""


@pytest.mark.parametrize(
    ("setup", "step"),
    [
        pytest.param(
            "double *table = mmap(NULL, 1 << 20, PROT_READ, MAP_PRIVATE, descriptor, 0);"
            "unlink(path), close(descriptor);",
            "u += *table;",
            id="mapping beyond the end, without a descriptor",
        ),
        pytest.param(
            "double *table = mmap(NULL, 8, PROT_NONE, MAP_PRIVATE, descriptor, 0);"
            "unlink(path), close(descriptor);",
            "mprotect(table, 8, PROT_READ), u += *table;",
            id="inaccessible mapping",
        ),
        pytest.param(
            "double *table = mmap(NULL, 8, PROT_READ, MAP_SHARED, descriptor, 0); unlink(path);",
            "pwrite(descriptor, &u, 8, 0), u += *table;",
            id="shared mapping",
        ),
        pytest.param(
            "int reader = open(path, O_RDONLY); unlink(path);",
            "pwrite(descriptor, &total, 8, 8 * step), read(reader, &total, 8), u += total;",
            id="two opens",
        ),
        pytest.param(
            'char name[32]; sprintf(name, "kept.%d", rank); link(path, name), unlink(path);'
            "double *table = mmap(NULL, 8, PROT_READ, MAP_SHARED, descriptor, 0);",
            "pwrite(descriptor, &u, 8, 0), u += *table;",
            id="second link",
        ),
    ],
)
def test_unlinked_file_survives_restore(sandbox, setup, step):
    build_model(sandbox, "c", setup=UNLINKED_FILE + setup, step=step, flags=("-w",))
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_writes_after_mprotect_survive_resume(sandbox):
    setup = (
        UNLINKED_FILE
        + """
        ftruncate(descriptor, 16384);
        double *table = mmap(NULL, 16384, PROT_READ, MAP_SHARED, descriptor, 0);
        """
    )
    step = """
        mprotect(table, 16384, PROT_READ | PROT_WRITE);
        table[step] = u;
        mprotect(table, 16384, PROT_READ);
        """
    expected = build_gated_model(sandbox, setup=setup, step=step, flags=("-w",))
    launcher = start_gated_job(sandbox, "--checkpoint-interval", "0.2s")
    assert sandbox.wait_for_step(25, "committed_step")
    sandbox.run_tideover("stop")
    assert launcher.wait_for_exit() == 130, launcher.describe_result()
    (sandbox.root / "gate").unlink()
    sandbox.assert_output(run_job(sandbox), expected)


def test_unlinked_file_that_two_ranks_write_is_refused(sandbox):
    setup = """
        int descriptor = open("exchange", O_RDWR | O_CREAT, 0644);
        MPI_Barrier(MPI_COMM_WORLD);
        if (!rank) unlink("exchange");
        """
    step = "pwrite(descriptor, &u, 8, 8 * rank);"
    build_model(sandbox, "c", 10**6, 0.01, setup=setup, step=step, flags=("-w",))
    launcher = run_job(sandbox, "--max-loss", "8s", "--shared-directory", sandbox.root / "shared")
    assert launcher.returncode == 1
    assert "exchange (deleted), which two ranks have open" in launcher.stderr_path.read_text()


def test_private_mapping_in_a_shared_directory_follows_rank_0(sandbox):
    setup = (
        UNLINKED_FILE
        + """
        ftruncate(descriptor, 8192);
        double *table = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE, descriptor, 0);
        """
    )
    step = "pwrite(descriptor, &total, 8, 0), table[512] += table[0], u += 1 / table[512];"
    expected = build_gated_model(sandbox, setup=setup, step=step, flags=("-w",))
    launcher = start_gated_job(sandbox, "--shared-directory", sandbox.root / "shared")
    status = sandbox.wait_for_step(10)
    old_id = next(node["id"] for node in status["nodes"] if 0 in node["ranks"])
    sandbox.reclaim_node(status)
    assert sandbox.wait_for_status(
        lambda item: any(0 in node["ranks"] and node["id"] != old_id for node in item["nodes"])
    )
    (sandbox.root / "gate").unlink()
    sandbox.assert_output(launcher, expected)


def test_scratch_files_move_with_the_image(sandbox):
    """They carry state, and the nodes of the resume have none of them."""
    setup = """
        char directory[4096], file_path[4200], scratch_path[4096];
        sprintf(directory, "%s/directoryXXXXXX", getenv("TMPDIR"));
        sprintf(file_path, "%s/sums", mkdtemp(directory));
        sprintf(scratch_path, "%s/fileXXXXXX", getenv("TMPDIR"));
        int descriptor = mkstemp(scratch_path);
        """
    step = """
        fprintf(file = fopen(file_path, "a"), "%a\\n", u), fclose(file);
        write(descriptor, &u, 8);
        """
    end = """
        for (file = fopen(file_path, "r"); fscanf(file, "%la", &total) == 1;) u += total;
        for (file = fopen(scratch_path, "r"); fread(&total, 8, 1, file);) u += total;
        """
    expected = build_gated_model(sandbox, setup=setup, step=step, end=end, flags=("-w",))
    run_and_stop_job(sandbox)
    shutil.rmtree(sandbox.root / "tmp")
    (sandbox.root / "tmp").mkdir()
    sandbox.assert_output(run_job(sandbox), expected)


def test_name_of_a_removed_scratch_file_stays_allowed(sandbox):
    setup = """
        char name[4096];
        sprintf(name, "%s/nameXXXXXX", getenv("TMPDIR"));
        close(mkstemp(name)), unlink(name);
        """
    step = 'if (step % 100 == 0) fclose(fopen(name, "w")), unlink(name);'
    expected = build_gated_model(sandbox, setup=setup, step=step)
    run_and_stop_job(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_obstacle_in_the_first_collective_is_no_boundary(sandbox):
    setup = """
        file = popen("echo 3", "r");
        FILE *memory = fopen("/proc/self/statm", "r");
        MPI_Barrier(MPI_COMM_WORLD);
        u += fgetc(file), pclose(file);
        MPI_Barrier(MPI_COMM_WORLD);
        fclose(memory);
        """
    build_model(sandbox, "c", setup=setup)
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def build_fortran_reader(sandbox, statement):
    """The model reads one record in each step, and step 5 waits for the file `gate`."""
    (path := sandbox.root / "forcing.txt").write_text("1\n" * 10)
    step = f"""
        if (step == 2) open (10, file='{path}')
        if (step >= 2) read (10, *) wind
        if (step >= 2) u = u + wind
        if (step == 5) print *, 'gate'
        do while (step == 5 .and. access('{sandbox.root}/gate', ' ') /= 0)
          call usleep(10000)
        end do
        """
    options = {"declarations": "real(8) :: wind", "flags": ("-ffree-line-length-none",)}
    build_model(sandbox, "f90", 10, step=step, end=statement, **options)
    return path


def test_append_to_an_input_of_a_fortran_unit_is_no_outside_write(sandbox):
    path = build_fortran_reader(sandbox, "")
    (gate_path := sandbox.root / "gate").touch()
    expected = run_reference(sandbox)
    gate_path.unlink()
    launcher = start_gated_job(sandbox)
    with path.open("a") as file:
        file.write("2\n")
    gate_path.touch()
    sandbox.assert_output(launcher, expected)


@pytest.mark.parametrize("statement", ["write (10, *, iostat=status) 7", "endfile 10"])
def test_write_to_an_outside_fortran_unit_is_refused_before_it_happens(sandbox, statement):
    path = build_fortran_reader(sandbox, statement)
    (sandbox.root / "gate").touch()
    launcher = run_job(sandbox)
    assert (launcher.returncode, path.read_text()) == (1, "1\n" * 10)
    assert "forcing.txt', which is outside its working" in launcher.stderr_path.read_text()


def test_write_to_an_ignored_fortran_unit_succeeds(sandbox):
    path = build_fortran_reader(sandbox, "write (10, '(i0)') 7")
    (sandbox.root / "gate").touch()
    options = ("--ignore-file", path, "--nodes", 1, "--ranks-per-node", 1)
    assert run_job(sandbox, *options).returncode == 0
    assert path.read_text() == "1\n" * 9 + "7\n"


def test_write_to_shared_memory_is_refused(sandbox):
    name = f"/dev/shm/tideover-test-{sandbox.environment['TIDEOVER_TOKEN'][:8]}"
    step = f'if ((file = fopen("{name}", "a"))) fclose(file), unlink("{name}");'
    build_model(sandbox, "c", step=step)
    launcher = run_job(sandbox)
    assert launcher.returncode == 1
    assert f"{name}', which is outside its working" in launcher.stderr_path.read_text()


def test_write_through_a_link_below_pwd_is_refused(sandbox):
    (log_path := sandbox.root / "series.txt").touch()
    setup = f"""
        char link[4096];
        sprintf(link, "%s/series.%d", getenv("PWD"), rank);
        symlink("{log_path}", link);
        """
    step = 'if ((file = fopen(link, "a"))) fputs("record", file), fclose(file);'
    build_model(sandbox, "c", setup=setup, step=step, flags=("-w",))
    launcher = run_job(sandbox)
    assert (launcher.returncode, log_path.read_text()) == (1, "")
    assert "series.txt', which is outside its working" in launcher.stderr_path.read_text()


def test_query_of_a_child_is_seen_without_address_randomisation(sandbox):
    """The child has the driver's interpreter, and so its C library at the same address."""
    if subprocess.run(["setarch", "-R", "true"]).returncode:
        pytest.skip("this system does not let a process turn address randomisation off")
    setup = f"""
        if (!rank) fclose(fopen("weights", "w"));
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank) system("{sys.executable} -I -c 'import os; os.access(\\"weights\\", 0)'");
        """
    build_model(sandbox, "c", setup=setup, flags=("-w",))
    launcher = start_job(sandbox, prefix=("setarch", "-R"))
    assert launcher.wait_for_exit() == 1
    assert "rank 1 uses the file 'weights'" in launcher.stderr_path.read_text()


def test_fifo_in_a_scratch_directory_moves_with_the_image(sandbox):
    setup = """
        char directory[4096], fifo_path[4200];
        struct stat status;
        sprintf(directory, "%s/directoryXXXXXX", getenv("TMPDIR"));
        sprintf(fifo_path, "%s/fifo", mkdtemp(directory));
        mkfifo(fifo_path, 0600);
        """
    end = "u += !stat(fifo_path, &status) && S_ISFIFO(status.st_mode);"
    expected = build_gated_model(sandbox, setup=setup, end=end)
    run_and_stop_job(sandbox)
    shutil.rmtree(sandbox.root / "tmp")
    (sandbox.root / "tmp").mkdir()
    sandbox.assert_output(run_job(sandbox), expected)
