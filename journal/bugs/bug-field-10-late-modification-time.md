# FIELD-10: a mapped write changed the modification time late

- **Found by:** An independent tester (a language model).
- **Symptom:** A time from `utime` was overwritten, and a checkpoint made an idle file look modified.
- **Cause:** The time was set when the page was written back.
- **Fix:** Mapped pages are written back before a change of that time, and before a `stat`. In a node's temporary directories, the kernel stops caching a file's attributes while it is mapped.
- **Cost:** A `stat` of a file that is mapped and open for update drops its cached pages, which are then read again. So that applies only up to 128 KiB ([FILE-304](bug-file-304-stat-of-a-mapped-file.md)).
- **Tests:** `test_write_back_keeps_a_time_that_was_set_after_the_mapped_write`, `test_time_of_a_mapped_write_does_not_depend_on_its_write_back`
