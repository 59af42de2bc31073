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

## With flow control and the pool

The tests of MPICH 4.1.3 ran at 7ac03504 in `tests.data_plane.harness`, mostly in two groups, with a replaced group every 150 ms and a timeout of 20 s, on three loaded cores. 522 of the 545 that compiled printed `No Errors`.

| Count | Reason | Tests |
|---|---|---|
| 10 | They timed out. Of the five that were rerun under bba3f8ca without cuts, three took over 30 s there too, one took 15 s, and `dup_leak_test` passes with 1,000 iterations in 1.4 s there and in 7 s now. It took 8 s before flow control and the pool; the barrier of a constructor is the likely cause. | Six with random datatypes of 262,144 items, `lots_of_types`, `atomic_rmw_gacc`, `large_acc_flush_local`, `dup_leak_test` |
| 10 | The reasons of the second table. | `typename*`, `longdouble`, `cartsuball`, `version`, `session*`, `cmsplit_type`, `external32_derived_dtype` |
| 1 | FIELD-5, as under bba3f8ca. | `recvnull` |
| 2 | They use a copy of a freed datatype's handle, and rely on the next datatype getting that handle, as in MPICH and bba3f8ca. The pool reserves it for an equal datatype, so the call fails with `MPI_ERR_TYPE`. | `indexed_misc`, `indexed_misc_oldapi` |
