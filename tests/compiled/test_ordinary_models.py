"""Models in ordinary Fortran and C styles. See the README's known issues."""

import re
from textwrap import dedent

from tests.sandbox.compiled_models import (
    JOB_TIMEOUT_SECONDS,
    build_model,
    get_client_flags,
    run_compiler,
    run_job,
    run_job_with_reclaim,
    run_reference,
    start_job,
)
from tests.sandbox.harness import (
    require_precondition,
)


def assert_commit_or_error(sandbox):
    """Assert that a model with steps of 0.04 s is stopped, or has a recent commit at step 700."""
    launcher = start_job(sandbox, "--max-loss", "10s", "--step-timeout", "5s")
    status = sandbox.wait_for_status(
        lambda item: item["nodes"] and item["step"] >= 700, JOB_TIMEOUT_SECONDS
    )
    if status:
        unsaved_seconds = 0.04 * (status["step"] - status["committed_step"])
        assert unsaved_seconds <= 10, launcher.describe_result()
    else:
        sandbox.assert_output_or_error(launcher, {}, "boundary|step-timeout")


def test_notice_repeats_no_step_after_many_fast_collectives(sandbox):
    """The time loop completes a collective every 0.5 s, and each notice lasts 5 s."""
    build_model(
        sandbox,
        "c",
        setup="""
        for (int iteration = 0; iteration < 40000; iteration++)
            MPI_Allreduce(&u, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        """,
        step="MPI_Allreduce(&u, &total, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);",
        step_count=80,
        step_seconds=0.5,
    )
    launcher = start_job(sandbox, "--notice", "5s", "--checkpoint-interval", "1s")
    for step in (40004, 40034, 40064):
        status = sandbox.wait_for_status(
            lambda item, step=step: item["nodes"] and item["step"] >= step, JOB_TIMEOUT_SECONDS
        )
        sandbox.reclaim_node(require_precondition(status, f"the job reaches step {step}"))
    assert launcher.wait_for_exit(JOB_TIMEOUT_SECONDS) == 0, launcher.describe_result()
    sandbox.require_interruption()
    assert sandbox.read_summary()["recomputed_step_count"] == 0, launcher.describe_result()


