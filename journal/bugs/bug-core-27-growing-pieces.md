# CORE-27: the last safe moment ignored new output

- **Found by:** An independent tester (a language model).
- **Symptom:** After a notice of 120 s to all nodes the store had step 70 of 949, although the upload needed only 30 s.
- **Cause:** The margin used the last measured upload, but the hold's pieces carry all output since the previous checkpoint.
  For the same reason a hold that could not fit replaced the upload of a commit that could.
- **Fix:** If only the store can save the job, it holds at once, or 5 minutes before the end of a longer notice (at most half of
  `--max-loss`). The choice of the upload scales the measured time with each checkpoint's size.
- **Failed attempts:** Further checkpoints during the notice, which measured the upload again. One that took a third of the notice
  left too little time for the hold's. An estimate from the output directories was not built: one step can write any amount.
  At first the time for a following upload was not scaled, so a grown commit delayed the hold, or was started, cancelled and
  revoked (found by a second tester). With long steps that remained, so a grown commit's started upload is now always finished.
- **Cost:** Such a notice pauses the job for all of its length, or until replacements join.
- **Tests:** `test_notice_to_all_nodes_repeats_no_step_if_the_pieces_grow`,
  `test_hold_that_has_outgrown_the_notice_does_not_replace_the_commit`,
  `test_hold_replaces_the_upload_of_a_grown_commit_if_only_one_fits`
