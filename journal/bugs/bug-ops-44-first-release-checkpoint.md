# OPS-44: a job of the first release resumed with wrong output

- **Found by:** An independent tester (a language model).
- **Symptom:** A list outside `state` that reaches only a file after the last step lacked the steps before the stop. The exit code was 0.
- **Cause:** The piece has only `state`, and TOOL-4's rehearsal sees only what changes `state`.
- **Fix:** The load of such a piece stops the job, unless the resume has `--ignore-check upgrade`. The rehearsal still follows.
- **Rejected:** `--ignore-check variables` as the acceptance, which would turn off other checks for the rest of the run. A stop only
  for programs whose steps change a variable: no finite number of steps shows that they never do.
- **Test:** `test_first_release_job_resumes_only_if_the_user_accepts_its_checkpoint`
