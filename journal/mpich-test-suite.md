# MPICH's test suite

The C tests of MPICH 4.0.2 (`test/mpi`) were compiled with the `mpicc` of MPICH 5.0.2, each with the first arguments in its `testlist`. None of that code is in this repository.
The machine was heavily loaded, and the timeouts were 20 to 40 s. A test counts as passed if one run passed, which for the fixed ones is a run after the fix.

| Run | Tests | Passed |
|---|---|---|
| `tideover run` | 645 | 588 |
| `tests.data_plane.harness`, mostly in two groups, mostly before the fixes | 699 | 637 |
| The same, with a replaced group every 20 ms (the others failed without cuts too, or timed out) | 276 | 215 |
| Open MPI 5's ABI, mostly in that harness: `io`, `comm`, `topo`, `attr` and `errhan` | 105 | 94 |
| MPICH's ABI, in any run | 704 | 651 |

The suite found RANK-304, RANK-306 and RANK-307. No failure that was rerun with bba3f8ca passed there. The remaining 53:

| Count | Reason | Tests |
|---|---|---|
| 21 | They fail under MPICH 5.0.2's `mpiexec` too. | 12 of `errors/coll`, 4 that cancel sends, `oplxor`, `longdouble`, `typename*`, `cartsuball` |
| 9 | `docs/mpi.md` lists the refusal or the difference. | `session*`, `cmsplit_type`, `external32_derived_dtype`, `version`, `gatherlength`, `ibcastlength` |
| 10 | An erroneous call gets no error. That is not fixed, and `docs/mpi.md` now lists it. | `*noalias*`, `reduce_local`, `truncmsg2`, `win_sync_free_*`, `win_sync_lock_fence`, `cas_type_check` (which times out first) |
| 11 | They timed out, and were not rerun with `mpiexec` or bba3f8ca. | `ctxalloc`, `ctxsplit`, `dims5` and `infomany*` make very many calls of the supervisor, `too_many_*` expect a limit of communicators, and `scatterlength` is erroneous. |
| 2 | They did not compile. | `io/async`, `errhan/adderr` |

With Open MPI's ABI, 7 of the 11 failures also fail under its `mpiexec`, 2 are listed refusals, and 2 timed out.

Not run: Fortran and C++, the generated `testlist.dtp` and `testlist.cvar`, tests with `mem=` or `resultTest=`, those that `configure` enables (apart from overlapping communicators), and the directories `spawn`, `part`, `mpi_t`, `ft`, `ckpoint`, `impls`, `perf` and `threads/init`.

A separate program looped over constructors, `Comm_idup`, blocking and nonblocking collective I/O, fences and locks. It printed the hash of `mpiexec` after four takeovers and two kills, with both ABIs,
and after a resume of a job that bba3f8ca had stopped.
