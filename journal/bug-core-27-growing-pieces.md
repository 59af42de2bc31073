# CORE-27: the last safe moment ignores new output (open)

- **Found by:** An independent tester (a language model).
- **Symptom:** After a notice of 120 s to all nodes the store had step 70 of 949, although the upload needed only 30 s.
- **Cause:** The margin uses the last measured upload, but the hold's pieces carry all output since the previous checkpoint.
- **Fix:** None was tried, for lack of time. The agents would have to report the size of that output.
- **Test:** An expected failure: `test_notice_to_all_nodes_repeats_no_step_if_the_pieces_grow[10]`
