# EXEC-53: `--restart-from` supplied the inputs that the model had removed

- **Found by:** An independent tester (a language model).
- **Symptom:** An extension used an observation file or a cold-start flag a second time, with exit code 0.
- **Cause:** An import discards the source's list of inputs, since the new job may have others.
- **Fix:** The piece has the name and digest of each input that a checkpoint before the last step has found removed. An import omits an input that matches both.
- **Cost:** A rank reads each removed input once more, at the next checkpoint.
- **Limit:** The piece of an earlier release has no such record, so its extension gets all inputs.
- **Failed attempt:** Recording every removal. A second tester lost an input that the last step cleans up, which a longer run would keep, and a link
  whose target had new content. Neither is recorded now.
- **Open:** An extension gets a removed link, and an input that is removed after the source's last checkpoint but one, which in a short run can be any.
  Removals are seen only at checkpoints, and at the last one a consumed input looks like a clean-up.
- **Tests:** `test_removed_input_stays_removed_in_each_extension`, `test_extension_gets_new_content_under_a_removed_name_or_link`,
  `test_extension_gets_an_input_that_the_last_step_has_removed`; expected to fail: `test_input_that_is_consumed_at_the_last_step_stays_removed`,
  `test_removed_link_with_an_unchanged_target_stays_removed`
