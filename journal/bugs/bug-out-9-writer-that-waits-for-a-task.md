# OUT-9: a checkpoint did not wait for a writer that waited for a child process or a pool (open in part)

- **Found by.** An independent tester (a language model).
- **Symptom.** After a reclaim, files were missing that a background thread or process wrote after `subprocess.run(..., capture_output=True)`
  or `Future.result`, with exit code 0. A writer of zarr stores failed the job, since a checkpoint ran in the middle of its write.
- **Cause.** Any wait in `select` or on a condition counted as a wait for work, and so did any such wait of a process's main thread.
- **Fix.** A thread is at work while its stack has `Popen.communicate` or a wait for a future or a pool. A process from set-up or step 0
  reports that of its main thread, through the thread that saves its variables. A later process is at work while a descendant runs or sleeps.
- **Cost.** One more request to each worker process for each wait. A daemon thread or process from set-up that runs a server in such a
  call delays a process's first checkpoint by 30 s. Any other thread that does so stops the job, as it did with `subprocess.call`.
- **Still open.** A process that a later step starts has no reporting thread, so its wait for its own threads looks idle. So does any
  writer's wait in `asyncio`, `imap` or on an event, and a process's wait in `Thread.join`, since idle workers wait there too. A worker
  from set-up that has not yet been seen to wait for an item is taken for a timer while it sleeps, and for a server after 30 s in a task.
  No fix was tried for these.
- **Tests.** `tests/output/test_task_waits.py`, of which two are expected to fail.
- **Regression, fixed.** A developer found that a worker process with an open output file hung the job instead of stopping it after 30 s:
  the CPU time of its answers counted as progress. Each answer now has its thread's CPU time, which the wait subtracts. Test:
  `test_answers_of_worker_process_are_no_progress`.
