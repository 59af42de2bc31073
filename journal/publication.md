# Publication: one plan, batches of small files, and parts that any node continues

## Problem

One file moved at 36 MB/s with 100 ms of latency, and a reclaim restarted it (EXT-8). 3,073 files of 160 bytes took 184 s on 64 machines (LAB-3), and small files read 65 times their size (LIMIT-110).
The nodes mostly waited, so the design was the limit.

| Where the time went in `bba3f8ca` | Count | Limit |
|---|---|---|
| A large file | One node, 4 reads of 1 MiB in flight, each byte down and up | All nodes' links, and on the file server its disk |
| A small file | 6 requests on the file server, 9 on S3, and up to a whole chunk | A share of one request; on S3 the 3 of a fenced write |
| `output/` | Walked once and listed twice by each of 64 nodes. Each page of 1,000 keys read and sorted the directory. | One listing before the writes and one after them |
| A small write on the file server | 2.4 CPU ms | 0.36 ms, for the same calls from 32 threads on one core |

## Design

- **A plan.** The first group fences, lists, removes surplus files and stores shares of equal cost, in the order of the chunks. A file above half a share is divided by parts, for the write and for the comparison.
  At the end that group completes those files, checks all sizes in one listing, and alone corrects what a fault has left. It executes a share that makes no progress for 30 s, since a group may have given up the output.
- **Shared uploads.** S3's multipart upload, or a staged file that nodes write at offsets. Its name is random and no part creates it, so a fence is final. Publishers record their parts every 2 s, also while the job runs.
  A late part has the same bytes, and its writer gives the file its time back. Only a writer that is suspended before its write and killed just after it leaves a later time.
- **Batches** of up to 256 files share the guard, the directory syncs and on S3 the marker.
- **The file server copies and compares its own chunks,** and verifies their digests. After a mismatch the node reads the chunk itself, so the repair has one path.
- **One core for small requests.** The profile showed the interpreter's lock held for only 45% of the time. The rest was its hand-over between cores at each system call.

| Option | Why not |
|---|---|
| Only a deeper look-ahead | One node's link is a third of the store's rate, and a reclaim still restarts the file. |
| S3's `UploadPartCopy` from chunks | A part needs 5 MiB, and a chunk has 1. |
| One conditional `PUT` for a new file on S3 | No fence stops it, so a node of a deleted job could add a file to the next one. |
| Continuing an upload after a resume, or for a new output commit | A backup can have the record of a part without its bytes. |
| Appending to a published file | A reader, or a crash, would see part of a commit. A growing file already waits until it settles, so it is written about once, and the file server gets none of its bytes from the node. |
| Returning from `job.run` before its flush (KB-60) | The manual promises that it returns when the last step is in the store, and the finish needs the same bytes there. |
| Reads without a thread, or group commits, in the server | My first guess at its cost. Not built, since the binding removed most of it. |

## Figures

Measured with `python -m benchmarks.publication`, alternately and with every file checked. Nodes, store and proxy shared 3 cores of a machine with a load of 54 to 129.
The seconds are from the capture of the output until it is complete, so they include the pending chunks and compete with the final flush. Not yet run on separate machines.

| Files; nodes; store | `bba3f8ca` | Now | Cause of the gain |
|---|---|---|---|
| 3,072 of 160 B; 4; file server | 22.1, 20.3, 19.0 | 1.9, 1.5, 1.3 | Batches and one plan: 18,800 requests became 260. Before the binding, 8 nodes took 2.5 s. |
| The same on MinIO, once | 26.6 | 14.4 | 31,100 requests became 9,600 |
| One of 600 MB; 2; file server, 100 ms | 28.1, 26.3, 26.0 | 8.4, 7.4, 6.0 | Parts, and the copy in the server |
| One of 600 MB; 4; MinIO, 100 ms | 26.8, 26.3, 24.1 | 13.0, 10.7, 8.7 | Parts, and 64 reads in flight |
| 1 GB, 20 of 10 MB and 5,000 of 16 kB; 3; directory | 6.7, 5.4, 4.8 | 3.2, 4.2, 2.9 | Batches and equal shares |
| 100,000 of 160 B; 2; directory, once, before the binding | Not run | 31.5 | |

The following are single runs. The binding alone took 30,000 files in a directory from 17.9 to 7.9 s.

| One node's parts of 800 MB, MB/s | Publication | 32 concurrent writes of 4 MiB |
|---|---|---|
| Directory | 772 | 956 |
| File server, 100 ms | 464 | 294 |
| MinIO, 100 ms | 135 | 233 |

| `benchmarks.store_requests`: CPU ms, and requests a second | Before | With the binding | And a cached signing key |
|---|---|---|---|
| A small write | 2.40, 510 | 0.94, 914 | 0.76, 1,204 |
| A small read | 0.91, 1,233 | 0.37, 2,558 | 0.25, 3,739 |

## What still stands in the way

- The finish is a chain of about 35 requests, and first uploads up to 256 MiB of pending chunks from each node, which the final flush stores too.
- S3 takes three requests for each small file, and each byte of a large one goes down and up.
- Shares are fixed, so a slow machine is the tail. Each group decodes all tables: 15 µs for each file.
- While the job runs, one node publishes everything.
- A new output commit, after the loss of both holders of a bundle, restarts the unfinished files.
- The file server is one process, and each write syncs every directory above it.
