# FILE-120, FILE-201: the host's `/dev/shm` was absent, and a `TMPDIR` in it was not stored

- **Found by:** An independent tester (a language model).
- **Symptom:** With `TMPDIR=/dev/shm`, the files left there were discarded, and `TMPDIR=/dev/shm/NAME` did not exist
  (FILE-120). A link to inputs that were staged in `/dev/shm` led nowhere (FILE-201).
- **Cause:** The ranks have their own tmpfs there, which the file server knew nothing of.
- **Fix:** The host's `/dev/shm` is a private directory, which the ranks reach below `/dev/tideover/root`. A link of the
  host that leads to an entry in it is redirected there. At the launch, the tmpfs gets a link to each entry that an argument
  or a variable names, or to all if it is the `TMPDIR` itself. After the last process, the files of such a `TMPDIR` move to the file server.
- **Failed attempt:** Giving the ranks the redirected path as `TMPDIR` separated it from a `$TMPDIR/NAME` that the shell had expanded.
- **Second fix:** A path that only a file or the program's text has was still absent. Now the tmpfs gets every entry of the host: a directory as for [FILE-303](bug-file-303-shared-memory-link.md),
  and a file that nothing names as a link, since a host can have thousands of leaked segments. `shm_open` and `sem_open` pass `O_NOFOLLOW`, so the tracer removes a link that has failed one, and repeats the call.
  The ranks then have their own segment, as before.
- **Cost:** Two more directory records at a launch, and one entry of each image for each entry of the host's `/dev/shm`. A file that the host has is written at the speed of `/tmp`.
- **Tests:** `tests/end_to_end/test_private_directories.py`
