# Scratch directories lost hard links, and outlived a rollback

- **Found by:** An independent tester (a language model), in a check of the fixes for EXEC-26.
- **Symptom:** Under images, two hard links in a `mkdtemp` directory became two files, with exit code 0. A step that
  makes a temporary directory with a fixed name was refused after a rollback.
- **Cause:** The image ignored inodes, and a restore kept the scratch paths of the lost steps.
- **Fix:** The image records hard links, and a restore removes the later scratch paths.
- **Cost:** None.
- **Tests:** `test_hard_links_in_a_scratch_directory_survive_a_resume`
