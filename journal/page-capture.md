# Each frozen process hashes and copies its own pages

A *copy* is the time that all ranks need to copy their memory at once. All figures are measured, with half of the pages changing unless stated.
*Xeon* is 4 cores of a shared virtual machine (Emerald Rapids) under a load of 20 to 100; a core's own read rate limits it. *EPYC* is a quiet virtual
machine of 32 cores, which its memory bandwidth limits. Both run Linux 7.3.

## The problem

With 2 x 2 ranks of 128 MiB on the Xeon, a checkpoint blocked the ranks for 10.9 copies (307 ms). Timers in the supervisor showed two parts, both serial over the ranks:

| Part | Per rank |
|---|---|
| `process_vm_readv`, and XXH3 in an interpreted loop | 140 ms |
| Inspection: smaps and the page map 5 ms, 9 injected batches and calls 4 ms, file identities and sockets 1.7 ms, the rest 3.5 ms | 14 ms |

With 48 ranks the inspection alone would take 0.7 s. Three of its steps were quadratic: each rank has a doorbell of every other rank, each descriptor
was compared with every stream, and each rank's `/dev/null` with all the others.

## The roofline

A capture has to read the pages that may have changed, and write those that have. For a changed share *d*:

| | Bandwidth-bound (EPYC) | One core's limit (Xeon) |
|---|---|---|
| Hash all, copy the changed | (1 + d) / 2 = 0.75 by bytes; measured 0.60, since reads are cheaper than writes | 0.70 for the reads alone; 0.89; 1.01 with d = 1 |
| Read only the changed | d = 0.5 by bytes; measured 0.43 | 0.53 of CPU time |

So hashing everything cannot leave room for the fixed costs within 0.7 copies. That would need write protection, which is not transparent.

## The design

1. **One batch for each thread,** started in all processes at once (`tracing/queries.py`). It has all the queries that were separate batches, and two native
   functions, which read the process's own smaps, page map and descriptor list. The supervisor keeps the parsed mappings between captures.
2. **The pass runs in the frozen thread,** on its bound core (`image/page_writing.py`). The code is a library without libc in the control area, which no image has.
   The process receives five descriptors over a new socket pair, maps one extent of the page store at a time, and keeps nothing.
   A large process uses several of its threads. If a process cannot do it (`RLIMIT_NOFILE`, `RLIMIT_AS`, `RLIMIT_FSIZE`), the supervisor runs the same writer on blocks that it reads.
   That path also takes unreadable pages, shared memory and the saved directories.
3. **A page is stored from the copy that was hashed.** The kernel writes to a thread's rseq area at any preemption, so a second read of the page could differ from its digest.
   The copy is in the L1 cache, and is streamed out while the next page is read.
4. **"Changed" is decided against the digests of the pinned base,** by position. One digest in eight is indexed, to find the new position after the layout has shifted.
   No address is needed, so a loaded bundle and files serve as well. A miss only costs a copy, which the store removes later.

Write protection of static pages was built, measured and removed; see below.

## Each change's own gain

| Change | Before | After | Where |
|---|---|---|---|
| The native pass in the ranks, copying all pages | 281 to 349 ms | 36 to 52 ms | Xeon, 2 ranks of a node |
| Only the changed pages, into huge pages of the store | 36 to 52 ms | 29 to 33 ms | the same |
| Write protection, with pages of 4 KiB (removed) | 71, 75, 76 ms | 49, 52, 54 ms | EPYC, 2 x 16 ranks; a copy takes 120 ms |
| | 24, 26, 27 ms | 15, 16, 20 ms | EPYC, 4 x 2 ranks; 32 to 46 ms |
| Ranks stay bound while they are frozen | 22 to 40 ms | 21 to 24 ms | Xeon |
| One batch for each thread, native scans, cached mappings, no quadratic step | 16 ms | 3.5 ms | Xeon, the supervisor's CPU time per rank, all phases |
| Closures for the fields of structures, `statx` without a request to the file server, shared ptrace buffers | 3.5 ms | 2.6 ms | the same |
| Locks are listed only if the file server has any, and descriptors are duplicated only on demand | 4.1 to 7.5 ms | 2.2 to 2.5 ms | Xeon, the descriptors of 2 ranks of MITgcm |

The first five rows are the time of the pass. Two changes were not measured alone: mapping extents without a stop in the tracer, and encoding the image during the coordinator's round.

The loop's variants, in C on the Xeon, for 256 MiB on each of 4 cores (`memcpy`: 40 to 50 ms; the noise is about 10%):

| Prefetch | d = 0 | d = 0.5, store afterwards | d = 0.5, store during the next page | d = 1, the same |
|---|---|---|---|---|
| None | 44 | 52 | 47 | 47 |
| The next page, into L1 | 34 | 46 | 37 | 43 |
| **Eight pages at once, into L2** | 30 | 39 | **33** | 35 |
| The same with AVX2 instead of AVX-512 | 42 | 49 | 41 | 47 |

## Results

`python -m benchmarks.checkpoints --rows time` on the EPYC: the range of the medians of three runs, alternating with the release `c9594b4c`. Each run has 2 to 9 checkpoints, and
its digest equals that under `mpiexec`. A rank has 128 MiB unless stated. The new version gives the stencil huge pages. No page was write-protected in these runs.
"Blocked" ends with a node's capture; the order to thaw follows 4 to 8 ms later. "Added" includes that, and the replication.

