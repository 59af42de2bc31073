# A flush uploads only the pages that the store lacks

**Problem.** Every flush wrote all distinct pages of every rank, although ROMS changes half of its pages and MITgcm 78%. Another
holder started a lost uploader's bundle over. And `job.run` needed 0.95 s to return with a state of 16 kB.

## Options

| Option | Deletion | Why not |
|---|---|---|
| Shared objects, mark and sweep | The collector must know what each running, stale or undecided upload is about to refer to | It needs a base that the log pins, and a new rule in the coordinator, `clean`, `--keep` and the import. Not built. |
| Chains that start with a whole flush, and are deleted whole | Simple, but the log must name each commit's chain | With chains of N it stores N flushes' dead pages, and uploads the static ones every N flushes. Not built. |
| **Each checkpoint has all its objects, and gets old ones by a copy within the store** | Unchanged | Chosen. A copy is a hard link in a directory and on the file server, and `CopyObject` on S3. |

The price: on S3 each kept checkpoint is billed whole, as before, and a service like MinIO copies on its own disks.

## Why no needed page is deleted

1. A checkpoint refers only to objects below its own directory. A copy outlives its source.
2. That directory is deleted only as a whole, by the unchanged rule: no record names it, and its id is never used again.
3. An uploader writes the index after it has seen each page durable in that directory: in a pack that it listed and synced,
   copied, or uploaded. If a copy fails, for example because the source has been retired, it uploads those pages.
4. A pack's name has the digest of its table, so it determines the layout and the pages. A stale uploader can only add a valid
   pack, replace one with an equal one, or leave garbage in a retired directory, which the next collection deletes.

So the protocol and the simulator's store have no references to model. A bundle's packs are simply the directory's listing. A first
design had a manifest, which two uploaders with different plans would have overwritten; without it, resuming is the same code as reusing.

`tests/agent/test_incremental_flush.py` stops an upload at each call, and mixes stale uploads, abandonment, revocation and
`--keep` at random. `tests/faults/test_flushes.py` kills and suspends real uploaders, and resumes from reused packs.

## The two newest checkpoints share nothing

My first plan reused the newest checkpoint's packs. That would break a tested promise: after damage a restore falls back to
the previous one, and one bad block in a shared pack would spoil both, and all later ones. So flush N reuses the packs of N - 2,
without those that N - 1 has. Static pages are uploaded twice in a job's life, and **the third flush is the first incremental one.**
The return of `job.run` was an exception at first, which was [a mistake](static-page-damage.md).

## Packs

- At most 64 MiB, with the pages of all ranks of the group, each once.
- Static and changing pages go into separate packs from the first flush on. The page store knows which pages outlived a checkpoint.
- A pack is reused if 75% of its pages are live, and only four of those below 16 MiB are. So a bundle has at most 4/3 of its pages, and a
  bounded number of objects, however long the job runs.
- Matching digests is a sort of 64-bit words that hold a prefix and a row. The plan for 10 million pages (41 GB) takes 2.8 CPU seconds and 0.7 GB.

## Measured

On four cores of a machine that other work kept at a load of 30 to 70, and whose disk it shared. Old is `8c74ef65`. Old and new alternate.

`python -m benchmarks.flush_cost`: 1 GB of random pages, of which half change, on five uneven ranks. Three runs each.

| | Bytes | Seconds | CPU seconds |
|---|---|---|---|
| Limit: plain writes and an fsync, four threads | 1,000 MB | 0.99 to 1.59 | 0.58 to 0.72 |
| Old, any flush | 1,006 MB | 2.39 to 3.76 | 0.83 to 1.02 |
| New, flushes 1 and 2 | 1,010 MB | 1.39 to 2.96 | 0.67 to 0.80 |
| New, flush 3 | 531 MB | 0.87 to 1.50 | 0.45 to 0.47 |
| Restore, old | 1,006 MB | 1.01 to 1.36 | 1.49 to 1.67 |
| Restore, new | 1,006 MB | 0.90 to 1.50 | 1.86 to 2.30 |

The old restore read the page cache that its own flush had filled, and the new one reads the disk.

