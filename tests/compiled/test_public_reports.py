"""Situations from public bug reports of other systems. See the README's known issues."""

import os
import shutil
import signal
import subprocess
from pathlib import Path
from string import Template

import pytest

from tests.compiled.builds import CONDA_PROGRAMS
from tests.sandbox.harness import (
    TIDEOVER,
    read_files,
    require_precondition,
    send_signal,
    wait_until,
)

CHECKPOINT_OPTIONS = ("--checkpoint-interval", "1s")
STOPPED_EXIT_CODE = 130
C_TEMPLATE = Template(r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
#define CHECK(condition) do { if (!(condition)) { perror(#condition); exit(3); } } while (0)
$declarations

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    char path[4096];
    FILE *file;
    long step = 0, value = rank + 1, total;
    $setup
    while (step < 200) {
        usleep(atof(argv[1]) * 1e6);
        $before_reduction
        MPI_Allreduce(&value, &total, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        value = (31 * value + total + step++) % 1000003;
        $after_reduction
    }
    $end
    sprintf(path, "final_%d.txt", rank);
    CHECK(file = fopen(path, "w"));
    fprintf(file, "%ld\n", value);
    CHECK(!fclose(file));
    return MPI_Finalize();
}
""")
C_SECTION_NAMES = ("declarations", "setup", "before_reduction", "after_reduction", "end")


def find_program(name):
    return Path(shutil.which(name, path=f"{os.environ['PATH']}:{CONDA_PROGRAMS}"))


def run_compiler(sandbox, *arguments):
    command = [find_program("mpicc"), "-O1", "-w", *arguments]
    environment = {**os.environ, "PATH": f"{os.environ['PATH']}:{CONDA_PROGRAMS}"}
    result = subprocess.run(
        command, cwd=sandbox.current_directory, env=environment, capture_output=True, text=True
    )
    require_precondition(result.returncode == 0, f"mpicc succeeds; {result.stderr}")


def build_model(sandbox, *compiler_options, **sections):
    """Compile C_TEMPLATE with `sections`, and return the files that it writes under mpiexec."""
    source = C_TEMPLATE.substitute(dict.fromkeys(C_SECTION_NAMES, "") | sections)
    (sandbox.current_directory / "model.c").write_text(source)
    run_compiler(sandbox, "model.c", "-o", "model", *compiler_options)
    directory = shutil.copytree(sandbox.current_directory, sandbox.root / "reference")
    input_names = set(read_files(directory))
    mpiexec = find_program("mpicc").with_name("mpiexec")
    command = sandbox.start_command(mpiexec, "-n", 2, "./model", 0.002, directory=directory)
    has_succeeded = wait_until(command.has_exited) and command.returncode == 0
    require_precondition(has_succeeded, f"mpiexec succeeds; {command.describe_result()}")
    return {name: data for name, data in read_files(directory).items() if name not in input_names}


def start_model(sandbox, *options, prefix=()):
    job_options = ("--store", sandbox.store, "--job", "job")
    arguments = ("--summary", sandbox.root / "summary.json", *options, "--exec", "./model")
    launcher = sandbox.start_command(
        *prefix, TIDEOVER, "run", *job_options, *arguments, sandbox.step_seconds
    )
    sandbox.job_commands = [launcher]
    return launcher


def run_model_with_reclaim(sandbox, *options, step=40, prefix=()):
    """Run the C model to its exit, with a notice for rank 0's node once `step` is reached."""
    launcher = start_model(sandbox, *options, prefix=prefix)
    if status := sandbox.wait_for_step(step):
        sandbox.reclaim_node(status)
    if launcher.wait_for_exit() == 0:
        sandbox.require_interruption()
    return launcher


def test_snapshots_in_temporary_directory_are_all_merged_after_reclaim(sandbox):
    """Parcels 497 and 704: steps write temporary files, which the code after job.run merges."""
    sandbox.write_program(
        setup="""
            import tempfile
            staging_directory = tempfile.mkdtemp()
        """,
        step="""
            if step % 10 == 5:
                np.save(f"{staging_directory}/{step:03}.npy", state["u"])
        """,
        end="""
            names = sorted(os.listdir(staging_directory))
            records = [np.load(f"{staging_directory}/{name}") for name in names]
            np.save(output_directory / f"history_{comm.rank}.npy", records)
        """,
    )
    expected = sandbox.run_reference()
    sandbox.assert_output(sandbox.run_with_reclaim(), expected)


def test_temporary_log_renamed_into_output_has_no_repeated_lines_after_rollback(sandbox):
    """CRIU 1282: a file grows between the checkpoint and the loss of the node."""
    sandbox.write_program(
        setup="import shutil, tempfile",
        step="""
            if step == 1:
                descriptor, state["log_path"] = tempfile.mkstemp()
                os.close(descriptor)
            if 1 <= step < 190:
                with open(state["log_path"], "a") as log:
                    print(step, state["u"][0], file=log)
            if step == 190:
                shutil.move(state["log_path"], output_directory / f"series_{comm.rank}.txt")
        """,
    )
    expected = sandbox.run_reference()
    launcher = sandbox.start_launcher("--checkpoint-interval", "2s")
    status = sandbox.wait_for_status(
        lambda item: item["nodes"] and 1 < (item["committed_step"] or 0) < (item["step"] or 0) - 5
    )
    if status:
        node = next(node for node in status["nodes"] if 1 in node["ranks"])
        send_signal(sandbox.list_node_processes(node), signal.SIGKILL)
    if launcher.wait_for_exit() == 0:
        sandbox.require_interruption()
    sandbox.assert_output(launcher, expected)


def test_diskless_netcdf_file_keeps_records_after_reclaim(sandbox):
    """ClimaDiagnostics 33; GEOS-Chem 1464: NetCDF records reach the disk only at the close."""
    pytest.importorskip("netCDF4")
    sandbox.write_program(
        setup="""
            import netCDF4
            dataset = netCDF4.Dataset(
                output_directory / f"history_{comm.rank}.nc",
                "w",
                format="NETCDF3_64BIT_OFFSET",
                diskless=True,
                persist=True,
            )
            dataset.createDimension("time", None)
            variable = dataset.createVariable("u", "f8", ("time",))
        """,
        step='variable[step] = state["u"][0]',
        end="dataset.close()",
    )
    expected = sandbox.run_reference()
    launcher = sandbox.run_with_reclaim()
    sandbox.assert_output_or_error(launcher, expected, r"history_\d\.nc|dataset")


def test_open_file_whose_first_name_was_unlinked_keeps_later_records(sandbox):
    """CRIU 2933: another hard link names the open file. The job has no fault."""
    expected = build_model(
        sandbox,
        setup=r"""
            char temporary_path[64];
            sprintf(temporary_path, "series_%d.tmp", rank);
            sprintf(path, "series_%d.txt", rank);
            FILE *series = fopen(temporary_path, "w");
            CHECK(!link(temporary_path, path) && !unlink(temporary_path));
        """,
        after_reduction=r'fprintf(series, "%ld %ld\n", step, value);',
        end="CHECK(!fclose(series));",
    )
    sandbox.assert_output_or_error(start_model(sandbox), expected, r"series_\d")


def test_modification_time_of_input_survives_reclaim(sandbox):
    """janus-core 668: a copy changes modification times. The model reloads a modified input."""
    (sandbox.current_directory / "control.txt").write_text("5\n")
    expected = build_model(
        sandbox,
        setup="long loaded_time = 0, time_step = 0;",
        before_reduction="""
            struct stat status;
            CHECK(!stat("control.txt", &status));
            if (status.st_mtime > loaded_time) {
                loaded_time = status.st_mtime;
                CHECK((file = fopen("control.txt", "r")) && fscanf(file, "%ld", &time_step) == 1);
                fclose(file);
            }
            value += time_step++;
        """,
    )
    sandbox.assert_output(run_model_with_reclaim(sandbox, "--input", "control.txt"), expected)


def test_resume_without_variable_that_resembles_credential_does_not_alter_result(sandbox):
    """DMTCP 1170: an environment variable loses its value at a restart."""
    name = "PASSIVE_TRACER_COUNT"
    sandbox.environment[name] = "3"
    expected = build_model(sandbox, before_reduction=f'value += atoi(getenv("{name}"));')
    launcher = start_model(sandbox)
    require_precondition(sandbox.wait_for_step(40), "the job reaches step 40")
    sandbox.run_tideover("stop")
    require_precondition(launcher.wait_for_exit() == STOPPED_EXIT_CODE, "the job stops")
    del sandbox.environment[name]
    sandbox.assert_output_or_error(start_model(sandbox), expected, name)


def test_mapping_in_shared_directory_shows_writes_after_reclaim(sandbox):
    """DMTCP 156: two processes that mapped one file have different inodes after a restore."""
    expected = build_model(
        sandbox,
        setup="""
            int descriptor = open("table.bin", O_RDWR | O_CREAT, 0644);
            CHECK(!ftruncate(descriptor, 4096));
            long *table = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
        """,
        before_reduction="CHECK(pwrite(descriptor, &value, 8, 8 * (step * size + rank)) == 8);",
        after_reduction="value += table[(step - 1) * size + (rank + 1) % size];",
    )
    (shared_directory := sandbox.root / "shared").mkdir()
    options = ("--shared-directory", shared_directory, "--checkpoint-interval", "60s")
    sandbox.assert_output(run_model_with_reclaim(sandbox, *options), expected)


UNLINKED_FILE_SETUP = """
    sprintf(path, "scratch_%d.bin", rank);
    int descriptor = open(path, O_RDWR | O_CREAT, 0644);
    CHECK(!ftruncate(descriptor, 4096) && !unlink(path));
"""


def test_mapping_of_unlinked_file_shows_writes_through_descriptor(sandbox):
    """DMTCP 68. On Linux, an unmodified private page shows such writes. The job has no fault."""
    expected = build_model(
        sandbox,
        setup=UNLINKED_FILE_SETUP
        + "long *table = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, descriptor, 0);",
        before_reduction="""
            CHECK(pwrite(descriptor, &value, 8, 8 * step) == 8);
            value += table[step / 2];
        """,
    )
    sandbox.assert_output_or_error(start_model(sandbox), expected, r"scratch_\d")


def test_mapping_longer_than_unlinked_file_is_saved_or_diagnosed(sandbox):
    """DMTCP 688: a mapping extends beyond the end of its file. The job has no fault."""
    expected = build_model(
        sandbox,
        setup=UNLINKED_FILE_SETUP
        + "long *table = mmap(NULL, 1 << 20, PROT_READ, MAP_PRIVATE, descriptor, 0);",
        before_reduction="value += table[step];",
    )
    sandbox.assert_output_or_error(start_model(sandbox), expected, r"scratch_\d")


def test_read_only_shared_mapping_can_become_writable(sandbox):
    """CRIU 180: a mapping has other permissions after a restore. The job has no fault."""
    expected = build_model(
        sandbox,
        setup="""
            sprintf(path, "table_%d.bin", rank);
            int descriptor = open(path, O_RDWR | O_CREAT, 0644);
            CHECK(!ftruncate(descriptor, 4096));
            long *table = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
        """,
        before_reduction="""
            CHECK(!mprotect(table, 4096, PROT_READ | PROT_WRITE));
            table[step] = value;
            CHECK(!mprotect(table, 4096, PROT_READ));
        """,
    )
    sandbox.assert_output_or_error(start_model(sandbox), expected, r"table_\d\.bin")


def test_open_output_file_without_write_permission_survives_reclaim(sandbox):
    """CRIU 1908; DMTCP 1246: the mode of an open file at a restore, for a user other than root."""
    prefix = ()
    if os.geteuid() == 0:
        prefix = (find_program("setpriv"), "--bounding-set=-dac_override")
    expected = build_model(
        sandbox,
        setup="int descriptor;",
        after_reduction=r"""
            sprintf(path, "series_%d.txt", rank);
            if (step == 10) CHECK((descriptor = open(path, O_WRONLY | O_CREAT, 0444)) >= 0);
            if (step >= 10) dprintf(descriptor, "%ld %ld\n", step, value);
        """,
    )
    sandbox.assert_output(run_model_with_reclaim(sandbox, prefix=prefix), expected)


def test_directory_path_from_child_process_stays_valid_after_reclaim(sandbox):
    """DMTCP 339: the model keeps the absolute path of a directory that a restore moves."""
    expected = build_model(
        sandbox,
        setup=r"""
            char directory[2048];
            CHECK((file = popen("pwd -P", "r")) && fscanf(file, "%2047[^\n]", directory) == 1);
            pclose(file);
        """,
        after_reduction=r"""
            sprintf(path, "%s/series_%d.txt", directory, rank);
            CHECK(file = fopen(path, "a"));
            fprintf(file, "%ld %ld\n", step, value);
            fclose(file);
        """,
    )
    sandbox.assert_output(run_model_with_reclaim(sandbox), expected)


def test_open_scratch_file_from_mkstemp_is_allowed(sandbox):
    """DMTCP 1227: a named scratch file stays open, which compiled.md allows. There is no fault."""
    expected = build_model(
        sandbox,
        setup="""
            char scratch_path[4096];
            sprintf(scratch_path, "%s/scratchXXXXXX", getenv("TMPDIR"));
            int descriptor = mkstemp(scratch_path);
        """,
        before_reduction="""
            CHECK(pwrite(descriptor, &value, 8, 0) == 8 && pread(descriptor, &value, 8, 0) == 8);
        """,
        end="unlink(scratch_path);",
    )
    sandbox.assert_output(start_model(sandbox), expected)


def test_history_file_removed_by_restarted_model_is_reported(sandbox):
    """rf-detr 1321: start-up removes the log. The next record follows several checkpoints."""
    include_directory = subprocess.check_output([TIDEOVER, "include-directory"], text=True).strip()
    expected = build_model(
        sandbox,
        f"-I{include_directory}",
        declarations='#include "tideover.h"',
        setup="""
            const char *directory = tideover_get_restart_directory();
            if (directory) {
                sprintf(path, "%s/restart", directory);
                CHECK((file = fopen(path, "r")) && fscanf(file, "%ld %ld", &step, &value) == 2);
                fclose(file);
            }
            char series_path[64];
            sprintf(series_path, "series_%d.txt", rank);
            remove(series_path);
        """,
        after_reduction=r"""
            if (step <= 60 || step == 200) {
                CHECK(file = fopen(series_path, "a"));
                fprintf(file, "%ld %ld\n", step, value);
                fclose(file);
            }
            if ((directory = tideover_begin_checkpoint(step, step == 200))) {
                sprintf(path, "%s/restart", directory);
                CHECK(file = fopen(path, "w"));
                fprintf(file, "%ld %ld\n", step, value);
                fclose(file);
                tideover_end_checkpoint();
            }
        """,
    )
    launcher = run_model_with_reclaim(sandbox, *CHECKPOINT_OPTIONS, step=70)
    sandbox.assert_output_or_error(launcher, expected, r"series_\d")
