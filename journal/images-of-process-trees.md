# Images of process trees

## Problem

Three of the four ways to protect a program guessed its state, and the list of wrong results grew with each fix. The fourth, `compiled/image`,
held one process, and lost System V objects, `madvise` flags and the permission for AMX (EXEC-61, EXEC-62). A prototype had restored 21
programs with their children and threads. It refused timers and System V objects, used pickle, and needed the same kernel.

## Decisions

| Question | Chosen | Instead of | Reason |
|---|---|---|---|
| The new process | Execute the supervisor's interpreter, replace all of it, and set `/proc/PID/exe` with `PR_SET_MM_MAP` | Executing the program, as the prototype did | A restoring file server has no peer, so it cannot serve an executable that another group wrote. The process keeps `CAP_CHECKPOINT_RESTORE` until its last injected calls. The `execve` stays, since the stack limit at that call decides where `mmap` allocates. |
| Descriptors | `SCM_RIGHTS` through one inherited socket | Inheriting all of them | A pidfd or a file of `/proc` can be opened only once the processes exist, and each process would hold the descriptors of all ranks. |
| Reaped parents and leaders | Temporary processes with their ids | Refusing orphans | A wrapper's background command is such an orphan. |
| Ids of System V objects and POSIX timers | Create and remove until the id comes | The `*_next_id` sysctls | Old kernels deny those to a user namespace (recalled, not run). The loop is one path for all kernels. |
| Inode and device numbers | The tracer translates them | Creating files until tmpfs reaches the number | That cannot cover pipes, sockets, or another machine's devices. |
| The vDSO | Move it if its bytes and layout are equal; otherwise jumps in a copy of the old one | Always jumps | Unwinders find the real one at the address in the auxiliary vector. The jump is one instruction: with `movabs` and `jmp` a capture could fall between them. |
| A host's file | Digest of the content, cached by inode and times | Size and time of modification | Two installations of one package differ in their times, and a rebuilt library can keep both. |
| A mapped file that the host has replaced | Its pages go into the image | Stopping the job | Unattended upgrades do this to running jobs. |
| AMX tile data | The cut waits | Restoring it | ptrace rejects it for a thread that has never used a tile (read in the kernel's source as recalled). No machine here has AMX, so **this and the permission are untested.** |
| References to pages | The metadata has positions in a sequence, and the section maps them to digests | Digests in the metadata | The metadata's size is known before any page is read, and a page store changes only the section. |

## What failed, and wrong guesses

- **A peek cleared a socket's error.** `MSG_PEEK` beyond the data of a reset Unix socket returns `ECONNRESET` and clears it, so a capture was
  visible. The peek now ends at the length that `sock_diag` reports.
- **A peek shows an empty datagram only once.** The second capture would have lost it. The context remembers such sockets, and the cut waits.
- **Testing an eventfd's mode was visible.** Linux 6.1 does not show `EFD_SEMAPHORE`, so the capture writes and reads the counter. An
  edge-triggered epoll then reported an event. Only a run in a guest showed this. The capture now consumes those events.
- **`unshare --map-user` is no test of a user.** A process that is not dumpable passed there, since the mapped user still owns root's files.
  As user 65534 its `/proc/PID/fd` was unreadable. The capture now makes it dumpable while it reads.
- **A running signal handler has registers on its stack,** in the layout of the former CPU. Refusing that at a restore would stop a job for a
  shell's `SIGCHLD` handler, and the frame cannot grow in place. But it has a pointer to the registers, so the converted copy goes to new memory.
- **A file of `/proc` that stays open** would delay every cut. A read into an unmapped address tells whether it is at its end, and consumes nothing.
- **A periodic `ITIMER_REAL` reads as stopped** while its signal is pending, and setting that value clears the interval.
- **Closing a duplicate descriptor writes a FUSE file's dirty pages.** So the test of the flush passed without the flush, until it also had a
  mapping with no descriptor. Of 14 deliberate defects, the first tests missed three: this one, a missing rseq area, and a timer's second signal.
  Each now fails a test.

## Results

All are measured, on Linux 7.3 and AMD EPYC, with 3 cores and a load average of 20 to 230 from other work.

- **Stress** (`python -m tests.image.stress`, as root, as user 65534, and on FUSE in a user namespace): 143 of 143 runs were exact, with 9,018 captures and 4,508 restores.
- **Another kernel and CPU.** 30 programs started here, were restored twice under Linux 6.1 on an emulated Haswell, and finished here, with the
  settings for x86-64-v3. 26 were exact. One had the eventfd defect above; with the fix its test passes under 6.1. Three print what differs between
  the machines: the hard limits, `/proc/meminfo`, and the flags of standard error. Two tests on FUSE pass under 6.1 too. Linux 5.14 was not run.
- **Through `tideover run --sandbox`,** 2 nodes, a checkpoint every 0.3 s, and a kill and a reclaim at random instants. A plain loop replaced `job.run`.

  | Programs | Equal to `mpiexec` | Equal only to a run without faults | Refused | Wrong | No verdict |
  |---|---|---|---|---|---|
  | 28 of the prototype, with Veros ACC and 9 traps | 24 | 4 | 0 | 0 | 0 |
  | 156 of `tests/hidden_state` and `tests/rank` | 150, of which 15 ended before one or both faults | 0 | 0 | 0 | 6 |

  Three of the four differ from `mpiexec` with numba or BLAS, for which tideover sets one thread; the fourth blocks a signal that a thread of
  MPICH probably takes. Of the six, two print the clock, two resume an older job, and one fails under `mpiexec` too. In the last, the source
  changed under the running job, a file server failed, and the job was killed after 2 minutes in `stopping`, by reading just before
  the wait for the dead group's evidence would have ended. Time ran out before 32 further cases.

| One rank, median ms | Inspection | Pages | Restore |
|---|---|---|---|
| C with 4 threads | 12 | under 1 | 28 |
| Python with NumPy | 28 | 15 | 84 |
| Python with 512 MiB of distinct pages | 37 | 329 | not measured |

Importing the package adds 1 MiB to the supervisor. Projected: ranks are handled in turn, so 48 ranks with NumPy pause for about 2 s, and the
table of digests takes about 40 MB for each GB of the largest rank while its pages are written. Neither is tuned.
