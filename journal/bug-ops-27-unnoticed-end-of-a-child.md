# OPS-27: a child that the node's SIGTERM had ended went unnoticed

- **Found by:** An independent tester (a language model).
- **Symptom:** The child's file was missing with exit code 0, or `check=True` failed the job. The rank ignored SIGTERM, or got it 0.4 s after the child, or the child was a background process from set-up.
- **Cause:** Only the rank's handler tested for children, and it did not count the orphans that the ranks' parent had adopted.
- **Fix:** Those orphans count. A rank with children also tests for the node's signal before it reports a piece, a digest, an error or its exit. It waits for the signal until 0.5 s after a notice, and for 0.5 s at an error and at its exit.
- **Cost:** Those waits, for a rank that has had a child since its last piece.
- **Open:** A checkpoint between the child's signal and the agent's, a gap of over 0.5 s, a daemon that a rank has forked twice without `exec`, and a second SIGTERM to the same node, which the parent's pending signal cannot show. Only the rank's handler notices that one.
- **Tests:** `test_child_of_rank_that_ignores_the_signal_is_started_again`, `test_background_process_from_setup_is_started_again`, `test_capture_after_a_notice_waits_for_the_signal_of_the_node`; `test_daemon_without_exec_is_started_again` is expected to fail
