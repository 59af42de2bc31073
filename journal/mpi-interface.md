# The MPI library's interface and control plane

Figures are measured on a shared machine at a load of 10 to 100, unless they are labelled otherwise.

## Problem

A sandbox runs any command: an executable, a wrapper script, or Python with mpi4py. The release read the executable's
ELF headers to choose an ABI, preloaded a client, and refused a model for imports that it never called (EXEC-64).
Its handlers were written against our copy of mpi4py's API, which is to go.

## Selecting the library

| Option | Why not, or why |
|---|---|
| Read the command's ELF headers | A script or an interpreter does not show its ABI. |
| `LD_LIBRARY_PATH` | `DT_RPATH` comes first, and conda-forge uses it. mpi4py's wheel opens an absolute path. Scripts overwrite the variable. |
| `LD_PRELOAD` of one library for both ABIs | The symbols collide, so each call would have to guess its ABI. mpi4py's wheel takes any `ompi_` symbol for Open MPI. |
| **`LD_AUDIT` with `la_objsearch`** | Each process gets the ABI that it asks for, and the others load nothing but the selector of 5 kB, which has no libc. |

Only the last was built. Known costs, from glibc's documentation and not measured: before 2.35 any audit library slows lazily bound
calls, and a library with kilobytes of initial-exec TLS may fail to load.

A library that the loader does not replace, such as a static one, would run each rank as a job of one rank and exit with 0.
Two invalid settings now make `MPI_Init` of both libraries fail. MPICH's message does not name the setting.

Wrong guesses:

- I took the `MPI_` names of `mpi.h` for the whole interface. conda-forge's PETSc binds `MPIX_Isend_enqueue` at load time, and did not import.
  A test now compares the client's symbols with those of three real libraries.
- `dlsym(RTLD_NEXT, "malloc")` worked under `LD_PRELOAD`. It fails if libc precedes the client, as after `import h5py`.

## Handlers

The engine and the handlers see only MPICH's C interface. Generated wrappers convert handles, statuses and ranks. Constants that only a
handler reads, such as combiners and error classes, are converted in Python, which keeps the C thin. Open MPI's handles are compared and
never dereferenced, since a rank may pass garbage for an argument that it does not need.

A communicator's context is a hash of its parent's context, a creation count and its members. So only splits and `Dist_graph_create`
exchange messages. Two communicators collide with a projected probability of 2^-61.

A call that reaches the supervisor takes 0.2 ms, against 0.4 us in MPICH (create, commit and free of a vector type, through mpi4py).
A model that creates datatypes in every step will notice. That is the first thing to tune.

## What the real libraries answer (MPI-30, MPI-31)

I wrote the rules from the standard and from memory, and then compared them with MPICH 4.3.2 and 5.0.2 and Open MPI 5.0.11.

- `Dims_create`: MPICH minimises the spread, after it gives a large prime its own dimension. Open MPI multiplies the smallest dimension by each
  prime. Both rules match for 1 to 699 ranks and five larger counts, in 1 to 5 dimensions.
- `MPI_ERROR`: "never write it on success" was wrong. `Waitall` sets it to 0 in both libraries, and Open MPI does so for every array of statuses.
- 4,000 random nested datatypes: MPICH pads a struct to its alignment only if its members have different types, and that rule
  reduced the differences in types that are not empty from 19 to 2, both true bounds of a `darray`. Open MPI pads after every block, and keeps explicit bounds.
- Not copied, because they are defects: the bounds of empty types in both; Open MPI's stride of -1 byte, which it takes for the extent; MPICH's
  wrong elements for a two-dimensional `mpi_f08` section in `Isend`; its `MPI_SUCCESS` after a program's error handler.

## mpi4py 4.1.2's own tests

They ran from the wheel on MPICH's ABI, on 3 ranks in 2 groups, without GPU arrays. For this run a refusal returned an error instead of stopping the job.

| Modules | Result |
|---|---|
| `address`, `buffer`, the 11 `cco_` modules for intracommunicators, `comm_topo`, `ctypes`, `errorcode`, `group`, `info`, `mpimem`, `msgzero`, `op`, `p2p_buf`, `p2p_obj`, both `_matched`, `pickle`, `status`, `threads`; `request` on 1 rank | Pass |
| `attributes`, `errhandler`, `handle`, `msgspec`, `objmodel`, `pack`, `subclass` | Pass, and skip windows, sessions and `Pack_external` |
| `comm`, `environ`, `exceptions`, `file`, `io`, `mpiabi`, `util_pkl5` | Fail only at refusals: `Comm_create_from_group`, hardware splits, `Get_hw_resource_info`, intercommunicators, atomic mode, `preallocate`, the shared pointer, `Abi_get_fortran_info`. The tests of nonblocking and split I/O were left out. |
| `grequest`, `p2p_buf_part` | Refused |
| `io`'s views, on 2 ranks, with explicit offsets instead of the shared pointer | The 20 tests that ended within the timeout pass |
| `datatype`, `util_dtlib` | Unfinished on 1 rank after 330 s and 170 s, probably because each call takes a round trip. The 41 and 16 tests that ended pass. [Later measurements](mpi-windows.md) confirm the cause. |
| One-sided calls, intercommunicators, spawning, sessions, ULFM, `util_pool`, `util_sync`, `cffi`, and the tests of the package itself | Not run |

The suite found three silent differences, which are fixed: `Remove_error_code` accepted a code that still had a string, `Abi_get_info` gave
no sizes, and `Request_get_status_any` took an inactive request for a complete one.

## MPI-IO

The supervisor computes the byte ranges and the rank makes the system calls, so an image saves the descriptors like any others. A routine is
a generator that each stage replays with the earlier results, since a stage's state must be plain data in the rank. There is no aggregation yet:
a fine-grained view costs one `pwrite` per range. The probe's striped exchange is the next step.

## Applications

All from conda-forge, unmodified, on 2 nodes of 2 ranks, through two reclaims and a kill, against `mpiexec` with the pinned algorithms. One run each.

| Program | Result |
|---|---|
| petsc4py (CG, block Jacobi), writing with parallel netCDF-4 to a file that stays open | Identical bytes. The reference had `romio_ds_write disable`. |
| Dedalus 3.0.5, a shear flow | Identical bytes with FFTW's planning set to `estimate` |

With GAMG, two runs of PETSc differ under `mpiexec` itself. With its default planning, which measures time, Dedalus differed from the reference.
Parallel h5py gives ROMIO's bytes in the tests, without faults.
