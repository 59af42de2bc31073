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
