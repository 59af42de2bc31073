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
| 10 | An erroneous call got no error. All ten pass since [OLD-1's second fix](bugs/bug-old-1-mismatched-collectives.md). | `*noalias*`, `reduce_local`, `truncmsg2`, `win_sync_free_*`, `win_sync_lock_fence`, `cas_type_check` |
| 11 | They timed out. The next table has them with a longer timeout. | `ctxalloc`, `ctxsplit`, `dims5` and `infomany*` make very many calls of the supervisor, `too_many_*` expect a limit of communicators, and `scatterlength` is erroneous. |
| 2 | They did not compile. | `io/async`, `errhan/adderr` |

Measured once each on three shared cores, with the start of the job:

| Test | `mpiexec` | `tideover run` |
|---|---|---|
| `ctxalloc`, `ctxsplit` | Pass in 2 and 3 s | Pass in 94 and 101 s |
| `dims5`, `infomany`, `infomany2` | Pass in at most 1 s | Pass in 96, 36 and 41 s |
| `scatterlength` | Hangs, and MPICH's list marks it as failing | Stops with the diagnosis of a deadlock |
| The five `too_many_*` | Pass in at most 1 s | They expect an error before 200,000 communicators, which the standard does not require and tideover does not give. Only `too_many_comms` was rerun, and it failed after creating all of them in 177 s. |

With Open MPI's ABI, 7 of the 11 failures also fail under its `mpiexec`, 2 are listed refusals, and 2 timed out.

Not run: Fortran and C++, the generated `testlist.dtp` and `testlist.cvar`, tests with `mem=` or `resultTest=`, those that `configure` enables (apart from overlapping communicators), and the directories `spawn`, `part`, `mpi_t`, `ft`, `ckpoint`, `impls`, `perf` and `threads/init`.

A separate program looped over constructors, `Comm_idup`, blocking and nonblocking collective I/O, fences and locks. It printed the hash of `mpiexec` after four takeovers and two kills, with both ABIs,
and after a resume of a job that bba3f8ca had stopped.
