# Timing of the other features

`python -m benchmarks.features` times each feature through the command line, beside a baseline. All
figures are measured, in single runs on a shared 32-core AMD EPYC VM with ext4 and a load average of
25 to 50, so differences under 30% are noise. Jobs have 2 nodes of 1 rank unless stated.

| Feature | Time | Baseline | Ratio |
|---|---|---|---|
| Command to first step, 4 x 4 ranks | 0.83 s | `mpiexec`, 0.27 s | 3.0 |
| The same job to its end | 1.46 s | 0.36 s | 4.1 |
| `--help` | 0.21 s | importing NumPy, 0.21 s | 1.0 |
| `status`, 10,299 events | 0.28 s | the same | 1.4 |
| `check`, 10,299 events | 0.46 s | the same | 2.2 |
| Checkpoint pause, one array of 1 GiB | 77 ms | copying it, 74 ms | 1.0 |
| Checkpoint pause, 5,000 arrays of 800 bytes | 77 ms | copying each, 5 ms | 16 |
| Job with 10 files of 4 KiB | 1.4 s | `mpiexec`, `cp` and `sync`, 0.39 s | 3.5 |
| Job with 5,000 files of 4 KiB | 11.3 s | 3.5 s | 3.2 |
| Job with 2 files of 512 MiB | 9 to 13 s | 2.4 to 5.8 s | 1.9 to 5.4 |
| Job with 100 appends of 1 MiB a rank | 8.2 s | 6.1 s | 1.3 |
| Job with 1,000,000 lines in 10 steps | 2.6 s | `mpiexec`, 0.87 s | 3.0 |
| Job with 40,000 lines in 20,000 steps | 5.6 s | 2.9 s | 1.9 |
| Resume to first step, 2 x 1 MiB | 0.82 s | `mpiexec` and `cat`, 0.35 s | 2.4 |
| Resume to first step, 2 x 512 MiB | 1.97 s | 0.56 s | 3.5 |

## Changes

| Change | Its own gain |
|---|---|
| Chunks and claims sync their directories once per batch, directory claims are listed once, and the guard runs once per file | The job with 5,000 files took 11.3 s instead of 14.7 s, run side by side. A file costs 5 `fsync` calls instead of 10. |
| A file above 1 MiB is published again only when a quarter of it is new, or after one second per MiB | 11 writes of the growing file instead of 41. Its traffic is linear in its size and in time. The wall time was unchanged, since the disk was not the limit. |

Published files are not batched. The final publication trusts a file that it finds with the right size
and a single announced version, so such a file should be durable as soon as it is visible.

## Remaining gaps

- Small files are bound by system calls under the interpreter's lock, not by the disk: before the
  batching, 2,000 files took 7.9 s of CPU on one thread and 18.4 s on eight, for 13.7 s and 9.4 s of
  wall time. Packing chunks and claims into larger objects would remove two of the three writes, but
  changes the stored format.
- A large file is written three times when the last commit is flushed: in the piece, as chunks, and
  under `output/`.
- About 0.7 s of each start is two interpreters that import in turn, the launcher's and the fork
  server's. The job's own protocol takes 0.06 s to the first step and 0.15 s to finish.
- Each array of the state costs about 15 µs of a checkpoint's pause.

## Many small arrays

Collections of the whole heap ran during a capture, triggered by the header's short-lived objects. With the collector
suspended, describing and copying 5,000 arrays took 90 ms instead of 126 (medians of 15, on a busy machine). The rest is
flat: about ten Python calls an array.

## Operations commands

Measured on an AMD EPYC virtual machine.

Wall time of one run of each command, against `tideover run` with a directory store on 32 shared cores. About 0.5 s of
each is the interpreter's start.

| Command | 2 ranks, 50 lines, 285 events | 8 ranks, 1,000,000 lines, 10,800 events |
|---|---|---|
| `status` | 0.9 s | 0.8 s |
| `checkpoint` (4 MB per rank) | 0.8 s | 0.6 s |
| `drain` | 0.9 s | 1.1 s |
| `stop` | 0.7 s | 1.0 s |
| `logs` | 0.7 s | 2.5 s |
| `logs --rank 1` | 0.7 s | 1.6 s |
| `clean` | 0.6 s | 1.0 s |
| One scrape of `metrics` | 0.03 s | 0.04 s |
