"""Builds C and Fortran programs, which may call `pass_gate`."""

import os
import subprocess
from pathlib import Path
from textwrap import dedent

from tests.harness.driver import PROGRAMS

# The mpich wheel has only C bindings. .ci/run installs another MPICH with Fortran and HDF5.
CONDA_PROGRAMS = Path(__file__).parents[2] / ".ci" / "mpich" / "bin"
C_TEMPLATE = """\
#define _GNU_SOURCE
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
#define CHECK(condition) do {{ if (!(condition)) perror(#condition), exit(3); }} while (0)
void pass_gate(void);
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
TEMPLATES = {"c": C_TEMPLATE, "f90": FORTRAN_TEMPLATE}


def run_compiler(directory, name, *arguments):
    result = subprocess.run(
        [CONDA_PROGRAMS / name, *arguments],
        cwd=directory,
        env={**os.environ, "PATH": f"{os.environ['PATH']}:{CONDA_PROGRAMS}"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr


def build_program(directory, source_path, *flags):
    """Compile and link `source_path` in `directory`. Return the path of the executable."""
    compiler = "mpicc" if source_path.suffix == ".c" else "mpifort"
    arguments = [source_path, PROGRAMS / "gate.c", "-o", source_path.stem, *flags, "-lm"]
    run_compiler(directory, compiler, *arguments)
    return directory / source_path.stem


def format_model(suffix, step_count=20, step_seconds=0.0, **sections):
    """Return the template of the language `suffix`, with the code of `sections`."""
    names = ("declarations", "setup", "step", "end")
    return TEMPLATES[suffix].format(
        step_count=step_count,
        step_microseconds=round(step_seconds * 1e6),
        **{name: dedent(sections.get(name, "")) for name in names},
    )


def build_model(job, suffix, *arguments, flags=(), **keywords):
    """Compile the result of `format_model` to `job.root / "model"`, and return that path."""
    source_path = job.root / f"model.{suffix}"
    source_path.write_text(format_model(suffix, *arguments, **keywords))
    job.executable = build_program(job.root, source_path, *flags)
    return job.executable
