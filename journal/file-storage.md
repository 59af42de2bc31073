# The run directory's bytes: extents, chunks and a disk that is only a cache

**Problem.** A takeover moved all earlier output (FILE-1: 45 s with 2 GB), output above half a disk failed the job (FILE-2), and a
growing file was hashed and published whole (FILE-3: 18 GB of writes for 2 GB).

## Options

None of the rejected ones was built, so their figures are projected.

| Option | Why not |
|---|---|
| Whole 1 MiB blocks, as in the probe | An append of 1 KB per checkpoint uploads the tail block each time, about 500 times its size. |
| One log for all writes | Interleaved writers make one extent per call, and overwritten bytes are uploaded. |
| Packing all small extents into shared chunks | The reader of one of 48 growing logs fetches all 48. Only new blocks are packed. |
| One cache file per chunk | It needs a clean-up after SIGKILL. Unnamed files need none. |
| Tables as chunks that a restore fetches | A warned takeover would wait for the store. They are in each piece: about 50 B per MiB of output. |

**Chosen:** per block, a tuple of extents into immutable chunks. Dirty bytes stay in memory (16 MiB), so the disk is written in one place,
where a refusal only means that the chunk stays in memory and the writer waits earlier. A block with over 256 extents is rewritten whole.
That costs at most 4 KiB per append, and nothing for appends of 4 KiB or more per checkpoint.

## Measured, by the tests in `tests/file_storage`

- A file that grows in 20 commits to 21 MB causes under 2.01 times its size in writes to the store. It is also read from the store once.
- After 20 MiB of stored output and 30 KB of new bytes, the piece has under 60 KB, and loads while the store is unreachable.
- A job writes 166 MB with a 16 MiB tmpfs for all nodes, through a kill, a reclaim and a resume, and equals `mpiexec`.

With the real command, on three cores of a machine at a load of 130 to 250, one job each, with three warned takeovers of the writer:

| Earlier output | Seconds lost per takeover | Writing it |
|---|---|---|
| None | 0.69, 0.56, 0.55 | |
| One file of 4 GiB | 0.50, 0.59, 0.51 | 25.5 s, or 168 MB/s, with the store on the same disk. The target is 1 GB/s. |
| 15,000 small files | 1.02, 1.01, 0.72 | 12.2 s |

## Wrong guesses

- The server's upload and the publication of the same piece start together, so each chunk would be sent twice. They share a lock per digest.
- A lost connection was first reported only if the server had seen the newest plan, as for ranks. But a lost call never returns, so
  a dropped report would hang the job. It is always reported.
- On a disk that another program had filled, the cache created a file, failed to write it, evicted it as progress, and looped forever.
  The test of a full disk had refused the creation and not the write. A case of an independent tester (a language model) found it.
- A fixed 256 MiB of unstored bytes seemed safe. With a link of 12 MB/s and `--max-loss 6s`, a burst of 160 MB made one piece so large
  that its node was evicted as slow, which cost 24 s (measured). The limit now follows the link's cap, the notice and `--max-loss`.
  That alone made it worse (48 s): 16 uploaders queued ahead of each part of a piece in the link's token bucket. They now share one
  small reservation, and the same case lost 3.3 s (measured once). On a link without a cap
  they still compete with the pieces, as TCP streams.
- The tests first used the S3 mock, which is not a complete service, and hung. They use MinIO.

## Open

There is no read-ahead. The deletion of chunks came [later](chunk-collection.md).
