# CORE-36: a notice to all nodes saves the older commit, although the hold alone fits (open)

- **Found by:** An independent tester (a language model). `2cee9e4` introduced it.
- **Symptom:** If the pieces have grown by over 25% since the last flush, and steps are long or the notices some seconds apart, the steps
  since the last commit are repeated. That is at most one checkpoint interval.
- **Cause:** The started upload of a grown commit is always finished, and the hold's then misses the deadline.
- **Fix:** None, and no new one was tried. Without that rule, the cancelled requests delayed the hold's upload on a slow store, and everything
  since the last flush was lost (CORE-27). The coordinator does not know the share of an upload that is in flight.
- **Test:** `test_hold_that_fits_is_stored_after_the_state_has_grown`, expected to fail
