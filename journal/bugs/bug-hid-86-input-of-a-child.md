# HID-86: what a child process or a collecting worker had received was lost

- **Found by.** An independent tester (a language model).
- **Symptom.** After a reclaim, `rows = list(iter(requests.get, None))` in a thread or a process lacked the earlier rows. So did the output of
  a filter from `subprocess.Popen`, and the sum of such a helper started again. The exit code was 0.
- **Cause.** The list is on the frame's stack, and only workers in a loop were examined. The memory of a child of `subprocess` is opaque.
- **Fix.** A worker from set-up that waits within such an expression stops the job. The first checkpoint names a child that accepts input.
- **Test.** `test_worker_that_collects_within_expression_stops_job` in `tests/rank/test_shared_objects.py`.
- **Still open.** The child's memory is still lost. A stop for each child that steps write to was rejected without a trial: it would also stop
  helpers that keep nothing between requests, which the manual accepts, and the pipe does not tell the two kinds apart. Test:
  `test_input_of_child_is_restored_or_stops_job`.
