# FILE-130: a user's link in `output/` failed the job at the finish

**Found by** an independent tester (a language model), who archived a finished file and left a link to it.

**Cause.** No listing shows a link, so the publisher did not move it away, and the store refuses a path with one.

**Fix.** The final publication first moves links, FIFOs and sockets to `unknown-output/`, and replaces an empty directory that has a file's name. A running job skips the paths that they block.

**Test.** `test_users_links_are_moved_away` in `tests/file_storage/test_output_attributes.py`.

**Cost.** Each final publisher walks `output/` once more.
