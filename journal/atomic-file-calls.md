# The file server decides what the kernel would decide from its cache

## Problem

FUSE leaves some decisions to the kernel: whether two names are one file, where an append goes, which requests form one call, who has a directory's lock, and the working directory's path.
With one kernel for each node, two nodes won one `rename` (about 2,000 successes for 1,500 files), and appends overwrote or interleaved each other.

No request shows the system call that it belongs to. The tracer sees the call, so it tells the server (`filesystem/call_control.py`, `tracing/shared_calls.py`). The seccomp filter keeps ordinary writes away from it.

## Options

Of this table, only the chosen ones were built. The others were reasoned about.

| Call | Chosen | Rejected |
|---|---|---|
| `rename` | The server notes that a thread's last two lookups found one inode which had not both names. The tracer asks after the call, and repeats it. It also does so after an `EEXIST`, unless both names exist under their locks. | `ESTALE` for the second lookup: a revalidation swallows it, and the kernel retries only once. A second node id for the name: one file would have two page caches. |
| An append of several requests, or with `RWF_APPEND` | The tracer announces its size. The file's size stays locked at the home until the last part. | Gathering the parts: up to 2 GiB in the server, and confirmed bytes that are not stored yet. Reserving the range: readers would see zeros. |
| `flock` on a directory | The tracer turns it into an `ioctl` on the same description. The thread itself waits, and the release of the description unlocks. | A lock that the tracer holds: it cannot see the last close. |
| `getcwd` | The tracer turns it into a `getxattr`, with the arguments in the program's own buffer. | An answer by the tracer, which would wait for other nodes while all ranks wait for it. |
| `mmap`, `sendfile`, `splice`, `copy_file_range` | The tracer registers the session first. It overlaps another group's only once a mapping reads a page. | Overlapping from `mmap` on would stop programs in which all ranks map a file and one uses it. |

A wrong guess: writing mapped pages back at each `stat` seemed harmless. But an invalidation makes the kernel discard the attributes of every reply that is under way, and `sendfile` then used a size
from before a truncation. Now the tracer repeats its `stat` in both directions, and a group that has read no page since its last invalidation skips the next.

## Cost

Measured on one node of a loaded machine: the median of a call in microseconds, in three alternating runs of `bba3f8ca` and of the fix.

| Call | Before | After |
|---|---|---|
| `write` of 4 KiB | 63, 56, 82 | 59, 54, 56 |
| An append of 100 bytes | 14, 9, 13 | 13, 8, 12 |
| `writev` of two buffers | 65, 59, 93 | 84, 57, 59 |
| `writev` of three buffers | 67, 66, 63 | 134, 77, 131 |
| `pwrite` of 2 MiB | 1,465, 1,131, 1,209 | 1,485, 1,018, 1,612 |
| `stat` | 185, 119, 118 | 145, 110, 118 |
| `rename` | 739, 498, 287 | 443, 745, 779 |
| `flock` | 94, 51, 33 | 104, 102, 222 |
| `fcntl` for a lock | 99, 49, 39 | 98, 95, 175 |
| `mmap` and `munmap` of a shared file | 454, 384, 386 | 913, 623, 564 |
| `getcwd` | 1, 1, 1 | 285, 161, 354 |

## What remains

A filter sees only a call's registers, so each of these needs a stop in calls that ordinary output makes all the time. A stop about doubles a small write, as the table's three buffers show.

- **A `writev` of one or two buffers and more than 1,012 KiB** can interleave with another node's append. Its size is in memory, and C++ streams make this call for most of their writes.
- **The offset after an append** is the kernel's stale size plus the count, and no reply can change it. A fix must stop at `lseek(SEEK_CUR)`, and at each `read`. `SEEK_END` is exact.
- **`..`** is resolved without a request, so it leads to the old parent after another node has moved the directory to a new one. A fix must stop at every call with a path.

The stops for the first two were tried: the filter reported every `writev` and every `lseek(SEEK_CUR)`. Measured in four alternating runs on a loaded machine:

| | Without the stops | With them |
|---|---|---|
| `writev` of two buffers, 2 KiB | 39, 41, 46, 48 µs | 210, 217, 195, 194 µs |
| `tell` | 0.2 to 0.3 µs | 82, 91, 95, 87 µs |
| Python's import of numpy, asyncio and unittest | 103, 106, 124, 131 ms | 164, 196, 230, 158 ms |

A filter for only the number of an appending descriptor would still slow down each C++ stream that appends, and each later file that gets that number. The server does see both cases when they occur,
so it could delay its reply until the tracer has taken over the call. That needs a channel from the server to the tracer, and for the offset it adds a stop to most appends to a shared log. It is not built.

For `..`, four designs without a stop were reasoned through, and the first was built:

| Design | Obstacle |
|---|---|
| The rename waits until each kernel that knows the directory has looked it up under its new parent, which moves its entry. | That move needs the kernel's rename mutex. Two nodes that rename at once each hold their own, and would wait for each other. |
| The old parent's node id comes to mean the new parent. | A process whose working directory is the old parent, or a sibling, would go wrong instead. |
| The job stops if another node has a working directory or a descriptor below the moved directory. | An ordinary program may move its run directory at the end, and never use `..`. |
| The tracer reopens those working directories and descriptors before the rename returns. | This would be exact, and only such a rename would pay. But it must stop threads that may wait for the renamed entries, needs the channel above, and must keep shared offsets and locks. |

The first design is the commit "Try to make other kernels follow a moved directory", which the next one reverts. Before a rename returns, each group that knows the directory looks up its new path in its own mount, and answers with the old node id.
Its tests move one directory, and then let two nodes each move the other's open directory at once, 200 times:

| A group that is in a rename itself | One move | Concurrent moves |
|---|---|---|
| Confirms only once its kernel has followed | Not run; the same path as below | A deadlock |
| Confirms at once, and follows after its own rename | The new parent | The old parent in 106 of 400 checks |

So the second form makes the bug depend on timing, and it also has to skip the wait during a takeover, when the gate holds back its lookups. Its deferred lookups can outlast a freeze, which no snapshot expects.
An exact form would have to wait after the reply, with the renaming thread held at the call's exit, and also hold back every node that can already see the new name. That is not built.

`tests/filesystem/test_atomic_calls.py` has an expected failure for each.
