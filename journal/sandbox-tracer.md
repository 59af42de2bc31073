# Stops, signals and identities in the sandbox

**Problem.** A ptrace stop shortens transfers and fails `epoll_wait`, a node's signal ends a rank's children, and a restore changes `st_dev` and the CPU clocks.

## Interrupted calls

The probe finished a transfer in a stub with a frame on the stack. The tracer instead substitutes the call's arguments and puts the program's registers back
at the next stop, so an image holds no code of ours. A tracee is also woken by signals that it ignores, so the same repair runs at each signal stop.

## Signals from outside

They are dropped by their sender's pid. Two gaps needed more: the kernel merges the program's own signal into a pending one from outside, so `kill` is
observed; and SIGKILL cannot be dropped, so an unexplained one counts as a crash.

**One race remains.** A thread that leaves a stop can take a signal that has woken another, which then returns `EINTR` without a stop.
Measured `EINTR` results of four threads in `epoll_wait`, one run each, at a load of about 90:

| Signals | Without the siblings' interrupt | With it |
|---|---|---|
| 500 single SIGTERMs | 0 | not run |
| 2,000 pairs of SIGTERM and SIGCONT | 0 | 0 |
| 2,000 pairs of SIGTERM and SIGUSR1, 6 ms between pairs | 11 | 17 |
| The same, 0.2 ms between pairs | 22 | 0 |

The guess that the interrupt would close the race was wrong. Trapping every such call would, but that is the fast path.

## Device numbers and CPU clocks

A pinned device number must be free on the new machine, and does not cover bind mounts. So the tracer translates results, only in restored processes.
Measured with `python -m tests.tracing.measure_costs`, one run at a load of 96, in microseconds:

| | `getppid` | `fstat` | `getrusage` | Own signal |
|---|---|---|---|---|
| Native | 0.36 | 1.6 | 1.4 | 5 |
| Launched | 0.36 | 1.6 | 1.4 | 59 |
| Restored | 0.37 | 203 | 187 | 94 |

MITgcm's gyre called `getrusage` 730 times per rank in a run of 20 steps (measured), so a restore adds about 7 ms per step at that load (projected).
Offsets that the client library adds in the process would avoid these stops.

## Corpus

61 black-box cases ran under `--sandbox`, with `job.run` replaced by a loop and refusals counted as failures. 54 passed, and 1 lacked `threadpoolctl`. The other six:

- a link to an input is missing from `output/`, with exit code 0;
- the job hangs in its final snapshot if the work directory is full, with the file servers busy;
- `git describe --dirty` changes `.git/index`, which is then published; the other files were exact;
- agents with different launch directories are refused by name;
- two did not reach their scenario: one needs `job.create_array`, and one missed its step.

## Linux 6.1

In QEMU on loaded cores, 33 tests passed and 2 failed before the guest's timeout ended the run, which left no traceback. The causes are unknown:
`test_freeze_holds_exactly_the_live_threads_while_processes_come_and_go`, and `test_thread_is_never_frozen_in_the_vdso` with the monotonic clock and a handler.
The tests of interrupted calls, signals and restored values did not run there.
