# OPS-27 (partly open): a child that the node's SIGTERM has ended goes unnoticed

- **Found by:** Two independent testers (language models).
- **Symptom:** The child's file is missing with exit code 0, or `check=True` fails the job.
- **Cause:** Only the rank's handler tests for children. It may run too late or not at all, and it does not count the orphans that the ranks' parent has adopted.
- **Fix,** for a rank that gets the signal up to 0.5 s after its child: a rank with children lets its handler run until 0.5 s after a notice before it reports a piece or a digest, and at the program's end. Before it reports an error, it waits for 0.5 s.
- **Cost:** Those waits, for a rank that has had a child since its last piece.
- **Failed attempts,** all undone, since they broke jobs without faults:
  - The rank tested its parent for the signal, and ended itself. One that ignored SIGTERM together with its children lost the checkpoint of a stop. `os.killpg(0, SIGTERM)` under `SIG_IGN` made the job endless (OPS-30). A signal before the first child caused a rollback, and the test hid the error of a rank without a free descriptor.
  - The rank waited for 0.5 s at every exit. Daemon threads then ran after the globals were deleted, and one left an empty output file.
  - Orphans counted as children. A program with a handler that ends its background process by `os.killpg` never finished.
- **Open:** A rank that ignores SIGTERM, a background process from set-up, a checkpoint or an exit between the child's signal and the agent's, and a gap of over 0.5 s. Also a rank that ignores SIGCHLD, since the kernel does not count the children that it reaps. Assuming a child there would extend OPS-30 to ranks without one.
- **Tests:** `test_capture_after_a_notice_waits_for_the_signal_of_the_node`. For the failed attempts: `test_rank_that_ignores_the_signal_with_its_children_does_not_roll_back`, `test_program_that_signals_its_process_group_finishes`, `test_rank_with_a_child_and_no_free_descriptor_reports_its_error`, `test_rank_does_not_sleep_after_its_globals_are_deleted`. Expected to fail: `test_child_of_rank_that_ignores_the_signal_is_started_again`, `test_child_of_rank_that_ignores_sigchld_is_started_again`, `test_background_process_from_setup_is_started_again`, `test_daemon_without_exec_is_started_again`