def test_request_that_is_always_pending_after_spin_up_is_saved_or_reported(sandbox):
    """From step 200 on, a delayed reduction is pending in every collective, for 24 s."""
    build_model(
        sandbox,
        "c",
        setup="""
        MPI_Request request = MPI_REQUEST_NULL;
        double volume, total_volume;
        """,
        step="""
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        volume = u;
        if (step >= 200)
            MPI_Iallreduce(&volume, &total_volume, 1, MPI_DOUBLE, MPI_SUM,
                           MPI_COMM_WORLD, &request);
        """,
        end="MPI_Wait(&request, MPI_STATUS_IGNORE);",
        step_count=800,
        step_seconds=0.04,
    )
    assert_commit_or_error(sandbox)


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
        step="""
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
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    options = ("--input", "forcing.txt", "--shared-directory", sandbox.root / "shared")
    sandbox.assert_output(run_job_with_reclaim(sandbox, *options, rank=1), expected)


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


def test_threadprivate_data_of_a_shared_library_is_saved_or_reported(sandbox):
    """The library has no parallel region, so with --as-needed it does not depend on libgomp."""
    library_source = """
        real(8) function accumulate_flux(flux)
          real(8), intent(in) :: flux
          real(8), save :: total_flux = 0
          !$omp threadprivate(total_flux)
          total_flux = total_flux + flux
          accumulate_flux = total_flux
        end function
        """
    (sandbox.root / "physics.f90").write_text(dedent(library_source))
    library_flags = ("-fopenmp", "-shared", "-fPIC", "-Wl,--as-needed")
    run_compiler(sandbox, "mpifort", *library_flags, "physics.f90", "-o", "libphysics.so")
    build_model(
        sandbox,
        "f90",
        declarations="""
        real(8), external :: accumulate_flux
        real(8) :: fluxes(2)
        integer :: column
        """,
        step="""
        !$omp parallel do num_threads(2) schedule(static)
        do column = 1, 2
          fluxes(column) = accumulate_flux(1d0)
        end do
        u = u + sum(fluxes)
        """,
        flags=("-fopenmp", "-L.", "-lphysics", f"-Wl,-rpath,{sandbox.root}"),
        step_count=100,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    launcher = run_job(sandbox, "--checkpoint-interval", "1s")
    sandbox.assert_output_or_error(launcher, expected, "thread")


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


def test_mkstemp_scratch_file_from_setup_survives_reclaim(sandbox):
    """Each step overwrites the file before it reads it, so the file holds no state."""
    build_model(
        sandbox,
        "c",
        setup="""
        char scratch_path[4096];
        sprintf(scratch_path, "%s/scratchXXXXXX", getenv("TMPDIR"));
        close(mkstemp(scratch_path));
        """,
        step="""
        if (!(file = fopen(scratch_path, "w+"))) return 1;
        fprintf(file, "%a", u);
        rewind(file);
        if (fscanf(file, "%la", &u) != 1) return 1;
        fclose(file);
        """,
        end="remove(scratch_path);",
        step_count=200,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job_with_reclaim(sandbox), expected)


def test_launcher_log_in_the_input_directory_survives_reclaim(sandbox):
    """The command is `tideover run --input . --exec model > run.log 2>&1`.

    A refusal that names the log before the first step is correct too.
    """
    (sandbox.current_directory / "data").write_text("parameters\n")
    build_model(sandbox, "c", step_count=200, step_seconds=0.04)
    expected = run_reference(sandbox)
    redirection = ("sh", "-c", 'exec "$@" > run.log 2>&1', "sh")
    launcher = start_job(sandbox, "--input", ".", prefix=redirection)
    status = sandbox.wait_for_step(40)
    if status:
        sandbox.reclaim_node(status)
    launcher.wait_for_exit(JOB_TIMEOUT_SECONDS)
    log = (sandbox.current_directory / "run.log").read_text()
    if status or not re.search(r"run\.log", log):
        assert launcher.returncode == 0, log[-800:]
        sandbox.assert_output(launcher, expected)


def test_forcing_file_staged_during_the_job_is_no_outside_write(sandbox):
    """The file is complete before the model opens it, and the model only reads it."""
    forcing_path = sandbox.root / "forcing.txt"
    records = "".join(f"{index}\n" for index in range(200))
    forcing_path.write_text(records)
    sandbox.environment["FORCING_PATH"] = str(forcing_path)
    build_model(
        sandbox,
        "f90",
        declarations="real(8) :: wind",
        step="""
        if (step == 150) then
          call get_environment_variable('FORCING_PATH', path)
          open (10, file=path, status='old')
        end if
        if (step >= 150) then
          read (10, *) wind
          u = u + wind
        end if
        """,
        step_count=250,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    forcing_path.unlink()
    launcher = start_job(sandbox, "--checkpoint-interval", "1s")
    status = sandbox.wait_for_step(10)
    forcing_path.write_text(records)
    require_precondition(status and status["step"] < 100, "the file is staged before step 150")
    sandbox.assert_output(launcher, expected)


def test_forcing_file_that_grew_while_the_job_was_stopped_is_restored(sandbox):
    """docs/files.md: another program may append to a file that a step opened first."""
    forcing_path = sandbox.root / "forcing.txt"
    forcing_path.write_text("".join(f"{index}\n" for index in range(5000)))
    sandbox.environment["FORCING_PATH"] = str(forcing_path)
    build_model(
        sandbox,
        "c",
        setup="FILE *forcing = NULL;",
        step="""
        double wind;
        if (step == 5) forcing = fopen(getenv("FORCING_PATH"), "r");
        if (forcing && fscanf(forcing, "%lf", &wind) == 1) u += wind;
        """,
        step_count=200,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    launcher = start_job(sandbox)
    sandbox.wait_for_step(20)
    sandbox.run_tideover("stop")
    require_precondition(launcher.wait_for_exit() != 0, "the job stops before its last step")
    with forcing_path.open("a") as forcing_file:
        forcing_file.write("5000\n")
    sandbox.assert_output(run_job(sandbox), expected)


def test_proc_file_open_during_a_collective_delays_the_checkpoint(sandbox):
    build_model(
        sandbox,
        "f90",
        declarations="integer :: page_count, max_page_count",
        step="""
        if (step > 50) then
          open (10, file='/proc/self/statm', action='read')
          read (10, *) page_count
          call MPI_Reduce(page_count, max_page_count, 1, MPI_INTEGER, MPI_MAX, 0, &
                          MPI_COMM_WORLD, error)
          close (10)
        end if
        """,
        step_count=200,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox, "--checkpoint-interval", "0.3s"), expected)


def test_read_only_shared_mapping_in_a_shared_directory_survives_reclaim(sandbox):
    (sandbox.current_directory / "mask.bin").write_bytes(bytes(range(256)) * 16)
    (sandbox.root / "shared").mkdir()
    build_model(
        sandbox,
        "c",
        setup="""
        int descriptor = open("mask.bin", O_RDONLY);
        const unsigned char *mask = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
        close(descriptor);
        """,
        step="u += mask[step];",
        step_count=200,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    options = ("--input", "mask.bin", "--shared-directory", sandbox.root / "shared")
    launcher = run_job_with_reclaim(sandbox, *options, "--checkpoint-interval", "1s")
    sandbox.assert_output(launcher, expected)


def test_child_process_ends_on_sigterm_from_the_model(sandbox):
    build_model(
        sandbox,
        "c",
        declarations="#include <sys/wait.h>",
        end="""
        int status, child_pid = fork();
        if (!child_pid) execlp("sleep", "sleep", "10", NULL);
        sleep(1);
        kill(child_pid, SIGTERM);
        waitpid(child_pid, &status, 0);
        u += WIFSIGNALED(status);
        """,
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)


def test_library_constructor_may_call_mpi_initialized(sandbox):
    library_source = """
        #include <mpi.h>
        int was_initialized = -1;
        __attribute__((constructor)) static void start_logger(void) {
            MPI_Initialized(&was_initialized);
        }
        """
    (sandbox.root / "logger.c").write_text(dedent(library_source))
    run_compiler(sandbox, "mpicc", "-shared", "-fPIC", "logger.c", "-o", "liblogger.so")
    build_model(
        sandbox,
        "c",
        declarations="extern int was_initialized;",
        setup="u += was_initialized;",
        flags=("-L.", "-llogger", f"-Wl,-rpath,{sandbox.root}"),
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
        step="""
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
        step_seconds=0.04,
        flags=get_client_flags(),
    )
    expected = run_reference(sandbox)
    launcher = run_job_with_reclaim(sandbox, "--input", "increment.txt")
    sandbox.assert_output_or_error(launcher, expected, r"increment\.txt")


