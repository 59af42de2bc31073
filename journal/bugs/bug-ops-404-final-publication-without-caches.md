# OPS-404: the final publication could not repair a chunk from a cache

- **Found by:** An independent tester (a language model).
- **Symptom:** A chunk and its published file were damaged in the store while its writer's cache had it. The job ran to its end, started again from step 0, and finished with the right output.
- **Cause:** The coordinator removed the instances, with their file servers and caches, once the output commit was recorded.
- **Fix:** They stay until the outcome. Nothing moves or restores an exited instance, so a loss, a notice, a suspicion or an unusable output commit removes them all, as before.
- **Test:** `test_final_publication_repairs_a_chunk_from_the_cache`
- **Cost:** The sandboxes keep their memory during the publication. After a fault in it, the caches are no source.
