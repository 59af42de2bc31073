# OPS-219: a removed directory existed again after the upgrade

- **Found by.** An independent tester (a language model).
- **Symptom.** A directory that step 0 creates and a later step removes was there again.
- **Cause.** The import keeps set-up's directories, which a changed program may need.
- **Fix.** The program of an upgrade is unchanged, so the whole output directory counts as a former path.
- **Cost.** None.
- **Test.** `test_removed_directory_stays_removed_and_irecv_needs_no_buffer`.
