# CORE-36: a notice to all nodes saves the older commit, although the hold alone fits

- **Found by:** An independent tester (a language model). `2cee9e4` introduced it.
- **Symptom:** If the pieces have grown by over 25% since the last flush, and steps are long or the notices some seconds apart, the steps
  since the last commit are repeated. That is at most one checkpoint interval.
- **Cause:** The started upload of a grown commit is always finished, and the hold's then misses the deadline.
- **Fix:** The running upload measures its own rate. The hold replaces it if, at that rate and with a margin of 5%, the requests in flight
  and the hold fit into the notice. Without any rule, the cancelled requests delayed the hold's upload on a slow store, and everything
  since the last flush was lost (CORE-27). All earlier attempts had only the last flush to judge by.
- **Still open:** The clients' buffers can hold 192 MiB per node, so a bundle below twice that shows no rate, and its commit is finished. The simulator
  models bundles of 40 GB, and stops a cancelled upload at once. The rule has not run on real processes.
- **Failed attempts:** Four rules ran on 270 simulated notices to all nodes at once: growth by 6 to 20 times, notices of 16 to 32 s, steps of 0.5 to 3 s, a store up to
  30% slower than measured, and cancelled requests that stop or go on. The rule of that time resumed from the older commit in 30 of them. Each rule that
  saves a hold loses a whole flush interval in other cases, since the hold fits only without the margin for a slower store.

  | Rule | Holds gained | Commits lost, back to the last flush |
  |---|---|---|
  | Cancel the commit's upload if the hold's estimate fits | 6 | 16 |
  | Start no upload while the commit's would still fit after the wait | 6 | 4 |
  | Either of them, with the margin of 25% | 0 | 0 |

- **Test:** `test_hold_that_fits_is_stored_after_the_state_has_grown`, `test_upload_of_a_grown_commit_is_finished_if_the_store_has_slowed`
