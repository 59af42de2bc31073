# KB-45: a corrected `--post` needed `--fresh`

- **Found by:** A review of the manual (a language model).
- **Symptom:** A misspelled file name in `--post` cost the whole run.
- **Cause:** The text was part of the job's identity, and of the image of rank 0's shell.
- **Fix:** A start of a stopped or failed job records the new text in the commit log, so all nodes agree on it. The supervisor writes it to a file after each restore, and the shell runs what that file has.
  If the checkpoint is inside the former command, that continues to its end, and the new one follows on its files, as in a plain directory.
  The launcher's message after a failed `--post` names the correction. It had advised `--fresh`.
- **Limits:** `--post` cannot be added or removed, nor changed once it has succeeded or in a job of format version 3.
- **Cost:** A node of a job with `--post` reads the log's tail once more at its start.
- **Tests:** `test_resume_accepts_a_corrected_post_command`, `test_corrected_post_command_replaces_or_follows_that_of_the_image`

The entry's other half, an output path above 1,024 bytes, was [FILE-108](bug-file-108-long-name.md).
