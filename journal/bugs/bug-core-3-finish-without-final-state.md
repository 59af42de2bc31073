# CORE-3, NODE-3: a job finished without its final state

- **Found by:** An independent tester (a language model).
- **Symptom:** Both holders of a piece were lost during the final flush. The commit was revoked, and `finish` followed
  anyway.
- **Cause:** `finished` was decided when the output was published, and never reconsidered.
- **Fix:** The decision is withdrawn when the final commit is revoked, and the ranks repeat the steps. The output commit
  stays, so the repeated steps publish nothing. `tideover check` and the simulator require a stored final state.
- **Cost:** The repeated steps.
- **Tests:** `test_finished_job_has_final_state_after_loss_of_both_holders`,
  `test_checker_finds_finish_without_final_state`
