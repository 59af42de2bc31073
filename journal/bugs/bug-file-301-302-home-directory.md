# FILE-301, FILE-302: credentials were stored at the finish, and a dot link made a directory for results private

- **Found by:** An independent tester (a language model), in the unreleased fixes of FILE-121 and FILE-122.
- **Symptom:** After a `chmod` of `~/.ssh/KEY` or a refresh of a token, the whole file was in `temporary-files/`, which `clean` keeps (FILE-301).
  With `~/.scratch -> /scratch`, a write to `/scratch` no longer stopped the job, and ranks silently missed each other's files there (FILE-302).
- **Cause:** All of `~/.*` was stored, and the target of every dot link was private.
- **Fix:** Files below `~/.*` are not stored, as in the last release, unless a variable names their directory. Only the targets of
  `~/.cache`, `~/.config` and `~/.local` are private, and not if they contain a job directory. Only the first is stored.
- **Cost:** A write through another dot link stops the job by name, as in the last release. `--job-directory` permits it.
- **Tests:** `test_changed_credentials_in_the_home_directory_are_not_stored`, `test_dot_link_does_not_make_a_directory_for_results_private`