def test_newest_of_two_alternating_restart_files_survives_reclaim(sandbox):
    """The model alternates between two restart files, and reads the one that was modified last."""
    build_model(
        sandbox,
        "c",
        setup="""
        double newest_time = 0;
        for (char slot = 'A'; slot <= 'B'; slot++) {
            struct stat status;
            sprintf(path, "restart%c.%d", slot, rank);
            if (stat(path, &status) || status.st_mtime <= newest_time) continue;
            newest_time = status.st_mtime;
            file = fopen(path, "r");
            if (fscanf(file, "%d %la", &step, &u) != 2) return 1;
            fclose(file);
        }
        """,
        step="""
        if (step % 100 == 0) {
            sprintf(path, "restart%c.%d", "BA"[step / 100 % 2], rank);
            file = fopen(path, "w");
            fprintf(file, "%d %a", step, u);
            fclose(file);
            printf("wrote restart %d\\n", step);
            fflush(stdout);
        }
        """,
        step_count=400,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    options = ("--restart-marker", "wrote restart ([0-9]+)", "--restart-files", "restart?.{rank}")
    launcher = run_job_with_reclaim(sandbox, *options, "--final-step", 400, step=100)
    sandbox.assert_output(launcher, expected)


def test_absolute_link_to_a_restart_file_survives_resume(sandbox):
    build_model(
        sandbox,
        "c",
        setup="""
        sprintf(path, "latest.%d", rank);
        if ((file = fopen(path, "r"))) {
            if (fscanf(file, "%d %la", &step, &u) != 2) return 1;
            fclose(file);
        }
        """,
        step="""
        if (step % 20 == 0) {
            sprintf(path, "restart.%d.%d", step, rank);
            file = fopen(path, "w");
            fprintf(file, "%d %a", step, u);
            fclose(file);
            sprintf(path, "ln -sf $PWD/restart.%d.%d latest.%d", step, rank, rank);
            if (system(path)) return 1;
            printf("wrote restart %d\\n", step);
            fflush(stdout);
        }
        """,
        end="""
        sprintf(path, "latest.%d", rank);
        remove(path);
        """,
        step_count=200,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    options = ("--restart-marker", "wrote restart ([0-9]+)", "--final-step", 200)
    options += ("--restart-files", "restart.{step}.{rank}")
    launcher = start_job(sandbox, *options)
    sandbox.wait_for_step(40)
    sandbox.run_tideover("stop")
    require_precondition(launcher.wait_for_exit() != 0, "the job stops before its last step")
    sandbox.assert_output(run_job(sandbox, *options), expected)


def test_history_record_right_after_the_marker_survives_reclaim(sandbox):
    """The restart is exact: a run to any restart step and its continuation equal one long run."""
    build_model(
        sandbox,
        "f90",
        setup="""
        write (path, '("history.", i0)') rank
        open (11, file=path, position='append')
        write (path, '("restart.", i0)') rank
        open (10, file=path, status='old', form='unformatted', iostat=status)
        if (status == 0) read (10) step, u
        close (10)
        """,
        step="""
        if (mod(step, 20) == 0) then
          open (10, file=path, form='unformatted')
          write (10) step, u
          close (10)
          print *, 'wrote restart', step
        end if
        write (11, *) step, u
        """,
        step_count=200,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    options = ("--restart-marker", "wrote restart +([0-9]+)", "--restart-files", "restart.{rank}")
    launcher = run_job_with_reclaim(sandbox, *options, "--final-step", 200)
    sandbox.assert_output_or_error(launcher, expected, "history")


def test_kept_restart_file_that_the_hook_renames_is_published_or_reported(sandbox):
    build_model(
        sandbox,
        "c",
        setup="""
        if ((file = fopen("restart.in", "r"))) {
            if (fscanf(file, "%d %la", &step, &u) != 2) return 1;
            fclose(file);
        }
        """,
        step="""
        if (step % 20 == 0) {
            sprintf(path, "restart.%d.%d", step, rank);
            file = fopen(path, "w");
            fprintf(file, "%d %a", step, u);
            fclose(file);
            printf("wrote restart %d\\n", step);
            fflush(stdout);
        }
        """,
        step_count=200,
        step_seconds=0.04,
    )
    expected = run_reference(sandbox)
    launcher = run_job_with_reclaim(
        sandbox,
        *("--restart-marker", "wrote restart ([0-9]+)", "--final-step", 200),
        *("--restart-files", "restart.{step}.{rank}"),
        *("--restart-hook", "mv restart.{step}.{rank} restart.in"),
    )
    sandbox.assert_output_or_error(launcher, expected, "hook")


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


def test_child_process_of_a_client_model_ends_on_sigterm(sandbox):
    build_model(
        sandbox,
        "c",
        declarations='#include <sys/wait.h>\n#include "tideover.h"',
        setup="tideover_get_restart_directory();",
        step="""
        if (step == 20) u += system("kill -TERM $$");
        int pid = fork(), status;
        if (!pid) sleep(600), _exit(0);
        kill(pid, SIGTERM), waitpid(pid, &status, 0), u += status;
        const char *directory = tideover_begin_checkpoint(step, step == 20);
        if (directory) {
            sprintf(path, "%s/state", directory);
            fclose(fopen(path, "w"));
            tideover_end_checkpoint();
        }
        """,
        flags=get_client_flags(),
    )
    expected = run_reference(sandbox)
    sandbox.assert_output(run_job(sandbox), expected)
