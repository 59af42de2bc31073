# FILE-107: nodes read different versions of an input in the home directory

- **Found by:** An independent tester (a language model).
- **Symptom:** After an edit of `~/parameters.nml`, one rank read the old value and another the new one.
- **Cause:** Each group had its own record of the home directory and of those above it.
- **Fix:** A group's record of them is built from a shared one. Only the home directory's dot names are its own.
- **Limit:** Private directories stay per node, since their files differ between machines and one record would stop the job.
- **Cost:** One more request to the store for each such directory and group.
- **Tests:** `test_groups_share_the_home_directory_but_not_its_dot_names`
