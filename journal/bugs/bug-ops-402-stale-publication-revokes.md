# OPS-402: a publication from before a fallback ended the new ranks

- **Found by:** An independent tester (a language model), in the fix of KB-5.
- **Symptom:** After the fallback for a lost chunk, the loss was reported again, and the relaunched ranks were ended. That counted as a crash, and any new memory commit would have been revoked.
- **Cause:** A publication of a revoked commit took its lost chunk for one of the present commits.
- **Fix:** It reports nothing if the log has a revocation after its commit, and a final publication ends no ranks.
- **Test:** `test_publication_from_before_a_fallback_revokes_no_later_commit`
