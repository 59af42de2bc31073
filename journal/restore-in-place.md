# Restore in place

## Problem

Each load ended the sandbox, started an interpreter for the next, and wrote every page through
`/proc/PID/mem` on the supervisor's one core. A kill cost 18 to 27 copies until the next step, and a
warned reclaim 27. On 64 virtual machines, 13 s of a hold of 29 s were page faults of new ranks on
that core ([where the time goes](where-the-time-goes.md)). A live takeover also needs a load that
takes its pages from a [shadow](shadow-replay.md), and asks only for those that differ.

## Roofline

A *copy* is the time that all ranks need to copy their memory at once. From an earlier probe, with
half of the pages changed:

| Load | Copies |
|---|---|
| Hash the present pages, and rewrite the changed ones | 0.9 to 1.1 |
| The same, if the hash overlaps something else | 0.5 to 0.7 |
| New memory, in huge pages | 2.1 to 2.5 |
| New memory, in pages of 4 KiB | 5.9 to 6.5 |

## What survives a load

| Option | Why not |
|---|---|
| Keep the sandbox and its processes, and reset them | A time namespace's offset is fixed, and a process without capabilities can neither leave it nor change its executable. The kernel's FUSE caches, System V ids, timer ids, lowered limits, CPU clocks and every object of the supervisor would each need a second, resetting code path, whose omissions are wrong results. |
| Keep the sandbox, and clone new tasks from the old ones | It resets the task, but has the same namespaces, mount and executable. |
| Copy the pages from the old processes into new ones | Exact, but it costs the page faults of new memory, and twice the memory. |
| Ranks in shared memory files | `fork` and `MADV_DONTNEED` would change their meaning. |
| **Keep only the address space** | Chosen. |

A *retainer* is a stopped, privileged process outside the sandbox that shares one rank's address
space through `CLONE_VM`. The next load has a new sandbox, file server, supervisor and tasks, as
before, and only clones its rank from the retainer. So the state that the old process can influence
is the short list that belongs to an address space:

| State | Treatment |
|---|---|
| Pages | Compared by digest, after the kernel has confirmed that no old task shares them: it refuses `setns` of a time namespace otherwise. An exit writes to the thread's robust futexes and its `clear_child_tid`, so an earlier hash would be stale. |
| `MADV_FREE` | Each kept page gets a store, or the kernel could clear it later. |
| Mappings | Only private anonymous ones with the image's flags are kept, at most one for each area. If the rest of the area does not merge with it, it is given up, since `mremap` could tell. |
| Locks, the dumpable flag, huge page and NUMA policies, guards | Reset |
| Registrations of `membarrier`, a damaged vDSO or control area, another stack limit | A new address space |

A retainer must not keep a mapping beyond its process, since that can hold a lock, a System V
attachment or unwritten data. So the tracer ends it before an exit, an exec or a fatal signal. Below a
wrapper script the address space passes down to the largest process, and the others call exec.

A launched rank has no retainer, since its exec happened inside the sandbox. So the first rollback
of a node that has never loaded writes new memory. Restoring each rank at its launch would avoid that,
but gives every job the slower filter of a restored process.

## Changes

All figures are measured. *Survivor* is the time from the order of a rollback until a surviving node
has loaded, and *replacement* that from the arrival of its bundle. The case is the compiled stencil
on 2 nodes of 2 ranks, 256 MiB each and half changed, on 4 cores of a shared Xeon VM. One copy took
33 ms. Each row has 3 jobs of 3 kills, and the first three rows alternated.

| Version | Survivor, ms | At its first rollback | Replacement |
|---|---|---|---|
| `f1414709` | 1,102 to 1,463 | 1,359 to 1,589 | 1,061 to 1,743 |
| `124af763`, which collapses new memory into huge pages | 143 to 240 | 420 to 452 | 226 to 457 |
| The same without `MADV_COLLAPSE`, which is now removed | 186 to 234 | 328 to 399 | 247 to 302 |
| With the ranks' default of huge pages, later and not alternated | 139 to 169 | 202 to 241 | 157 to 196 |

So keeping the memory gains about 140 ms here, the difference of the first two columns, and 70 ms
with huge pages. With 512 MiB, at `124af763`, it was 238 and 270 ms against 1,342 (one job): this VM
pays for the first touch of memory in the host too.

`python -m benchmarks.recovery --kills 3 --period 4` has 4 nodes of 2 ranks with 128 MiB, on 8 cores
of an AMD EPYC VM, and checks the result. Three other such jobs ran beside it and shared the memory's
bandwidth, so its copy time is not usable. Medians and ranges in ms from the kill, of 3 alternating
jobs, without each first kill:

