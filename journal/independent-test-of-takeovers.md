# An independent test of takeovers

An independent tester (a language model), who had written none of the code, tested the mechanisms after `f1414709`: the capture of changed pages, the page store,
incremental flushes, the restore in place, shadows, switches, batched writes and huge pages. The promises were P1 to P6, and that a capture is not observable,
that a shadow has no side effect, and that each line is printed once.

## Method

A driver ran each program under `tideover run`, on 2 or 3 nodes of 1 or 2 ranks, with a checkpoint each 0.4 s, a flush each 2 s and links of 20 to 40 MB/s, on an
overloaded machine. It drew faults at random: one notice or two, a notice and then a kill or a stop, a kill of a node, a rank or all nodes, and a stop with a
deleted, truncated or altered store object. It then ran `tideover check`, and compared all files and lines with MPICH's. The driver and the programs are not in the repository.

| Program | What it does | Equal runs | Takeovers (live) | Shadows | Rollbacks |
|---|---|---|---|---|---|
| Memory, in C | `madvise`, `mremap`, guards, forks, shared and file mappings, `read` and messages into static pages, a window. One run had a cache of 90 MB. | 3 | 7 (4) | 4 | 8 |
| Files | Small reads and writes on several descriptors, appends, locks, renames, mappings, reads of other groups' files. One run had a store outage, and a pause, a partition and a kill in a switch. | 3 | 13 (11) | 13 | 2 |
| Messages | Requests that stay pending, splits, locked windows, MPI-IO, `ANY_SOURCE` | 5 | 14 (6) | 12 | 2 |
| Habits | A killed child with a lock and a dirty mapping; resource limits; threads, a timer and 6,000 mappings; 400 kB of output a step; long sleeps; datagrams to a loopback server; `mremap` | 7 | 26 (14) | 24 | 10 |

The server received each of its 164 datagrams once, through 9 shadows. With `--keep 6`, all 11 exports before and after `clean` equalled a recomputation, as did a job
from `--restart-from` after its source was deleted. `python -m benchmarks.promise_audit --scenario isolated --seed 4711` found no violation in 95 commits and 10 takeovers.

## Found and fixed

| Finding | Fix |
|---|---|
| **Wrong result.** A mapping that was registered for write protection did not merge with its neighbour, so an `mremap` of both failed with `EFAULT`. One checkpoint sufficed. | The [protection](page-capture.md) is removed. |
| **Wrong result on one machine.** A standby's preload bound the image's abstract socket name. The running rank, which had closed it since, got `EADDRINUSE` in 2 of 5 takeovers. | No image with an abstract name or a bound port is loaded while its ranks run. The takeover then waits for the preload's timeout, within the notice. |
| Sparsely used static arrays took 44 times the memory. | [Huge pages](huge-pages.md) are off by default. |

Binding at the first thaw was rejected, since accepted connections are restored through their listener's name.

## Open

- If both nodes are on one machine, a takeover fails while a rank holds an abstract name, since the frozen source still has it. The third failure stops the job by name.
- A rank with no free descriptor cannot reconnect to its supervisor after a restore. The job stops by name.
- A process that SIGSTOP has stopped delays every checkpoint. `status` gave no reason in 66 s.
- All 9 shadows of the complete message program were cancelled. With subsets of its calls, 6 of 7 reached the switch. The cause is unknown, and it costs only time.

## Not tested

A user without root, older kernels, S3, real machines, swap, `O_DIRECT`, a full disk under batched writes, and pages that the cache has compressed.
