# FILE-303: a scratch directory in `/dev/shm` was a link

- **Found by:** An independent tester (a language model), in the unreleased fix of FILE-201.
- **Symptom:** If the host had the directory that an argument names, `shutil.rmtree` of it failed, `find` listed nothing, and `cp -r` copied a link.
- **Cause:** Each named entry of the host's `/dev/shm` became a link in the ranks' tmpfs.
- **Fix:** A tree without files, as a job script creates it, is created in the tmpfs.
- **Open:** A tree with files stays a link. Copies would put files that the program never reads into every image, among them the secrets that
  inherited variables name. A link for each file would hide the inputs from `find -type f`, and a mount point cannot be removed.
- **Cost:** The launch lists the directories of such a tree up to its first file.
- **Tests:** `test_scratch_directory_in_shared_memory_is_a_directory`, whose case with a file is expected to fail
