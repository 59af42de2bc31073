# An independent test of the final system

An independent tester (a language model), who had written none of the code, tested the changes after `77c87092`. No run lost data or gave a wrong result of a model.
The tester fixed two defects; nobody else has checked those fixes. The driver and the programs are not in the repository.

## The promises

| Promise | Check |
|---|---|
| P1, two copies and one record; P2, the newest commit and no mixed steps | `tideover check` after each run of the table below, and `benchmarks.promise_audit` |
| P3, the same bytes; each line once; MPICH's reductions and files | Each rank logs digests of what it receives and reads. All files and printed lines are compared with MPICH's. |
| P4, the time at risk; P5, survivors keep running; P6, no special node | `tideover check`, the audit, and `status` during an outage |
| Every rank sees a write or a rename once it returns | Other nodes' ranks read after each change, and during it |
| Damage is found before its bytes are used | Altered, truncated and deleted packs, pieces and chunks |
| `--pre` and `--post` are protected; only a real deadlock stops a job; `--cpu-level` is one CPU | Programs of their own |

## Runs under faults

The programs ran on 3 to 29 ranks and 2 to 5 nodes, with a checkpoint each second, on a machine with about three runnable processes per core. A driver drew notices, pairs of notices,
kills of a rank, a node or all nodes, pauses, stops and damage. A trace added partitions, a store outage, and faults in a switch, a flush and a restore. Some runs had a cache of 1 byte or 40 MB.

| Program | What it does |
|---|---|
| Sums, in C | Blocking, pending and persistent sums of four types and odd counts, with NaNs, on random communicators and uneven layouts |
| Ocean, in Fortran | Halos in flight, one far larger rank, a shared direct-access file, MPI-IO |
| Views, in Python | Collective writes of random views across stripes, with gaps and idle ranks |
| Names and races, in Python | Renames of directories and inputs, links, racing creations, adjacent writes, truncations, mappings |
| Bulk, in C | Memory that grows and shrinks, large files with repeated contents, pending messages of 3 MB |
| CPUID, in C | The instruction in threads and children, beside guard pages |

| Commit | Runs, all equal | Takeovers (live) | Rollbacks | Resumes from the store |
|---|---|---|---|---|
| `01ec6320` to `36ab2826` | 18 | 89 (39) | 39 | 20 |
| `9f9ab1c1` | 9 | 53 (23) | 19 | 20 |
| `1190a00f` | 3 | 34 (33) | 2 | 2 |
| `03695cb3`; all programs but CPUID | 6 | 37 (20) | 15 | 5 |
| `1e31ce37`, after the last fix of the protocol; the same programs | 6 | 41 (18) | 23 | 2 |

Three further early runs are under [false alarms](#false-alarms) and [findings](#findings): two differed from the reference, and one timed out.

- **`--pre` and `--post`** under `agent` gave MPICH's bytes through three takeovers, three kills and the loss of all nodes, spread over the three phases (`45fbceac`, `9f9ab1c1`). Failing commands were named, and their files kept.
- **Jobs of `6543837` and `c9594b4c`** equalled the releases' own runs after three killed starts, a takeover and a rollback (`36ab2826`).
- **Damaged chunks** never gave wrong bytes in nine cases (`b6d70d14`). Seven jobs stopped by name, and two did not need the stored chunk.
- **The audit**, with tight caches, found nothing with seeds 9104 (separate agents and small disks, `436e3b40`) and 9114 (`9f9ab1c1`). Seed 9109 gave a false alarm.

## One attempt at each earlier fix

| Fix | Attempt | Result |
|---|---|---|
| A notice to a node and its partner | 13 s of notice, 84 MB, links of 5 MB/s, a store of 0.3 MB/s | A rollback, and no revocation |
| The time at risk | A store outage of 45 s with `--max-loss 20s` | Paused; at most 18.8 s |
| Memory | Caches of 1 byte and 40 MB under growing ranks | Equal. No kill for memory was provoked. |
| Heartbeats | Three restores of 24,000 files with a failure timeout of 3 s | No further loss |
| Evidence | `MPI_Abort`, SIGSEGV and an early exit after a dump of 40 MB | All files in `failures/` |
| Arguments and signals | A colon after options of the program; SIGUSR1 and SIGUSR2 to every process | Right; saved |
| Reported costs | Two pairs of runs with and without checkpoints | Inconclusive: 3 to 5 s were reported, and the load moved the wall time by as much. |
| The linked library's answers | About 3,000 calls of `Dims_create`, attributes, sizes and statuses, with MPICH and Open MPI | Equal |
| Variables outside `state` in a job of `bf84b0a`; one job name on two S3 services | A closure, a generator, a rarely changed array; two servers on loopback | Stopped by name; both finished. Expired keys and a first step of 40 minutes were not tried. |
| Another MPI library under `job.run` | Both libraries by their absolute paths | The job's ranks. By its fully versioned name, MPICH aborts the job. The restart check no longer exists. |

## Findings

| Finding | State |
|---|---|
| **Six of seven live programs were stopped as deadlocked.** A thread waited for a timer's handler, or for a child's semaphore or signal. | Fixed in `45fbceac`. A waiting thread is idle only if no helper process is active, and no process has a POSIX timer or a handler of SIGALRM. |
| The same for a child that only the default action of `alarm` ends | Open. procfs does not show that timer. |
| **`--pre` and `--post` silently dropped** the program's variables whose names are no shell identifiers. | Fixed in `df58a738`. |
| Under `--cpu-level`, a CPUID while SIGSEGV is blocked or ignored resets that signal's action and mask. | A documented limit |
| Of two different NaNs, a float or complex sum can return the other one than MPICH does. | Open. MPICH's choice varies with the item's position. Ours was equal in three layouts. |
| With `--takeover live`, two shadows had not ended 150 s into a notice of 8 minutes. | `1190a00f` drops a forced shadow that has stopped following. This run's cause was not confirmed. |
| `tideover checkpoint` waits for the highest step ever reached, which a nondeterministic repeat may never reach. | Open. It costs only the wait. |
| A damaged chunk that the job needs ends it, whichever checkpoint it resumes. | A documented limit |
| SIGHUP to every process, not only to the launcher, ends the agents unsaved. | Open. The launcher says so. |
| One shadow of the Fortran model failed on a record of the shared file. | The takeover copied the pages instead, with the same result. |

## False alarms

- The first run of the views differed from MPICH, only after writes with gaps. With `romio_cb_write=disable` MPICH's files equalled ours, so ROMIO's aggregation changes the gaps.
- The first run of the sums differed in the NaNs above. Later runs gave different payloads only to doubles.
- Seed 9109 of the audit reported three violations of P1 for one record of the store level. All nodes had been killed with their last 0.5 s of events, those of the uploads included. New nodes then loaded
  all three bundles from the store, with the recorded digests, so the promise held. The audit excuses a truncated log only for known holders and uploaders, and is unchanged.
  An earlier run of that seed finished its job, and the tester's own timeout ended it before the checks.

## Not tested

A slow node's move: in two tries every core was busy, the spare was no faster, and no move occurred. Also a user without root, AArch64, two CPU types, real machines and faults on S3.
