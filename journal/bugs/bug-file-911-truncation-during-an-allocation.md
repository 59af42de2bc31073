# FILE-911 (open): a truncation during another node's `fallocate` leaves the larger size

- **Found by:** An independent tester (a language model), in the review of FILE-601, of which this is the remainder.
- **Symptom:** One node has an input open read-only and calls `posix_fallocate` on it, while another truncates it. In 81 of 150 rounds the first kernel kept the larger size, and 20 of 900 later reads beyond the end returned zeros. A `stat` corrects the size. Two simultaneous truncations did not show it in 150 rounds, since their replies have the size.
- **Cause:** A kernel ignores sizes during its own `fallocate`, whose reply has none. So `PageCaches._lower_size` skips it.
- **Rejected, not built:** If the truncation waited for that call, both could deadlock on the home's mutex. A lookup after the reply would race with the program's next read.
- **Test:** `test_reader_has_the_lower_size_after_its_own_allocation` in `tests/filesystem/test_truncation.py`, an expected failure.
