# EXEC-43: a resume with images accepted an added `--shared-directory`

- **Found by:** An independent tester (a language model).
- **Symptom:** After an error had advised that option, a merge lacked the other ranks' earlier files, with exit code 0.
- **Cause:** Only the identity of a job with restart files had the option.
- **Fix:** A resume compares it with the job's description, which `6543837` wrote too. The advice names `--fresh`.
- **Cost:** None.
- **Test:** `test_resume_with_images_refuses_an_added_shared_directory`
