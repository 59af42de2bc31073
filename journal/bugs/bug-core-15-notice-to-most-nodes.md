# CORE-15: a notice to all nodes but one saved nothing

- **Found by:** An independent tester (a language model).
- **Symptom:** With one spare a commit was revoked that the job saved without any.
- **Cause:** Only a fleet with no safe node uploaded one checkpoint at a time. With two safe nodes it uploaded nothing, although their links could not take the copies in time.
- **Fix:** The job evacuates to the store whenever the safe nodes are too few for the copies.
- **Failed attempts:** To count the copies of one checkpoint: those of the newest commit precede the hold's.
- **Cost:** A notice to most of the fleet can pause the job for its whole length.
- **Test:** `test_notice_to_all_but_a_few_nodes_repeats_no_step_if_one_upload_fits`
