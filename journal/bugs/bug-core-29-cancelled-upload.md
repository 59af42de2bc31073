# CORE-29: a cancelled upload took the bandwidth of its successor

- **Found by:** An independent tester (a language model), in 3 of 47 random evacuations.
- **Symptom:** A notice of 10 s to all nodes revoked the commit, although an upload took 5 s. The `checkpoint` request in those
  runs played no part.
- **Cause:** In two runs the notice started the commit's upload, and the hold cancelled it 0.2 s later. A cancellation stops no
  request that has been sent, and small pieces are sent at once.
- **Fix:** If the hold is going to replace the commit, no upload starts until its capture, for at most 10% of the notice. A second
  tester showed that this is too short for a step of over 5% of the notice. So the wait may now last while the measured upload still fits
  after it with a margin, but no longer than that upload. In 1,200 simulated notices, also on slowed stores, this revoked no further commit.
- **Before any upload is measured,** nothing shows that a longer wait is safe, or that the hold fits. So the commit goes first, as in FLEET-1: its
  started upload is finished, and the hold's follows. A commit that an evacuation has uploaded now also gets its store-level record.
- **Still open:** In the third run a flush had been cancelled just before the notice (K21).
- **Cost:** If the hold is not captured in that time, the commit's upload starts that much later. Before the first flush, a hold
  that would have fitted alone can then be lost.
- **Test:** `test_notice_to_all_nodes_starts_no_upload_that_the_hold_replaces`, `test_measured_upload_awaits_the_hold_after_a_long_step`
