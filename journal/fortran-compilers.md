# Intel's Fortran, flang and their OpenMP runtimes

## Problem

`mpi_f08` worked only with gfortran, while most production ocean models are built with Intel's compilers. The tests used ifx 2026.2 from conda-forge with Intel MPI 2021.19
from PyPI, and Debian's flang 19.

## What differs

| Difference | How it showed | Remedy |
|---|---|---|
| The symbols of modules | The program did not load. | The client defines all three forms. |
| The array descriptor | A C function printed those of 18 kinds of arguments. | The client tells the layouts by their content. The former test, for a loaded `libgfortran`, would have passed in any program that links OpenBLAS. |
| ifx negates every bit of a logical | `.not.` of a flag of 1 is -2, which `MPI_LOR` and `periods` took for true. | -2 is false in `MPI_LOGICAL` and in Fortran's logical arguments. |
| ifx passes `type(c_ptr), value` by reference | A user's operation crashed. | Its adapter passes references once a call has had Intel's descriptor. |

A wrong guess was that Intel MPI returns -1 for true. It does so only for the flags of `mpi_f08`. With `use mpi` it returns 1 and takes -2 for true, so there
a program can compute a wrong result under Intel MPI and the right one here. Returning -1 was rejected, since a call without a buffer does not show its compiler.

## Results

One run each. The three Fortran programs of `tests/mpi` print what they print under Intel MPI, with `use mpi` and `mpi_f08`. With `mpi_f08`, one reference hung before its last lines,
and Intel MPI gave another result for an operation that is not associative.
MPICH does not build `mpi_f08` with flang 19, so flang compiled only the modules' interfaces, and its programs were compared with gfortran's under MPICH.

A program with `mpi_f08`, sections, `threadprivate` and a dynamic schedule ran on 2 ranks of 2 threads through two reclaims, a kill and a resume. Its files are identical, with ifx
and Intel's `libiomp5`, and with flang and LLVM 22's `libomp`. The suite has neither compiler, for their 3 GB, and passes their descriptors from C.
