# K32: markers on one rank or in rank order stalled the job

- **Found by:** The project's own records.
- **Symptom:** Nothing was saved, and the job waited for `--step-timeout` and rolled back repeatedly.
- **Cause:** A rank stays stopped in its marker, and the wait for the other ranks had no end.
- **Fix:** At the job's first marker a rank waits 10 s plus twice its own time, and then stops the job with both causes.
  Such a model needs process images.
- **Failed attempts:** `ebc4a3e` let ranks run on from a copy of their files at each marker. The lines that they printed
  meanwhile belonged to the wrong step, and a shared directory was not covered.
- **Cost:** A job with a rank that is that much slower needs `--ignore-check markers`.
- **Tests:** `test_k32_marker_of_rank_0_only_is_saved_or_stops_the_job`,
  `test_k32_markers_in_rank_order_stop_the_job_at_the_first_marker`

With a `--step-timeout` below that wait, the rollback came first and no cause was named. Rank 0 now prints it at such a
  rollback.

`test_markers_need_not_be_simultaneous` (expected to fail) shows both refusals.
