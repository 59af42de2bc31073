# CORE-17: replacements that joined late in a notice cancelled the upload

- **Found by:** An independent tester (a language model).
- **Symptom:** A commit was revoked after full notices, although its successor was almost stored.
- **Cause:** The upload was ordered only while fewer than two nodes were safe.
- **Fix:** An evacuation goes on while copies would come too late, also across a delegation and during a takeover. If it fits into the notice and copies do not, no copy uses an uploader's link.
- **Failed attempts:** To keep the upload and also order the copies: on a shared link both missed the deadline. A second tester showed that a takeover's hold still replaced the attempt after staggered notices, and that an overdue upload blocked the copies. Both are changed; only the tester's scripts show the first. A store that has slowed to a fifth can still cost the commit (K21).
- **Cost:** An upload that the copies may overtake.
- **Test:** `test_replacements_that_join_during_a_notice_revoke_no_commit`
