# CORE-16: a program's `MemoryError` evicted healthy nodes without end

- **Found by:** An independent tester (a language model).
- **Symptom:** Each round replaced all nodes, and the job never failed.
- **Cause:** The coordinator counted the attempts in its memory, and evicted itself. The fix of K28 introduced this.
- **Fix:** A delegation carries the counts.
- **Cost:** None.
- **Test:** `test_memory_error_of_the_program_fails_the_job`
