# The run directory at scale

## Problem

The run directory was exact, and had never been measured against its targets. `python -m benchmarks.run_directory` now does that beside a plain
directory, and compares the files. Its first run showed three gaps: small writes to a shared file took 300 times as long as on ext4, collective
MPI-IO writes of the same rows 600 times, and large writes reached 0.4 GB/s a node.

*Quiet* figures are from an idle 32-core EPYC virtual machine, three alternating runs, with the store in memory. *Loaded* ones are single runs on 4 cores
of a Xeon virtual machine at a load of 50 to 200. All are measured unless they say otherwise.

## Roofline

- A call to another group wakes two processes, and a request of the kernel two more. On these virtual machines a wake-up takes 30 to 100 us, and profiles had most
  samples in `epoll`, `send` and the reply. So the number of round trips decides, and not the interpreter.
- A large write needs a copy from the kernel, a hash and a write to the node's disk in the server, and a read, a hash and a write to the store in the agent.
  Those take about 0.7 ms a MiB in each, so one thread in each bounds a node at about 1.5 GB/s. A plain directory takes 7 GB/s into its page cache.

## Changes

Two nodes of two ranks, quiet, the worst of three runs. The first three rows were timed together, each on the workload that it concerns.

| Change | Workload | Before | After | Plain |
|---|---|---|---|---|
| The home relays a write of up to 64 KiB or to the first stripe: one call instead of three. Calls start without a task. | Rows of 512 B in one file | 1.21 ms a row on a node | 0.51 ms | 0.004 ms |
| The agent reads a chunk from the server's cache file, not from a message. With two more removed, 6 of 12 copies remain. | A file for each rank | 341 MB/s a node | 522 | 7,100 |
| The same, and a write to a group's own stripe is one call instead of two | A slab of one file for each rank | 70 MB/s a node (then 175, 190) | 365 | 1,850 |
| Collective writes are aggregated | The rows, with `MPI_File_write_all` | 0.5 MB/s a node | 23; 44 in a longer, loaded run | 280 (ROMIO) |
| Groups keep revocable copies of the entries of directories and inputs | 3,072 files in one directory, the busiest server's CPU | 0.22 s | 0.12 s (median 0.10) | |
| The same | Calls for an open of an input | 2 | 1.02 | |
| Uploads in batches, with no request for a new chunk's size | 2 GiB on one node, in a later series | 383 MB/s (then 602, 607) | 929 (then 1,003, 1,005) | |
| The same | A burst of 192 MiB | 935 to 1,066 MB/s | 735 to 1,066; not explained | |
| The dirty limit is 1.5 MiB for each rank | Chunks for each MiB of 48 interleaved writers, simulated | 1.7 to 2.1 | 1.0 to 1.05 | |
| At most 4,096 dirty blocks | Sealing 250,000 new files in a cut, loaded | 2.5 s | 0.3 s | |
| A group describes only the files that it publishes | The output tree of 200,000 files, loaded | 7.5 s | 3.8 s | |

A write to an own stripe skips the call that marks other groups' mappings as overlapped. So a mapped page could be written back over it unnoticed. The home
therefore refuses its commit if the file has ever had a cached session, and the writer repeats it the long way. "Has one now" would not do: a session can end meanwhile.

The aggregator writes no gap and takes no lock, unlike ROMIO's data sieving, so the bytes are those of independent writes. If one rank would receive more than 256 MiB
and four times its own bytes, all write independently. Rounds would bound that instead, but each stage replays the earlier ones, so their cost is quadratic.

## Results

Quiet, the range of three runs:

| Case | Measured | Target |
|---|---|---|
| Large writes, one node; two nodes on the machine | 0.93 to 1.01 GB/s; 0.35, 0.85 and 0.88 a node | 1 GB/s |
| 3,072 files in one directory: 64 mounted servers with 48 threads each; a real job of 64 nodes, whose one rank creates 48 | 0.98 to 1.05 s; 0.69 to 0.87 s. Both include the connections. | 2 s |
| The ranks' pause in a takeover, after no output; after 6.4 GB | 0.05 to 0.12 s; 0.07 to 0.12 s | Equal |
| A resume, in the same two jobs | 2.9 to 3.6 s; 3.1 to 4.2 s | |
| 2.1 GB through one disk of 256 MiB for both nodes | Equal files, at 0.50 to 0.56 GB/s a node | Works |

