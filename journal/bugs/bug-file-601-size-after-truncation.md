# FILE-601: reads beyond the end of a truncated input returned zeros

- **Found by:** An independent tester (a language model). bba3f8ca has it too.
- **Symptom:** Ranks of one node have an input open read-only, and another node truncates it. About a third of their concurrent reads beyond the new end return zeros.
- **Cause:** An invalidation does not lower the kernel's size, and a cached read below that size asks for no attributes. A short READ lowers it only if no other reply came first, so the other reader gets a page of zeros.
- **Fix:** Before the truncation returns, each server with a session of the file looks up a temporary name of it in its own mount, from a thread, and answers with the home's size. It repeats that until the kernel has applied it.
  That lookup bypasses the request gate, which may be waiting for the truncation.
- **Rejected:** `FUSE_AUTO_INVAL_DATA` costs a request for each cached read.
- **Limit:** A kernel ignores sizes during its own `truncate` or `fallocate`, which may wait for the other one, so it is skipped. If two nodes change the size at the same time, it can keep the larger size until the next `stat` (FILE-911).
- **Cost:** One lookup and one call of the home for each node that caches or maps the truncated file, and three threads in its server from then on.
- **Tests:** `tests/filesystem/test_truncation.py`
