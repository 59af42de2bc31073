# FIELD-4: `chown` failed for root, and so did `tar xf`

- **Found by:** An independent tester (a language model).
- **Symptom:** As root, `tar` exited with 2 on another user's archive, and the job failed.
- **Cause:** The file server gave `EPERM` for any other id. So does `/dev/shm`, since ranks have no capabilities, and a user namespace gives `EINVAL`.
- **Fix:** The tracer, which sees these calls anyway, repeats a permitted change without ids. One rule then covers all three cases, and other errors stay exact.
- **Rejected:** Storing the ids in the file server. A user namespace cannot show them, and inputs and published files belong to the job's user anyway.
- **Limits:** `stat` keeps showing the job's user and group. Any group is accepted, since a user namespace hides the user's further ones. In `/dev/shm` root is bound by the mode bits, since ranks have no capabilities (FILE-702, `test_root_can_extract_a_read_only_directory_in_shared_memory`).
- **Tests:** `tests/end_to_end/test_file_tools.py`. `tar`, `cp -a`, `rsync -aHXS`, `unzip -X`, `cpio`, `install -o`, `setfattr`, `git clone` and Python's `tarfile` were also compared with a plain directory.
