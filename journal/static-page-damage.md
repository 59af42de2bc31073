# A copy counts only if its static pages were verified

The release wrote or hashed every byte of every copy at every checkpoint, and of every stored checkpoint at its flush. The
[page store](page-store.md) and the [incremental flush](incremental-flush.md) gave that up for static pages. An independent test found what it cost.

## In a node

**Problem.** Each checkpoint verified 1/64 of the pages. So a damaged static page counted as one of P1's two copies for up to 64 checkpoints,
and the loss of the other node revoked the commit.

| Option | Reads for each checkpoint | Result |
|---|---|---|
| The rank compares each static page with the store's, or writes it again | (1 - d) states, while the ranks are blocked | It does not cover the replica, nor pages that are on the disk or compressed. Not built. |
| Verify all pages after the commit | 2 (1 - d) states | The same cost and the same time until detection as the next row, but one record names a damaged copy. Not built. |
| **Verify the reused pages before the copy is reported** | 2 (1 - d) states, during the transfer | Chosen |

A page is *reused* if the index had a location for it before this capture or fetch. That includes one that the rank has copied again, since the index
keeps the first slot. The source verifies while its partner fetches, and the partner while the new pages arrive. So on a real link the commit is no later.

A damaged page becomes missing, and every bundle that has it is reported. On the source that aborts the checkpoint. The next one starts at once and has no
base, so the rank supplies the page. The partner fetches the page again.

**What remains,** as in the release: damage after the verification is found by the next checkpoint, flush, transfer or load. A page that was just written is not read back.
Pages on the disk are read at every checkpoint, so a node with 1.6 times its ranks' memory reads up to one state for d = 0.5, beside the one that it writes.

## In the store

**Problems.**

1. The return of `job.run` reused its predecessor's packs, so one damaged pack spoiled both kept checkpoints.
2. So could a flush and an upload that a notice had started beside it. Both took their packs from the same checkpoint.
3. A pack's pages were never read again. Damage stayed in every second checkpoint for the rest of the job, so two faults, weeks apart, left none.
   It could also reach the final state, which has no other copy.

The return now follows the rule of every flush. An upload that may reuse packs first writes an object `GROUP.reuse`, and then looks for that of each checkpoint
that can still become its neighbour. If it finds one, it uploads all pages. Of two concurrent uploads at least one sees the other.

| Against old damage | Traffic beyond the changed pages, d = 0.5 | Result |
|---|---|---|
| Upload everything, as the release did | +100% | |
| Read back every reused pack | +100% of reads if the static pages do not compress; ROMS +3%, MITgcm +1.4% | Chosen up to 64 MiB or 1/8 of the bundle, and for the return |
| Read back 1/8 of them, in turns | +12.5% | Chosen beyond that |
| Upload the oldest 1/8 again | +12.5% of writes | It compresses the pages again, and reports no damage. |
| A parity object for each bundle | 64 MiB | It must cover the dead pages of reused packs, which no node has. |

The percentages are computed, the models' from their measured sizes. The pages of a damaged pack are uploaded again from the cache, and the event log names the pack.

**What remains.** The damage of one object costs at most a fallback by one checkpoint, as in the release. With large static data that does not compress, a
damaged pack can stay for 8 reuses, or 16 flushes. The earlier checkpoints of `--keep` share packs with every second one, and are repaired [with it](bugs/bug-kb-6-damaged-pack.md).
On S3 the source of a copy is read, and not the copy. In a directory a read can come from the node's page cache.

## What it costs

Each core hashes one more state at d = 0.5, at 9 GB/s on the Xeon, which is that core's read rate. The same commit without the verification, three runs on the EPYC, measured:

| Ranks of 128 MiB | Added, ms | Without | Capture to commit, copies | Without |
|---|---|---|---|---|
| 4 x 2 | 222, 150, 160 | 175, 122, 125 | 7.1, 4.4, 4.1 | 4.6, 3.9, 3.3 |
| 4 x 8 | 324; the other two runs were unusable | 247, 253, 214 | 5.8 | 4.4, 4.2, 4.6 |

