# FILE-103: a resume with another `TMPDIR` failed

- **Found by:** An independent tester (a language model).
- **Symptom:** The ranks kept the first `TMPDIR`, and its first use after the resume stopped the job.
- **Cause:** The private directories came from the present agent's environment.
- **Fix:** A file server adds the writable private anchors of its snapshot, which format 3 has too. A private directory
  that the host lacks is empty. A record in the job's description was rejected: each node may have its own `TMPDIR`.
- **Cost:** None.
- **Tests:** `test_resume_with_another_tmpdir_keeps_the_first`
