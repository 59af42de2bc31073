# KB-41: a process that a signal had stopped blocked every checkpoint

Found by an independent tester (a language model). A rank that stopped a child with SIGSTOP for longer than half of `--max-loss` failed the job.

- Cause: A freeze refused such a process, since no image had its state.
- Fix: A traced thread can run the tracer's calls in a group stop, so the capture is the usual one. It adds the stop, and the signal that the parent's `waitid(WNOWAIT)` has yet to report.
  A restore stops the new process before it has handlers, and lets the parent consume the report if the original had. The SIGCHLD is discarded like that of a zombie.
- A thread can be held before another one stops or continues its process. So once all are held, each thread of a stopped process takes one more ptrace stop, which shows the final state.
- A stopped thread is stepped out of the vDSO with all signals blocked. A second pending SIGSTOP is dropped, as SIGCONT would drop it.
- A restore also lost a continuation that `WCONTINUED` had not reported yet. The tracer sees the same flag as the parent, so a capture reads it with one `waitid(WNOWAIT)` for each child. A restore stops and continues the new process, and discards the SIGCONT.
- Tests: `tests/tracing/test_stopped_processes.py`
- Cost: One system call for each child in a capture. `Process` has three more fields, with defaults.
- Remains: The other obstacles of [the manual](../../docs/programs.md#what-stops-a-job) hold state that the kernel does not show or that a peer outside has, and stop the job by name.

## CORE-702: a rank that is stopped inside an MPI call (open)

Found by an independent tester (a language model). The rank parks by running the engine's code, which a stopped process does not do, so no checkpoint is taken until it is continued, and the job stops by name after half of `--max-loss`.
A fix must let the stopped threads run up to the parking, with no handler and no report to the parent. It was not attempted.
Test: `test_rank_that_is_stopped_in_an_mpi_call_is_saved`, an expected failure.
