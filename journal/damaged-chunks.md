# A damaged chunk is repaired, or computed again

**Problem.** All checkpoints share one copy of each chunk, so one damaged object ended the job at every resume (KB-5).

| Option | Result |
|---|---|
| Store each chunk twice | It doubles the traffic and the size of all output, for a rare fault. |
| Check all chunks at each load | A takeover would wait for the store, and grow with the job's output. |
| **Act when a read or a publication finds the damage** | Chosen. It costs nothing until then. |

The node that finds it tries these copies, each against the digest: its file servers' caches and its held pieces; those of the other groups' nodes; the published files;
the pieces of all stored checkpoints; the inbox. It writes a valid one back to the store. An import and an export read the copies in the store, and write nothing.

A loss needs more proof than a repair, since a revocation is permanent: `job.json` is readable before and after the search, the chunk fails three more reads, and a listing lacks it or a copy under another key is invalid too. A failed request repeats all of that.

Without a copy, the node reads the tables of each store commit, reports those that need the chunk as unusable, and ends its instance. The coordinator revokes them, as it does for a lost piece.
A job of `--restart-from` cannot start again, so if all its commits need the chunk it keeps them and stops by name (OPS-406).
The tables of a memory commit are spread over other nodes, so it always counts as unusable. The damaged object is moved to `claims/JOB_ID/files/damaged/`, since an upload skips a key that has the right size.
It is not deleted, because another node may just have repaired it, or the fault may be in the path to the store.

The node also examines the checkpoints of `--keep`, up to the newest one that does not need the chunk. Any revocation, also for a damaged piece, falls back to such a checkpoint if no commit is newer. The coordinator first reads its whole commit
from an old record. To hold that in every record would add a third to each. A kept checkpoint that needs the chunk is skipped and not revoked, so its arrays can still be exported.

**What remains.** The job's copy of an input that has changed or gone cannot be computed again, and its loss stops the job by name.
The nodes' caches end at any loss or notice during the final publication.
A published file is a source only if the published files have the whole chunk.
