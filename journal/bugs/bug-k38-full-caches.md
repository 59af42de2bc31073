# K38: overlapping notices rolled back when the caches were full

- **Found by:** The protocol's simulator, in two of about 58,000 seeds.
- **Symptom:** Full notices repeated steps, although the store could have taken the hold in time.
- **Cause:** A bundle went to the store only after every safe node had refused it, one after another. The last safe moment
  allowed for no upload.
- **Fix:** During a notice the first refusal starts the upload, and the following holds leave time for one. Of 1,292 simulated
  squeezes with the smallest caches, 7 rolled back before, 1 with the first change, and none with both.
- **Still open:** If the first refusal comes in the last hold, and no cache with room is found, the upload can miss the notice (K21).
- **Cost:** An upload that a copy may overtake, and an earlier pause after a refusal.
- **Tests:** `test_seed_keeps_all_invariants`, `test_hold_leaves_time_for_an_upload_after_a_cache_has_refused_a_copy`
