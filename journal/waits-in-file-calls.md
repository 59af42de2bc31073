# Every wait in a file call has a cause

## Problem

A thread whose FUSE request has no reply cannot be stopped. So a rank that waited for the store blocked every cut: a notice beside a ready spare ended in a rollback,
and after half of `--max-loss` the job failed with a message that blamed the program. A wait for another file server, and a sandbox without `/proc`, ended the same way.

## How a waiting thread is stopped

Only the last option was built. The others were reasoned about.

| Option | Problem |
|---|---|
| Answer FUSE_INTERRUPT with EINTR | The server cannot tell a `read` from a page fault, which would become SIGBUS. |
| Let waiting writes exceed the limit during a freeze | The kernel goes on to the end of the call. That is up to 2 GiB for each rank, at each checkpoint. It does not help a read. |
| Return a short count, and let the tracer transfer the rest | A signal's handler, and another writer of the description, could see the partial call. |
| Fail the request, move the position back, and restart the whole call | Chosen. An image then has a thread before its system call instruction, so no format changes. |

1. While ranks are being stopped, the group that waits for the store *refuses* the request after 20 ms. The error crosses peers like any other, so no lock and no call is left.
2. The group of the kernel's request repeats it every 0.1 s, outside the gate of a switch. So the links of a group that does not move can pause without any help from its tracer.
3. The tracer reads `/proc/TID/syscall` of each thread that has not stopped. If a restart is exact, it asks the server to fail that thread's refused request.

A restart rewrites bytes that are chunks already, so it costs hashing and no upload.

A restart is not exact for an append of more than one request, a write of mapped pages, or a call whose position another waiting thread shares. A write inside an MPI call holds up the parking, which precedes the tracer.
After 0.5 s such writes may fill the pool to twice its limit. If the store has taken nothing for 2 s, they may put another 2 GiB on the disk, which is the most that one call writes. A slow store does not allow that, so an ordinary checkpoint stays small. Beyond that, and for a page fault inside a call on bytes that only the store has, the cut waits for the store. **That is still open:** a notice then costs a rollback, though never the job.

## Causes

The file server reports twice a second whether a request waits for the store or for a peer. The agent attaches that only to a freeze that has timed out.

| Cause | The coordinator |
|---|---|
| The store | Counts nothing, also towards `--step-timeout`. The job pauses at `--max-loss`. A node that alone lacks the store is evicted. |
| A peer | Rolls back after half of `--max-loss`, unless some group waits for the store. The third time in a row fails the job ([CORE-301](bugs/bug-core-301-long-call-to-a-peer.md)). |
| The program | Fails the job after half of `--max-loss`, as before |

Each agent also reads TCP_INFO of its file servers' connections, and reports one whose bytes stay unacknowledged for 2 failure timeouts. A timeout on calls was rejected, since a call may wait for a held group or for the store.
TCP_USER_TIMEOUT was rejected too, since it also ends a connection whose receiver only does not read.

## In the simulator

From seed 70,000,000 on, each group appends to another's file in each iteration, with back pressure from the store (`tests/simulation/files.py`). The fence of a hold is the production class.
The refusal, the tracer and the order of the agent's two channels are models, so `tests/faults/test_file_waits.py` runs those on real processes.
