# The file system's names, bytes and locks across groups

## Problem

The probe kept every name on group 0 and every byte of a file on its creator, called peers from one thread,
and needed group 0 for a restore. It had no link counts or POSIX locks, and encoded all names at each
checkpoint: 0.28 s for a million. The goals are 3,072 creations in one directory within 2 s, a million files,
and a restore with no peer.

## A library or the kernel's protocol

Checked with `pip download --only-binary :all:` for CPython 3.11 on x86-64, on this machine's package cache.

| Package | Wheel | Why not |
|---|---|---|
| pyfuse3 3.5.0 | None | It must be compiled against libfuse. |
| llfuse 1.5.2 | None | The same. |
| mfusepy 3.3.0 | Pure Python | It binds the high-level API, of paths, to a libfuse that the node must have. This machine has none. |
| fuse-python 1.0.9 | With libfuse 2.9.7 | The high-level API of libfuse 2, which predates `FUSE_DIRECT_IO_ALLOW_MMAP`. |

None qualified, so none was timed. The server reads `/dev/fuse` itself, in about 450 lines.

## Choices

Only the chosen design of each row was built. The reasons are arguments, not measurements.

| Subject | Chosen | Instead of | Reason |
|---|---|---|---|
| Entries | The hash of directory and name | One group for each directory; splitting large ones | The first serves every creation, and the second moves entries. |
| A directory's mtime and removal | A lease for each group, collected on demand | A call to the home for each change | The home would again see every creation. Python's imports need a true mtime. |
| Inputs' inode numbers | A hash of the path | A counter | Every group gets the same one with no call, also for a listing. |
| Stripes | 16 MiB, owned by the first writer | Rotation | A rank's own file stays on its node. The home still gets two small calls for each write. |
| Locks | At the holder, with a copy at the home that is verified at a conflict | A table at the home | `close` does not wait for RELEASE, so a table would refuse a lock that is already free, and a cut could fall between the two. |
| Waits for a lock | Polling, 1 to 100 ms | A queue | A waiter has no state to save. It is not fair. |
| A lost connection | A rollback | Numbered calls that run once | A rollback exists, and the numbers would be more state in the snapshot. |
| Snapshots | Changed rows, in segments that merge by size | One manifest | See below. |
| Unlinked files | Deleted when no kernel has the inode | At the last close | A lookup and its open are two requests, and a replacement by rename can fall between them. |

## Costs

Measured once each with `python -m tests.filesystem.measure_costs`, with the bytes in memory. All processes
shared 3 cores, on a machine with a load of 7 to 25.

| Run | Result |
|---|---|
| 64 groups create, write and close 3,072 files in one directory | 2.73 s on the 3 cores. A server's CPU time: median 0.10 s, maximum 0.26 s. |
| 4 groups, a million files | 622 s, beside test runs and an emulator. 406 MiB and 25 MB of metadata for each server. |
| Their first snapshot; the next after 192 more files | 0.83 s; 0.3 ms and 4.9 KB |
| One listing of them | 5.8 s |

Projected: with a core for each server, the busiest one bounds the 3,072 creations at about 0.3 s, plus the
agent's time for about 100 new connections on each node. Nothing is tuned.

## Through the real command

MITgcm's gyre with `globalFiles`, 4 ranks on 2 nodes, 40 steps with a dump at each, went through two reclaims, two
kills and a resume. Of its 720 files, 716 equal those of `mpiexec`. The four `STDOUT` files differ; in the two that
I compared, only in timers and the host's name.

It is slow: 461 s against 7 s, measured once with a checkpoint each second, on 3 cores that a machine with a load
of 100 shared. Without faults, 10 steps took 62 s, and at least 25 s of CPU time in each server. This mode writes
every row of a tile separately, and a write to another group's file is three calls. One call would do for the first
stripe. That is the first thing to tune.

`tests/filesystem/programs/file_habits.py`, with 400 steps on 3 nodes and a checkpoint each 0.3 s, gave the files
and the standard output of `mpiexec` through two reclaims, a kill, a partition and a pause, in one run.

Under Linux 6.1 in QEMU, 83 of 85 tests passed at once. One had been copied before its code, and one assumed that a
read bypasses the cache. Both passed afterwards. 5.14 is untested.

## What failed

- **ESTALE from `rename`.** Random operations found it at seed 0. Another group had moved a directory, and the
  kernel could not move its stale entry, since the rename held the mutex that this needs. An invalidation would
  wait for the same rename. A directory below a new parent now gets a new node id.
- **`sendfile` copied nothing** from a file that another group had extended. I had assumed that it follows
  `FOPEN_DIRECT_IO`. It reads through the page cache, up to the kernel's old size, and no request reaches the
  server. Pushing each new size to every reader would cost a call for each write and group. It is a listed limit.
- **A server that could not be killed,** found by reasoning and now a test. An invalidation waits uninterruptibly
  for a locked page, whose read waits for the same server. Those threads have their own descriptor table and a clone
  of the device.
- **Kernels before 6.6.** My first version gave ENODEV for every writable shared mapping there. Cached handles on
  all groups can deadlock, so one group at a time gets them. A cached write can race with an invalidation and a
  read of its page, so it evicts that page, and the next `read` waits for that in its GETATTR.

## Open

- The kernel drops an attribute reply if another one was applied meanwhile. So `lseek` to the end can miss another
  group's write while a second process on the node polls the same file. This follows from the kernel's source as I
  recall it, and no test has shown it.
- A merge of segments runs during a cut. The largest costs about as much as the first snapshot.
