# OPS-401: wrong replies for one valid chunk revoked every commit

- **Found by:** An independent tester (a language model), in the fix of KB-5.
- **Symptom:** For 3 s, an S3 endpoint answered the reads of one chunk with `NoSuchKey` or an empty body, or did so four times and then with 503. The job revoked all commits and started again; release bba3f8ca has no such revocation.
- **Cause:** The search and the quarantine were retried separately, so a valid object was moved after an outage. All evidence came from replies for one key.
- **Fix:** They are one operation, which [confirms the loss](../damaged-chunks.md) by a listing or by a copy under another key.
- **Cost:** One listing of `chunks/` for a missing chunk without a copy. A store that lists a chunk and never returns it counts as an outage. One whose replies are all wrong in the same way cannot be told from a loss.
- **Test:** `test_wrong_replies_for_a_valid_chunk_revoke_nothing`
