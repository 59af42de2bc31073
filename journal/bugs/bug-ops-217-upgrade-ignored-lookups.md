# OPS-217: the upgrade repeated set-up with other files

- **Found by.** An independent tester (a language model).
- **Symptom.** A new match of set-up's `glob`, or a removed file for which the program tests, gave a mix of two experiments.
- **Cause.** Only the fingerprints of read files were compared.
- **Fix.** `InputCheck` also compares the release's listings and the steps' tests for a path. A release omitted some matches from its record, so an unrecorded one is refused unless it is older than the end of set-up. The steps' paths are only hashes, which are compared with those of the launch directory and the directories above it and the inputs. One that existed and is not found there is refused.
- **Cost.** A copy of the launch directory can be refused for a file that the release omitted. `--ignore-file` or `migrate --finish` then helps. A missing path outside those directories, and a pattern that the release did not record, cannot be compared.
- **Test.** `test_new_or_removed_match_of_a_listing_is_refused`, `test_changed_result_of_a_step_s_test_for_a_file_is_refused`.
