# FILE-108: one long name ended the job without any output

**Found by** an independent tester (a language model). A name of 105 bytes that was cut inside a UTF-8 character exceeded 255 bytes once encoded, and each resume failed again.

**Cause.** The encoding had no bound, and a publication ended at the first rejected key. A path beyond the store's limit, and two files with one path, did the same.

**Fix.** A long name is shortened and gets a digest. A file whose paths are all taken or too long becomes `NAME~DIGEST.SUFFIX` at the top of `output/`. If the store still rejects a key, a running job
tries it again at the next commit, and the finish writes all other files before it reports the error.

**Tests.** `test_long_names_are_shortened` and `test_two_files_with_one_path_are_both_published` in `tests/file_storage/`.
