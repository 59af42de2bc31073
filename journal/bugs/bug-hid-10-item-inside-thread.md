# HID-10: a request inside a prefetching thread was lost

- **Found by.** An independent tester (a language model).
- **Symptom.** After a reclaim, a month got the forcing of month 1.
- **Cause.** Both queues were saved while the request was in neither. The replacement's thread then delivered the request of its own step 0.
- **Fix.** A capture and a restore wait until each thread that uses a saved queue waits for its next item. A thread that keeps filling a
  queue has a position that no checkpoint holds, so it stops the job.
- **Cost.** A checkpoint waits for the request, for up to 30 s.
- **Test.** `test_request_inside_prefetching_thread_survives_reclaim` and `test_thread_that_keeps_filling_queue_is_refused`.
- **Second fix.** Of a thread that waits in `Queue.get` after step 0, a checkpoint holds the local variables that its loop reads before it
  assigns them. A `for` loop's iterator is on the frame's stack, which cannot be written, so a counter from it stops the job. Test:
  `test_local_variables_of_queue_worker_survive_reclaim`.
- **Third fix.** A second tester found that a variable of an inner loop or of a `match` case was missed. Still open: the position of a
  `for` loop whose counter is unused.
- **Fourth fix.** The locals are also saved of a thread that polls a queue, or waits without a timeout on a barrier, an event, a condition
  or a pipe. Nothing can write a worker process's frames, so one whose loop accumulates a value that it does not just print stops the job,
  once it has read input after step 0. Still open: a thread that polls a plain variable, which cannot be told from a timer. Open until the fifth fix: what a worker
  process keeps in a callee or by plain assignment, which cannot be told from a cache. Test: `tests/hidden_state/test_workers.py`.
  A tester found that this stopped a worker that updates shared memory or a work array. Only a number, list or array that the worker
  itself initialises and does not reset with each update now counts. A first version, for which any reset sufficed, missed a monthly
  mean. Test: `test_worker_process_that_updates_shared_memory_finishes`.
  A further tester showed that a reset in a `try`, a `for` or both branches must count, and that a boundary value must not
  (`test_work_array_that_nested_block_overwrites_is_accepted`). Until the fifth fix, a batch
  that a later request of the same step empties stopped the job, since the source does not show that it is empty between steps.
- **Fifth fix.** That analysis of resets stopped correct programs, and is deleted, with its tests of stops. A thread in each process that
  `multiprocessing` starts for the program's own function now saves what has changed since step 0: the carried locals, the globals that
  the worker's code names, and what these reach. A work array is saved like a sum, so nothing has to tell them apart. An operand that the
  waiting statement has already loaded, as in `total += pipe.recv()`, is on the frame's stack, and stops the job, in a thread too.
  Tests: `test_variable_of_worker_process_survives_reclaim`, `test_value_on_stack_of_worker_stops_job_with_its_name`.
- **Cost.** A thread and a socket for each worker, and its work arrays in each piece. A rank waits up to 30 s for its workers after step 0.
- **Still open.** Nothing of a worker is saved if one changed value is unsavable or decides on a library's call, since a cache's key would
  be restored without its value, or if workers share a queue, since their values after step 0 depend on the timing. The job says so, and
  stops for a changed counter or sum.
- **Regression of that.** An independent tester (a language model) found that `if dt != current: configure(dt)` got its key back without the
  setting, with exit code 0. The default is reversed: a variable that decides on any call, or on an assignment to an item, omits its worker,
  unless it is a sum or the block writes output. Test: `test_key_of_setting_in_worker_process_is_not_restored`.
- **Further regressions.** Another tester found that an omitted worker lost an array's sum, which had stopped the job before, and that a key
  was still restored if its block wrote a file, was a `while` loop or tested a counter. These now omit the worker, as a figure does. The
  analysis of resets is back, with its errors in both directions, but only for an omitted worker. Test:
  `test_sum_in_omitted_worker_process_stops_job`.
- **Also open.** A counter that decides on a block with output is restored, so a setting that the same block changes is lost. Test:
  `test_setting_beside_periodic_output_is_exact_or_stops_job`.
- **Undone.** An independent tester (a language model) found that those further keys omitted ordinary workers that had been exact: one with
  `while residual(x) > tolerance`, a window, a periodic mean, or `if time >= next_time: save(...)`. Some wrote other files with exit code 0,
  and others were stopped. The further keys and the rule for figures are removed, and the stop for an omitted worker's sums stays. Test:
  `test_worker_process_with_inner_loop_and_conditional_output_survives_reclaim`. Open again: a setting that a `while` loop, a counter's
  block or a block with output changes, and a figure's content, are lost without a message. Four cases of
  `test_sum_in_omitted_worker_process_stops_job` are thus expected to fail.
- **Rejected.** A stop for every omitted worker whose variables change. Any worker with a cache is one, as in
  `test_workers_with_caches_and_one_queue_survive_reclaim`, and its results are exact.
