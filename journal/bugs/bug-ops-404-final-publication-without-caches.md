# OPS-404 (open): the final publication cannot repair a chunk from a cache

- **Found by:** An independent tester (a language model).
- **Symptom:** A chunk and its published file were damaged in the store while its writer's cache had it. The job ran to its end, started again from step 0, and finished with the right output.
- **Cause:** The coordinator removes the instances, with their file servers and caches, once the output commit is recorded.
- **Not tried:** Keeping the instances until the publication is complete, which changes the protocol's finish.
- **Test:** `test_final_publication_repairs_a_chunk_from_the_cache` (expected to fail)
