# FILE-121, FILE-122: a cache variable discarded files, and a linked `~/.cache` stopped the job

- **Found by:** An independent tester (a language model).
- **Symptom:** With `MPLCONFIGDIR=$SCRATCH`, `$SCRATCH/result.dat` was nowhere after the finish (FILE-121). A write
  below `~/.cache` stopped the job if that was a link (FILE-122).
- **Cause:** A variable's name made a directory disposable. Only the link itself was private.
- **Fix:** Regular files of all private directories are stored in `temporary-files/`, except below `~/.cache` itself and
  `__pycache__`. The targets of the home directory's dot links are private. Pointing the variables elsewhere was
  rejected, since `MPLCONFIGDIR` also holds settings that change results.
- **Since then:** [FILE-301 and FILE-302](bug-file-301-302-home-directory.md) have narrowed both rules.
- **Cost:** Such caches are uploaded at the finish, once for each group.
- **Tests:** `test_files_in_named_and_linked_caches_are_stored`
