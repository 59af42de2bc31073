# A second seccomp filter for processes with threads

## Problem

The kernel discards an ignored signal when it is sent, unless the receiver is traced. For a tracee it queues the signal and wakes one thread. Any sibling that leaves a ptrace stop or changes its mask can dequeue it first.
The woken thread then returns `EINTR` or a short count without a stop (RANK-108, KB-11). The former remedy, exit stops for a second after a signal from outside, missed the first signal and each SIGCHLD.

## Options

| Option | Result |
|---|---|
| Interrupt the parent's threads before the tracer reaps a child | Covers neither timers nor signals from outside. Added later [for sleeps](bugs/bug-rank-403-restarted-sleep.md), which the filter does not report. |
| Block ignored signals in all threads | Needs virtual masks in `sigprocmask`, `ppoll` and signal frames, and misses dropped signals that have a handler. Not built. |
| `PTRACE_SYSCALL` for each thread of such a process | Two stops in each `futex`, `sched_yield` and socket poll of OpenMP and the engine. Not built. |
| A second filter for the calls that can end early | Chosen. |

The tracer installs the filter before a process's first thread, and in a restored process that has threads. Its `SECCOMP_RET_DATA` takes precedence, which tells the tracer that a process has it.
It reports reads, writes, blocking socket calls, `epoll_wait` with a timeout, `semop` and long `getrandom` calls. The engine's calls pass, by `MSG_DONTWAIT` or by their instruction's address.

A wrong first plan continued every short transfer at its exit stop. That would consume a socket's error, or read beyond a message with descriptors. A transfer is now continued only if the process has had a signal or
the thread an interrupt during the call. A wake-up outlasts a seccomp stop, so a thread that may have one first returns to user mode and enters the call again.

## Cost of the first version

Measured with `python -m tests.tracing.measure_costs`, three runs on a machine with a load of 100 on 32 cores, in microseconds:

| | Native | One thread | After a thread's creation |
|---|---|---|---|
| `write` of a byte to a memory file (one stop) | 0.4 to 0.6 | 0.5 to 0.8 | 39, 60, 124 |
| `write` and `read` of a pipe (three stops) | 0.6 to 0.9 | 0.7 to 1.1 | 129, 140, 153 |
| `getppid`, like all other calls | 0.13 to 0.18 | 0.13 to 0.17 | 0.13 to 0.16 |

Against bba3f8ca, with two OpenMP ranks on four loaded cores, in two alternating runs (microseconds):

| | bba3f8ca | With the filter |
|---|---|---|
| `pread` of 4 KiB of a cached input | 1.7, 2.1 | 123, 139 |
| `write` of 4 KiB to an output file | 126, 101 | 216, 350 |
| `MPI_File_write_at` of 512 bytes (includes other changes since) | 1,042, 1,051 | 2,664, 2,509 |

A filter cannot be removed, so a process keeps it after its threads have ended, and its children inherit it, until the next restore. The thread that serves one-sided windows counts too.

## Only the descriptors that can end a call early

That cost hit each read and write of any Python program with BLAS threads, and of any OpenMP model. But only a pipe's writer, a socket and a device can return early, and a filter sees only the descriptor's number.

| Option | Result |
|---|---|
| Do not report `pread` | Exact but for devices, and leaves `read` and `write`. |
| Report by size | A log's 8 KB exceed a pipe's atomic write, and a socket's timeout concerns any size. |
| A cheaper stop, by `SECCOMP_RET_USER_NOTIF` | Its wait is interruptible, so a regular file's `read` could fail with `EINTR`. Not built. |
| Report only the numbers that have been such a descriptor | Chosen. |

The tracer lists the descriptors before the first thread. It then observes each call that can add one, and stacks a small filter for each new number, before the call returns (for `dup2`, before it runs).
After 32 numbers, one filter reports all. A write of up to `PIPE_BUF` to a pipe and a read of a pipe are not reported. The engine's `recvmsg` and `fcntl` now come from its own addresses, which also removes two stops from each reply of the supervisor.

With the same command, at a load of 7, in microseconds:

| | Native | After a thread's creation | Before, at a load of 100 |
|---|---|---|---|
| `write` of a byte to a memory file | 0.39 | 0.51 | 39 to 124 |
| `write` and `read` of a pipe | 0.60 | 0.80 | 129 to 153 |

The costs: an `open` for reading has two stops in a process with threads, since only its result shows a device. And a file that reuses the number of a closed pipe or socket still has a stop for each call that the former needed, until the next restore.
The C library's failed connection to `nscd` would do that to the first output file, so a Unix socket counts only from its `bind` or `connect`.

## What remains

- A sibling can also dequeue a signal that has a handler, as POSIX permits. Stops make that far more likely, so the tracer [passes most of them on](bugs/bug-rank-401-handler-in-another-thread.md).
- `sendmmsg` has no remainder.
- A Unix socket that a process with threads has created, and that only another process binds or connects, is not watched.
