# K21: a store that slowed during a notice to all nodes cost the commit

- **Found by:** An independent tester (a language model).
- **Symptom:** At a fifth of its bandwidth the store needed 20 s of a notice of 24 s, but nothing was stored.
- **Cause:** The hold replaced the running upload, since by the earlier measurement its own would fit. An overdue upload was
  cancelled once replacements had joined, and so was that of a hold whose copies waited for a takeover.
- **Fix:** An upload is finished if it is overdue, or if another fits after it. It goes on beside copies and takeovers. Of 488
  simulated notices into which one upload fitted, 58 revoked a commit before, and none does now. Four real nodes show the same.
- **Failed attempts:** To keep only an overdue upload left 51 of the 58: the hold came just before it was overdue, or a takeover
  cancelled it. To let it delay every hold blocked a takeover during a store outage (seed 20003692).
- **Still open:** If no upload fits into the notice and no node stays, the data has nowhere to go. Replacements that join with
  time for only one copy can still miss it, since the hold's copy shares the link. An upload after which no other fits can be
  replaced before it is overdue.
- **Cost:** On a slow store the finished upload can be older than the hold, so steps of the notice are repeated.
- **Tests:** `test_store_that_slows_to_a_fifth_during_a_notice_revokes_no_commit`. Expected to fail:
  `test_notice_to_all_nodes_revokes_no_commit_on_a_slow_store`.