**A million files,** 4 nodes of one rank, loaded, the store on a disk, before the batches and the dirty limits. `output/` equalled the plain directory.

| Phase | Measured |
|---|---|
| Creation | 685 s, or 2.7 ms a file on each node; plain 23 s. Quiet, a node takes 0.9 ms a file. |
| One listing | 4.4 s; plain 0.25 s |
| A checkpoint with new files; the next, with none | The ranks paused 0.44 s; 0.06 s |
| Three takeovers | The ranks paused 0.15, 0.15 and 0.42 s |
| Stop; resume | 7.0 s; 8.0 s |
| Finish | 413 s |
| Memory | 0.5 GB in each server; 1.7 GB in each agent at the finish |

**4,000 groups of 48 ranks,** counted on the production services in one process. A call is two messages.

| Operation | Calls for each | Served by the busiest group | Connections so far: median, maximum |
|---|---|---|---|
| Each rank creates a file in one directory | 2.06 | 8,094 of 396,000 | 97; 4,047 |
| Each opens its file | 1.00 | 74 | 97; 4,047 |
| Each opens one input | 1.02 | all 195,951 | 98; 4,049 |
| Each writes its group's stripe of one file | 1.06 | 195,951, without the bytes but for each group's first write | 100; 7,998 |
| A `stat` of the changed directory; the next | 3,999; at most 1 | 1 | 100; 7,998 |
| A listing; a rename of the directory | 3,999; 4,006 | 1; 4 | 101; 7,998 |

**Models,** on two nodes through a reclaim and a kill, against `mpiexec`:

| Model | Equal files | Others |
|---|---|---|
| MITgcm with `globalFiles` | 394 | Four logs. In the two that I compared, only timers and the host's name differ. |
| MOM6 | 16 | Two files of timers |
| FESOM2 | 40 | One of timers. Two restart files, only in bytes that `MALLOC_PERTURB_` shows to be uninitialised. |
| A PnetCDF writer, with blocking and nonblocking strided puts | 1 of 1 | |

ROMS writes 27 MB/s in calls of 8 KB. In turns, loaded, its steps took 1.046, 1.025 and 1.090 of MPICH's with that output, and 0.965, 0.980 and 1.063 without,
each within 0.06. So its output costs 3 to 8%, against a target of 2%.

## Not built

| Option | Why not |
|---|---|
| Chunks of 4 to 8 MiB | They would cut the agent's cost and the store's requests most. But 48 writers would need 200 MiB of dirty blocks, or a chunk would mix files and be fetched by each one's reader. |
| The server's hash and disk write in a thread | Projected 0.55 of its 1.35 ms a MiB. A chunk would be in a third state, between memory and disk, that every snapshot and eviction must know. |
| A lease on a file's size and times | The home would no longer see each write, and a small write to an own stripe would need no call. Every read and `stat` would have to collect the leases. |
| Aggregated collective reads | Inputs are read in place. Only a strided read of the job's own output is slow, at one or two calls a range. |
| A batch of guarded writes in the store | A small file costs the finish 0.7 ms of CPU in one thread and 2.1 ms in eight, mostly the GIL around 40 system calls. The nodes already share the files. |

## Wrong guesses

- `mallopt`, against the heap's trimming: page faults fell from 24 to 4 a MiB, and the CPU time did not change.
- I expected the copies of directory entries to speed up a rank's creations by a third. With the calls that start without a task, they gained 10%: each creation is still six requests of the kernel, two calls and a stop by the tracer.
- Fewer upload threads are faster on a store in memory (1.24 against 1.68 ms a chunk), but a disk's `fsync` and S3's latency need the 16.

## What stands in the way

- One thread of the server makes five passes over each byte, and the agent stores an object for each MiB. S3 was not measured: 16 requests of 1 MiB at 50 ms would give 0.3 GB/s (projected).
- A file's home gets a call for each write and each open, from any group.
- Each piece has all of its group's tables, about 100 bytes a file, although only new rows are encoded. Each node decodes the names of all files at the finish.
