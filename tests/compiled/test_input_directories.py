"""A model finds its inputs as under mpiexec, or the job names what it has missed."""

import os

from tests.compiled.gated_templates import GATE, run_with_reclaim
from tests.sandbox.compiled_models import (
    build_model,
    get_client_flags,
    run_job,
    run_reference,
)


def test_empty_directory_of_an_input_exists_in_the_working_directory(sandbox):
    (sandbox.current_directory / "RESTART").mkdir()
    (sandbox.current_directory / "data").write_text("parameters\n")
    build_model(
        sandbox,
        "f90",
        end="""
        write (path, '("RESTART/ocean.", i0)') rank
        open (10, file=path)
        write (10, *) u
        close (10)
        """,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox, "--input", "."), expected)


def test_file_in_a_directory_of_rank_0_is_written_or_reported(sandbox):
    build_model(
        sandbox,
        "c",
        setup="""
        if (!rank) mkdir("history", 0755);
        MPI_Barrier(MPI_COMM_WORLD);
        """,
        step="""
        sprintf(path, "history/rank.%d", rank);
        if ((file = fopen(path, "a"))) {
            fprintf(file, "%d %a\\n", step, u);
            fclose(file);
        }
        """,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output_or_error(run_job(sandbox), expected, "history")


def test_missed_namelist_with_default_open_status_is_read_or_reported(sandbox):
    """Without STATUS='OLD', gfortran opens the file with O_CREAT."""
    (sandbox.current_directory / "physics.nml").write_text("&physics viscosity=0.25 /\n")
    build_model(
        sandbox,
        "f90",
        declarations="""
        real(8) :: viscosity = 1
        namelist /physics/ viscosity
        """,
        setup="""
        if (rank == 0) then
          open (10, file='physics.nml')
          read (10, physics, iostat=status)
          close (10)
        end if
        call MPI_Bcast(viscosity, 1, MPI_REAL8, 0, MPI_COMM_WORLD, error)
        """,
        step="u = u + viscosity",
    )
    expected = run_reference(sandbox)
    sandbox.assert_output_or_error(run_job(sandbox), expected, r"physics\.nml")


def test_missed_directory_is_listed_or_reported(sandbox):
    """`--input observations` puts the files at the top level, without their directory."""
    (sandbox.current_directory / "observations").mkdir()
    (sandbox.current_directory / "observations" / "buoy.txt").write_text("2.5\n")
    build_model(
        sandbox,
        "c",
        setup="""
        DIR *directory = opendir("observations");
        for (struct dirent *entry; directory && (entry = readdir(directory));) {
            double value;
            if (entry->d_name[0] == '.') continue;
            sprintf(path, "observations/%s", entry->d_name);
            file = fopen(path, "r");
            if (fscanf(file, "%lf", &value) == 1) u += value;
            fclose(file);
        }
        if (directory) closedir(directory);
        """,
    )
    expected = run_reference(sandbox)
    launcher = run_job(sandbox, "--input", "observations")
    sandbox.assert_output_or_error(launcher, expected, "observations")


def test_input_that_rank_0_removed_is_absent_on_rank_1_or_reported(sandbox):
    (sandbox.current_directory / "apply_increment").write_text("")
    build_model(
        sandbox,
        "f90",
        declarations="logical :: is_requested",
        step="""
        inquire (file='apply_increment', exist=is_requested)
        if (is_requested) u = u + 1
        call MPI_Barrier(MPI_COMM_WORLD, error)
        if (is_requested .and. rank == 0) then
          open (10, file='apply_increment', status='old')
          close (10, status='delete')
        end if
        """,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output_or_error(run_job(sandbox, "--input", "."), expected, "apply_increment")


def test_absolute_link_to_an_own_file_is_published(sandbox):
    build_model(
        sandbox,
        "c",
        end="""
        sprintf(path, "ln -s $PWD/final.%d result.%d", rank, rank);
        if (system(path)) return 1;
        """,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_input_that_a_client_model_removed_stays_removed_after_reclaim(sandbox):
    """The model's restart is exact: it applies the increment once, and then removes the file."""
    (sandbox.current_directory / "increment.txt").write_text("2.5\n")
    build_model(
        sandbox,
        "c",
        declarations='#include "tideover.h"',
        setup="""
        const char *directory = tideover_get_restart_directory();
        if (directory) {
            sprintf(path, "%s/state", directory);
            file = fopen(path, "r");
            if (fscanf(file, "%d %la", &step, &u) != 2) return 1;
            fclose(file);
        }
        """,
        step=GATE
        + """
        double increment;
        if (!rank && (file = fopen("increment.txt", "r"))) {
            if (fscanf(file, "%lf", &increment) == 1) u += increment;
            fclose(file);
            remove("increment.txt");
        }
        if ((directory = tideover_begin_checkpoint(step, step == 200))) {
            sprintf(path, "%s/state", directory);
            file = fopen(path, "w");
            fprintf(file, "%d %a", step, u);
            fclose(file);
            tideover_end_checkpoint();
        }
        """,
        step_count=200,
        step_seconds=0.01,
        flags=get_client_flags(),
    )
    expected = run_reference(sandbox)
    launcher = run_with_reclaim(sandbox, "--input", "increment.txt")
    sandbox.assert_output_or_error(launcher, expected, r"increment\.txt")


def test_open_file_that_rank_0_replaces_in_a_shared_directory_survives_reclaim(sandbox):
    """All ranks open the forcing before a collective, and rank 0 replaces it after that."""
    (sandbox.current_directory / "forcing.txt").write_text("0\n")
    (sandbox.root / "shared").mkdir()
    build_model(
        sandbox,
        "c",
        setup="""
        MPI_Barrier(MPI_COMM_WORLD);
        FILE *forcing = fopen("forcing.txt", "r");
        """,
        step=GATE
        + """
        double wind, halo;
        if (fscanf(forcing, "%lf", &wind) != 1) return 1;
        u += wind;
        if (!rank) {
            file = fopen("forcing.tmp", "w");
            fprintf(file, "%d\\n", step);
            fclose(file);
            rename("forcing.tmp", "forcing.txt");
        }
        MPI_Sendrecv(&u, 1, MPI_DOUBLE, 1 - rank, 0, &halo, 1, MPI_DOUBLE, 1 - rank, 0,
                     MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        forcing = freopen("forcing.txt", "r", forcing);
        """,
        step_count=200,
        step_seconds=0.01,
    )
    expected = run_reference(sandbox)
    options = ("--input", "forcing.txt", "--shared-directory", sandbox.root / "shared")
    sandbox.assert_output(run_with_reclaim(sandbox, *options, rank=1), expected)


def test_wildcard_that_misses_a_file_of_the_launch_directory_is_reported(sandbox):
    (sandbox.current_directory / "river.txt").write_text("2.5\n")
    build_model(sandbox, "c", setup='u += system("cat *.txt 2> /dev/null");')
    launcher = run_job(sandbox)
    assert launcher.returncode == 1
    assert "river.txt" in launcher.stderr_path.read_text()


def test_modification_time_of_input_survives_reclaim(sandbox):
    """The original has another time on the replacement, as a node's own copy would."""
    (path := sandbox.current_directory / "control.txt").write_text("5\n")
    os.utime(path, (1000, 1000))
    step = 'struct stat status; stat("control.txt", &status); u += status.st_mtime;'
    build_model(sandbox, "c", 200, step=GATE + step)
    expected = run_reference(sandbox)
    launcher = run_with_reclaim(sandbox, "--input", path, before_notice=path.touch)
    sandbox.assert_output(launcher, expected)
