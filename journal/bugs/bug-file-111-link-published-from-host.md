# FILE-111: a link was published with the host's stale bytes

- **Found by:** An independent tester (a language model).
- **Symptom:** A link to a file that the job had written in `TMPDIR`, or had removed, became a copy of the host's file.
- **Cause:** Any target that was no shared output was resolved in the input records.
- **Fix:** A path that any group has removed, replaced or privately written is no input. The link is named instead.
- **Cost:** A publication with a link decodes the tables twice more.
- **Tests:** `test_link_to_a_replaced_input_is_not_published_from_the_host`
