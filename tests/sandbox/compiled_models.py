"""Builds small C and Fortran models from templates, and runs them under mpiexec and --exec."""

import os
import shutil
import subprocess
from textwrap import dedent

from tests.compiled.builds import CLIENT_DIRECTORY, CONDA_PROGRAMS
from tests.sandbox.harness import (
    TIDEOVER,
    TIMEOUT_SECONDS,
    read_files,
    require_precondition,
    wait_until,
)
from tideover.rank.compiled.environment import COLLECTIVE_VARIABLES

JOB_TIMEOUT_SECONDS = 2 * TIMEOUT_SECONDS
C_TEMPLATE = """\
#include <complex.h>
#include <dirent.h>
#include <fcntl.h>
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
{declarations}
int main(int argc, char **argv) {{
    int rank, step = 0;
    char path[4096];
    FILE *file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    double u = 1 + rank, total = 0;
{setup}
    while (step < {step_count}) {{
        step++;
        usleep({step_microseconds});
        MPI_Allreduce(&u, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        u += 1 / total;
{step}
    }}
{end}
    sprintf(path, "final.%d", rank);
    file = fopen(path, "w");
    fprintf(file, "%a\\n", u);
    fclose(file);
    MPI_Finalize();
    return 0;
}}
"""
FORTRAN_TEMPLATE = """\
program model
  use mpi
  implicit none
  interface
    subroutine usleep(microseconds) bind(c)
      integer(4), value :: microseconds
    end subroutine
  end interface
  integer :: rank, error, status, step = 0
  real(8) :: u, total = 0
  character(256) :: path
{declarations}
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  u = 1 + rank
{setup}
  do while (step < {step_count})
    step = step + 1
    call usleep({step_microseconds})
    call MPI_Allreduce(u, total, 1, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, error)
    u = u + 1 / total
{step}
  end do
{end}
  write (path, '("final.", i0)') rank
  open (99, file=path)
  write (99, *) u
  close (99)
  call MPI_Finalize(error)
end program
"""
LANGUAGES = {"c": ("mpicc", C_TEMPLATE), "f90": ("mpifort", FORTRAN_TEMPLATE)}


def run_compiler(sandbox, name, *arguments):
    result = subprocess.run(
        [CONDA_PROGRAMS / name, *arguments],
        cwd=sandbox.root,
        env={**os.environ, "PATH": f"{os.environ['PATH']}:{CONDA_PROGRAMS}"},
        capture_output=True,
        text=True,
    )
    require_precondition(result.returncode == 0, f"{name} succeeds:\n{result.stderr}")


def build_model(sandbox, suffix, step_count=20, step_seconds=0.0, flags=(), **sections):
    """Compile the template of the language `suffix`, with `sections`, to `sandbox.root/model`."""
    compiler, template = LANGUAGES[suffix]
    names = ("declarations", "setup", "step", "end")
    source = template.format(
        step_count=step_count,
        step_microseconds=round(step_seconds * 1e6),
        **{name: dedent(sections.get(name, "")) for name in names},
    )
    (sandbox.root / f"model.{suffix}").write_text(source)
    run_compiler(sandbox, compiler, f"model.{suffix}", "-o", "model", *flags, "-lm")


def get_client_flags():
    return [f"-I{CLIENT_DIRECTORY}"]


def run_reference(sandbox, rank_count=2):
    """Run mpiexec in a copy of the current directory. Return the files that the model wrote."""
    directory = shutil.copytree(
        sandbox.current_directory, sandbox.root / "reference", symlinks=True
    )
    inputs = read_files(directory)
    sandbox.environment.update(COLLECTIVE_VARIABLES)
    arguments = (CONDA_PROGRAMS / "mpiexec", "-n", rank_count, sandbox.root / "model")
    command = sandbox.start_command(*arguments, directory=directory)
    has_succeeded = wait_until(command.has_exited, JOB_TIMEOUT_SECONDS) and not command.returncode
    require_precondition(has_succeeded, f"mpiexec succeeds; {command.describe_result()}")
    return {name: data for name, data in read_files(directory).items() if inputs.get(name) != data}


def start_job(sandbox, *options, prefix=(), executable=TIDEOVER):
    command = sandbox.start_command(
        *(*prefix, executable, "run", "--store", sandbox.store, "--job", "job"),
        *("--summary", sandbox.root / "summary.json", *options, "--exec", sandbox.root / "model"),
    )
    sandbox.job_commands = [command]
    return command


def run_job(sandbox, *options):
    launcher = start_job(sandbox, *options)
    launcher.wait_for_exit(JOB_TIMEOUT_SECONDS)
    return launcher


def run_job_with_reclaim(sandbox, *options, step=40, rank=0):
    """Run the job to its exit, with a notice for the node of `rank` once `step` is reached."""
    launcher = start_job(sandbox, *options)
    if status := sandbox.wait_for_step(step):
        sandbox.reclaim_node(status, rank)
    if launcher.wait_for_exit(JOB_TIMEOUT_SECONDS) == 0:
        sandbox.require_interruption()
    return launcher
