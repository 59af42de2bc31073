# KB-15: large appends, the offset after an append, and `getcwd` (partly fixed)

- **Found by:** Known from the design, and stated in the manual.
- **Symptom:** Between nodes, appends above 1,020 KiB interleaved, the offset after an append was stale, and `getcwd` returned a moved directory's old path.
- **Cause:** The kernel splits large writes, and answers the other two from its cache.
- **Fix:** Large appends are announced as for FILE-114, and the server answers `getcwd`. **Still open:** the offset, a large `writev` of one or two buffers, and `..` after a move to another parent. [The design](../atomic-file-calls.md#what-remains) says why, and has the attempts that failed.
- **Cost:** `getcwd` takes about 0.3 ms, and one call for each directory that another node has created.
- **Tests:** `test_concurrent_calls_have_one_order_through_faults`, `test_calls_after_another_nodes_change_equal_mpiexec`, `test_offset_after_an_append_is_the_end_of_the_file`, `test_large_append_of_two_buffers_is_atomic`, `test_parent_of_a_directory_that_another_group_has_moved_is_the_new_one`
