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
damaged pack can stay for 8 reuses, or 16 flushes. The earlier checkpoints of `--keep` share packs with every second one, and are not repaired.
On S3 the source of a copy is read, and not the copy. In a directory a read can come from the node's page cache.