| Version | Survivors loaded | Replacement has its bundle | Next step |
|---|---|---|---|
| `f1414709` (only 2 kills counted, and one job timed out) | 1,451 and 1,727 | 331 and 353 | 1,493 and 1,981 |
| `124af763` without retainers | 561 (427 to 715) | 236 (163 to 261) | 662 (502 to 757) |
| `124af763` | 297 (244 to 331) | 238 (173 to 258) | 641 (463 to 740) |
| The same, one rank 4 times as large | 433 (366 to 600) | 314 (184 to 419) | 682 (636 to 1,039) |

The next step waits for the replacement, so the survivors' gain does not show in it. With 384 MiB
most kills came before the next commit and were not counted. The three that were show no gain for
the survivors (762 to 908 ms against 822 to 1,286), and their transfers took three times as long as
at a first kill. That [did not recur](static-page-damage.md#checkpoints-against-the-release).

Each change's own gain, from single traces on a busy machine, so within about a third:

| Change | Phase | Before, ms | After |
|---|---|---|---|
| A fork server in place of a new interpreter | Imports | 550 to 850 | About 10, in three forks |
| The file server lets the kernel cache the mount points' names in a restore | Directories, threads and the tracer's state, 2 ranks | 51 | 18 |
| The fork server fills the caches of types and paths | MPI's state, 2 ranks | 15 | 6 |
| Digests of the host's files outlast a sandbox | Comparing a C rank's libraries | 4 | 0.4 |
| All first processes are created at once, with `clone3` | Processes, 24 ranks | 137 | 41 |
| The retainers list their own mappings | Listing, 24 ranks | 76 | 30 |
| `MAP_DENYWRITE`, which the filter does not stop | Stops in the tracer, 2 Python ranks | 1,016 | Not counted again |
| The sandbox starts before its bundle is known | From the order to the restore, on a replacement | 66 to 87 | 51 |
| The survey hashes while the sandbox starts | Pages of 512 MiB | | 36 of 162 hidden |

The fork server *surveys* retained memory in slices as soon as a sandbox has ended, and stops at the
next supervisor's first request. The ranks hash the rest themselves, with all their threads. So no
message or option decides how much is hashed ahead: in a switch it overlaps the original's capture.

A load with a partial bundle reports the digests that it lacks after the comparison, so no
prediction of the agent can be wrong.

## What failed, and wrong guesses

- **`add_atomically(address, 0)` does not write.** LLVM compiles an idempotent atomic operation into a
  load. A kept page that the old process had freed lazily was then cleared by `MADV_PAGEOUT`. Random
  damage in every image test had not found it, since nothing reclaimed memory there. A test that
  applies each change of the table above, to a program that looks for it, did at once.
- **A load that keeps nothing is exact,** so no test failed when a new field in the mappings' flags
  made all of them differ. The tests now assert the count of kept pages.
- **The pages were not most of the time.** After the native writer, a survivor with 2 ranks still took
  250 ms, of which the pages were 37. Every path in the sandbox asked the file server for its first
  component, the forked supervisor analysed the same type annotations again, and the seccomp filter
  stopped each of a Python rank's 500 `mmap` calls.
- A shadow's later allocations had other addresses than its original's, since each exec draws its
  own base. Matching pages by digest at any address would need a staging copy. Ranks now start with
  `ADDR_NO_RANDOMIZE` instead. A program that relies on randomization as a defence loses it.
- The pages are read with `pread`, not from a mapping of the page store: one path serves the memory
  file, the disk and a piece, and the rank's peak resident size stays its own.

## What stands in the way

One load in place of 2 ranks with 512 MiB, in small pages, took 237 ms, or 3.2 copies:

| Phase | ms | Grows with |
|---|---|---|
| End of the old sandbox, and start of the new one | 70 | A takeover does this ahead |
| Decoding, processes, and the runtime directory's 2.3 MB of libraries | 25 | |
| Mappings | 8 | Ranks, serially |
| The rest of the hash, and reading and verifying the changed half | 126 | Memory: 1.7 copies, and 0.5 more in the survey |
| Descriptors, threads, the tracer's and MPI's state | 8 | Ranks, serially |

- **The pages take twice the roofline.** A changed page is read for its hash, copied by the kernel,
  and hashed again for its verification. Comparing it with a mapping of the store would save the first.
- **The supervisor builds every rank's calls on one core:** estimated from the traces, 5 ms for a C rank, and 15 ms or more
  for a Python rank with 500 mappings. For 48 ranks that projects to 0.25 to 0.7 s, or 0.2 to 0.6
  copies of 1.2 s. Keeping the mappings of unchanged host files would remove most of it.
- **Shared memory and files in `/dev/shm` are never kept,** and the supervisor writes them on its core,
  at an estimated 0.4 GB/s. Of a rank with several large processes, only one keeps its memory.
- **A replacement fills new memory only after its whole bundle has arrived.**
- A rollback's survivors could have an empty sandbox ready, which saves 55 ms and costs three
  processes a node. The replacement takes longer anyway.
