# FILE-303: a scratch directory in `/dev/shm` was a link

- **Found by:** An independent tester (a language model), in the unreleased fix of FILE-201.
- **Symptom:** If the host had the directory that an argument names, `shutil.rmtree` of it failed, `find` listed nothing, and `cp -r` copied a link.
- **Cause:** Each named entry of the host's `/dev/shm` became a link in the ranks' tmpfs.
- **Fix:** A tree without files, as a job script creates it, is created in the tmpfs. Any other tree, and a named file, is a bind mount of the file server's version.
  An image has it as a directory entry whose file is the server's. The tracer completes the removal and the rename of such a mount point (`tracing/shared_memory_mounts.py`).
- **Second fix:** A host's empty directory whose name was not UTF-8 failed every job, since the settings had it as text. They now have bytes (`test_names_in_shared_memory_need_not_be_utf8`).
- **Rejected:** Copies would put files that the program never reads into every image, among them the secrets that inherited variables name. A link for each file would hide the inputs
  from `find -type f`. With all of `/dev/shm` on the file server, the kernel would throttle writes to shared arrays. An overlay needs Linux 6.6 for attributes on tmpfs.
- **Limit:** `RENAME_EXCHANGE` of a mount point fails with `EBUSY`, and a rename or a hard link between such a tree and the tmpfs with `EXDEV`.
- **Cost:** One `mount` for each such entry at a launch and a restore.
- **Tests:** `test_scratch_directory_in_shared_memory_is_a_directory`, `test_directory_in_shared_memory_can_be_moved_and_removed`, `test_file_in_shared_memory_is_no_link_and_can_be_replaced`
