# A chunk's key is never used twice, so its deletion needs no lock

**Problem.** The store kept every byte that a job had written until `clean` after the finish (KB-54, READ-6). A restart file of 2.5 TB, written every six hours
for five days, left a calculated 50 TB. With `chunks/DIGEST` as the key, no deletion is safe: a program can write the same bytes again, and a delayed DELETE then removes the new copy.

| Option | Result |
|---|---|
| Delete what no checkpoint has needed for some time | A time window. A suspended node can exceed any. |
| Announce, check and fence, as for [whole jobs](fenced-deletions.md) | Every upload would have to look for announcements, and on S3 wait for their deadlines. |
| Copy the chunks into each checkpoint, as the packs are | Each flush would copy all output. |
| Delete what a retired checkpoint had and its successor lacks | It misses the bytes between two commits and those of a rollback, and a key still recurs. |
| **The key has the epoch of the chunk's creation** | Chosen. |

## The rule

A server raises its epoch to each checkpoint that it takes or loads, and to the plan under which its ranks start. A new chunk's *origin* is that epoch and a digest of the job's id.
A server reuses an older id only while one of its files refers to it. Given a *base* commit, a chunk is garbage if:

1. its origin precedes the base, and
2. neither the base nor a store commit, a checkpoint of `--keep` or an earlier flush of the log's tail refers to it.

Every later state continues the base, or after a revocation another of those commits. In both cases it has only their chunks, and chunks of later origins. So garbage stays garbage, and
a deposed or suspended collector and a late request are harmless. A late upload only leaves garbage. A job of the same name has other keys.

The node that publishes a running job's files collects in the background. It has the published commit's tables already, and checks them against the commit's digests. It reads those of a store commit that it has not published.
A memory commit whose tables it lacks must continue the base, which the records between them show. Otherwise an earlier store commit is the base, as when slow groups complete no commit's manifests.
It deletes nothing while a kept checkpoint cannot be read, or once there is an output commit.

A stale server or publisher would take a deleted chunk for [damage](damaged-chunks.md), and revoke the memory commit. So the collector first writes its base as the *horizon*, and a reader behind it only ends itself.

## Evidence

`tests/simulation/chunks.py` gives the simulated ranks restart files whose bytes recur, and runs the production collector under the production protocol. It delays the read of the log, the listing, each upload and each deletion by up to 20 s.
No commit of any record, no current instance and no publication may need a key whose deletion was ever requested. All of 650 random scenarios passed, and about half of their chunks were deleted.

One real job of two nodes with `--keep 3` wrote 2.8 GB to restart files and read them back, through two losses of both nodes, a revocation, takeovers and 9 pauses of 16 s.
At each fault `chunks/` had 17 to 33 MB (measured once).

| Wrong rule | Seeds that catch it |
|---|---|
| No horizon | 8 of 8 |
| The epoch stays at a snapshot | 12 of 12 |
| The epoch stays at a rollback | 10 of 12 with a revocation |
| Only the newest commit is kept | 11 of 12 |
| `--keep` is ignored | 8 of the 13 with lost chunks |
| The flush is ignored | 4 of 12 with a long flush |
| The output commit is ignored | 1 of 12 with a lost final state |
| A revoked commit may be the base | None of 65. The new generation's origins and the kept store commits cover nearly every such case. The check stays. |

## Wrong guesses

- "A server behind the horizon is stale" is false during the load after a revocation. That would have turned real damage into three crashes. A server that has not run yet is stale only if its commit is retired and precedes the horizon.
- The first collector took a job without the sandbox's identity for one of format 2, whose checkpoints have no such chunks. A unit test's job is one, and lost the chunks of its store commits. It now also requires an upgrade.

## Costs and limits

- A row of the block table has 12 more bytes. Equal bytes are stored once only within an origin, or while the same group still refers to them.
- An export or an import from a running job now also loses the overwritten bytes of a retired checkpoint. It then starts again, or fails by name, as for its pieces. So a copy of a running job's store must be a snapshot.
- The chunks of inputs, of an import and of format 3 have no origin, and stay until `clean`. They do not grow with the run.
- A chunk stays whole while any of its bytes is needed. A block is rewritten above 256 extents, which bounds that.
- One node deletes, with 16 requests at a time: 0.3 GB/s at S3's 50 ms (projected).
- An origin is listed again only when its kept chunks change, so an upload that arrives after its collection may stay until then.
