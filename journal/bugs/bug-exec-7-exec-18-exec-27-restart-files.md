# EXEC-7, EXEC-18 and EXEC-27: restart files lost times, link targets and names

- **Found by:** An independent tester (a language model).
- **Symptom:** With markers, a model that picks its newest restart file or follows an absolute link could not restart. A
  restart file that the hook had renamed was missing from the output.
- **Cause:** The restart section had no times and the raw link targets. The check of deletions skipped restart files.
- **Fix:** The section holds times, and targets relative to the directory. A restart file that the hook renames is put
  back as a copy.
- **Cost:** One copy of each renamed restart file at a restart.
- **Tests:** `test_newest_of_two_alternating_restart_files_survives_reclaim`,
  `test_absolute_link_to_a_restart_file_survives_resume`,
  `test_kept_restart_file_that_the_hook_renames_is_published_or_reported`
