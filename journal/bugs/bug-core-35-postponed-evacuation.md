# CORE-35: a notice that left one safe node stalled all uploads

- **Found by:** An independent tester (a language model). `6543837` does not have it.
- **Symptom:** With two nodes and no spare, nothing was uploaded or committed for 100 s of a notice of 120 s.
- **Cause:** The evacuation allowed only the newest commit's upload. That commit was postponed in favour of the next checkpoint, which
  could only be saved by an upload.
- **Fix:** The checkpoint that an evacuation has chosen is never postponed. Of 80 simulated notices, 36 stalled before, and none does now.
- **Cost:** None.
- **Test:** `test_notice_that_leaves_one_safe_node_starts_an_upload_at_once`
