# Independent tests of limits, waits and their fixes

All testers were language models. Each bug has a file in [`bugs/`](bugs), or an expected failure in `tests/known_issues/`.

## Of `56eb7e32`

| Part | Bugs | The worst | What held |
|---|---|---|---|
| The core | CORE-601 to CORE-606 | `checkpoint` confirmed a checkpoint that lacked work of a lost node. | 20 of 22 jobs with random faults in network namespaces; the other two showed that bug. A slow node, partitions of 7 and 70 s, a store outage of 960 s, and 21 of 22 kinds of waits behind a large send. |
| MPI and files | RANK-601 to RANK-606, FILE-601 | Parallel HDF5 returned zeros, with no fault. | Through reclaims and kills, ABINIT, NEURON, mpi4py-fft, Dedalus, ESMF's weights and a sample of OpenMC's output equalled `mpiexec`'s, and SU2 and GPAW a run without faults. 900 random views, a read of over 2 GiB, and offsets of 1.3 TB. |
| Stores and commands | OPS-601 to OPS-606 | A partial upload kept a full store full for ever. | 17 runs with kills, stops, damaged chunks and a full store, on all three stores, three of them upgrades from `bba3f8ca`. 80,000 files through a takeover and a kill. 7 runs with too little cache or disk had the right output, but two lost the steps of a warned reclaim. |

SIESTA and one CP2K gradient vary under `mpiexec` too, so they show nothing. A takeover of 5.6 GB exceeded the tester's memory and was abandoned. No real user other than root was tried.

## Of the fixes

Further testers each read one group of fixes, tried to break it, and fixed what they could. Nobody else has tested those last fixes.

| Fixes | Fixed | Open |
|---|---|---|
| Tools, children and threads | Two regressions of the main thread's exit (RANK-701, RANK-702), and the set-group-ID bit (FILE-701) | RANK-703 to RANK-705, FILE-702 |
| Limits and waits | Lines lost at a suspended launcher's exit (CORE-701), and a cancelled capture that crashed a file server (LIMIT-701) | CORE-702 |
| Lost work and notices | A shared page counted once for each rank, so a notice began with a hold (CORE-903) | CORE-901, CORE-902 |
| The deletion of chunks | Healthy spares were evicted for a deleted chunk (FILE-801), and a damaged one was not repaired (FILE-802). Faults, holes, backups, kept steps and jobs of format 3 held. | |
| The publication and code caches | A stop with a fault did not say that `output/` was outdated (OPS-701). Lost bytecode and numba caches held. | OPS-702 |
| The counts of faults, and many nodes | A hang after a lost report of a broken link (CORE-801), and two regressions: losses after a revocation added up (CORE-802), and a hung `--post` was never notified (CORE-803) | |
| MPI-IO and truncations | Open MPI's counts of short collective reads (RANK-901). Truncations beside each other, appends and takeovers held. | FILE-911 |

## Seen, and not examined

- After SIGSTOP and SIGCONT, a child's `epoll_wait` gets no `EINTR`, and its write to a pipe is not cut short.
- Once, an agent that was paused during its start printed a traceback with `ENODEV` at its exit.
- Once, on MinIO, a job with an output name that ends in `__XLDIR__` retried at its finish without a bound.