| Ranks | Blocked, copies | Release | Added, copies | Release |
|---|---|---|---|---|
| 4 x 2 | 0.96 to 1.06 (34 to 36 ms) | 1.31 to 1.77 | 3.3 to 3.7 | 3.0 to 3.8 |
| 4 x 8 | 0.79 to 0.86 (93 to 98 ms) | 1.45 to 1.63 | 2.0 to 2.1 | 2.1 to 3.2 |
| 4 x 2, every page changes | 0.93 to 1.22 | 1.72 to 2.19 | 2.9 to 5.0 | 3.7 to 4.4 |
| 4 x 2, one rank has 512 MiB | 1.64 to 2.21 | 2.50, 2.57; a third run exceeded the benchmark's time limit | 2.8 to 4.0 | 2.8, 3.3 |
| 4 x 2 of 14 MB | 18 to 20 ms | 16 to 18 ms | 71 to 73 ms | 58 ms |

So the goals of 0.7 copies blocked and 1.5 added are missed, and small images cost more than in the release.

`python -m benchmarks.model_checkpoints` on the Xeon, 2 x 2 ranks, three runs. The release was not run.

| Model | Memory per rank | A copy | Blocked |
|---|---|---|---|
| MITgcm, tiles of 120 x 120 | 198 MB | 27 to 33 ms | 59 to 65 ms, 1.9 to 2.2 copies |
| ROMS, upwelling on 300 x 300 x 16 | 590 MB | 76 to 104 ms | 133 to 148 ms, 1.3 to 1.8 copies |

The stencil of 4 x 2 ranks blocks for 1.9 to 2.0 copies on that machine.

## What failed, and wrong guesses

- I expected hashing alone to take 0.45 copies. One core of the Xeon reads 8.8 GB/s, and `memcpy` overlaps its writes, so it takes 0.70.
- The pass took 11.5 ms of CPU time and 20 to 35 ms of wall time. I blamed the page store's small extents. The causes were that the freeze released the
  ranks' cores, so that two woke on one, and that the seccomp filter reports each `mmap` of a file, so that every 2 MiB waited for the supervisor.
- Delaying the agent's indexing until after the thaw showed no gain beyond the noise (3.5 and 4.8 ms against 3.6 and 5.2), and was dropped.
- Threads in the supervisor would parallelise the reads of `/proc`, but they take ids of the sandbox's PID namespace.
- **Write protection gave a wrong result, and is removed.** Commit `68a8a429` adds it, and `950cf8f3` is a later one that has it. A run of 32 pages that had stayed equal for an interval got
  userfaultfd's asynchronous protection, and the next capture took the digests of unwritten pages from the base. It saved 0.19 copies with pages of 4 KiB.
  But a registered mapping no longer merges with its neighbours. A program that extends a mapping with `mprotect` after a checkpoint, and then calls `mremap` on the whole, got `EFAULT`.
  I had thought of the lost merges and judged that no program depends on them; an independent check wrote one. Ending the registration later does not join the parts.
- Protecting huge pages too (`e5df69e5`, which also joins those that a write has split) blocked the stencil on the Xeon for 34 to 37 ms instead of 42 to 46, but MITgcm for 59 to 72
  instead of 59 to 65, and ROMS for 146 to 176 instead of 133 to 148. The ranks' heap and BSS have huge pages by default, so real models lose little by the removal.

## What a program can see

The pass counts as CPU time of the thread, as a wait in MPI does. The resident size rises by one extent and the tables.

## What stands in the way

The phases of one capture on the EPYC, in ms, with pages of 4 KiB and write protection, before the last trims:

| Phase | 4 x 2 ranks of 128 MiB | 2 x 16 of 128 MiB | 2 x 16 of 14 MB |
|---|---|---|---|
| Park, freeze and inspect | 8 | 26 | 22 |
| The coordinator's round, with the wait for the last node | 3 | 6 | 7 |
| Save the messages; allocate buffers and slots | 2.5 | 9 | 8 |
| The pass | 18 | 57 | 14 |
| The last round | 5 | 10 | 7 |

1. **The supervisor's interpreter takes about 2 ms per rank, serially,** twice the goal. No step takes more than 0.4 ms: three injected batches, about 15 files of `/proc`,
   the descriptors, the mappings and the engine's state. With 48 ranks of 830 MB that is about 0.1 copies (projected).
2. **About 15 ms per checkpoint are constant,** half of them the coordinator's two rounds. A node could thaw as soon as its own pass ends, if it knew that all groups have saved their
   messages and files, which they do before their passes end. That needs another report in the protocol.
3. **smaps visits every small page,** for 20 ns on the EPYC and 85 to 185 ns on the Xeon, or 0.05 to 0.3 copies. It is the only source of `VmFlags`. Huge pages avoid it.
4. **One large rank is limited by its one core,** while the others idle. Only a process with several threads shares its pass.
5. **Shared memory and the saved directories are read by the supervisor,** on one core. The MPI client's files there cost 1 to 2 ms each time.
6. **A switch copies the changed pages, although a shadow needs few of them.** A pass that only hashes would save 0.2 copies on the Xeon (0.89 against 0.70). It is not built: the page store
   and the protocol would need a bundle whose pages are still in the frozen ranks.
