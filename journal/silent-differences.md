# Silent differences between a sandbox and `mpiexec`

**Problem.** The first sandboxes listed about 25 limits under which a program could get other output with exit code 0. Each became a fix, a named stop, or
an assumption that NFS or `mpiexec` needs too. All figures are measured, on three cores of a machine with a load of 20 to 170, unless labelled otherwise.

## Writes to read-only mounts

| Option | Why not |
|---|---|
| Serving `/usr` and the prefixes through FUSE | Every import and page fault would go through Python, and each directory would be a record in the store (not built). |
| Stopping at every `EROFS` | gfortran opens each file for update first, so reading a table in a conda prefix would stop the job. |
| Leaving `EROFS` to such an open | `fopen("r+")` with an ignored error loses its write. |

**Chosen:** the tracer sees the result of each call that changes a name or opens for writing. It repeats an open of an existing file through a second mount of
the file server's root, which stops the job at the first write. The first test of the user's permission compared owners, and was wrong in a user namespace,
where root's files belong to the overflow id. `access` tells `EACCES` from `EROFS`.

## Another group's size

- **An empty `FUSE_NOTIFY_STORE` extends nothing.** The server had relied on it, and no test noticed. A notification now carries the written range's last byte.
  Without it, a mapping beyond the old end gave `EFAULT` in 8 of 8 tests.
- **The kernel discards a reply's attributes** if it has applied another reply since the request. That had been only a recollection. With four pollers, `lseek`
  to the end returned an old size within 32 appends, in 3 of 3 runs. Extending the file before each `GETATTR` was rejected: the stored byte could overwrite a dirty
  mapped page. The tracer now turns `SEEK_END` into `SEEK_SET`, and repeats `stat` before a copy or a mapping until the kernel has the size.
- The offset after an append stays as on NFS. It would cost a call to every appending group for each append.

## Software

Installers' databases missed hand edits. Hashing all 7 GB at each join was not tried, nor was a check at each `open`, which needs the same record from the first node.
A walk now skips each file that is no newer than its package's list, and hashes the newest others. The first version took 3.1 CPU s. It takes 1.3 s without the
base interpreter's packages and without resolving each listed directory. Local nodes leave it to their launcher.

Large inputs are hashed in the background. Until then size and time decide. Refusing a copy without a digest would turn an early loss of the first node into a failed job.

## Bursts of signals from outside

`EINTR` results of four threads in `epoll_wait` with a timeout of 3 ms, for 2,000 pairs of signals, two runs each:

| | 6 ms between pairs | 0.3 ms |
|---|---|---|
| Interrupting the siblings if a signal is queued | 2, 6 | 7, 6 |
| Interrupting them always | 19, 4 | 6, 9 |
| Also an exit stop for every call, for a second | 0, 0 | 0, 0 |

The second row was a wrong guess: each interrupted thread leaves a stop, and so can take a signal itself. Its first test passed before the change too, since a
wait without a timeout is traced to its end after one interruption. A signal that meets a thread at another stop, or in `sigprocmask`, can still do this.

## Linux 6.1

- **The vDSO test** failed because the vDSO repeats its read after each tick, and emulated single steps are slower than a tick. A delay of 1 ms per step
  reproduces it natively, so a loaded node was exposed too. A thread that reaches an address twice now runs freely, and is interrupted again.
- **The test of process churn** passed in both runs, one of them in 93 s. Its earlier failure was probably the limit of 300 s, which is not proven.
- All 56 tests of the tracer then passed in QEMU.
- **No user but root could run a job.** Linux 6.1 clones the FUSE device only within one user namespace, and the file server is outside the sandbox's.
  The supervisor now opens the second descriptor too.

## After a restore

psutil identifies a process by its start time, which no call can set. A restored process therefore stops at each `open`, and gets a corrected copy of
`/proc/PID/stat`. `CLOCK_MONOTONIC_RAW` shares its namespace's offset with `CLOCK_MONOTONIC`, and could go back by the difference of two machines' drifts.

A JAX program with compilations between its steps equalled `mpiexec` through a reclaim and a kill (10 files, one run).

## CPU clocks without stops

| Option | Why not |
|---|---|
| A page of offsets at a fixed address | A process that has called `exec` lacks it. |
| `LD_PRELOAD` | The program sees it, and AddressSanitizer refuses to come second. |
| Patching the C library's calls | A capture would have to undo that, with threads inside the patch. |

**Chosen:** the MPI client defines `getrusage`, `times`, `clock` and `clock_gettime`. Each thread adds cached offsets, and passes their cookie in an unused argument.
The filter permits only the present sandbox's cookie, so stale offsets cost one stop, and any other caller is corrected as before.

ROMS's `upwelling` (2 ranks, 144 time steps), the whole command in CPU seconds, alternately, at a load of about 200:

| Takeover after 1 s, with stops | The same, with the client's functions | No fault |
|---|---|---|
| 71, 79, 80 | 30, 30, 31 | 30, 31, 29 |

`fstat`, and `getrusage` from Python, still take about 80 microseconds after a restore, against 1.

## Change times

An independent tester (a language model) found a false stop: uv links files from its cache, so creating any environment changed the ctime of the job's.
An unhashed file with several links is now compared by size and modification time only, like a copy.
