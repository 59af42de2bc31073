# RANK-209: a restore lost what only a mapping kept alive

Found by an independent tester (a language model). After a takeover, `mremap` of a closed memfd's mapping gave SIGBUS, and a `flock` whose descriptor was closed after `mmap` was released.

- Cause: The mapped end was taken for the file's size, and locks were read only from `fdinfo`.
- Fix: `/proc/PID/map_files` is closed to a user, so the capture copies the shared mapping with `mremap`, finds the file's end with `MADV_POPULATE_READ`, and saves the further pages.
  It probes each mapped file of the image for locks that no descriptor has. The restore takes them through the description that it maps. `/proc/locks` would omit the locks of an exited process.
- Test: `test_states_of_one_kind_are_exact_without_privileges[partly_mapped_file]` and `[mapping_locks]`.
- Cost: One more batch of calls per capture for each such file.
- Open: A private mapping cannot be copied, so its file still ends with it. The kernel does not tell which description a mapping has, so a lock that a descriptor also shows is restored on that descriptor alone, and ends at its close. `tests/tracing/test_mapped_files.py` shows both.
