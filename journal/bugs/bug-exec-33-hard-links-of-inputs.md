# EXEC-33: a restore separated hard links to inputs and restart files

- **Found by:** An independent tester (a language model).
- **Symptom:** A write through one name no longer reached the other, with exit code 0.
- **Cause:** Only the output section recorded hard links, and it omits those two kinds of file.
- **Fix:** Their entries name the path that a restore creates first. Links among the original inputs are kept too.
- **Failed attempts:** With images, the first fix kept a link after the model had replaced its other name. A second
  tester found that, and the same mistake after an upgrade or `--restart-from`.
- **Cost:** One optional field in each kind of entry.
- **Tests:** `test_hard_links_of_inputs_and_restart_files_survive_a_resume`,
  `test_input_keeps_its_content_when_its_hard_link_is_replaced`

A hook that copies onto one of two hard-linked inputs changes both, and the restart check stops the job. That is
  correct: a manual restart with that command would change the other input too.
  `test_hook_that_writes_through_a_hard_link_is_reported` shows it.
