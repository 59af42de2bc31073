# EXEC-42: a missed input in the parent of `getcwd` was not reported

- **Found by:** An independent tester (a language model).
- **Symptom:** Under images, a model that reads `current_path().parent_path() / "data"` if it exists ran with its
  defaults, with exit code 0.
- **Cause:** `getcwd` gives `/proc/self/fd/1003`, and nothing examined other names in `/proc/self/fd`.
- **Fix:** Such a path counts as `../data`.
- **Cost:** None.
- **Test:** `test_missed_file_in_the_parent_of_getcwd_is_reported`
