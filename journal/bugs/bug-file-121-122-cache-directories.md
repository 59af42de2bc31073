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

## Other dot links

A write through any other dot link still stops the job by name, and `--job-directory` permits it. Making its target private was the first fix, and each of its two forms fails.
If the target's files are stored at the finish, a linked `~/.aws` puts credentials into the store (FILE-301). If they are not, results written through `~/.scratch` are discarded, and other nodes miss them (FILE-302).
Only the link's name could tell the two apart. Presenting the link as a directory has the same choice, and also hides each write from the target's own path.
It would also give a second path to an interpreter below a linked `~/.conda`, and to a launch directory below the target. Making the target a job directory is exact, but publishes credentials and caches in `output/`.