So it adds 0.6 to 0.9 copies, and gives back most of what the page store had gained in added time. A switch is never committed, and skips it.
Its cost with pages on the disk, and that of the reads from the store, are not measured.

## Checkpoints against the release

Measured, in ms: each run's median, for three runs that alternate with the release `c9594b4c` (in parentheses). Pages of 4 KiB, and d = 0.5 unless stated.

| Ranks of 128 MiB | A copy | Blocked | Added | Capture to commit |
|---|---|---|---|---|
| 4 x 2 | 39 to 50 | 59, 38, 49 (69, 73, 67) | 222, 150, 160 (142, 157, 171) | 279, 186, 202 (218, 223, 256) |
| 4 x 8 | 121 to 125 | 109, 107, 104 (217, 175, 181) | 326, 317, 353 (unusable, 318, 326) | 998, 883, 792 (1,277, 1,026, 810) |
| 4 x 2, one rank of 512 MiB | 59 to 72 | 88, 103, 91 (183, 163, 151) | 215, 238, 193 (200, 183, 158) | 307, 336, 292 (345, 326, 296) |
| 4 x 2, d = 1 | 50 to 68 | 57, 55, 47 (78, 83, 90) | 222, 206, 183 (186, 232, 219) | 259, 236, 202 (272, 312, 332) |
| 4 x 2 of 14 MB | 4 | 30, 20, 18 (21, 21, 17) | 104, 76, 71 (67, 69, 54) | 84, 60, 58 (69, 76, 58) |
| MITgcm, 2 x 2 of 166 MB | 21 to 34 | 65, 73, 73 (116, 99, 115) | | 250, 173, 269 (257, 229, 229) |
| ROMS, 2 x 2 of 206 MB | 29 to 36 | 50, 68, 53 (111, 112, 107) | | 487, 413, 198 (298, 292, 276) |

The stencil ran on an EPYC virtual machine of 32 cores, whose host was contended during the first runs, and each digest equals that under `mpiexec`:
`python -m benchmarks.checkpoints --rows time` with `--seconds 10 --interval 1`; `--ranks-per-node 8 --seconds 15 --interval 2`; `--large-factor 4 --seconds 12 --interval 1.5`;
`--changed-share 1 --seconds 9 --interval 1`; `--piece-size 14MB --seconds 6 --interval 0.5`. `BENCHMARK_PYTHON` selects the release.
The models ran on 4 cores of a Xeon beside a test suite, and their output was not compared: `python -m benchmarks.model_checkpoints DIRECTORY --interval 1 -- ./model`, with
MITgcm's tiles of 120 x 120 and ROMS's upwelling on 160 x 160 x 16. The release also needs `--input .` among the options of `tideover run`.

A checkpoint adds 2.5 to 2.9 copies with 32 ranks and 3.2 to 5.7 with 8, and commits after 6.5 to 8.1 and 4.1 to 7.1. **The targets of 1.5 and 2.7 are missed.**
Loopback TCP (1.25 to 1.7), the capture (0.6 or more) and the verification already exceed the first.

**Small images.** With 14 MB a rank, an agent took 45 to 65 ms of CPU time for each checkpoint, of which the pages took 13. The rest is spread over the protocol's rounds, the
handshakes and the wake-ups of threads. Small tables are now indexed on the event loop, batches have up to 2,048 pages instead of 256, and each core gets equally many streams.
Alternated on the loaded Xeon, a checkpoint added 73, 132 and 122 ms before and 68, 132 and 57 after. That is within the noise, and the release is still faster.

**Slow transfers after repeated kills** ([restore in place](restore-in-place.md)) did not recur. With 2 x 2 ranks of 384 MiB, the replacement's fetch took 0.25 to 0.36 s at each of
ten kills in two jobs, 8 s and 2.5 s apart. The few commits are explained: the checkpoint interval starts again after a recovery, so the next kill came first.
What does vary is a transfer into memory that the node has just allocated. The first whole checkpoint of 32 ranks took 2.5 to 4.9 s (the release: 1.0 to 2.8 s), and two of six earlier runs
had too few checkpoints to measure. Each kill brings a new node, and the slow runs were four jobs on one virtual machine. So the host's page faults are the likely cause, which I have not shown.
