# One-sided calls, intercommunicators and the rest of MPI

Figures are measured on a shared machine at a load of 30 to 110 on 32 cores, unless they are labelled otherwise.

## Problem

No vendor's MPI remains as a fallback, so the library must have what couplers, I/O servers and PETSc call. All of it must survive a cut
at any instant. A passive-target call must also complete while its target computes.

## Decisions

Only the chosen option of each row was built.

| Question | Chosen | Not built, and why |
|---|---|---|
| How an access travels | As a message on one reserved context. The target takes it from its unexpected messages, so a cut saves it like any other | `process_vm_writev` within a group would be faster, but needs a second path for other groups, and atomics across both. |
| Where a lock request waits | It stays among the unexpected messages. So does a message for a window that does not exist yet | A queue in the window would be one more stored structure. |
| Progress while the target computes | A thread of the client polls, with a pause of an eighth of the idle time, from 16 us to 16 ms | A thread that sleeps on the epoll set makes every sender ring the doorbell. A signal interrupts the program's system calls. The supervisor cannot take the engine's mutex. |
| The shared file pointer and atomic mode | A hidden window of one word on the file's rank 0 | ROMIO's hidden file would appear in the run directory. |
| Intercommunicators | One transport over both groups, with an offset for peers. A handler's collective sees it as an intracommunicator | A second, local communicator would double the contexts and the saved counters. |
| A generalized request's callbacks | They run after the engine has finished the wait, from a list in the program's heap | Running them in `Grequest_complete` frees state that the program may still use. |
| The standard ABI | A third column in the tables of constants, with Open MPI's conversions | |

Locks are granted oldest first, and a waiting writer holds back new readers. `Win_lock_all` ignores waiting writers, because it takes its
locks in parallel, and two such calls could otherwise deadlock.

## Wrong guesses

- "Abandoned requests are few." Every `MPI_Get` is one, and each call scanned them all. MPICH's `atomic_rmw_gacc` timed out. The scan is now amortized.
- With that fixed, 100,000 reads in each direction still took over 60 s within a group. Each request was compared with all posted receives of the replies.
- Accesses first had no flow control, so MPICH's `large_acc_flush_local` copied gigabytes into the arena. An access now waits for a flush after 4 MiB.
- A fixed pause of 2 ms seemed free. It took 1.2 to 1.6% of a core, and at 2% the agent takes a deadlocked rank for a computing one. With 16 ms it takes 0.2 to 0.5%.
- "`MPI_Cancel` never cancelling a send is a difference." Open MPI never cancels one, and MPICH only on a communicator of one rank. That case is now copied.
- "The bounds of empty types follow no rule." MPICH applies its usual formula to a block of length 0, so the block ends one item before its start.
  With that, 3,000 random types with empty members agree with MPICH 5.0.2. They agree with Open MPI 5.0.11 too, except for true bounds of `LONG_MAX`.
- With equal `high`, I expected both libraries to put the group with the lower rank 0 first in `Intercomm_merge`. Open MPI 5 put the other one first.
- Porting the old conformance tests found a defect of the data plane: a neighbourhood collective wrote back the stale block of a null neighbour.

`MPI_TAG_UB` and `MPI_Get_version` still differ. No value is right for an ABI: MPICH 4.3.2 gives 2^30 - 1 and 4.1, and MPICH 5.0.2 gives 2^29 - 1 and 5.0.
Copying them needs the real library on every node, and a stop would refuse every program that uses mpi4py or PETSc.

The references have defects of their own, which the tests avoid. Both libraries hang in nonblocking collectives on an intercommunicator after one with the root
`MPI_PROC_NULL`. MPICH hangs in a collective after a split of an intercommunicator that leaves a rank out, and crashes in `Pack_external` of a record.
Open MPI's two MPI-IO components hang or crash in the test of split and nonblocking calls.

## MPICH's `test/mpi`

The tests ran on MPICH's ABI, mostly in groups of 1 or 2 ranks whose engines were replaced every 0.1 or 0.2 s, with a timeout of 25 or 40 s.
Those of `rma` that timed out ran again in one group without replacements. Its four datatype tests ran with one type and one count.

| Directory | Pass | Fail |
|---|---|---|
| `rma` | 190 of 191 | `large_acc_flush_local` accumulates tens of gigabytes, and had not ended after 100 s. |
| `comm` | 43 of 46, with all tests of intercommunicators | `cmsplit_type` is refused, for a split by hardware. `ctxalloc` and `ctxsplit` create communicators in long loops, and timed out. |
| `io` | 31 of 34 | `external32_derived_dtype` is refused. `rdwrord -large-count` timed out, which was not investigated. `async` did not compile. |
| `errors/rma` | 8 of 12 | These erroneous programs get no error: a fence or a free within another epoch (3), and `cas_type_check`, which timed out. |
| `errors/comm` | 8 of 21 | Five wait for the contexts to run out, which they never do. Three expect an abort of a part of the job. Four expect a duplicate to follow a later error handler of its parent. `unmatched` expects an error in `Comm_free`. |

The suite found two more differences, which are fixed: a view whose displacements decrease, and the address of an empty part of a shared window.
On the standard ABI, 7 tests of intercommunicators and about 20 of windows passed, and `wincall` reached a timeout of 10 s, as long as it takes on MPICH's ABI.

## mpi4py 4.1.2's tests

On 3 ranks, `win`, `rma`, `rma_nb`, `util_sync`, `comm_inter`, `cco_buf_inter`, `cco_obj_inter`, `grequest`, `pack`, `file`, `attributes`, `errhandler` and `exceptions`
pass, and `io` on 2 ranks. A refusal returned an error for these runs, so the tests of sessions and of `Register_datarep` were skipped. `comm` and `environ` fail only
at hardware splits and `Get_hw_resource_info`.

`datatype` and `util_dtlib` do not hang. Under MPICH they make at least 756,000 and 9,087,000 calls that create, decode or free a datatype, in 9 and 17 s.
Each such call is a round trip to the supervisor of 0.26 ms, so they take over 3 and 39 minutes (projected).

## Applications

Both are from conda-forge, and ran once on 2 nodes of 2 ranks, through two reclaims and a kill.

| Program | Against `mpiexec` |
|---|---|
| LAMMPS 22 Jul 2025 on Open MPI's ABI, with `dump netcdf/mpiio` (PnetCDF) | The dump, the restart file and the data file are identical. The log has times. |
| petsc4py 3.25.6: CG with `-sf_type window`, written through the MPI-IO viewer | Identical |

The libraries of PETSc, ParallelIO, PnetCDF, HDF5, NetCDF, hypre, ScaLAPACK and LAMMPS import no refused `MPI_` routine. A mirror of XIOS has the five routines
for ports, only in two functions that nothing calls. ParallelIO, XIOS and OASIS3-MCT were not run.

## Times

Two ranks, the best of 5 batches in each of three runs, in microseconds. Nothing is tuned. MPICH 5.0.2 ran once, and not in turns.

| Operation on 8 bytes | One group | Two groups | MPICH |
|---|---|---|---|
| `Put` and a fence | 1.9 to 2.9 | 22 to 59 | 2.5 |
| One of 100,000 `Get` calls in an epoch | 9.3 to 9.8 | 12 to 13 | 2.9 |
| `Fetch_and_op` and a flush; the target waits in a barrier | 1.9 to 9.5 | 17 to 31 | 1.8 |
| The same; the target computes | 83 to 117 | 102 to 116 | Not ended after 20 s |