`python -m benchmarks.flushes --interval 4 --steps 600`: 2 nodes of 2 ranks with 670 MB in all, steps of 36 ms. Three old runs and two new ones.

| | Flush | The steps lose |
|---|---|---|
| Old | 1.98 to 2.55 s | Median 0.19 s (-0.26 to 0.32) |
| New, flush 2 | 1.12 and 1.45 s | 0.24 and 0.26 s |
| New, later | 0.47 to 1.07 s | Median 0.09 s (0.06 to 0.19) |

| Model, 2 nodes of 2 ranks | Pages | Uploaded from flush 3 on | Static pages, compressed |
|---|---|---|---|
| ROMS, upwelling | 208 MB | 101 MB | 108 to 3 MB |
| MITgcm, tiles of 120 x 120 | 285 MB | 222 MB | 61 to 3 MB |

### Each change by itself

| Change | Gain |
|---|---|
| Reuse | Half the bytes and the CPU time: 0.91 to 0.51 s. The time only fell from 2.5 to 1.9 s, which showed the next row. One run. |
| Direct I/O and no slow start in a directory | The [upload window](flush-pacing.md) doubles every 0.25 s, so 1 GB needed 1.75 s on any disk. Synchronous writes bound the bytes in flight by themselves, and fill no page cache. Flush 1: 3.07 to 1.61 s and 1.10 to 0.52 CPU s; flush 3: 1.94 to 1.09 s. One run each. |
| Compression of static pages (Zstandard, level -1) | ROMS: half the bytes of a whole flush, of a restore and in the store. It costs 0.9 CPU s per static GB, twice in a job. zlib needs 4.9, and LZ4 0.7 for 5 MB instead of 3. |
| Compression of changing pages | Not built: 4.2 CPU s per GB in every flush, for 36% of ROMS's bytes. MITgcm's only shrink to 87%. A sample of each static block must shrink fourfold for the same reason. |

## The end of a job

I expected the finish to upload images. It does not: the last commit has no process, only the tables of files, the chunks that the store
lacks, and 2.3 MB of the sandbox's libraries for each group. For MITgcm it was stored 0.5 s before the output was. A running flush is abandoned.
Under `--flush-bandwidth` it still delayed the last one, through the time that its four streams had reserved. A cancellation now returns
that time: at 50 MB/s the stencil ends 0.95 to 1.16 s after its last step instead of 2.23 s (three runs, and one).
One of the two new runs above ended after 2.25 s instead of 0.6 s. Four more, of which two ended during a flush, took 0.68 to 1.02 s, so I do not know the cause.

The return of `job.run` waits for a whole checkpoint, and most of that time was the slow start. From the last step to the return,
four ranks, no earlier flush, three runs each:

| State | Old | New | In the store, old and new |
|---|---|---|---|
| 64 kB | 0.96, 0.97, 0.93 s | 0.24, 0.22, 0.78 s | 90 and 46 MB |
| 512 MB | 2.17, 2.32, 3.19 s | 0.86, 0.99, 1.62 s | 581 and 542 MB |

## `tideover clean`

It kept every chunk of a finished job. It now marks those of the kept checkpoints, of the output commit and of the input records, and deletes
the others. No writer is left then. If one of the tables cannot be read, it keeps all chunks.

## What stands in the way

- The return uploads the changed pages of the whole image, not only those of the state. A checkpoint without the others could not be restored,
  so it would break P1 and leave no fallback for a damaged final commit, unless the log had a new kind of commit. That is not built.
  Veros's ACC with `nx` = 1200 on 4 ranks has 1,175 MB of distinct pages, of which the state has 740. Its return uploaded 952 MB in 1.0 s, and the job ended
  7.4 s after that capture (measured, one run). So the new commit would save 0.2 to 0.45 s (projected).
- S3 and the file server keep the slow start: about 1.5 s for the first GB of a bundle. With MinIO on the same four cores, 500 MB took 2.7 and
  3.0 s and the third flush, of 260 MB, 2.6 s, at 3.2 to 4.6 CPU s per GB in the agent (one run). That is far from the limit, and not profiled.
- The pieces have 24 bytes for each page, and are uploaded whole.
- A job that can be resumed still keeps every chunk that it has ever written.
